package postgres

import (
	"context"
	"errors"
	"log/slog"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
)

// PrepareBackup implements direct.Hooks. No WAL shows that a replica has gained data checksums, so an incremental backup of it
// holds every file whole unless the earlier backup has them too.
func (e *Engine) PrepareBackup(ctx context.Context, hasUnmarkedBase bool) (err error) {
	defer func() {
		if err != nil {
			slog.Warn("ending a backup that might not restore", "resource", e.Resource.Name, "error", err)
		}
	}()
	log, logErr := e.OpenLog()
	control, err := pgdata.ReadControlFile(e.DataDirectory)
	if err := errors.Join(logErr, err); err != nil || !log.HasSummaryDirectory() {
		return err
	}
	hasGainedChecksums := control.HasChecksums() && e.Management.Get().DescendsFromDataWithoutChecksums()
	if err := pgdata.SetChecksumMarker(e.DataDirectory, hasGainedChecksums); err != nil || !hasGainedChecksums || !hasUnmarkedBase {
		return err
	}
	// Without a summarizer the server refuses the backup. One that starts later would resume at the end of this summary, whose WAL may be gone.
	var isSummarizing bool
	if err := e.Pool.QueryRow(ctx, "SELECT current_setting('summarize_wal')::bool").Scan(&isSummarizing); err != nil || !isSummarizing {
		return err
	}
	progress, _, err := e.readProgressWithHistory(ctx)
	if err == nil && !progress.IsStandby {
		// A summary must end where a record begins.
		progress.Position, err = e.WriteMarker(ctx)
	}
	if err != nil {
		return err
	}
	return log.WriteRewriteSummary(e.DataDirectory, progress.Position)
}
