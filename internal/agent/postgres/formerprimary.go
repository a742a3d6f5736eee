package postgres

import (
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
)

// MayShowUnsavedWrites reports whether the standby has been a primary, and nothing shows yet that its successor has its whole log.
func (e *Engine) MayShowUnsavedWrites() bool {
	if e.savedLogPID.Load() == int64(e.Process.GetPID()) {
		return false
	}
	lineage := e.Management.Get().Lineage
	return lineage.Promotion.Timeline != 0 && lineage.ConfirmedStart.Timeline <= lineage.Promotion.Timeline
}

// noteSavedLog records that the running standby has no WAL that an election could discard.
func (e *Engine) noteSavedLog() { e.savedLogPID.Store(int64(e.Process.GetPID())) }

// findLastWritePosition returns end, the end of the log, or else the fork if no client can have written on that timeline.
// A timeline that never opened must not keep its parent's replicas from winning an election.
func (e *Engine) findLastWritePosition(end domain.Position) domain.Position {
	ancestors, err := pgdata.ReadHistory(e.WALDirectory, end.Timeline)
	if err != nil || len(ancestors) == 0 {
		return end
	}
	log, err := e.OpenLog()
	if err != nil || !log.HasOnlyMarkers(end) {
		return end
	}
	return ancestors[len(ancestors)-1]
}
