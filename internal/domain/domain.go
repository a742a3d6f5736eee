// Package domain defines the value types that every siteshift component shares: sites, epochs,
// log positions, routes, weights and plans. It performs no I/O.
package domain

import (
	"cmp"
	"fmt"
)

// Site is the name of a data center.
type Site string

// Epoch numbers the primaries of one resource. Every change of primary takes a higher epoch.
type Epoch uint64

// Generation numbers the operator's orders. A handoff that was ordered under an older generation
// cannot release its resource.
type Generation uint64

// LSN is a byte offset in a replication log: PostgreSQL's WAL or Redis's replication stream.
type LSN uint64

// String formats the LSN as PostgreSQL does.
func (l LSN) String() string { return fmt.Sprintf("%X/%X", uint64(l)>>32, uint64(l)&0xFFFFFFFF) }

// ParseLSN reads the LSN at the start of text, in the format of String.
func ParseLSN(text string) (LSN, error) {
	var high, low LSN
	_, err := fmt.Sscanf(text, "%X/%X", &high, &low)
	return high<<32 | low, err
}

// Timeline identifies one branch of a replication log. A PostgreSQL timeline equals the epoch of
// the primary that wrote it.
type Timeline uint64

// Position is the end of a replica's log. Package agent/engine states what an engine must guarantee of its positions.
type Position struct {
	Timeline Timeline `json:"timeline"`
	LSN      LSN      `json:"lsn"`
}

// Compare orders positions by timeline, then by LSN.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Timeline, other.Timeline), cmp.Compare(p.LSN, other.LSN))
}

// Covers reports whether p is at or after other on the same timeline.
func (p Position) Covers(other Position) bool {
	return p.Timeline == other.Timeline && p.LSN >= other.LSN
}

func (p Position) String() string { return fmt.Sprintf("%s on timeline %d", p.LSN, p.Timeline) }

// Weight is the percentage of sessions that a batch serves at the target site, from 0 to 100.
type Weight int

// Route names the agent whose gate serves a resource in one epoch. Agent is empty while the site
// elects a primary.
type Route struct {
	Epoch Epoch  `json:"epoch"`
	Site  Site   `json:"site"`
	Agent string `json:"agent,omitempty"`
}

// Supersedes reports whether r is newer information than other.
func (r Route) Supersedes(other Route) bool {
	return r.Epoch > other.Epoch || r.Epoch == other.Epoch && other.Agent == "" && r.Agent != ""
}
