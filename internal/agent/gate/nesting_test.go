package gate_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/test/knownbug"
)

func TestADrainStartsTheRequestForWhichAnOpenTransactionWaits(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	outer, inner := f.connect("BEGIN"), f.connect()
	f.getPrimary().Hold(f.epoch)
	request := runAsync(func() error { return errors.Join(f.execute(inner, "SELECT"), f.execute(outer, "COMMIT")) })
	require.NoError(t, errors.Join(f.drain(testTimeout), <-request))
	held := runAsync(func() error { return f.execute(inner, "SELECT") })
	requirePending(t, held)
	f.handOff()
	require.NoError(t, <-held)
}

func TestARetriedDrainEndsUnderSteadyNestedTransactions(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	for _, test := range []struct {
		workerCount, innerCount int
		// isPooled takes each connection from a FIFO pool.
		isPooled bool
	}{{16, 1, false}, {16, 3, false}, {8, 1, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			f := startPostgresFixture(t, server)
			ctx, cancel := context.WithCancel(t.Context())
			var workers sync.WaitGroup
			var commitCount atomic.Int64
			defer workers.Wait()
			defer cancel()
			createPool := func(size int) chan *pgx.Conn {
				pool := make(chan *pgx.Conn, size)
				for range size {
					pool <- f.connect()
				}
				return pool
			}
			runTransaction := func(pool chan *pgx.Conn, run func()) {
				connection := <-pool
				assert.NoError(t, f.execute(connection, "BEGIN"))
				run()
				assert.NoError(t, f.execute(connection, "COMMIT"))
				pool <- connection
			}
			outerPool := createPool(2 * test.workerCount)
			for range test.workerCount {
				outerPool, innerPool := outerPool, outerPool
				if !test.isPooled {
					outerPool, innerPool = createPool(1), createPool(1)
				}
				workers.Go(func() {
					for ; ctx.Err() == nil && !t.Failed(); commitCount.Add(1) {
						runTransaction(outerPool, func() {
							for range test.innerCount {
								runTransaction(innerPool, func() {})
							}
						})
					}
				})
			}
			// No attempt lasts long enough to count as failed by itself.
			const maxAttemptCount = 50
			for attemptCount := 0; ; attemptCount++ {
				expected := commitCount.Load() + 10*int64(test.workerCount)
				require.Eventually(t, func() bool { return commitCount.Load() >= expected }, testTimeout, time.Millisecond)
				err := f.drain(150 * time.Millisecond << min(attemptCount, 2))
				f.getPrimary().Open(f.epoch)
				if err == nil {
					t.Log("attempts:", attemptCount+1)
					return
				}
				require.Less(t, attemptCount+1, maxAttemptCount, "each drain has failed")
			}
		})
	}
}

func TestADrainAdmitsTheLoginForWhichAnOpenTransactionWaits(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	outer := f.connect("BEGIN")
	f.getPrimary().Hold(f.epoch)
	drained := runAsync(func() error { return f.drain(testTimeout) })
	inner := f.connect("SET work_mem = '7MB'")
	require.NoError(t, f.execute(outer, "COMMIT"))
	require.NoError(t, <-drained)
	f.handOff()
	require.Equal(t, "7MB", f.queryText(inner, "SHOW work_mem"))
}

func TestKnownBugManyInnerTransactionsOutlastTheDrains(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	outer, inner := f.connect("BEGIN"), f.connect()
	require.Error(t, f.drain(300*time.Millisecond))
	request := runAsync(func() (err error) {
		for range 20 {
			err = errors.Join(err, f.execute(inner, "SELECT"))
		}
		return errors.Join(err, f.execute(outer, "COMMIT"))
	})
	err := f.drain(600 * time.Millisecond)
	f.getPrimary().Open(f.epoch)
	require.NoError(t, <-request)
	knownbug.Expect(t, "D57", errors.Is(err, context.DeadlineExceeded), "the guesses of a drain end before the last inner transaction")
}
