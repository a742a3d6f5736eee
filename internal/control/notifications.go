package control

import (
	"context"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/audit"
	"siteshift.example/siteshift/internal/control/notify"
	"siteshift.example/siteshift/internal/monitoring"
)

// deliverNotifications sends the audit log to the inventory's webhooks, until ctx ends.
func (l *leader) deliverNotifications(ctx context.Context) {
	dispatcher := &notify.Dispatcher{Log: l.getAuditLog(), GetSources: func() notify.Sources {
		migration := l.views.GetLatest().State.Migration
		return notify.Sources{
			Site: l.self.Site, Inventory: l.getInventory(), Plan: migration.Plan, HasOperation: migration.HasOperation,
			ListCredentialEntries: func() []api.AuditEntry { return audit.ListCredentialEntries(l.credential.GetTrust()) },
		}
	}}
	l.dispatcher.Store(dispatcher)
	defer l.dispatcher.Store(nil)
	dispatcher.Run(ctx)
}

func (n *node) collectWebhookMetrics(scrape monitoring.Scrape) {
	if dispatcher := n.dispatcher.Load(); dispatcher != nil {
		for destination, duration := range dispatcher.MeasureFailures() {
			scrape.AddValue(webhookFailureMetric, duration.Seconds(), destination)
		}
	}
}
