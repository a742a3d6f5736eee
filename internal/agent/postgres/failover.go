package postgres

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

const (
	// timelineCheckTimeout limits how long an archive that does not answer delays a failover.
	timelineCheckTimeout  = time.Second
	sequenceRepairTimeout = 5 * time.Second
	takeoverTimeout       = time.Minute
)

// promoteWithChecks is promoteStandby with the steps that a planned move takes before it holds writes, and a failover could not.
func (e *Engine) promoteWithChecks(ctx context.Context, goal ownership.Goal) error {
	if goal.Lossless {
		return e.promoteStandby(ctx, goal)
	}
	if err := e.checkTimelineIsUnused(ctx, goal.Epoch.GetTimeline()); err != nil {
		return err
	}
	e.freeSpaceForStart()
	isNewlyAdopted := e.Management.Get().Lineage.SystemID == 0
	if err := e.promoteStandby(ctx, goal); err != nil {
		return err
	}
	if err := e.checkFilesAfterElection(ctx); err != nil {
		return err
	}
	if err := e.skipObjectIDs(ctx); err != nil {
		return err
	}
	if isNewlyAdopted {
		e.takeOverStoppedServer(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, sequenceRepairTimeout)
	defer cancel()
	if err := e.Checker.RepairUnloggedSequences(ctx); err != nil {
		slog.Warn("a new unlogged sequence may be unreadable; if so, create it again", "resource", e.Resource.Name, "error", err)
	}
	return nil
}

func (e *Engine) takeOverStoppedServer(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, takeoverTimeout)
	defer cancel()
	if err := e.TakeOverDatabases(ctx); err != nil {
		slog.Warn("cannot install the event triggers or relay the subscriptions yet", "resource", e.Resource.Name, "error", err)
	}
}

// checkTimelineIsUnused returns engine.ErrEpochInUse if a restored backup has archived timeline.
func (e *Engine) checkTimelineIsUnused(ctx context.Context, timeline domain.Timeline) error {
	// The takeover of the archive reports an error.
	archived, err := e.Archive.MergePosition(domain.Position{})
	if isKnownNotToArchive := err == nil && archived == (domain.Position{}) && e.Management.Get().Lineage.SystemID != 0; isKnownNotToArchive {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timelineCheckTimeout)
	defer cancel()
	name := pgdata.GetHistoryPath("", timeline)
	// Only a valid history file may delay a failover.
	content, _, _ := e.ReadArchivedFile(ctx, name)
	if _, err := pgdata.ParsePosition(string(content)); err == nil {
		return fmt.Errorf("%w: the WAL archive has %s", engine.ErrEpochInUse, name)
	}
	return nil
}
