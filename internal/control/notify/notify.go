// Package notify delivers the audit log to webhooks: all of it to the audit webhook, and its notices to the teams that they
// concern. Each site's leader reads its own log from a cursor in the site store, which moves only after the webhook has
// accepted the entries. An entry thus arrives at least once, and a webhook that fails delays no other and no command.
package notify

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/audit"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/wakeup"
)

const (
	// AuditDestination is the name of the audit webhook, which no team can have.
	AuditDestination = "(audit)"
	pollInterval     = time.Second
	requestTimeout   = 10 * time.Second
	maxRetryDelay    = 30 * time.Second
)

// Sources are the inputs of one round of deliveries.
type Sources struct {
	Site      domain.Site
	Inventory *inventory.Inventory
	Plan      *domain.Plan
	// HasOperation reports whether the migration state holds a command, of whose steps the home site then tells.
	HasOperation func(commandID string) bool
	// ListCredentialEntries returns the entries that the trust store holds in place of the log.
	ListCredentialEntries func() []api.AuditEntry
}

// Dispatcher delivers during one term of a leader.
type Dispatcher struct {
	Log        audit.Log
	GetSources func() Sources

	mutex        sync.Mutex
	destinations map[string]*destination
}

// Run delivers until ctx ends.
func (d *Dispatcher) Run(ctx context.Context) {
	var deliveries sync.WaitGroup
	defer deliveries.Wait()
	for wakeup.WaitForChange(ctx, pollInterval) {
		d.startDeliveries(ctx, &deliveries, time.Now())
	}
}

// MeasureFailures returns the time for which the deliveries to each destination have been failing.
func (d *Dispatcher) MeasureFailures() map[string]time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	durations := map[string]time.Duration{}
	for name, target := range d.destinations {
		if durations[name] = 0; !target.failingSince.IsZero() {
			durations[name] = time.Since(target.failingSince)
		}
	}
	return durations
}

func listWebhooks(inv *inventory.Inventory) map[string]inventory.Webhook {
	webhooks := map[string]inventory.Webhook{AuditDestination: inv.Security.AuditWebhook}
	for _, team := range inv.Teams {
		webhooks[team.Name] = team.Webhook
	}
	maps.DeleteFunc(webhooks, func(_ string, webhook inventory.Webhook) bool { return webhook == inventory.Webhook{} })
	return webhooks
}

// startDeliveries starts one for each destination that has none running, and whose retry is due.
func (d *Dispatcher) startDeliveries(ctx context.Context, deliveries *sync.WaitGroup, now time.Time) {
	sources := d.GetSources()
	webhooks := listWebhooks(sources.Inventory)
	var start, end int64
	var boundsError error
	if len(webhooks) > 0 {
		storeContext, cancel := context.WithTimeout(ctx, requestTimeout)
		start, end, boundsError = d.Log.ReadBounds(storeContext)
		cancel()
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.destinations, func(name string, target *destination) bool {
		return webhooks[name] == inventory.Webhook{} && !target.isRunning
	})
	for name, webhook := range webhooks {
		target := d.getDestinationLocked(name)
		if target.isRunning || now.Before(target.retryAt) {
			continue
		}
		target.isRunning = true
		deliveries.Go(func() {
			err := boundsError
			if err == nil {
				err = target.deliverEntries(ctx, round{sources, d.Log, webhook, start, end})
			}
			d.recordResult(target, now, err)
		})
	}
}

func (d *Dispatcher) getDestinationLocked(name string) *destination {
	if d.destinations == nil {
		d.destinations = map[string]*destination{}
	}
	if d.destinations[name] == nil {
		d.destinations[name] = &destination{name: name}
	}
	return d.destinations[name]
}

func (d *Dispatcher) recordResult(target *destination, startedAt time.Time, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// A backoff after progress would keep a webhook with a rate limit behind for good.
	if target.hasProgressed && !target.failingSince.IsZero() {
		target.failingSince = startedAt
	}
	target.isRunning, target.hasProgressed = false, false
	switch {
	case err == nil:
		target.failingSince = time.Time{}
	case target.failingSince.IsZero() && !errors.Is(err, context.Canceled):
		target.failingSince = startedAt
		slog.Warn("a delivery to a webhook failed, and will be repeated", "destination", target.name, "error", err)
	default:
		target.retryAt = startedAt.Add(min(startedAt.Sub(target.failingSince), maxRetryDelay))
	}
}
