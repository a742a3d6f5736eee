package postgres

import (
	"context"
	"log/slog"
	"time"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	backupScanInterval = 500 * time.Millisecond
	// idleBackupScanInterval applies while summarize_wal is off, so that the standby serves no incremental backup.
	idleBackupScanInterval = 10 * time.Second
)

// watchBackups keeps an incremental backup of a standby that has gained data checksums from building on a backup of its primary,
// whose pages may have none. It ends only with ctx.
func (e *Engine) watchBackups(ctx context.Context) error {
	log, err := e.OpenLog()
	if err != nil || !log.HasSummaryDirectory() || !e.Management.Get().DescendsFromDataWithoutChecksums() || e.LacksChecksums() {
		e.backupScanEnd = domain.Position{}
		<-ctx.Done()
		return ctx.Err()
	}
	for interval := backupScanInterval; clock.Sleep(ctx, clock.UntilTick(interval)) == nil; {
		var isSummarizing bool
		if e.Pool.QueryRow(ctx, "SELECT current_setting('summarize_wal')::bool").Scan(&isSummarizing) != nil {
			continue
		}
		if interval = backupScanInterval; !isSummarizing {
			// A summarizer that starts later would resume at the end of the last summary, whose WAL may be gone.
			interval, e.backupScanEnd = idleBackupScanInterval, domain.Position{}
			continue
		}
		progress, _, err := e.readProgressWithHistory(ctx)
		if err != nil || !progress.IsStandby {
			continue
		}
		err = e.withLog(func(log pgdata.Log) error {
			return log.SummarizeBackups(ctx, e.DataDirectory, e.backupScanEnd, progress.Position)
		})
		if err == nil {
			e.backupScanEnd = progress.Position
		} else if ctx.Err() == nil {
			slog.Warn("an incremental backup of this standby may not restore", "resource", e.Resource.Name, "error", err)
			interval = idleBackupScanInterval
		}
	}
	return ctx.Err()
}
