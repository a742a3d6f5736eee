package audit

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/api"
)

// countingStore counts the transactions.
type countingStore struct {
	clientv3.KV
	transactionCount atomic.Int32
}

func (s *countingStore) Txn(ctx context.Context) clientv3.Txn {
	s.transactionCount.Add(1)
	return s.KV.Txn(ctx)
}

func TestConcurrentEntriesShareOneTransaction(t *testing.T) {
	const callerCount = 64
	log := openLog(t, DefaultMaxByteCount)
	counted := &countingStore{KV: log.Store}
	log.Store = counted
	var batcher Batcher
	var callers errgroup.Group
	var expectedIDs []string
	batcher.appendMutex.Lock() // An earlier append is running.
	for index := range callerCount {
		entry := api.AuditEntry{ID: fmt.Sprint("entry-", index), Kind: api.AuditAction}
		expectedIDs = append(expectedIDs, entry.ID)
		callers.Go(func() error { return batcher.AppendEntry(t.Context(), log, entry, time.Minute) })
	}
	require.Eventually(t, func() bool {
		batcher.pendingMutex.Lock()
		defer batcher.pendingMutex.Unlock()
		return batcher.pending != nil && len(batcher.pending.entries) == callerCount
	}, time.Minute, time.Millisecond)
	batcher.appendMutex.Unlock()
	require.NoError(t, callers.Wait())
	require.EqualValues(t, 1, counted.transactionCount.Load())

	require.NoError(t, batcher.AppendEntry(t.Context(), log, api.AuditEntry{ID: "later", Kind: api.AuditAction}, time.Minute))
	entries, _, _, err := log.ReadTail(t.Context(), 0)
	require.NoError(t, err)
	var ids []string
	for _, entry := range entries {
		ids = append(ids, entry.ID)
	}
	require.ElementsMatch(t, append(expectedIDs, "later"), ids)
	require.Error(t, batcher.AppendEntry(t.Context(), log, api.AuditEntry{ID: "timed out"}, 0))
}
