package audit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/store"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/rollout"
)

func openLog(t *testing.T, maxByteCount int64) Log {
	addresses, claim, err := toolchain.ClaimLoopbackRange()
	require.NoError(t, err)
	t.Cleanup(func() { _ = claim.Close() })
	inv := &inventory.Inventory{Controls: []inventory.Control{
		{Node: inventory.Node{Name: "control", Site: "north", StateDirectory: t.TempDir()}, PeerAddress: addresses.GetAddress(2, 20001)},
	}}
	member, err := store.Open(t.Context(), inv, identitytest.ForNode(t, inv, "control"), "control")
	require.NoError(t, err)
	t.Cleanup(member.Close)
	return Log{Store: member.Client(), MaxByteCount: maxByteCount}
}

// observeEvents returns the revision whose state holds the last ten of eventCount events.
func observeEvents(eventCount int) Observation {
	observation := Observation{Revision: int64(eventCount)}
	for sequence := max(1, eventCount-9); sequence <= eventCount; sequence++ {
		event := api.Event{Sequence: uint64(sequence), Time: time.Unix(int64(sequence), 0), Message: fmt.Sprint("event ", sequence)}
		observation.State.Migration.AuditLog = append(observation.State.Migration.AuditLog, event)
	}
	return observation
}

func TestLogHoldsEachEventOnceAndDropsTheOldestAtItsLimit(t *testing.T) {
	const maxByteCount = 8 << 10
	log := openLog(t, maxByteCount)
	for eventCount := 5; eventCount <= 300; eventCount += 5 {
		// The older observation stands for a deposed leader, and the repetition for a retry.
		require.NoError(t, log.Append(t.Context(), []Observation{observeEvents(eventCount), observeEvents(eventCount - 7), observeEvents(eventCount)}))
	}
	entries, err := log.ReadEntries(t.Context(), observeEvents(302))
	require.NoError(t, err)
	require.Greater(t, len(entries), 50)
	for age, entry := range slices.Backward(entries) {
		require.Equal(t, fmt.Sprint("event ", 302-(len(entries)-1-age)), entry.Message)
	}
	pages, err := log.Store.Get(t.Context(), pagePrefix, clientv3.WithPrefix())
	require.NoError(t, err)
	var byteCount int
	for _, page := range pages.Kvs {
		byteCount += len(page.Value)
	}
	require.LessOrEqual(t, byteCount, maxByteCount)
}

func TestFailoverIsLoggedWithItsEpochsAndPositionAndAHandoffIsNoFailover(t *testing.T) {
	var position cursor
	observeRecord := func(record ownership.Record) []api.AuditEntry {
		record.Initialized = true
		return position.collectEntries(Observation{Revision: position.Revision + 1, Records: rollout.SiteRecords{"north": {"orders": record}}})
	}
	first := ownership.Record{Role: ownership.RoleOwner, Epoch: 2, Primary: "data-1"}
	require.Equal(t, api.AuditOwnership, observeRecord(first)[0].Kind)
	first.Version++
	require.Empty(t, observeRecord(first))

	elected := domain.Position{Timeline: 2, LSN: 0x5000}
	entry := observeRecord(ownership.Record{Role: ownership.RoleOwner, Epoch: 3, Primary: "data-2", LastPrimary: "data-1", ElectedPosition: elected})[0]
	require.Equal(t, []any{api.AuditFailover, domain.Epoch(2), domain.Epoch(3), elected}, []any{entry.Kind, entry.PreviousEpoch, entry.Epoch, entry.Position})
	require.True(t, strings.HasPrefix(entry.Reason, "primary data-1 failed"))

	accepted := domain.Position{Timeline: 4, LSN: 0x9000}
	entry = observeRecord(ownership.Record{
		Role: ownership.RoleOwner, Epoch: 5, Primary: "data-2", LastPrimary: "data-1", MinPosition: accepted, Decision: ownership.ReleaseDecision{Epoch: 5, Accepted: true},
	})[0]
	require.Equal(t, []any{api.AuditOwnership, accepted}, []any{entry.Kind, entry.Position})
}
