// Package access reads a PostgreSQL server's login rules, and admits a client that the agent has authenticated. A private server
// loads the agent's copy of pg_hba.conf. Only a server with its own listeners has that file edited, for a moment (peerlogin.go).
package access
