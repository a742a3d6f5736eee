// Package relay carries database client sessions from a proxy to the gate of a resource's primary,
// and follows the gates' redirects. It does not parse the client's protocol. It sends a request to
// a second gate only if the first has said that none of it reached the server.
//
// A proxy keeps one TLS connection to a resource's gate, with a stream for each session and one for heartbeats. Across the link
// it opens one for every 8 sessions, up to 16. A handoff names its target in advance, so the connections exist before the hold.
//
//   - A new stream needs no round trip. Each has a window of 2 MiB in each direction, so a slow client delays no other.
//   - Without a heartbeat for 0.5 s, new sessions wait at the proxy, from where they can still go to another primary. Once one is
//     1 s overdue, the proxy connects again, and open sessions keep the old connection. Those close 1 s after the proxy learns of
//     a new primary, or once the old connection has stayed silent for 3 s beside a new one that works.
//   - A connection without a session closes after 2 minutes.
//
// A delayed request must not start once its client has closed the connection or its sending side. That close can wait behind a
// large pipeline, so the proxy first reads the pipeline ahead into its temporary directory, for up to the length of the delay.
// Beyond 4 GiB for all connections, it closes the connection.
package relay
