// Package proxy runs a proxy node: the HTTP listeners of httpproxy and one pgwire or RESP listener
// for each resource. It follows its site's snapshots, serves from the last one while no control node
// is reachable, and passes its listening sockets and database sessions to a successor for a graceful restart.
//
// It saves each change of the plan or the weights to snapshot.json before it acknowledges it. If it cannot, it applies the change
// without acknowledging it, and status names the proxy. Routes and instances (instances.json) are saved at once, or later if they
// change at more than 128 KiB/s. A proxy uses its own inventory's instances only until its first snapshot.
//
// A successor connects to handover-v1.sock in the state directory, and binds any new addresses. During the drain, responses carry
// "Connection: close" or GOAWAY, and connections that stay idle for 500 ms are closed. WebSockets are closed with code 1012 after
// 9 s, and other streams are cut off after 10 s.
package proxy
