package redis

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	probeFileName = "siteshift-disk-probe"
	// probesPerTimeout is the number of probes within the timeout of WatchCommits.
	probesPerTimeout = 10
)

// WatchCommits implements engine.CommitWatcher by synced writes of its own, since a server that waits for its disk answers
// no query. A write that fails does not count: the server exits in that case. It also reports checkRuntimeDamage.
func (e *Engine) WatchCommits(ctx context.Context, timeout time.Duration) error {
	for !e.Resource.Cache && clock.Sleep(ctx, clock.UntilTick(timeout/probesPerTimeout)) == nil {
		if err := e.checkRuntimeDamage(); err != nil {
			return err
		}
		done := make(chan struct{})
		go func() {
			defer close(done)
			probeDisk(filepath.Join(e.Replica.DataDirectory, probeFileName))
		}()
		if isOverdue(ctx, done, timeout) {
			return fmt.Errorf("the disk of %s has not completed a write for %s", e.Replica.DataDirectory, timeout)
		}
	}
	return nil
}

// isOverdue counts timeout in steps, so that a pause of the agent uses up only one.
func isOverdue(ctx context.Context, done <-chan struct{}, timeout time.Duration) bool {
	for range probesPerTimeout {
		select {
		case <-done:
			return false
		case <-ctx.Done():
			return false
		case <-time.After(timeout / probesPerTimeout):
		}
	}
	return true
}

func probeDisk(path string) {
	if file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_SYNC, 0o600); err == nil {
		_ = os.Remove(path)
		_, _ = file.Write([]byte{0})
		_ = file.Close()
	}
}
