// Package linkemulator emulates the network between two sites. It relays TCP and UDP with a
// propagation delay and one bandwidth cap for each direction, and can drop traffic silently. It
// needs no privileges.
//
// A new TCP connection costs one more RTT. The cap is shared by all flows and paths, and counts payload only. Each
// direction has one FIFO queue of 50 ms, which an unlimited TCP flow keeps full. A flow has at most 16 MiB in the relay,
// and datagrams are dropped beyond 1 s of queue.
//
// During a cut, datagrams are lost, and connections stall and later continue with no byte lost. A one-way cut drops one
// site's datagrams, and stalls TCP in both directions, since its acknowledgements would be lost.
//
// Unlike on a real network, connect always succeeds, because the kernel completes the handshake with the relay. A
// connection to a dead process is reset one RTT later. Dial timeouts and TCP keepalives do not fire during a cut, so a
// dialer that changes its path only when connect fails stays on the primary path.
package linkemulator
