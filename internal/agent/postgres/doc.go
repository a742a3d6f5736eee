// Package postgres is the engine for stock PostgreSQL 15 to 18. The agent starts a server as a
// standby, and makes it a primary by a promotion onto the timeline whose number is the epoch. An adopted
// primary keeps running, on its own timeline. All replication passes through the agents, which read the acknowledgements in it.
package postgres
