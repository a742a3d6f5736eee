// Package engine defines what an agent needs from the server behind a replica, and holds the parts
// that the PostgreSQL and Redis engines share: the child process and the registry of downstream
// replication connections.
package engine

import (
	"context"
	"errors"
	"net"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
)

var (
	// ErrDiskChanged reports a log that is shorter than this incarnation has seen it.
	ErrDiskChanged = errors.New("the data directory has lost part of its log")
	// ErrNeedsOperator reports a replica that cannot follow, and whose data must not be replaced
	// automatically.
	ErrNeedsOperator = errors.New("the replica is left untouched")
)

// Config describes one replica to its engine.
type Config struct {
	Resource inventory.Resource
	Replica  inventory.Replica
	Agent    inventory.Agent
	// LocalPeers are the other agents of the site that hold a replica.
	LocalPeers  []string
	Process     *Process
	Downstreams *Downstreams
	Management  *ManagementFile
	// IsLeaving reports whether the agent is stopping. A seal then belongs to no handoff.
	IsLeaving func() bool
}

// Engine drives one server. The first group of methods changes the server's mode, and only one of
// them runs at a time. The others may run concurrently with anything.
type Engine interface {
	Adopter

	// Follow makes the server a standby, copying it first if necessary, and replicates over one
	// connection to upstream until that connection or ctx ends.
	Follow(ctx context.Context, upstream Upstream) error
	// Freeze ends all writes and returns the end of the log.
	Freeze(ctx context.Context) (domain.Position, error)
	// Promote makes the server the primary of goal.Epoch, also after Seal.
	Promote(ctx context.Context, goal ownership.Goal) error
	// Seal ends the primary's log and returns its final position.
	Seal(ctx context.Context) (domain.Position, error)
	// Reset kills the server and forgets what this incarnation knew about it.
	Reset()
	// Close stops the server cleanly and releases the engine's resources.
	Close()

	// IsEmpty reports whether the replica lacks usable data.
	IsEmpty() bool
	// WriteMarker appends a record to the primary's log and returns its position once it is saved.
	WriteMarker(ctx context.Context) (domain.Position, error)
	// Preflight returns the reason that a handoff would lose data, or prepares the primary for one.
	Preflight(ctx context.Context) error
	// ReadProgress returns the server's current position.
	ReadProgress(ctx context.Context) (Progress, error)
	// Ping checks that the server accepts a new connection.
	Ping(ctx context.Context) error
	// StartBarrier establishes that everything which the primary had made visible before the call is saved.
	// It does not block, and calls finish once: with nil if that holds, or with a function that waits for it.
	StartBarrier(finish func(wait func(context.Context) error))
	// Describe returns what a downstream replica needs to decide whether it can follow this one.
	Describe(ctx context.Context) (Description, error)
	// ServeDownstream relays connection to the server until either end closes.
	ServeDownstream(ctx context.Context, connection net.Conn, downstream *Downstream) error
}

// Progress is the position of a running server.
type Progress struct {
	IsStandby bool
	// Position is a standby's replay position or a primary's flush position.
	Position domain.Position
	// MajorityLSN is the highest LSN that needs no further replica of this site to be safe.
	MajorityLSN domain.LSN
	// IsSynchronized is set by a Redis whose replication link is up. Its timelines have no order, so
	// its position cannot tell.
	IsSynchronized bool
	// KeyCount is the number of keys in a Redis.
	KeyCount uint64
}

// Description identifies an upstream's log.
type Description struct {
	SystemID uint64 `json:"system_id,omitempty"`
	// History lists the end of each ancestor timeline, oldest first.
	History  []domain.Position `json:"history,omitempty"`
	Position domain.Position   `json:"position"`
}

// Upstream is the replica to follow.
type Upstream interface {
	// IsRemote reports whether the upstream is at the other site.
	IsRemote() bool
	// GetSealedPosition returns the end of the log that this site last handed over, if it has.
	GetSealedPosition() domain.Position
	// Dial opens a connection to the upstream's server. The acknowledgements on a connection for
	// copying do not count toward a majority.
	Dial(ctx context.Context, isCopy bool) (net.Conn, Description, error)
	// DialCopy opens a connection to the upstream's CopySource.
	DialCopy(ctx context.Context, part CopyPart) (net.Conn, Description, error)
	// RunOwnerCheckpoint completes a checkpoint on the other site's primary.
	RunOwnerCheckpoint(ctx context.Context) error
	// ReportStreaming reports that the replica is a prefix of the upstream, which was at position.
	ReportStreaming(position domain.Position)
	// ReportRebuild reports that the replica is about to discard data.
	ReportRebuild()
}
