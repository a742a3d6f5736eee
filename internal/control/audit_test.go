package control_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/audit"
	"siteshift.example/siteshift/internal/domain"
)

func TestAuditLogNamesTheAuthenticatedActorAndOutlivesTheHomeSite(t *testing.T) {
	c := startCluster(t, 1)
	// Ridge forwards the commands to north.
	operator := c.newClient(ridge)
	claimed := api.Attribution{Actor: "someone-else", Approver: "nobody", Reason: "ticket 17"}
	c.requireOutcome(api.CommandDone, operator, api.Command{Kind: api.CommandAdvance, Batch: "shop", Weight: new(domain.Weight(100)), SkipAnalysis: true, Attribution: claimed})
	c.requireOutcome(api.CommandDone, operator, api.Command{Kind: api.CommandMoveControl, Site: ridge})
	c.stopControls(north)

	entries, failures := c.newClient(bothSites...).ReadAuditLogs(t.Context())
	require.Len(t, failures, 1)
	entries = audit.MergeEntries(entries)
	requireEntry := func(expected string, matches func(api.AuditEntry) bool) {
		require.True(t, slices.ContainsFunc(entries, matches), "%s in %+v", expected, entries)
	}
	requireEntry("the handoff of the advance", func(entry api.AuditEntry) bool {
		return entry.Attribution == api.Attribution{Actor: "test-operator", Reason: "ticket 17"} && entry.Batch == "shop" && entry.Resource == "orders"
	})
	requireEntry("the move", func(entry api.AuditEntry) bool {
		return entry.Actor == "test-operator" && entry.Message == "done: site ridge has accepted the migration state"
	})
	require.NotContains(t, fmt.Sprint(entries), "someone-else")
}
