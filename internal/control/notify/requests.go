package notify

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

const (
	maxEntriesPerRequest = 100
	// noticeLifetime is the age at which a team's notice is no longer sent. The audit log keeps it.
	noticeLifetime = 24 * time.Hour
)

// chatEscaper keeps names and reasons from becoming links or mentions in a chat service.
var chatEscaper = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;")

type request struct {
	idempotencyKey string
	message        any
	// expiresAt is zero if the request never expires.
	expiresAt time.Time
}

// TeamMessage is the body of a request to a team's webhook.
type TeamMessage struct {
	// Text is the field that chat services show.
	Text string `json:"text"`
	Team string `json:"team"`
	api.AuditEntry
}

// AuditMessage is the body of a request to the audit webhook.
type AuditMessage struct {
	// Site is the sender. The other site sends most of the same entries, with the same IDs.
	Site    domain.Site      `json:"site"`
	Entries []api.AuditEntry `json:"entries"`
}

// buildTeamRequests selects the notices that this site sends to team.
func buildTeamRequests(sources Sources, team string, entries []api.AuditEntry) (requests []request) {
	entries = slices.DeleteFunc(entries, func(entry api.AuditEntry) bool {
		return entry.Notice == "" || cmp.Or(entry.Site, sources.Site) != sources.Site || entry.Site == "" && sources.HasOperation(entry.CommandID)
	})
	if len(entries) == 0 {
		return nil
	}
	owners := sources.Inventory.IndexOwners()
	for _, entry := range entries {
		subject, teams := "resource "+entry.Resource, owners.ListOwners(entry.Resource)
		// The owners of a batch hear of its resources that have no owner of their own.
		for _, batch := range cmp.Or(sources.Plan, &domain.Plan{}).Batches {
			if batch.Name == entry.Batch {
				subject, teams = "batch "+batch.Name, owners.ListOwners(batch.Members...)
			} else if len(teams) == 0 && entry.Batch == "" && owners.HasMember(batch.Members, entry.Resource) {
				teams = owners.ListOwners(batch.Members...)
			}
		}
		if !slices.Contains(teams, team) {
			continue
		}
		text := fmt.Sprintf("siteshift, %s: %s (by %s", subject, entry.Message, entry.Actor)
		if entry.Reason != "" {
			text += ": " + entry.Reason
		}
		requests = append(requests, request{entry.ID, TeamMessage{chatEscaper.Replace(text + ")"), team, entry}, entry.Time.Add(noticeLifetime)})
	}
	return requests
}

func buildAuditRequests(site domain.Site, entries []api.AuditEntry) (requests []request) {
	for chunk := range slices.Chunk(entries, maxEntriesPerRequest) {
		hash := sha256.New()
		for _, entry := range chunk {
			fmt.Fprintln(hash, site, entry.ID)
		}
		requests = append(requests, request{idempotencyKey: fmt.Sprintf("%x", hash.Sum(nil)[:16]), message: AuditMessage{site, chunk}})
	}
	return requests
}

func buildGapEntry(site domain.Site, offset, start int64) api.AuditEntry {
	return api.AuditEntry{
		ID: fmt.Sprintf("gap-%s-%d", site, offset), Time: time.Now().UTC(), Kind: api.AuditGap, Site: site,
		Message: fmt.Sprintf("the log of site %s dropped up to %d bytes of entries before the webhook accepted them", site, start-offset),
	}
}
