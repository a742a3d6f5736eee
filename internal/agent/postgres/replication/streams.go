// Package replication relays PostgreSQL's replication connections. On the way it reads the acknowledgements,
// holds back WAL that is not on a majority yet, and omits what a receiver does not need.
package replication

import (
	"context"
	"sync"
	"sync/atomic"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
)

// Streams relays the replication of one server, in both directions.
type Streams struct {
	// ReplayLSN comes from the last status message of the server's WAL receiver. A restart must clear it.
	ReplayLSN atomic.Uint64
	// VerifiedLSN is the end of the received WAL that is known to be valid. A restart must clear it too.
	VerifiedLSN  atomic.Uint64
	Downstreams  *engine.Downstreams
	OpenLog      func() (pgdata.Log, error)
	ReadProgress func(context.Context) (engine.Progress, error)
	// MessageCount counts the messages of the server's WAL receivers.
	MessageCount atomic.Uint64
	// ObserveReadReplica takes each position that a read replica has flushed.
	ObserveReadReplica func(agent string, position domain.Position)
	// OnStart is called when the WAL receiver asks for a timeline, whose history file it then has. It runs while
	// the upstream answers, and returns before the receiver gets any WAL.
	OnStart func()
	// CheckTimeline, if set, returns an error while no downstream may learn of the server's newest timeline.
	CheckTimeline func() error

	// outbound is the set of each *outboundStream that may omit padding.
	outbound sync.Map
	// switchMutex is locked from ExpectSwitch to its release.
	switchMutex sync.RWMutex

	mutex   sync.Mutex
	flushed domain.Position
}

// SwapFlushedPosition replaces the position that the server's WAL receiver has acknowledged last, and returns it.
func (s *Streams) SwapFlushedPosition(position domain.Position) (previous domain.Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous, s.flushed = s.flushed, position
	return previous
}
