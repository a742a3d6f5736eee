// Package agent runs the replicas of one data host. For each it feeds an ownership.Node with
// datagrams, store answers and the server's state, and carries out the node's output on the gate
// and the server. It also relays all replication between replicas.
package agent
