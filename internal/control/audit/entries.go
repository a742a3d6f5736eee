// Package audit keeps each site's audit log in its site store. The entries are derived from what both
// sites hold anyway: the migration state, the ownership records and the trust store. Each site thus
// has the whole log without further mirroring, and no command or failover waits for it.
package audit

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/rollout"
)

// systemActor is the actor of what no command caused.
const systemActor = "siteshift"

// Observation is a site store's content at one revision.
type Observation struct {
	Time      time.Time
	RestoreID string
	Revision  int64
	State     rollout.SiteState
	Records   rollout.SiteRecords
}

// cursor says which part of the observations the log already holds.
type cursor struct {
	RestoreID        string   `json:"restore_id,omitempty"`
	Revision         int64    `json:"revision"`
	LastEventID      string   `json:"last_event_id,omitempty"`
	LocalRollbackIDs []string `json:"local_rollback_ids,omitempty"`
	// Holders is keyed by "site/resource".
	Holders map[string]holder `json:"holders,omitempty"`
}

// holder is the part of a record whose change is logged.
type holder struct {
	Role    ownership.Role `json:"role"`
	Epoch   domain.Epoch   `json:"epoch"`
	Primary string         `json:"primary,omitempty"`
}

func computeID(fields ...any) string {
	hash := sha256.Sum256(fmt.Appendln(nil, fields...))
	return hex.EncodeToString(hash[:8])
}

// collectEntries returns what is new in observation, and advances the cursor.
func (c *cursor) collectEntries(observation Observation) []api.AuditEntry {
	if observation.RestoreID == c.RestoreID && observation.Revision <= c.Revision {
		return nil
	}
	c.RestoreID, c.Revision = observation.RestoreID, observation.Revision
	return slices.Concat(c.collectLocalRollbacks(observation), c.collectEvents(observation.State.Migration), c.collectRecords(observation))
}

// collectLocalRollbacks logs the rollbacks that the home site may never hear of.
func (c *cursor) collectLocalRollbacks(observation Observation) (entries []api.AuditEntry) {
	logged := c.LocalRollbackIDs
	c.LocalRollbackIDs = nil
	for _, command := range observation.State.LocalRollbacks {
		c.LocalRollbackIDs = append(c.LocalRollbackIDs, command.ID)
		if !slices.Contains(logged, command.ID) {
			entries = append(entries, api.AuditEntry{
				ID: computeID(command.ID), Time: observation.Time, Kind: api.AuditCommand, Notice: api.NoticeStep,
				Attribution: command.Attribution, CommandID: command.ID, Batch: command.Batch,
				Message: fmt.Sprintf("lowered the weight of batch %s to %d outside the home site of the migration state", command.Batch, *command.Weight),
			})
		}
	}
	return entries
}

// collectEvents identifies events by content, since a forced move or a restore reuses sequence numbers.
func (c *cursor) collectEvents(state rollout.State) (entries []api.AuditEntry) {
	for _, event := range slices.Backward(state.AuditLog) {
		entry := api.AuditEntry{ID: computeID(event.Sequence, event.Time.UnixNano(),
			event.Message), Time: event.Time, Kind: api.AuditCommand, Message: event.Message, CommandID: event.OperationID}
		if entry.ID == c.LastEventID {
			break
		}
		entry.Actor, entry.Handoff, entry.Analysis, entry.Notice, entry.Site = systemActor, event.Handoff, event.Analysis, event.Notice, event.Site
		if index := slices.IndexFunc(state.Operations, func(operation rollout.Operation) bool { return operation.Command.ID == event.OperationID }); index >= 0 {
			command := state.Operations[index].Command
			entry.Attribution, entry.Batch, entry.Resource = cmp.Or(event.Attribution, command.Attribution, entry.Attribution), command.Batch, command.Resource
		}
		if handoff := event.Handoff; handoff != nil {
			entry.Resource, entry.Site, entry.Primary, entry.Epoch, entry.Position = handoff.Resource,
				handoff.Route.Site, handoff.Route.Agent, handoff.Route.Epoch, handoff.Position
		}
		entries = append(entries, entry)
	}
	if len(entries) > 0 {
		c.LastEventID = entries[0].ID
	}
	slices.Reverse(entries)
	return entries
}

func (c *cursor) collectRecords(observation Observation) (entries []api.AuditEntry) {
	if c.Holders == nil {
		c.Holders = map[string]holder{}
	}
	for site, records := range observation.Records {
		for resource, record := range records {
			key, current := string(site)+"/"+resource, holder{record.Role, record.Epoch, record.Primary}
			previous := c.Holders[key]
			if !record.Initialized || current == previous {
				continue
			}
			c.Holders[key] = current
			// The owner's entries cover the follower's changes.
			if record.Role == ownership.RoleFollower {
				continue
			}
			entry := describeRecordChange(site, resource, previous, record)
			entry.ID, entry.Time = computeID(key, current), observation.Time
			entries = append(entries, entry)
		}
	}
	slices.SortFunc(entries, func(a, b api.AuditEntry) int {
		return cmp.Or(cmp.Compare(a.Resource, b.Resource), cmp.Compare(a.Epoch, b.Epoch))
	})
	return entries
}

func describeRecordChange(site domain.Site, resource string, previous holder, record ownership.Record) api.AuditEntry {
	entry := api.AuditEntry{
		Kind: api.AuditOwnership, Attribution: api.Attribution{Actor: systemActor},
		Resource: resource, Site: site, Primary: record.Primary, PreviousEpoch: previous.Epoch, Epoch: record.Epoch,
	}
	// A site that accepts a resource keeps its follower's primary. Every other primary is elected.
	isAccepted := record.Decision == ownership.ReleaseDecision{Epoch: record.Epoch, Accepted: true}
	switch {
	case record.Role == ownership.RoleReleased:
		entry.PreviousEpoch, entry.Epoch, entry.Position = record.Epoch, record.Release.Epoch, record.Release.Position
		entry.Message = fmt.Sprintf("site %s released %s at %s, for epoch %d", site, resource, entry.Position, entry.Epoch)
	case record.Role != ownership.RoleOwner:
		entry.Message = fmt.Sprintf("%s has role %s at site %s", resource, record.Role, site)
	case record.Primary == "":
		entry.Message = fmt.Sprintf("site %s is electing the primary of %s for epoch %d", site, resource, record.Epoch)
	case isAccepted:
		entry.Position = record.MinPosition
		entry.Message = fmt.Sprintf("site %s accepted %s at %s; %s is the primary of epoch %d", site, resource, entry.Position, record.Primary, record.Epoch)
	default:
		entry.Position = record.ElectedPosition
		entry.Message = fmt.Sprintf("%s was elected the primary of %s at %s, for epoch %d", record.Primary, resource, entry.Position, record.Epoch)
	}
	if record.Role == ownership.RoleOwner && !isAccepted && record.LastPrimary != "" && record.SealedIncarnation == 0 {
		entry.Kind, entry.Notice, entry.Reason = api.AuditFailover, api.NoticeFailover, "primary "+record.LastPrimary+" failed or stepped down"
	}
	return entry
}

// ListCredentialEntries returns the history of the trust store, which never drops an entry.
func ListCredentialEntries(trust identity.Trust) (entries []api.AuditEntry) {
	addEntry := func(change identity.Change, format string, values ...any) {
		if message := fmt.Sprintf(format, values...); !change.IsZero() {
			entries = append(entries, api.AuditEntry{
				ID: computeID(message, change.Time.UnixNano()), Time: change.Time, Kind: api.AuditCredential, Message: message,
				Attribution: api.Attribution{Actor: change.Actor, Reason: change.Reason},
			})
		}
	}
	for _, authority := range trust.Authorities {
		addEntry(authority.Created, "created certificate authority %d", authority.Number)
		addEntry(authority.Retired, "retired certificate authority %d", authority.Number)
	}
	for _, credential := range trust.ListCredentials() {
		addEntry(credential.Issued, "issued credential %s for %s", credential.ID, credential.Subject)
		addEntry(identity.Change{Time: credential.EnrolledAt, Actor: credential.Name}, "enrolled %s with credential %s", credential.Subject, credential.ID)
		addEntry(credential.Revoked, "revoked credential %s of %s", credential.ID, credential.Subject)
	}
	return entries
}

// MergeEntries returns entries by time. Of two with one ID it keeps the earlier, which is that of the
// site where the change happened.
func MergeEntries(entries []api.AuditEntry) []api.AuditEntry {
	slices.SortStableFunc(entries, func(a, b api.AuditEntry) int { return a.Time.Compare(b.Time) })
	isSeen := map[string]bool{}
	return slices.DeleteFunc(entries, func(entry api.AuditEntry) bool {
		isDuplicate := isSeen[entry.ID]
		isSeen[entry.ID] = true
		return isDuplicate
	})
}
