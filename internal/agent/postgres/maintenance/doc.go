// Package maintenance is the work of a PostgreSQL replica's agent that involves its peers, and that ownership does not depend
// on: preflight checks, warm buffers and sessions at the other site, copies of slots, and the continuity of the WAL archive.
package maintenance
