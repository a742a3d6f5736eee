// Package session follows one PostgreSQL client session as its bytes pass through the gate. It finds
// the transaction boundaries, authenticates the client, keeps what is needed to log in again, captures the session's state
// from its server and restores that state on another server.
package session
