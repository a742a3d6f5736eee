package lag

import "siteshift.example/siteshift/internal/domain"

// Throttle decides when a primary may take more writes, so that its lag falls by half of what the other site
// replays. It needs no estimate of the link's rate, nor of the size of a write. The zero value allows the first lag that it sees.
type Throttle struct {
	allowedLag  uint64
	replayedLSN domain.LSN
}

// AllowsWrites takes the current positions. The allowed lag ends at minLag, in bytes.
func (t *Throttle) AllowsWrites(primaryLSN, replayedLSN domain.LSN, minLag uint64) bool {
	replayedLSN = max(replayedLSN, t.replayedLSN)
	lag := uint64(max(primaryLSN, replayedLSN) - replayedLSN)
	if t.replayedLSN == 0 {
		t.allowedLag = lag
	} else {
		t.allowedLag -= min(t.allowedLag, uint64(replayedLSN-t.replayedLSN)/2)
	}
	t.replayedLSN = replayedLSN
	return lag <= max(t.allowedLag, minLag)
}
