package mysql

import (
	"context"
	"errors"
	"time"

	"siteshift.example/siteshift/internal/platform/clock"
)

// A clone waits for the donor's prepared commits, and those wait for a standby, which may be the one that is being copied.

const (
	// copyStallTimeout is how long a commit waits for a standby before it no longer delays a copy.
	copyStallTimeout  = time.Second
	stallPollInterval = 100 * time.Millisecond
)

var errCopyStalled = errors.New("a commit waits for a standby that cannot be copied until then, and the server has direct clients")

// releaseStalledCommits runs during a copy to a replica of this site. While no standby acknowledges, it lets the server commit what
// the log has. An adopted server would confirm that to its direct clients, so it is restarted as a private one instead.
func (c *capture) releaseStalledCommits(ctx context.Context) {
	saved, advancedAt := c.getSaved(), time.Now()
	for clock.Sleep(ctx, stallPollInterval) == nil && c.ctx.Err() == nil {
		logged, isWaiting := c.getUnsavedEnd()
		switch current := c.getSaved(); {
		case current != saved || !isWaiting || !c.isAcknowledging.Load():
			saved, advancedAt = current, time.Now()
		case time.Since(advancedAt) < copyStallTimeout:
		case !c.server.HasOwnListeners:
			if err := c.exposeCommits(logged); err != nil {
				c.stop(err)
			}
		case time.Since(advancedAt) >= 5*copyStallTimeout:
			c.stop(errCopyStalled)
		}
	}
}

// getUnsavedEnd returns the position up to which the log has the binary log, unless that is saved.
func (c *capture) getUnsavedEnd() (end binlogPosition, isUnsaved bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.unsaved) == 0 {
		return end, false
	}
	return c.unsaved[len(c.unsaved)-1].end, true
}

// exposeCommits acknowledges a position that is not saved. The barrier holds every reply until it is. If the replica is deposed first,
// its server has GTIDs that the elected log lacks, and is copied.
func (c *capture) exposeCommits(end binlogPosition) error {
	c.mutex.Lock()
	if exposed := c.exposed.Load(); exposed == nil || end.covers(*exposed) {
		c.exposed.Store(&end)
	}
	c.mutex.Unlock()
	return c.sendAcknowledgement(end)
}
