package gate_test

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/gate"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/protocol/gatewire"
)

const overloadTimeout = 5 * time.Minute

// startLimitedPostgresFixture returns a fixture that runs one request at a time, with the queue timeout.
func startLimitedPostgresFixture(t *testing.T, slowDuration, timeout time.Duration) postgresFixture {
	t.Parallel()
	server := testserver.StartPostgres(t)
	config := buildPostgresConfig(t, server)
	config.QueueTimeout = timeout
	f := postgresFixture{server: server, fixture: startFixture(t, config)}
	f.getPrimary().LimitConcurrency(slowDuration)
	return f
}

func (f postgresFixture) awaitQueueStatus(runningCount, waitingCount int) {
	require.Eventually(f, func() bool {
		status := f.getPrimary().GetQueueStatus()
		return status.RunningCount == runningCount && status.WaitingCount == waitingCount
	}, testTimeout, time.Millisecond)
}

// runUntilRefused repeats each step concurrently, until each has been refused, and then runs each alone, after stopOtherLoad. It returns the number of successes.
func runUntilRefused(t *testing.T, isRefusal func(error) bool, stopOtherLoad func(), steps ...func() error) int64 {
	ctx, cancel := context.WithTimeout(t.Context(), overloadTimeout)
	defer cancel()
	var successCount, refusedCount atomic.Int64
	var workers sync.WaitGroup
	for index, step := range steps {
		workers.Go(func() {
			markRefused := sync.OnceFunc(func() { refusedCount.Add(1) })
			for ctx.Err() == nil && refusedCount.Load() < int64(len(steps)) {
				switch err := step(); {
				case isRefusal(err):
					markRefused()
				case !assert.NoError(t, err, "step %d", index):
					cancel()
				default:
					successCount.Add(1)
				}
			}
		})
	}
	workers.Wait()
	stopOtherLoad()
	require.EqualValues(t, len(steps), refusedCount.Load())
	for _, step := range steps {
		require.NoError(t, step())
	}
	return successCount.Load() + int64(len(steps))
}

func isPostgresRefusal(err error) bool {
	failure, isFailure := errors.AsType[*pgconn.PgError](err)
	return isFailure && failure.Code == "40001" && failure.Message == `siteshift: the database is overloaded, and the request has not run; retry it`
}

func TestARefusedTransactionHasNoEffectAndItsSessionStaysUsableAndMovable(t *testing.T) {
	f := startLimitedPostgresFixture(t, time.Hour, time.Nanosecond)
	const insert = "INSERT INTO entries SELECT FROM pg_sleep(0.1)"
	admin := f.connectDirectly("CREATE TABLE entries ()")
	var steps []func() error
	var connections []*pgx.Conn
	for _, mode := range []string{"simple_protocol", "exec", "cache_statement"} {
		connect := func() *pgx.Conn {
			connections = append(connections, f.connectTo(f.getURL(f.server.User, f.server.Password)+"&default_query_exec_mode="+mode))
			return connections[len(connections)-1]
		}
		single, explicit := connect(), connect()
		steps = append(steps, func() error { return f.execute(single, insert+" WHERE $1", true) }, func() error {
			// Like a script, it ignores errors. The second statement must not run without the first.
			return errors.Join(f.execute(explicit, "BEGIN"), f.execute(explicit, "SELECT $1::bool", true), f.execute(explicit, insert), f.execute(explicit, "COMMIT"))
		})
	}
	batched := f.connect()
	steps = append(steps, func() error {
		// As pgJDBC does, it sends BEGIN with the first statement.
		var batch pgconn.Batch
		batch.ExecParams("BEGIN", nil, nil, nil, nil)
		batch.ExecParams(insert, nil, nil, nil, nil)
		_, err := batched.PgConn().ExecBatch(t.Context(), &batch).ReadAll()
		assert.Equal(t, map[bool]byte{true: 'T', false: 'E'}[err == nil], batched.PgConn().TxStatus())
		return errors.Join(err, f.execute(batched, "COMMIT"))
	})
	successCount := runUntilRefused(t, isPostgresRefusal, func() {}, steps...)
	require.Equal(t, strconv.FormatInt(successCount, 10), f.queryText(admin, "SELECT count(*)::text FROM entries"))
	f.handOff()
	for _, connection := range append(connections, batched) {
		require.NoError(t, f.execute(connection, insert))
	}
}

func TestTheHolderOfALockNeverDeadlocksBehindItsWaiters(t *testing.T) {
	f := startLimitedPostgresFixture(t, 50*time.Millisecond, time.Nanosecond)
	admin := f.connectDirectly("CREATE TABLE counter AS SELECT 0 AS total")
	for _, test := range []struct{ lock, wait, release string }{
		{"BEGIN; LOCK counter", "UPDATE counter SET total = total + 1", "COMMIT"},
		{"SELECT pg_advisory_lock(1)", "SELECT pg_advisory_xact_lock(1)", "SELECT pg_advisory_unlock(1)"},
	} {
		const waiterCount = 8
		holder, other := f.connect(test.lock), f.connect()
		var waiters []<-chan error
		for range waiterCount {
			waiter := f.connect()
			waiters = append(waiters, runAsync(func() error { return f.execute(waiter, test.wait) }))
		}
		require.Eventually(t, func() bool {
			return f.queryText(admin, "SELECT count(*)::text FROM pg_locks WHERE NOT granted") == strconv.Itoa(waiterCount)
		}, testTimeout, time.Millisecond)
		require.NoError(t, errors.Join(f.execute(other, "SELECT"), f.execute(holder, test.release)))
		for _, waiter := range waiters {
			require.NoError(t, <-waiter)
		}
	}
}

func TestAQueuedRequestFollowsAHandoffUnlessItsClientHasClosed(t *testing.T) {
	f := startLimitedPostgresFixture(t, time.Hour, time.Hour)
	admin := f.connectDirectly("CREATE TABLE entries (note text)", "SELECT pg_advisory_lock(1)")
	blocker, abandoning, waiting := f.connect(), f.connect(), f.connect()
	for _, hasHandoff := range []bool{false, true} {
		f.awaitQueueStatus(0, 0)
		require.Eventually(t, func() bool { return f.getPrimary().GetQueueStatus().Limit == 1 }, testTimeout, time.Millisecond)
		blocked := runAsync(func() error { return f.execute(blocker, "SELECT pg_advisory_xact_lock(1)") })
		f.awaitQueueStatus(1, 0)
		awaited := runAsync(func() error { return f.execute(waiting, "INSERT INTO entries VALUES ('awaited')") })
		f.awaitQueueStatus(1, 1)
		if hasHandoff {
			f.getPrimary().Hold(f.epoch)
			f.awaitQueueStatus(1, 0)
		} else {
			abandoning.PgConn().Exec(t.Context(), "INSERT INTO entries VALUES ('abandoned')")
			f.awaitQueueStatus(1, 2)
			require.NoError(t, abandoning.PgConn().Conn().Close())
			require.Eventually(t, f.getPrimary().HasClosedClient, testTimeout, time.Millisecond)
		}
		require.NoError(t, errors.Join(f.execute(admin, "SELECT pg_advisory_unlock(1)"), <-blocked))
		if hasHandoff {
			f.handOff()
		}
		require.NoError(t, errors.Join(<-awaited, f.execute(admin, "SELECT pg_advisory_lock(1)")))
	}
	require.Equal(t, "awaited awaited", f.queryText(admin, "SELECT string_agg(note, ' ') FROM entries"))
}

func TestRedisRefusesSingleCommandsButNoBlockingOneOrPipeline(t *testing.T) {
	f := startConfiguredRedisFixture(t, gate.Config{QueueTimeout: time.Nanosecond})
	f.getPrimary().LimitConcurrency(time.Hour)
	const script = `local function now() local t = redis.call('TIME') return t[1] + t[2] / 1e6 end
		local start = now() while now() - start < 0.02 do end return redis.call('INCR', KEYS[1])`
	var steps []func() error
	for range 4 {
		client := f.connect(redis.Options{})
		steps = append(steps, func() error { return client.Eval(t.Context(), script, []string{"total"}).Err() })
	}
	var isStopped atomic.Bool
	worker, producer := f.dial(f.getAddress()), f.dial(f.getAddress())
	require.NoError(t, errors.Join(worker.SetDeadline(time.Time{}), producer.SetDeadline(time.Time{})))
	exchanges := runAsync(func() error {
		for !isStopped.Load() {
			f.exchange(worker, "*3\r\n$5\r\nBLPOP\r\n$1\r\nq\r\n$1\r\n0\r\n", "")
			f.exchange(producer, "*3\r\n$3\r\nSET\r\n$1\r\na\r\n$1\r\nb\r\n*3\r\n$5\r\nRPUSH\r\n$1\r\nq\r\n$1\r\nv\r\n", "+OK\r\n:1\r\n")
			f.exchange(worker, "", "*2\r\n$1\r\nq\r\n$1\r\nv\r\n")
		}
		return nil
	})
	successCount := runUntilRefused(t, func(err error) bool { return redis.HasErrorPrefix(err, "TRYAGAIN") }, func() {
		isStopped.Store(true)
		require.NoError(t, <-exchanges)
	}, steps...)
	require.Equal(t, fmt.Sprint(successCount), f.connect(redis.Options{Addr: f.server.Address}).Get(t.Context(), "total").Val())
}

func TestACancelRequestEndsAQueuedQuery(t *testing.T) {
	f := startLimitedPostgresFixture(t, time.Hour, time.Hour)
	admin := f.connectDirectly("CREATE TABLE entries ()", "SELECT pg_advisory_lock(1)")
	blocker, client := f.connect(), f.connect()
	blocked := runAsync(func() error { return f.execute(blocker, "SELECT pg_advisory_xact_lock(1)") })
	f.awaitQueueStatus(1, 0)
	canceled := runAsync(func() error { return f.execute(client, "INSERT INTO entries SELECT") })
	f.awaitQueueStatus(1, 1)
	require.NoError(t, client.PgConn().CancelRequest(t.Context()))
	require.ErrorContains(t, <-canceled, "57014")
	require.NoError(t, errors.Join(f.execute(admin, "SELECT pg_advisory_unlock(1)"), <-blocked))
	require.Equal(t, "0", f.queryText(client, "SELECT count(*)::text FROM entries"))
}

func TestTheWaitInTheQueueDoesNotCountTowardTheHoldTimeout(t *testing.T) {
	f := startLimitedPostgresFixture(t, time.Hour, time.Hour)
	admin := f.connectDirectly("SELECT pg_advisory_lock(1)")
	blocker, client := f.connect(), f.connect()
	blocked := runAsync(func() error { return f.execute(blocker, "SELECT pg_advisory_xact_lock(1)") })
	f.awaitQueueStatus(1, 0)
	queued := runAsync(func() error { return f.execute(client, "SELECT") })
	f.awaitQueueStatus(1, 1)
	require.Eventually(t, func() bool { return f.getPrimary().GetQueueStatus().Delay > gatewire.HoldTimeout }, testTimeout, time.Millisecond)
	f.getPrimary().Hold(f.epoch)
	f.awaitQueueStatus(1, 0)
	require.NoError(t, errors.Join(f.execute(admin, "SELECT pg_advisory_unlock(1)"), <-blocked))
	f.handOff()
	require.NoError(t, <-queued)
}
