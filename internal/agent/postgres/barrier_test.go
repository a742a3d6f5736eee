package postgres

import (
	"context"
	"net"
	"strconv"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/testserver"
)

// barrierFixture is an engine whose only standby acknowledges when the test says so.
type barrierFixture struct {
	*testing.T
	engine  *Engine
	client  *pgx.Conn
	standby *engine.Downstream
}

func startBarrierFixture(t *testing.T, settings ...string) barrierFixture {
	server := testserver.StartPostgres(t, append(settings, "autovacuum=off")...)
	e, err := New(engine.Config{
		Replica: inventory.Replica{Address: net.JoinHostPort(server.Host, strconv.Itoa(server.Port)), DataDirectory: server.GetDataDirectory()},
		Agent:   inventory.Agent{SocketDirectory: server.Directory}, Downstreams: &engine.Downstreams{},
	})
	require.NoError(t, err)
	t.Cleanup(e.pool.Close)
	e.Downstreams.Admit(true, false)
	f := barrierFixture{t, e, testDatabase{Postgres: server}.openSession(t), e.Downstreams.Register(false, false, func() {})}
	executeSQL(t, f.client, "CREATE TABLE payments (id int)")
	require.NoError(t, e.resetBarrier(1))
	f.requireWait("the first marker")
	return f
}

func (f barrierFixture) runBarrier() (wait func(context.Context) error) {
	answer := make(chan func(context.Context) error, 1)
	f.engine.StartBarrier(func(wait func(context.Context) error) { answer <- wait })
	return <-answer
}

func (f barrierFixture) acknowledgeWAL() { f.standby.Acknowledge(readFlushLSN(f.T, f.client)) }

// requireWait runs two barriers, since the second may reuse the sample of the first.
func (f barrierFixture) requireWait(reason string) {
	f.Helper()
	expired, cancel := context.WithCancel(f.Context())
	cancel()
	waits := []func(context.Context) error{f.runBarrier(), f.runBarrier()}
	for _, wait := range waits {
		require.NotNil(f, wait, reason)
		require.ErrorIs(f, wait(expired), context.Canceled, reason)
	}
	f.acknowledgeWAL()
	require.NoError(f, waits[1](f.Context()), reason)
}

func TestBarrierWaitsExactlyWhileSomethingVisibleIsNotSaved(t *testing.T) {
	t.Parallel()
	f := startBarrierFixture(t)
	const insert = "INSERT INTO payments VALUES (1)"
	for _, statement := range []string{insert, "SET LOCAL synchronous_commit = off; " + insert, "BEGIN; SAVEPOINT inner_part; " + insert + "; COMMIT"} {
		executeSQL(t, f.client, statement)
		f.requireWait(statement)
	}
	for _, statement := range []string{"SELECT", "BEGIN; " + insert, "SAVEPOINT first; " + insert + "; SAVEPOINT second; " + insert + "; ROLLBACK TO second", "ROLLBACK"} {
		executeSQL(t, f.client, statement)
		require.Nil(t, f.runBarrier(), statement)
	}
	for _, statement := range []string{insert, "BEGIN; SAVEPOINT first; " + insert + "; SAVEPOINT second; " + insert + "; CREATE TABLE refunds (); COMMIT"} {
		executeSQL(t, f.client, statement)
		f.acknowledgeWAL()
		require.Nil(t, f.runBarrier(), statement)
	}
}

func TestBarrierWaitsForAnOldTransactionThatCommitsAfterNewerOnes(t *testing.T) {
	t.Parallel()
	f := startBarrierFixture(t)
	slowWriter, err := pgx.ConnectConfig(t.Context(), f.client.Config())
	require.NoError(t, err)
	defer slowWriter.Close(t.Context())
	executeSQL(t, slowWriter, "BEGIN; INSERT INTO payments VALUES (1)")
	executeSQL(t, f.client, "INSERT INTO payments VALUES (2)")
	f.acknowledgeWAL()
	require.Nil(t, f.runBarrier())
	executeSQL(t, slowWriter, "SET LOCAL synchronous_commit = off; COMMIT")
	f.requireWait("its ID is below the latest one that has ended")
}

func TestBarrierNeedsNoServerProcessWhileTransactionsAreSavedInOrder(t *testing.T) {
	t.Parallel()
	f := startBarrierFixture(t)
	f.engine.barrier.mutex.Lock()
	s := f.engine.barrier.sampler
	f.engine.barrier.mutex.Unlock()
	if s.counter == nil {
		t.Skip("this process may not trace the server")
	}
	// A request would now fail, and replace the sampler.
	require.NoError(t, s.connection.SetWriteDeadline(time.Unix(1, 0)))
	for _, statement := range []string{"SELECT", "INSERT INTO payments VALUES (1)", "BEGIN; INSERT INTO payments VALUES (2)", "COMMIT"} {
		executeSQL(t, f.client, statement)
		f.acknowledgeWAL()
		require.Nil(t, f.runBarrier(), statement)
	}
	f.engine.barrier.mutex.Lock()
	defer f.engine.barrier.mutex.Unlock()
	require.Same(t, s, f.engine.barrier.sampler)
}

func TestBarrierWaitsForEachStepOfAPreparedTransaction(t *testing.T) {
	t.Parallel()
	f := startBarrierFixture(t, "max_prepared_transactions=1")
	const prepare = "BEGIN; INSERT INTO payments VALUES (1); PREPARE TRANSACTION 'transfer'"
	for _, statement := range []string{prepare, "COMMIT PREPARED 'transfer'", prepare, "ROLLBACK PREPARED 'transfer'"} {
		executeSQL(t, f.client, statement)
		f.requireWait(statement)
	}
	require.Nil(t, f.runBarrier())
}

func TestBarrierOutlivesItsServerProcessAndFailsWithoutAServer(t *testing.T) {
	t.Parallel()
	f := startBarrierFixture(t)
	const terminate = "SELECT pg_terminate_backend(pid, 30000) FROM pg_stat_activity WHERE application_name = 'siteshift agent'"
	for range 3 {
		executeSQL(t, f.client, "INSERT INTO payments VALUES (1); "+terminate)
		f.requireWait("a commit that the terminated process has not seen")
	}
	executeSQL(t, f.client, "ALTER ROLE CURRENT_USER NOLOGIN; COMMIT; "+terminate)
	require.ErrorContains(t, f.runBarrier()(t.Context()), "not permitted to log in")
}

func TestEpochMarkerIsTheOnlyMarkerBeforeTheFirstReply(t *testing.T) {
	t.Parallel()
	f := startBarrierFixture(t)
	require.NoError(t, f.engine.resetBarrier(1))
	written := make(chan domain.Position, 1)
	go func() {
		position, _ := f.engine.WriteMarker(t.Context())
		written <- position
	}()
	require.Eventually(t, func() bool { f.acknowledgeWAL(); return len(written) > 0 }, time.Minute, time.Millisecond)
	require.Nil(t, f.runBarrier())
}

func TestCompletionsChangeWithEverySnapshotAndNotOtherwise(t *testing.T) {
	t.Parallel()
	database := startTestDatabase(t)
	admin, writer, slowWriter := database.openSession(t), database.openSession(t), database.openSession(t)
	var counter *completionCounter
	var err error
	database.GetAccount().RunWithFileAccess(func() { counter, err = openCompletionCounter(t.Context(), admin) })
	require.NoError(t, err)
	defer counter.close()
	const assignID = "SELECT pg_current_xact_id()"
	for _, step := range []struct {
		session   *pgx.Conn
		statement string
		endsID    bool
	}{
		{writer, "SELECT", false}, {slowWriter, "BEGIN; " + assignID, false}, {writer, assignID, true},
		{writer, "BEGIN; " + assignID + "; ROLLBACK", true}, {slowWriter, "COMMIT", true},
	} {
		before := counter.readCompletions()
		executeSQL(t, step.session, step.statement)
		after := counter.readCompletions()
		require.Equal(t, step.endsID, after != before, step.statement)
		require.Equal(t, takeSnapshot(t, admin).xmax, after.latestID+1)
	}
	executeSQL(t, writer, "SELECT pg_terminate_backend($1, 30000)", admin.PgConn().PID())
	require.Zero(t, counter.readCompletions())
}

// A transaction manager's recovery reads pg_prepared_xacts, which lists a transaction before its PREPARE returns.
func TestBarrierWaitsForAPrepareThatAwaitsItsStandby(t *testing.T) {
	t.Parallel()
	f := startBarrierFixture(t, "max_prepared_transactions=1", "synchronous_standby_names=absent", "synchronous_commit=local")
	require.Nil(t, f.runBarrier())
	preparer, err := pgx.ConnectConfig(t.Context(), f.client.Config())
	require.NoError(t, err)
	go func() {
		defer preparer.Close(context.Background())
		_, _ = preparer.Exec(t.Context(), "BEGIN; SET LOCAL synchronous_commit = on; INSERT INTO payments VALUES (1); PREPARE TRANSACTION 'transfer'")
	}()
	require.Eventually(t, func() bool {
		return f.client.QueryRow(t.Context(), "SELECT FROM pg_prepared_xacts").Scan() == nil
	}, time.Minute, time.Millisecond)
	f.requireWait("a listed transaction")
}
