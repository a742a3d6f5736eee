package agent

import (
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
)

// lagSample is the primary's answer to a call that began at askedAt.
type lagSample struct {
	askedAt  time.Duration
	position domain.Position
}

// lagProof bounds the lag of one server process without a common clock. If the primary, asked at time T, names a saved position
// while it holds its lease, then a standby that has replayed that position has every write which was acknowledged before T.
type lagProof struct {
	// provedAt is the latest such T, as a reading of clock.ReadBootTime, or zero.
	provedAt atomic.Int64
	// answeringPID is the server process to which provedAt applies.
	answeringPID atomic.Int64
	// pending are the samples that the process has not replayed. One goroutine uses them.
	pending []lagSample
}

// observeProgress takes the progress of the server process pid.
func (p *lagProof) observeProgress(pid int, progress engine.Progress, isStreaming bool) {
	isReadable := progress.IsStandby && !progress.RefusesConnections
	if !isReadable || p.answeringPID.Load() != int64(pid) {
		// A new process replays from an earlier position. Until it streams, its log may end with writes that were never saved.
		p.pending = nil
		p.provedAt.Store(0)
		if isReadable && isStreaming {
			p.answeringPID.Store(int64(pid))
		}
		return
	}
	for ; len(p.pending) > 0 && progress.Position.Compare(p.pending[0].position) >= 0; p.pending = p.pending[1:] {
		// A later timeline may have forked before the sample. If it has not, the next sample is of that timeline.
		if progress.Position.Timeline == p.pending[0].position.Timeline {
			p.provedAt.Store(int64(p.pending[0].askedAt))
		}
	}
}
