// Package session follows one Redis client session, in RESP2 or RESP3, as its bytes pass through the
// gate. It matches replies to commands, finds the transaction boundaries, rejects the commands that
// would break ownership, and records the connection state to restore on another server.
//
// MULTI to EXEC is an open transaction, and so is a WATCH until its connection has been idle for 100 ms. Held commands keep their
// order within a connection. The dry run names each connection that a handoff would close.
//
//   - A connection is closed if AUTH, HELLO, SELECT, a CLIENT setting or a subscription ran inside MULTI, or if it is the target
//     of a CLIENT TRACKING REDIRECT. After MONITOR, or HELLO or a subscription inside MULTI, a further command other than PING or
//     a subscription makes it an open transaction.
//   - A blocking command's timeout that ends during a hold is reported after it. XREAD with $ needs the permission for XREVRANGE,
//     in its own user or the default one, and otherwise gets an UNBLOCKED error. A subscriber's WAIT needs the permission for
//     "SPUBLISH siteshift", and otherwise closes the connection.
//   - A scan starts again on any connection, and after a failover too. For that, Lua code that scans gets a prefix, which
//     FUNCTION LIST shows.
//   - A subscriber that has not read its messages 250 ms into the hold is closed. A failover closes all of them.
//   - A script of over 1 MiB is not kept. Past the limits of the kept scripts, a handoff or a restart of a proxy or agent closes
//     the connections that have used a script. It also closes one that has named a directly loaded script in SCRIPT EXISTS or
//     inside MULTI.
//   - In a failover, an idle connection stays open if the old server is still running, unless it has used a script. An idle
//     connection that is closed gets no error first.
//   - The slots of moved connections are kept for 1.5 s, if they have used over half of maxclients. A new client waits meanwhile.
//     Beyond the limit it gets TRYAGAIN.
//   - An inline command, or a command that sets connection state, has at most 64 KiB. Beyond that the client gets an error and a
//     close.
//   - The unread replies of a long pipeline can go to the agent's temporary directory, up to 1 GiB for all connections. Past
//     that, a connection that reads nothing for 10 s is closed.
package session
