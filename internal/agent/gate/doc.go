// Package gate is the only entrance to a resource's server. It admits the sessions of one epoch,
// releases no reply before the data in it is saved, holds new transactions during a handoff, and
// sends idle sessions with their state to the next primary. No gate operation waits for a proxy.
//
// # Long transactions
//
// The gate learns which transactions usually take over 50 ms, by their login parameters and first round trip, or by their
// session. It holds those up to 250 ms earlier than the others, so that short ones do not wait for them. A driver that sends
// BEGIN alone makes all its transactions look alike. For those, and for transactions of over 2.3 s, a cutover waits until none
// happens to be open.
//
// If a client keeps a transaction open while it runs another on a second connection (REQUIRES_NEW, XA), a drain can fail. The
// next drain then starts that client's held requests one by one, for up to 0.3 s, so that the open transactions can end.
//
// # Closes
//
// A session that has been idle since the hold of a handoff survives a failover. After an aborted handoff, state that cannot move
// stays too, unless the server had to restart. A session that blocks with such state is not held. A reply that waits for its data
// to be saved is closed if the epoch ends, or if nothing has been saved for 5 s.
//
// After an interruption of 0.5 s between a proxy and the gate, the gate waits for any close that is still on its way before it
// starts a held request. A shorter one is like a delay on a direct connection's network.
//
// # Read-only addresses
//
// Four times a second, a standby asks the primary for its saved position, which that names only while it holds its lease. The
// bound on the lag therefore needs no synchronized clocks. A session moves once its standby reaches three quarters of
// max_read_lag, and is closed if the standby is silent for 5 s. A restarting agent waits 2.5 s for its transactions. The replica
// that a handoff promotes serves only a request that no other standby has served for 2 s. The sessions of one client address and
// application use the same read replica.
//
// A delayed replay can hold or await a lock that other statements need. Other readers therefore leave a read replica for as long
// as a session with the application_name pg_dump is open, and a dump that starts during such a delay runs on another standby.
// Behind any other long transaction, a statement that waits for a lock is closed once the standby exceeds max_read_lag. That
// needs update_process_title, which is on by default.
//
// From the start of a detach, only its privileges stop a reader that overrides default_transaction_read_only.
package gate
