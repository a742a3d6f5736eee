package engine

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/agent/budget"
	"siteshift.example/siteshift/internal/agent/liveness"
	"siteshift.example/siteshift/internal/agent/supervision"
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
	// ErrReplayStalled reports a standby whose replay does no work although it is awaited. Its data is not in doubt.
	ErrReplayStalled = errors.New("the replay makes no progress")
)

// Config describes one replica to its engine.
type Config struct {
	Resource inventory.Resource
	Replica  inventory.Replica
	Agent    inventory.Agent
	// CurrentResource, if set, holds the definition in the live inventory. Resource is that of the start.
	CurrentResource *atomic.Pointer[inventory.Resource]
	// LocalPeers are the standby names of the other replicas of the site.
	LocalPeers  []string
	Process     *Process
	Downstreams *Downstreams
	Management  *ManagementFile
	// Budget paces the background work of the host.
	Budget *budget.Budget
	// IsLeaving reports whether a switchover is moving the primary off this host. A seal then belongs to no handoff.
	IsLeaving func() bool
}

// GetCurrentResource returns the resource with the changes that apply without a restart.
func (c *Config) GetCurrentResource() *inventory.Resource {
	if c.CurrentResource == nil {
		return &c.Resource
	}
	return c.CurrentResource.Load()
}

// ListWaivers returns the names of the findings that are waived now.
func (c *Config) ListWaivers() []string { return c.GetCurrentResource().WaivedFindings }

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

	// GetTraits returns constant properties of the server.
	GetTraits() Traits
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
	// confirmsCommit is set for a reply that can end a transaction.
	StartBarrier(confirmsCommit bool, finish func(wait func(context.Context) error))
	// Describe returns what a downstream replica needs to decide whether it can follow this one.
	Describe(ctx context.Context) (Description, error)
	// ServeDownstream relays connection to the server until either end closes.
	ServeDownstream(ctx context.Context, connection net.Conn, downstream *Downstream) error
}

// Traits are the properties of one replica that its domain.Capabilities cannot state.
type Traits struct {
	// StorageDirectories must have free space for the server to be promoted.
	StorageDirectories []string
	// CommitDirectory, if set, is flushed by each commit.
	CommitDirectory string
}

// Progress is the position of a running server.
type Progress = supervision.Progress

// Description identifies an upstream's log.
type Description struct {
	SystemID uint64 `json:"system_id,omitempty"`
	// History lists the end of each ancestor timeline, oldest first.
	History  []domain.Position `json:"history,omitempty"`
	Position domain.Position   `json:"position"`
	// IsOpening is set by a primary whose epoch marker is on no majority yet. MajorityLSN then shows how a standby advances.
	IsOpening   bool       `json:"is_opening,omitempty"`
	MajorityLSN domain.LSN `json:"majority_lsn,omitempty"`
	// Tablespaces tells for each tablespace whether the upstream has its files.
	Tablespaces map[string]bool `json:"tablespaces,omitempty"`
	// LinkedTablespaces are those outside the data directory.
	LinkedTablespaces []string `json:"linked_tablespaces,omitempty"`
	// Configuration is what the engine needs besides the log, in its own format.
	Configuration json.RawMessage `json:"configuration,omitempty"`
}

// CommitWatcher is an engine whose primary can answer pings while it commits nothing.
type CommitWatcher interface {
	// WatchCommits returns an error once writes have waited for timeout while the log has not advanced, or ctx has ended.
	WatchCommits(ctx context.Context, timeout time.Duration) error
}

// ReplayMonitor is an engine whose standby acknowledges the log before it replays it.
type ReplayMonitor interface {
	// IsReplaySuspended reports whether the log after replayedLSN waits for a process that a signal has stopped.
	IsReplaySuspended(replayedLSN domain.LSN) bool
	// SampleDiskWait returns the activity of a process that receives or replays the log, if one is waiting for the disk.
	SampleDiskWait() liveness.Activity
}

// RestartScheduler is an Upstream whose commits wait for its standbys.
type RestartScheduler interface {
	// AwaitRestart returns once another standby can acknowledge them, or ctx has ended.
	AwaitRestart(ctx context.Context) error
}

// RebuildRequest describes the data that a rewind or a copy would discard.
type RebuildRequest struct {
	// Position and IsAcknowledged are those of ownership.Rebuild.
	Position       domain.Position
	IsAcknowledged bool
	// CreateBackup keeps the data on this host until the rebuild is complete.
	CreateBackup func(context.Context) error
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
	// RunCheckpoint completes a checkpoint or a restartpoint on the upstream.
	RunCheckpoint(ctx context.Context) error
	// RunOwnerCheckpoint completes a checkpoint on the other site's primary.
	RunOwnerCheckpoint(ctx context.Context) error
	// ReportStreaming reports that the replica is a prefix of the upstream, which was at position.
	ReportStreaming(position domain.Position)
	// AwaitRebuild returns once the replica may discard its data without taking a saved write off a majority.
	AwaitRebuild(ctx context.Context, request RebuildRequest) error
	// ReportRebuild reports that the replica is about to discard data.
	ReportRebuild()
}
