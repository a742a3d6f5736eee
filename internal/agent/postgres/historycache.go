package postgres

import (
	"slices"
	"sync/atomic"

	"siteshift.example/siteshift/internal/domain"
)

// historyCache spares the polls of a running server a listing of its WAL directory, which holds a
// thousand segments under the default wal_keep_size. The zero value is ready for use.
type historyCache struct{ latest atomic.Pointer[cachedHistory] }

type cachedHistory struct {
	serverPID int
	timeline  domain.Timeline
	ancestors history
}

// readNewestHistory is the function of that name for the directory of the server serverPID. A running
// server's history files are never removed, and are added in the order of their timelines.
func (c *historyCache) readNewestHistory(walDirectory string, serverPID int) (domain.Timeline, history, error) {
	if cached := c.latest.Load(); cached != nil && cached.serverPID == serverPID && !isPresent(getHistoryPath(walDirectory, cached.timeline+1)) {
		return cached.timeline, cached.ancestors, nil
	}
	timeline, ancestors, err := readNewestHistory(walDirectory)
	// Callers append to the result.
	if ancestors = slices.Clip(ancestors); err == nil && serverPID != 0 {
		c.latest.Store(&cachedHistory{serverPID, timeline, ancestors})
	}
	return timeline, ancestors, err
}
