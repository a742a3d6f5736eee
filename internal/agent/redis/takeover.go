package redis

import (
	"context"
	"os"

	"siteshift.example/siteshift/internal/domain"
)

// SetAsideData implements engine.DataKeeper. The stored configuration stays, until the upstream replaces it.
func (e *Engine) SetAsideData(_ context.Context, directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return e.moveFiles(directory)
}

// GetMajorityPosition implements engine.MajorityTracker.
func (e *Engine) GetMajorityPosition() domain.Position {
	e.majority.mutex.Lock()
	defer e.majority.mutex.Unlock()
	return e.majority.position
}

// AwaitMajorityAfter implements engine.MajorityTracker. ReadProgress makes this replica's own copy outlast a restart.
func (e *Engine) AwaitMajorityAfter(ctx context.Context, previous domain.Position) domain.Position {
	if current := e.GetMajorityPosition(); current == previous || previous == (domain.Position{}) && current.LSN == 0 {
		_ = e.majority.waitForPosition(ctx, domain.Position{Timeline: current.Timeline, LSN: current.LSN + 1}) // The result shows whether ctx has ended.
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), commandTimeout)
	defer cancel()
	progress, err := e.ReadProgress(ctx)
	if err != nil || progress.MajorityLSN == 0 {
		return domain.Position{}
	}
	return domain.Position{Timeline: progress.Position.Timeline, LSN: min(progress.MajorityLSN, progress.Position.LSN)}
}
