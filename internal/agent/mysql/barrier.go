package mysql

import (
	"context"
	"errors"
	"math"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const unknownOffset = math.MaxInt64

// StartBarrier implements engine.Engine. Without the monitor's proof, a reply also waits for the commits that are still invisible.
func (e *Engine) StartBarrier(_ bool, finish func(wait func(context.Context) error)) {
	c := e.capture.Load()
	if c == nil {
		finish(func(context.Context) error { return errNotPrimary })
		return
	}
	end, isSaved := c.measureBinlog()
	switch {
	case c.properties.savedCount.Load() < c.properties.requestCount.Load():
		finish(func(ctx context.Context) error { return errors.Join(c.awaitProperties(ctx), c.awaitSaved(ctx, end)) })
	case isSaved || end.offset != unknownOffset && c.isOpen.Load() && !c.hasExposedCommit() && c.monitor.Load().HasAlwaysWaited():
		finish(nil)
	default:
		finish(func(ctx context.Context) error { return c.awaitSaved(ctx, end) })
	}
}

// hasExposedCommit reports whether exposeCommits has acknowledged a commit that is still not saved.
func (c *capture) hasExposedCommit() bool {
	exposed := c.exposed.Load()
	return exposed != nil && !c.getSaved().covers(*exposed)
}

// measureBinlog returns the end of the file that the stream has reached. If the server has begun a later file, that end is never
// saved in this one. A removed file has no end, since the server may be writing to another of the same name.
func (c *capture) measureBinlog() (end binlogPosition, isSaved bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	end = binlogPosition{fileName: filepath.Base(c.file.Name()), fileIndex: c.fileIndex, offset: unknownOffset}
	var status unix.Stat_t
	if unix.Fstat(int(c.file.Fd()), &status) == nil && status.Nlink > 0 {
		end.offset = status.Size
	}
	return end, c.saved.covers(end)
}

// awaitBinlogEnd returns once all is saved that the binary log has now.
func (c *capture) awaitBinlogEnd(ctx context.Context) error {
	end, _ := c.measureBinlog()
	return c.awaitSaved(ctx, end)
}

// awaitSaved returns once end is saved, and the later files that existed when end was measured.
func (c *capture) awaitSaved(ctx context.Context, end binlogPosition) error {
	for {
		advanced := c.advanced.GetChannel()
		saved := c.getSaved()
		if saved.fileIndex > end.fileIndex {
			end, _ = c.measureBinlog()
			continue
		}
		if saved.covers(end) {
			return nil
		}
		select {
		case <-advanced:
		case <-c.ctx.Done():
			return context.Cause(c.ctx)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
