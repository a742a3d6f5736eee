package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/supervision"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
)

const backupRetryDelay = 2 * time.Second

// AwaitRebuild implements engine.Upstream.
func (u upstream) AwaitRebuild(ctx context.Context, request engine.RebuildRequest) (err error) {
	s := u.supervisor
	rebuild := ownership.Rebuild{Phase: ownership.RebuildRequested, Position: request.Position, IsAcknowledged: request.IsAcknowledged}
	s.updateReport(u.goal, func(report *supervision.Report) { report.Rebuild = rebuild })
	defer func() {
		if err != nil {
			s.updateReport(u.goal, func(report *supervision.Report) { report.Rebuild = ownership.Rebuild{} })
		}
	}()
	for hasBackup := false; ; {
		decision, delay := s.getTunnelPolicy().Rebuild, startingPollInterval
		switch {
		case decision.Request != rebuild || !decision.IsAllowed:
		case !decision.NeedsBackup || hasBackup:
			return u.checkPosition(ctx, request.Position)
		default:
			err := request.CreateBackup(ctx)
			if hasBackup = err == nil; !hasBackup {
				decision.Blocker, delay = fmt.Sprintf("%s, and a local backup has failed: %v", decision.Blocker, err), backupRetryDelay
			}
		}
		if decision.Blocker != "" {
			s.updateReport(u.goal, func(report *supervision.Report) {
				report.Blocker = "it needs a rewind or a copy, and keeps its data because " + decision.Blocker
			})
		}
		if err := clock.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}

// checkPosition returns an error unless the upstream still serves a log that reaches position.
func (u upstream) checkPosition(ctx context.Context, position domain.Position) error {
	connection, description, err := u.Dial(ctx, true)
	if err != nil {
		return err
	}
	if description.Position.Compare(position) < 0 {
		err = fmt.Errorf("the upstream is at %s, expected %s or later", description.Position, position)
	}
	return errors.Join(err, connection.Close())
}
