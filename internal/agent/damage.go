package agent

import (
	"context"
	"time"

	"siteshift.example/siteshift/internal/agent/postgres/maintenance"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	damagePollInterval = 2 * time.Second
	yieldRetryDelay    = time.Minute
)

// yieldDamagedPrimary passes the primary to an intact standby once it has a damaged page, until ctx ends. A failover would not
// do: with one intact standby, the election needs that to have the primary's whole log.
func (r *replica) yieldDamagedPrimary(ctx context.Context) {
	maintainer, isPostgres := r.supervisor.maintenance.(*maintenance.Maintainer)
	for isPostgres && clock.Sleep(ctx, clock.UntilTick(damagePollInterval)) == nil {
		isDamaged := maintainer.Server.HasDamagedPage()
		r.supervisor.updateReport(maintainer.GetState().Goal, func(report *serverReport) { report.Damaged = isDamaged })
		if !r.isOwnerPrimary() || !maintainer.IsDamagedBesideIntactPeer(ctx) {
			continue
		}
		err := r.agent.changeReplica(ctx, r.resource, func(ctx context.Context, r *replica) error {
			r.gate.BeginHandoff(false)
			_, err := r.runSwitchover(ctx, true)
			r.gate.EndHandoff(err == nil)
			return err
		})
		if err != nil {
			r.logger.Error("the primary has a damaged page, and cannot pass its role to a standby", "error", err)
		}
		_ = clock.Sleep(ctx, yieldRetryDelay)
	}
}
