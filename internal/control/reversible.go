package control

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/wakeup"
)

// reversibilityInterval separates the checks of whether each batch can be rolled back.
const reversibilityInterval = 5 * time.Second

// monitorReversibility logs when a batch stops being reversible and when it is again, until ctx ends.
// A batch must fail two checks in a row, since one can fall into a handoff.
func (l *leader) monitorReversibility(ctx context.Context) {
	failureCounts := map[string]int{}
	for wakeup.WaitForChange(ctx, reversibilityInterval) {
		current := l.views.GetLatest()
		migration := current.State.Migration
		if migration.Plan == nil || migration.IsFinalized || l.getMachine().GetHomeSite(migration) != l.self.Site {
			continue
		}
		health, _ := l.pollAgents(ctx, slices.DeleteFunc(slices.Clone(l.getInventory().Resources), func(resource inventory.Resource) bool {
			return current.Routes[resource.Name].Site == l.getInventory().SourceSite
		}))
		observation := l.buildObservation(current)
		observation.Health = health
		for _, batch := range l.getMachine().GetStatus(current.State, observation).Batches {
			if batch.State == api.BatchFinalized {
				continue
			}
			if batch.IsReversible {
				if failureCounts[batch.Name] >= 2 {
					slog.Info("the batch is reversible again", "batch", batch.Name)
				}
				delete(failureCounts, batch.Name)
				continue
			}
			failureCounts[batch.Name]++
			if failureCounts[batch.Name] == 2 {
				slog.Warn("the batch is not reversible", "batch", batch.Name, "reasons", batch.IrreversibleReasons)
			}
		}
	}
}
