// Package proxy runs a proxy node: the HTTP listeners of httpproxy and one pgwire or RESP listener
// for each resource. It follows its site's snapshots, serves from the last one while no control node
// is reachable, and passes its listening sockets and database sessions to a successor for a graceful restart.
package proxy
