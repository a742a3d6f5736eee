// Package access reads a PostgreSQL server's login rules, and admits a client that the agent has authenticated. A private server
// loads the agent's copy of pg_hba.conf. Only a server with its own listeners has that file edited, for a moment (peerlogin.go).
//
// While pg_hba.conf is missing, has no entry or has an error, the last valid rules stay in force. An agent that has read none, or
// that was paused during a version that the server has loaded, refuses every login. A client on the loopback interface of another
// host counts as coming from that host.
//
// A moved session whose password has changed or expired logs in through the private Unix socket. A server with its own listeners
// instead gets a "local ... peer" line in pg_hba.conf and pg_ident.conf for 3 s, unless the file has no entry or another process
// has it open for writing. That applies only to a session that another agent has named. For any other, the credential that the
// proxy presents is checked like a new login.
package access
