package agent

import (
	"context"
	"time"

	"siteshift.example/siteshift/internal/agent/postgres/maintenance"
	"siteshift.example/siteshift/internal/agent/supervision"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	damagePollInterval = 2 * time.Second
	yieldRetryDelay    = time.Minute
)

// yieldDamagedPrimary passes the primary to an intact standby once it has a damaged page, until ctx ends. A failover would not
// do: with one intact standby, the election needs that to have the primary's whole log.
func (r *replica) yieldDamagedPrimary(ctx context.Context, maintainer *maintenance.Maintainer) {
	for clock.Sleep(ctx, clock.UntilTick(damagePollInterval)) == nil {
		isDamaged := maintainer.Server.HasDamagedPage()
		r.supervisor.updateReport(maintainer.GetState().Goal, func(report *supervision.Report) { report.Damaged = isDamaged })
		if !r.isOwnerPrimary() || !maintainer.IsDamagedBesideIntactPeer(ctx) {
			continue
		}
		if err := r.movePrimary(ctx, "it has a damaged page", ""); err != nil {
			r.logger.Error("the primary has a damaged page, and cannot pass its role to a standby", "error", err)
		}
		_ = clock.Sleep(ctx, yieldRetryDelay)
	}
}
