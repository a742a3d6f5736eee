// Package session follows one Redis client session, in RESP2 or RESP3, as its bytes pass through the
// gate. It matches replies to commands, finds the transaction boundaries, rejects the commands that
// would break ownership, and records the connection state to restore on another server.
package session
