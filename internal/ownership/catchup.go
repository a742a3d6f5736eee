package ownership

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/domain"
)

const (
	// CatchUpPhase is the Output.Phase in which a handoff waits for the other site's lag to fall.
	CatchUpPhase = string(phaseCatchUp)
	// catchUpWindow is the time over which the fall of the lag is measured.
	catchUpWindow = 5 * time.Second
	// catchUpTimeout is the age of an order by which its lag must be gone. Writes flow until then.
	catchUpTimeout = 90 * time.Second
)

// IsPreparationPhase reports whether the Output.Phase called name is one of a handoff in which writes flow.
func IsPreparationPhase(name string) bool {
	return name != "" && !slices.Contains([]phase{phaseHold, phaseSeal, phaseConfirm, phaseRelease, phaseRevoke, phaseVerdict, phasePromote, phaseReopen}, phase(name))
}

// lagSample is the other site's lag in bytes at the start of a catchUpWindow.
type lagSample struct {
	takenAt   time.Duration
	byteCount uint64
	remoteLSN domain.LSN
	// wasTooSlow describes the window before. One slow window may be a transient.
	wasTooSlow bool
}

// findCatchUpFailure returns "" while the lag falls fast enough to be gone by catchUpTimeout. An order that
// throttles writes goes on for as long as it falls, up to MaxPreparationDuration.
func (n *Node) findCatchUpFailure(h *handoff) string {
	target := n.peers[n.remoteRecord.Primary]
	remote := target.Position
	if target.StandbyLSN != 0 {
		remote.LSN = min(remote.LSN, target.StandbyLSN)
	}
	current := lagSample{takenAt: n.now, remoteLSN: remote.LSN, byteCount: uint64(max(n.replica.Position.LSN, h.request.Position.LSN, remote.LSN) - remote.LSN)}
	if h.lag.takenAt < h.phaseAt {
		h.lag = current
	}
	previous := h.lag
	if n.now-previous.takenAt < catchUpWindow {
		return ""
	}
	h.lag = current
	trend := "the lag is not falling"
	if current.byteCount < previous.byteCount {
		remainingSeconds := (n.now - previous.takenAt).Seconds() * float64(current.byteCount) / float64(previous.byteCount-current.byteCount)
		if h.order.ThrottlesWrites && n.now-h.orderedAt < MaxPreparationDuration {
			h.startedAt = n.now
			return ""
		}
		if remainingSeconds < (catchUpTimeout - (n.now - h.startedAt)).Seconds() {
			return ""
		}
		trend = fmt.Sprintf("it needs about %.0f s more", remainingSeconds)
	}
	h.lag.wasTooSlow = true
	if !previous.wasTooSlow && current.remoteLSN > previous.remoteLSN {
		return ""
	}
	if h.order.IsReturn && !h.order.ThrottlesWrites && current.remoteLSN > previous.remoteLSN {
		trend += "; reduce the writes, or run the rollback again with --throttle-writes"
	}
	return fmt.Sprintf("site %s lags by more than %s: its primary %q is at %s, a majority must reach %s, and %s",
		n.config.RemoteSite, maxLag, n.remoteRecord.Primary, target.Position, h.request.Position, cmp.Or(target.Obstacle, trend))
}
