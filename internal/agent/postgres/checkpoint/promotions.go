package checkpoint

import (
	"context"
	"errors"
	"path/filepath"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
)

// MaxPromotionCount is the number of promotions since a server's last complete checkpoint at which the next is overdue. A handoff
// kills the primary, with its running checkpoint, and adds a segment that no replica can remove before the next complete one.
const MaxPromotionCount = 4

// ReadPromotionCount returns the number of promotions that a restart would replay.
func (r Runner) ReadPromotionCount() (count int, _ error) {
	control, controlError := pgdata.ReadControlFile(r.DataDirectory)
	_, ancestors, err := pgdata.ReadNewestHistory(filepath.Join(r.DataDirectory, "pg_wal"))
	if err := errors.Join(controlError, err); err != nil {
		return 0, err
	}
	for _, end := range ancestors {
		if end.Timeline >= domain.Timeline(control.Timeline) {
			count++
		}
	}
	return count, nil
}

// CompleteOverdueCheckpoint returns once a primary has fewer than MaxPromotionCount promotions to replay. It prefers the checkpoint
// that the promotion has requested, which may be queued behind a restartpoint, since a new one causes more page images.
func (r Runner) CompleteOverdueCheckpoint(ctx context.Context) error {
	for _, complete := range []func(context.Context) error{r.FinishRunningCheckpoint, r.FinishRunningCheckpoint, r.RunCheckpoint} {
		if count, err := r.ReadPromotionCount(); err != nil || count < MaxPromotionCount {
			return err
		}
		if err := complete(ctx); err != nil {
			return err
		}
	}
	return nil
}
