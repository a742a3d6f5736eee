package store

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/ownership"
)

// openOnlyMember runs a site of one node in this process.
func (s *testSite) openOnlyMember() *Store {
	ctx, cancel := context.WithTimeout(s.t.Context(), waitTimeout)
	defer cancel()
	name := s.inv.Controls[0].Name
	opened, err := Open(ctx, s.inv, identitytest.ForNode(s.t, s.inv, name), name)
	require.NoError(s.t, err)
	return opened
}

// overwriteKey writes one key until its history has byteCount bytes, and returns the last revision.
func overwriteKey(t testing.TB, opened *Store, byteCount int) (revision int64) {
	value := strings.Repeat("x", 1<<20)
	for index := range byteCount / len(value) {
		response, err := opened.Client().Put(t.Context(), "/burst", value)
		require.NoError(t, err, "write %d", index)
		revision = response.Header.Revision
	}
	return revision
}

func TestAStoreWithTheAlarmOfAnExceededQuotaStartsAndTakesARollback(t *testing.T) {
	site := newTestSite(t, 1)
	opened := site.openOnlyMember()
	_, err := opened.member.server.Alarm(t.Context(), &etcdserverpb.AlarmRequest{
		Action: etcdserverpb.AlarmRequest_ACTIVATE, MemberID: 1, Alarm: etcdserverpb.AlarmType_NOSPACE,
	})
	opened.Close()
	require.NoError(t, err)
	opened = site.openOnlyMember()
	defer opened.Close()
	response, err := opened.UpdateRecord(t.Context(), testResource, ownership.Transition{Kind: ownership.RaiseGeneration, Generation: 1})
	require.NoError(t, err)
	require.EqualValues(t, 1, response.Record.Generation)
}

func TestTheDatabaseFileShrinksAfterABurstOfWrites(t *testing.T) {
	const burstSize = 72 << 20
	opened := newTestSite(t, 1).openOnlyMember()
	defer opened.Close()
	revision := overwriteKey(t, opened, burstSize)
	backend := opened.member.server.Backend()
	backend.ForceCommit()
	require.Greater(t, backend.Size(), int64(burstSize))
	_, _ = opened.Client().Compact(t.Context(), revision) // The periodic compaction does the same within a minute.
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		// A page counts as free only after a later write.
		_, err := opened.Client().Put(t.Context(), "/later", "x")
		require.NoError(collect, err)
		assert.Less(collect, backend.Size(), int64(burstSize/8))
	}, waitTimeout, pollInterval)
	response, err := opened.Client().Get(t.Context(), "/burst")
	require.NoError(t, err)
	require.Equal(t, revision, response.Kvs[0].ModRevision)
}

// BenchmarkBurstAboveTheDefaultQuota needs a disk that takes 2 GiB between two compactions.
func BenchmarkBurstAboveTheDefaultQuota(b *testing.B) {
	opened := newTestSite(b, 1).openOnlyMember()
	defer opened.Close()
	for b.Loop() {
		overwriteKey(b, opened, 2200<<20)
	}
}
