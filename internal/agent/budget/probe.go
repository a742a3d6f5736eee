package budget

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

const (
	probeInterval = 20 * time.Millisecond
	// idleTimeout is the time without work after which the probe stops, and the level starts over.
	idleTimeout = time.Second
	// probeFileName has the prefix of the files that PostgreSQL removes from its log directory after a crash.
	probeFileName = "xlogtemp.siteshift-probe"
	probeSize     = 4096
)

// markUsed starts the probe, unless it runs.
func (b *Budget) markUsed() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.usedAt = time.Now()
	if !b.isProbing {
		b.isProbing = true
		b.isPacing = len(b.listDirectories()) > 0
		go b.runProbe()
	}
}

func (b *Budget) runProbe() {
	for {
		directories := b.listDirectories()
		if !b.continueProbe(len(directories) > 0) {
			return
		}
		if len(directories) == 0 {
			time.Sleep(probeInterval)
		} else {
			b.measureFlush(directories)
		}
	}
}

// continueProbe reports whether there is work to pace.
func (b *Budget) continueProbe(isPacing bool) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isPacing = isPacing
	b.isProbing = b.stepCount > 0 || time.Since(b.usedAt) < idleTimeout
	if !b.isProbing {
		b.controller = newController()
	}
	b.wakeWaitersLocked()
	return b.isProbing
}

// measureFlush counts from the intended start, so that a wait for a processor counts too. It lowers the level
// while a slow flush is still running.
func (b *Budget) measureFlush(directories []string) {
	b.mutex.Lock()
	threshold, startLevel := b.controller.getThreshold(), b.controller.level
	b.mutex.Unlock()
	intendedStart := time.Now().Add(probeInterval)
	flushed := make(chan struct{})
	time.AfterFunc(probeInterval, func() {
		b.flush(directories)
		close(flushed)
	})
	for timeout := probeInterval + threshold; ; timeout = threshold {
		select {
		case <-flushed:
			b.updateController(func(c *controller) { c.observeFlush(time.Since(intendedStart), startLevel) })
			return
		case <-time.After(timeout):
			b.updateController((*controller).observeDelay)
		}
	}
}

func (b *Budget) updateController(update func(*controller)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	update(&b.controller)
}

// MeasureFlushLatency returns the shortest of a few flushes in the log directories.
func MeasureFlushLatency(directories ...string) time.Duration {
	const maxFlushCount, maxDuration = 3, 200 * time.Millisecond
	var latencies []time.Duration
	for startedAt := time.Now(); len(latencies) == 0 || len(latencies) < maxFlushCount && time.Since(startedAt) < maxDuration; {
		flushStart := time.Now()
		flushProbeFiles(directories)
		latencies = append(latencies, time.Since(flushStart))
	}
	return slices.Min(latencies)
}

// flushProbeFiles overwrites and flushes one block on each file system of directories. It skips a directory
// that it cannot write to, since that one's server commits nothing either.
func flushProbeFiles(directories []string) {
	isFlushed := map[uint64]bool{}
	for _, directory := range directories {
		var status syscall.Stat_t
		if syscall.Stat(directory, &status) != nil || isFlushed[status.Dev] {
			continue
		}
		file, err := os.OpenFile(filepath.Join(directory, probeFileName), os.O_WRONLY|os.O_CREATE|syscall.O_DSYNC, 0o600)
		if err != nil {
			continue
		}
		_, err = file.Write(make([]byte, probeSize))
		isFlushed[status.Dev] = err == nil
		_ = file.Close() // The content is never read.
	}
}
