package control

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/inventory"
)

// reversibilityInterval separates the checks of whether each batch can be rolled back.
const reversibilityInterval = 5 * time.Second

// monitorReversibility logs when a batch stops being reversible and when it is again, until ctx ends.
// A batch must fail two checks in a row, since one can fall into a handoff.
func (l *leader) monitorReversibility(ctx context.Context) {
	failureCounts := map[string]int{}
	for waitForChange(ctx, reversibilityInterval) {
		current := l.views.latest.Load()
		migration := current.state.Migration
		if migration.Plan == nil || migration.IsFinalized || l.machine.GetHomeSite(migration) != l.self.Site {
			continue
		}
		health, _ := l.pollAgents(ctx, slices.DeleteFunc(slices.Clone(l.inv.Resources), func(resource inventory.Resource) bool {
			return current.routes[resource.Name].Site == l.inv.SourceSite
		}))
		observation := l.buildObservation(current)
		observation.Health = health
		for _, batch := range l.machine.GetStatus(current.state, observation).Batches {
			if batch.IsReversible {
				if failureCounts[batch.Name] >= 2 {
					slog.Info("the batch is reversible again", "batch", batch.Name)
				}
				delete(failureCounts, batch.Name)
			} else if failureCounts[batch.Name]++; failureCounts[batch.Name] == 2 {
				slog.Warn("the batch is not reversible", "batch", batch.Name, "reasons", batch.IrreversibleReasons)
			}
		}
	}
}
