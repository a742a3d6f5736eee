package postgres

import (
	"log/slog"
	"os"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/agent/postgres/statistics"
	"siteshift.example/siteshift/internal/domain"
)

// NewRestoration returns the restoration of autovacuum's counters on the primary of epoch. It returns
// nil for a primary that was adopted while it ran, and so has not been promoted.
func (e *Engine) NewRestoration(epoch domain.Epoch, logger *slog.Logger) *statistics.Restoration {
	historyFile, err := os.Stat(pgdata.GetHistoryPath(e.WALDirectory, epoch.GetTimeline()))
	if err != nil {
		return nil
	}
	return &statistics.Restoration{
		Monitor: e.Pool, Connect: e.ConnectDatabase, IsPaused: e.IsHandoffPrepared, PromotedAt: historyFile.ModTime(), Logger: logger, Budget: e.Budget,
	}
}
