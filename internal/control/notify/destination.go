package notify

import (
	"context"
	"fmt"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/audit"
	"siteshift.example/siteshift/internal/control/external"
	"siteshift.example/siteshift/internal/control/store"
	"siteshift.example/siteshift/internal/inventory"
)

const (
	// cursorPrefix and a destination's name are the key of its cursor.
	cursorPrefix  = "/notifications/"
	formatVersion = 1
	// maxUnsavedByteCount is the part of the log without a request that a new leader may read again.
	maxUnsavedByteCount = 256 << 10
	// maxCursorDelay covers the time from the change of the inventory that adds a team's webhook to its first cursor.
	maxCursorDelay = time.Minute
)

// cursor says what a destination has accepted.
type cursor struct {
	FormatVersion int       `json:"format_version"`
	Offset        int64     `json:"offset"`
	CreatedAt     time.Time `json:"created_at"`
	// CredentialEntryCount entries of the trust store have been accepted, the newest of which is from CredentialTime.
	CredentialEntryCount int       `json:"credential_entry_count,omitempty"`
	CredentialTime       time.Time `json:"credential_time,omitzero"`
}

// destination is one webhook.
type destination struct {
	name string
	// Dispatcher.mutex guards these.
	isRunning             bool
	failingSince, retryAt time.Time
	// The running delivery owns these. Once pending is empty, next may replace saved.
	saved, next cursor
	pending     []request
	hasSent     bool
	// hasProgressed is set if the webhook has accepted a request of the running delivery.
	hasProgressed bool
}

// round holds the inputs of one delivery. start and end are the bounds of log.
type round struct {
	Sources
	log        audit.Log
	webhook    inventory.Webhook
	start, end int64
}

// deliverEntries returns nil once the webhook has accepted everything before r.end.
func (t *destination) deliverEntries(ctx context.Context, r round) error {
	if t.next.FormatVersion == 0 {
		if err := t.loadCursor(ctx, r); err != nil {
			return err
		}
	}
	for {
		if err := t.sendPending(ctx, r); err != nil {
			return err
		}
		previous := t.next
		if err := t.readRequests(ctx, r); err != nil || t.next == previous {
			return err
		}
	}
}

// loadCursor starts a new destination at the start of the log. A team skips the notices from before its first cursor, by their age.
func (t *destination) loadCursor(ctx context.Context, r round) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	stored, err := store.UpdateJSON(ctx, r.log.Store, cursorPrefix+t.name, func(stored *cursor) error {
		switch {
		case stored.FormatVersion == 0:
			*stored = cursor{FormatVersion: formatVersion, Offset: r.start, CreatedAt: time.Now().UTC()}
		case stored.FormatVersion != formatVersion:
			return fmt.Errorf("the cursor of %s has format_version %d, but this build reads version %d", t.name, stored.FormatVersion, formatVersion)
		}
		return nil
	})
	if err == nil {
		t.saved, t.next = stored, stored
	}
	return err
}

func (t *destination) sendPending(ctx context.Context, r round) error {
	for ; len(t.pending) > 0; t.pending = t.pending[1:] {
		if next := t.pending[0]; next.expiresAt.IsZero() || time.Now().Before(next.expiresAt) {
			requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
			err := external.PostWebhook(requestContext, r.webhook, next.idempotencyKey, next.message)
			cancel()
			if err != nil {
				return err
			}
			t.hasSent, t.hasProgressed = true, true
		}
	}
	if !t.hasSent && t.next.Offset-t.saved.Offset < maxUnsavedByteCount {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_, err := store.UpdateJSON(ctx, r.log.Store, cursorPrefix+t.name, func(stored *cursor) error {
		*stored = t.next
		return nil
	})
	if err == nil {
		t.saved, t.hasSent = t.next, false
	}
	return err
}

// readRequests fills pending from the next part of the log, and moves next past that part.
func (t *destination) readRequests(ctx context.Context, r round) (err error) {
	next := t.next
	var entries []api.AuditEntry
	if next.Offset < r.end {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		if entries, next.Offset, _, err = r.log.ReadTail(ctx, next.Offset); err != nil {
			return err
		}
		// The log may have dropped pages at any time before they were read.
		if r.start, _, err = r.log.ReadBounds(ctx); err != nil {
			return err
		}
	}
	if t.name != AuditDestination {
		entries = slices.DeleteFunc(entries, func(entry api.AuditEntry) bool { return next.CreatedAt.Sub(entry.Time) > maxCursorDelay })
		t.next, t.pending = next, buildTeamRequests(r.Sources, t.name, entries)
		return nil
	}
	if t.next.Offset < r.start && t.next.Offset < next.Offset {
		entries = append([]api.AuditEntry{buildGapEntry(r.Site, t.next.Offset, r.start)}, entries...)
	}
	entries = append(entries, next.takeCredentialEntries(r.ListCredentialEntries())...)
	t.next, t.pending = next, buildAuditRequests(r.Site, entries)
	return nil
}

// takeCredentialEntries returns those of all that are new, and counts them. A merge of two trust stores can add an old
// entry, and then all are new.
func (c *cursor) takeCredentialEntries(all []api.AuditEntry) (added []api.AuditEntry) {
	if len(all) == c.CredentialEntryCount {
		return nil
	}
	previous := *c
	for _, entry := range all {
		if entry.Time.After(previous.CredentialTime) {
			added = append(added, entry)
		}
		if entry.Time.After(c.CredentialTime) {
			c.CredentialTime = entry.Time
		}
	}
	if c.CredentialEntryCount = len(all); previous.CredentialEntryCount+len(added) != len(all) {
		return all
	}
	return added
}
