package gate_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/gate"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestAGapOpensBetweenOverlappingLongTransactionsWhileShortOnesRun(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	f := startPostgresFixture(t, server)
	const workerCount = 3
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	source, short, admin := f.getPrimary(), f.connect(), f.connectDirectly()
	require.NoError(t, source.AwaitOpenTransactions(ctx, t.Context()))
	runShort := func() error { return errors.Join(f.execute(short, "BEGIN"), f.execute(short, "COMMIT")) }
	var commitCount atomic.Int64
	var isStopped atomic.Bool
	var workers []<-chan error
	for range workerCount {
		connection := f.connect()
		workers = append(workers, runAsync(func() (err error) {
			for err == nil && !isStopped.Load() {
				err = errors.Join(f.execute(connection, "BEGIN"), f.execute(connection, "SELECT pg_sleep(0.6); COMMIT"))
				commitCount.Add(1)
			}
			return err
		}))
	}
	for commitCount.Load() < 2*workerCount {
		require.NoError(t, runShort())
	}
	source.ExtendDeferral(testTimeout)
	require.NoError(t, source.AwaitGap(ctx))
	require.NoError(t, runShort())
	require.Equal(t, "0", f.queryText(admin, "SELECT count(*)::text FROM pg_stat_activity WHERE wait_event = 'PgSleep'"))
	isStopped.Store(true)
	f.handOff()
	for _, worker := range workers {
		require.NoError(t, <-worker)
	}
}

func TestATransactionOfUnknownDurationIsAwaitedAndNamed(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	source, dump := f.getPrimary(), f.connect("BEGIN READ ONLY")
	source.BeginHandoff(true)
	ctx, cancel := context.WithTimeout(t.Context(), observationTime)
	defer cancel()
	require.ErrorIs(t, source.AwaitOpenTransactions(ctx, t.Context()), gate.ErrLongTransaction)
	require.Equal(t, gate.ErrLongTransaction, source.AwaitGap(ctx))
	require.Len(t, source.EndHandoff(false), 1)
	gap := runAsync(func() error { return source.AwaitGap(t.Context()) })
	require.NoError(t, errors.Join(f.execute(dump, "COMMIT"), <-gap))
}

// observedContext calls onWait whenever a caller waits for it.
type observedContext struct {
	context.Context
	onWait func()
}

func (c observedContext) Done() <-chan struct{} {
	c.onWait()
	return c.Context.Done()
}

func TestNoSingleTransactionIsBlamedForThoseThatOverlap(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	source, first, second := f.getPrimary(), f.connect(), f.connect()
	source.BeginHandoff(true)
	require.NoError(t, source.AwaitOpenTransactions(t.Context(), t.Context()))
	source.LimitDeferral(0)
	require.NoError(t, f.execute(first, "BEGIN; SELECT"))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := source.AwaitGap(observedContext{ctx, sync.OnceFunc(func() {
		require.NoError(t, errors.Join(f.execute(second, "BEGIN; SELECT pg_sleep(0.25)"), f.execute(first, "COMMIT"), f.execute(first, "SELECT")))
		cancel()
	})})
	require.ErrorIs(t, err, gate.ErrLongTransaction)
	require.ErrorContains(t, err, "overlap without a gap")
}

func TestAPipelineThatIsNeverEmptyIsNoLongTransaction(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	connection, query := f.connect(), &pgproto3.Query{String: "SELECT pg_sleep(0.002)"}
	const pipelineDepth = 10
	expected := exchangeMessages(connection, slices.Repeat(requests{query}, pipelineDepth))
	var isStopped atomic.Bool
	worker := runAsync(func() error {
		for !isStopped.Load() {
			if actual := exchangeMessages(connection, requests{query}); !slices.Equal(expected, actual) {
				return fmt.Errorf("got %q", actual)
			}
		}
		return nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	for _, report := range f.getPrimary().InspectSessions(ctx, true) {
		assert.Equal(t, domain.SessionDelays, report.Effect, "a slow host may need a second attempt")
	}
	assert.NoError(t, f.getPrimary().AwaitRestartGap(ctx))
	isStopped.Store(true)
	require.NoError(t, <-worker)
}

func TestADeferralEndsAtItsLimitAndIsReported(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	const query, limit = "SELECT pg_sleep(0.3)", time.Second
	// A deferral ends unused if this process is descheduled for all of it.
	for deadline := time.Now().Add(testTimeout); f.getPrimary().GetDeferral() == 0; {
		require.True(t, time.Now().Before(deadline), "no transaction was deferred")
		require.NoError(t, f.getPrimary().AwaitOpenTransactions(t.Context(), t.Context()))
		f.getPrimary().LimitDeferral(limit)
		worker := f.connect(query, query)
		require.NoError(t, f.getPrimary().AwaitGap(t.Context()))
		require.NoError(t, f.execute(worker, query))
	}
	require.Equal(t, limit, f.getPrimary().GetDeferral())
}
