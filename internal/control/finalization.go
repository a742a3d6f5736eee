package control

import (
	"context"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/wakeup"
)

const finalizationPollInterval = 2 * time.Second

// watchFinalization repeats pollFinalization until ctx ends.
func (l *leader) watchFinalization(ctx context.Context) {
	for wakeup.WaitForChange(ctx, finalizationPollInterval) {
		l.pollFinalization(ctx)
	}
}

// pollFinalization asks the agents whether a restored store predates a finalize, because no detached replica verifies
// its record. It skips a resource that the backup had not adopted, whose replica may remember another cluster's finalize.
func (l *leader) pollFinalization(ctx context.Context) {
	current, inv := l.views.GetLatest(), l.getInventory()
	if l.self.Site != inv.TargetSite || current.RestoreID == "" || current.State.Migration.IsFinalized {
		return
	}
	health, _ := l.pollAgents(ctx, slices.DeleteFunc(slices.Clone(inv.Resources), func(resource inventory.Resource) bool {
		record := current.Records[l.self.Site][resource.Name]
		return !record.Initialized || !record.Unverified
	}))
	for _, replicas := range health.Replicas {
		if slices.ContainsFunc(replicas, func(replica api.ReplicaStatus) bool { return replica.IsFinalized }) {
			l.hasFinalizedReplica.Store(true)
		}
	}
}
