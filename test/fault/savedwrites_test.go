package fault_test

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/test/fault/history"
	"siteshift.example/siteshift/test/labtest"
)

const (
	// silenceDuration is how long a reply that must be withheld is given to arrive.
	silenceDuration = 700 * time.Millisecond
	insertRow       = "INSERT INTO directed_rows VALUES (1)"
	countRows       = "SELECT count(*) FROM directed_rows"
	// createTable also creates a function that lowers synchronous_commit for its transaction.
	createTable = `DROP TABLE IF EXISTS directed_rows; CREATE TABLE directed_rows (id int PRIMARY KEY);
		CREATE OR REPLACE FUNCTION insert_locally() RETURNS void LANGUAGE plpgsql AS
		$$ BEGIN PERFORM set_config('synchronous_commit', 'local', true); ` + insertRow + `; END $$`
)

func TestNoClientIsToldOfAWriteThatIsNotSaved(t *testing.T) {
	sendSignal := func(function string) func(*exposure) {
		return func(x *exposure) { x.startStatement(x.helper, fmt.Sprintf("SELECT %s(%d)", function, x.writerPID)) }
	}
	var scenarios []scenario
	for _, x := range []exposure{
		{name: "cancel_request", statement: insertRow, releaseCommit: func(x *exposure) { require.NoError(x.t, x.writer.PgConn().CancelRequest(x.t.Context())) }},
		{name: "pg_cancel_backend", statement: insertRow, releaseCommit: sendSignal("pg_cancel_backend")},
		{name: "pg_terminate_backend", statement: insertRow, releaseCommit: sendSignal("pg_terminate_backend")},
		{name: "synchronous_commit_off", statement: "SET LOCAL synchronous_commit = off; " + insertRow},
		{name: "synchronous_commit_in_function", statement: "SELECT insert_locally()"},
		{
			name: "synchronous_commit_of_role", setup: "ALTER ROLE CURRENT_USER SET synchronous_commit = local",
			undo: "ALTER ROLE CURRENT_USER RESET synchronous_commit", statement: insertRow,
		},
	} {
		scenarios = append(scenarios, scenario{name: "saved/" + x.name, isShort: true, run: x.requireWithheld})
	}
	runScenarios(t, 0, append(scenarios,
		scenario{name: "saved/cleared_standby_names", isShort: true, run: runClearedStandbyNames},
		scenario{name: "saved/restart_with_waiting_commit", isShort: true, run: runRestartWithWaitingCommit},
		scenario{name: "saved/frozen_receiver", isShort: true, prepare: placeBatchAtNorth, run: runFrozenReceiver},
		scenario{name: "saved/last_write_during_hold", isShort: true, prepare: placeBatchAtNorth, run: runLastWriteDuringHold},
		scenario{name: "saved/undo_without_operator", isShort: true, prepare: placeBatchAtNorth, run: runUndoWithoutOperator},
		scenario{name: "saved/two_promotions_in_turn", isShort: true, run: runTwoPromotionsInTurn},
		scenario{name: "saved/stale_replica_starts_first", isShort: true, run: runStaleReplicaStartsFirst},
		scenario{name: "saved/old_disk_and_stale_replica", isShort: true, run: runOldDiskAndStaleReplica},
		scenario{name: "saved/old_disk_during_seal", isShort: true, prepare: placeBatchAtNorth, run: runOldDiskDuringSeal},
		scenario{name: "saved/sealed_primary_resumes", isShort: true, prepare: placeBatchAtNorth, run: func(e *experiment) { e.runSealedPrimaryResumes(false) }},
		scenario{name: "saved/sealed_primary_resumes_before_an_abort", prepare: placeBatchAtNorth, run: func(e *experiment) { e.runSealedPrimaryResumes(true) }},
		scenario{name: "saved/primary_lost_without_standbys", isShort: true, run: runPrimaryLostWithoutStandbys},
		scenario{name: "saved/direct_writes_across_handoffs", isShort: true, prepare: placeBatchAtNorth, run: runDirectWritesAcrossHandoffs},
	))
}

func placeBatchAtNorth(e *experiment) { e.placeBatch(lab.North) }

func (e *experiment) listOwnerReplicas() []lab.Process {
	return e.listReplicas(database, e.WaitForPrimary(e.t, database).Site)
}

// connectThroughProxy opens a session at the first proxy of north, and runs statements in it.
func (e *experiment) connectThroughProxy(statements ...string) *pgx.Conn {
	session := labtest.ConnectPostgres(e.t, e.GetURL(database, lab.North))
	for _, statement := range statements {
		_, err := session.Exec(e.t.Context(), statement)
		require.NoError(e.t, err, statement)
	}
	return session
}

// startStatement sends statement, and delivers its error once a reply arrives.
func (e *experiment) startStatement(session *pgx.Conn, statement string) <-chan error {
	replies := make(chan error, 1)
	go func() { replies <- session.PgConn().Exec(context.Background(), statement).Close() }()
	return replies
}

// requireNoSuccess gives each statement silenceDuration to succeed, and fails if one does.
func (e *experiment) requireNoSuccess(statements map[string]<-chan error) {
	e.t.Helper()
	e.keepLoad(silenceDuration)
	for description, replies := range statements {
		if len(replies) > 0 {
			require.Error(e.t, <-replies, "%s succeeded without a majority", description)
		}
	}
}

// waitForCount waits until query returns expected in session.
func (e *experiment) waitForCount(session *pgx.Conn, query string, expected int) {
	e.t.Helper()
	labtest.WaitUntil(e.t, func() error {
		var actual int
		if err := session.QueryRow(e.t.Context(), query, pgx.QueryExecModeSimpleProtocol).Scan(&actual); err != nil || actual == expected {
			return err
		}
		return fmt.Errorf("%s returned %d, expected %d", query, actual, expected)
	})
}

// exposure is a way to make PostgreSQL itself acknowledge or show a commit that no standby has.
type exposure struct {
	name, setup, undo, statement string
	// releaseCommit, unless nil, ends the statement's wait for a standby.
	releaseCommit func(*exposure)

	*experiment
	writer, helper *pgx.Conn
	writerPID      int
}

// requireWithheld pauses the servers of both standbys, whose agents keep granting the lease. Once a
// direct connection sees the row, neither its writer, nor a reader, nor a retry, nor the other site may.
func (x exposure) requireWithheld(e *experiment) {
	replicas := e.listOwnerReplicas()
	x.experiment, x.helper = e, e.connectThroughProxy(createTable, x.setup)
	x.writer = e.connectThroughProxy()
	reader, retrier := e.connectThroughProxy(x.undo), e.connectThroughProxy()
	require.NoError(e.t, x.writer.QueryRow(e.t.Context(), "SELECT pg_backend_pid()").Scan(&x.writerPID))
	primary := labtest.ConnectPostgres(e.t, replicas[0].SocketURL)
	follower := labtest.ConnectPostgres(e.t, e.listReplicas(database, getOtherSite(replicas[0].Site))[0].DirectURL)
	e.waitForReplay(primary, follower)

	e.injectFault(e.buildMajorityLossFault(actionPause, replicas[1:]...))
	write := e.startStatement(x.writer, x.statement)
	if x.releaseCommit != nil {
		e.waitForCount(primary, formatWaitingQuery(x.writerPID), 1)
		x.releaseCommit(&x)
	}
	e.waitForCount(primary, countRows, 1)
	e.requireNoSuccess(map[string]<-chan error{
		"the write": write, "a read": e.startStatement(reader, countRows), "a retry": e.startStatement(retrier, insertRow+" ON CONFLICT DO NOTHING"),
	})
	var followerRowCount int
	require.NoError(e.t, follower.QueryRow(e.t.Context(), countRows).Scan(&followerRowCount))
	require.Zero(e.t, followerRowCount, "rows at the other site")
}

func formatWaitingQuery(pid int) string {
	return fmt.Sprintf("SELECT count(*) FROM pg_stat_activity WHERE pid = %d AND wait_event = 'SyncRep'", pid)
}

func (e *experiment) waitForReplay(primary, standby *pgx.Conn) {
	var lsn string
	require.NoError(e.t, primary.QueryRow(e.t.Context(), "SELECT pg_current_wal_lsn()::text").Scan(&lsn))
	e.waitForCount(standby, fmt.Sprintf("SELECT (pg_last_wal_replay_lsn() >= '%s')::int", lsn), 1)
}

// startWaitingCommit pauses processes, and returns once a commit waits for a standby.
func (e *experiment) startWaitingCommit(primary lab.Process, processes []lab.Process) <-chan error {
	writer, direct := e.connectThroughProxy(createTable), labtest.ConnectPostgres(e.t, primary.SocketURL)
	var writerPID int
	require.NoError(e.t, writer.QueryRow(e.t.Context(), "SELECT pg_backend_pid()").Scan(&writerPID))
	e.injectFault(e.buildMajorityLossFault(actionPause, processes...))
	write := e.startStatement(writer, insertRow)
	e.waitForCount(direct, formatWaitingQuery(writerPID), 1)
	return write
}

// runClearedStandbyNames also shows that the other site's standby does not count toward the quorum.
func runClearedStandbyNames(e *experiment) {
	replicas := e.listOwnerReplicas()
	direct := labtest.ConnectPostgres(e.t, replicas[0].SocketURL)
	e.waitForCount(direct, "SELECT count(DISTINCT application_name) FROM pg_stat_replication", 3)
	e.waitForCount(direct, "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'", 2)
	superuserURL, err := url.Parse(replicas[0].DirectURL)
	require.NoError(e.t, err)
	proxyURL, err := url.Parse(e.GetURL(database, lab.North))
	require.NoError(e.t, err)
	proxyURL.User = superuserURL.User
	superuser, reloader := labtest.ConnectPostgres(e.t, proxyURL.String()), labtest.ConnectPostgres(e.t, proxyURL.String())
	_, err = superuser.Exec(e.t.Context(), "ALTER SYSTEM SET synchronous_standby_names = ''")
	require.NoError(e.t, err)

	write := e.startWaitingCommit(replicas[0], replicas[1:])
	e.startStatement(reloader, "SELECT pg_reload_conf()")
	e.requireNoSuccess(map[string]<-chan error{
		"the write": write, "a direct write": e.startStatement(labtest.ConnectPostgres(e.t, replicas[0].SocketURL), "INSERT INTO directed_rows VALUES (2)"),
	})
	_, err = direct.Exec(e.t.Context(), "ALTER SYSTEM RESET synchronous_standby_names")
	require.NoError(e.t, err)
}

func runRestartWithWaitingCommit(e *experiment) {
	replicas := e.listOwnerReplicas()
	write := e.startWaitingCommit(replicas[0], e.listHostProcesses(replicas[1:]...))
	e.injectFault(e.buildMajorityLossFault(actionKill, replicas[0]))
	require.Error(e.t, <-write)
	e.requireNoAnswer()
}

// requireNoAnswer requires that a new session reads nothing for several lease periods.
func (e *experiment) requireNoAnswer() {
	e.t.Helper()
	ctx, cancel := context.WithTimeout(e.t.Context(), 2*minFaultDuration)
	defer cancel()
	for ctx.Err() == nil {
		session, err := pgconn.Connect(ctx, e.GetURL(database, lab.North))
		if err == nil {
			err = session.Exec(ctx, "SELECT count(*) FROM pg_class").Close()
			_ = session.Conn().Close()
		}
		require.Error(e.t, err, "the database answered without proof that it holds every saved write")
	}
}

// runFrozenReceiver stops the target's server once it has caught up, so that it lacks the last commits
// when the source shuts down cleanly, and then loses that server.
func runFrozenReceiver(e *experiment) {
	receiver := e.listReplicas(database, lab.Ridge)[0]
	pause, wipe := e.buildProcessFault(actionPause, receiver), e.buildProcessFault(actionWipe, receiver)
	e.injectFault(e.buildSlowLinkFault(2*aimingRTT, lab.DefaultBandwidth))
	e.runUntilPhase(aim{"advance", "arm"})
	e.injectFault(pause)
	e.keepLoad(minFaultDuration)
	e.injectFault(wipe)
	e.waitForWrites()
}

// runLastWriteDuringHold commits a transaction that was open when the hold began.
func runLastWriteDuringHold(e *experiment) {
	oldPrimary := e.WaitForPrimary(e.t, database)
	session := e.connectThroughProxy(createTable, "BEGIN", insertRow)
	command := buildBatchCommand(lab.Ridge)
	// By default, the hold would not begin while the transaction is open.
	command.TransactionTimeout = new(time.Duration(0))
	results := e.runCommandUntilPhase(command, aim{"advance", "hold"})
	_, err := session.Exec(e.t.Context(), "COMMIT")
	require.NoError(e.t, err)
	if (<-results).Outcome != api.CommandDone {
		e.placeBatch(lab.Ridge)
	}
	var rowCount int
	require.NoError(e.t, session.QueryRow(e.t.Context(), countRows).Scan(&rowCount))
	require.Equal(e.t, 1, rowCount)

	// A read-only default would not stop this statement.
	e.RequireHealthy(e.t)
	_, err = labtest.ConnectPostgres(e.t, oldPrimary.DirectURL).Exec(e.t.Context(), "BEGIN READ WRITE; INSERT INTO directed_rows VALUES (2); COMMIT")
	serverError, _ := errors.AsType[*pgconn.PgError](err)
	require.NotNil(e.t, serverError, "a direct write to the old primary returned %v", err)
	require.Contains(e.t, serverError.Message, "during recovery")
}

// runUndoWithoutOperator removes everything that ordered a handoff, which must then undo its own seal.
func runUndoWithoutOperator(e *experiment) {
	cut, kill := e.buildCutFault(lab.Ridge), e.buildStoreLossFault(actionKill, lab.North, lab.Ridge)
	e.injectFault(e.buildSlowLinkFault(2*aimingRTT, lab.DefaultBandwidth))
	e.runUntilPhase(aim{"advance", "hold"})
	e.injectFault(cut)
	e.injectFault(kill)
	e.keepLoad(maxFaultDuration)
}

// runTwoPromotionsInTurn kills the winner of an election during its promotion, and lets the old primary
// and the third replica take part in the next one.
func runTwoPromotionsInTurn(e *experiment) {
	replicas := e.listOwnerReplicas()
	kills := map[string]fault{}
	for _, replica := range replicas {
		kills[replica.Name] = e.buildMajorityLossFault(actionKill, e.listHostProcesses(replica)...)
	}
	waitForPromotion := e.watchLogs("resource="+database+" mode=lead", replicas[1:]...)
	e.injectFault(kills[replicas[0].Name])
	winner, found := waitForPromotion(nil)
	require.True(e.t, found, "no standby was promoted")
	e.keepLoad(time.Duration(e.random.Int64N(int64(100 * time.Millisecond))))
	e.injectFault(kills[winner.Name])
	require.NoError(e.t, e.StartProcess(e.t.Context(), replicas[0].Agent))
	e.keepLoad(2 * minFaultDuration)
}

// makeStale kills the host of replica, and returns once the others have acknowledged later writes.
func (e *experiment) makeStale(replica lab.Process) {
	e.injectFault(e.buildProcessFault(actionKill, e.listHostProcesses(replica)...))
	e.waitForWrites()
	e.keepLoad(time.Second)
}

// runStaleReplicaStartsFirst powers off a whole site's replicas, of which one had stopped earlier.
func runStaleReplicaStartsFirst(e *experiment) {
	replicas := e.listOwnerReplicas()
	e.makeStale(replicas[2])
	e.injectFault(e.buildMajorityLossFault(actionKill, e.listHostProcesses(replicas[:2]...)...))
	require.NoError(e.t, e.StartProcess(e.t.Context(), replicas[2].Agent))
	e.requireNoAnswer()
}

// runOldDiskAndStaleReplica leaves a running majority without the last writes: one replica was down when
// they were saved, and the other restarts on an old disk. Only the dead primary has them.
func runOldDiskAndStaleReplica(e *experiment) {
	e.recordFault(history.Fault{Description: "copy a disk"})
	replicas := e.listOwnerReplicas()
	e.saveDisks(replicas[1])
	e.makeStale(replicas[2])
	e.injectFault(e.buildMajorityLossFault(actionKill, e.listHostProcesses(replicas[0])...))
	e.injectFault(e.buildMajorityLossFault(actionRestoreDisk, replicas[1]))
	require.NoError(e.t, e.StartProcess(e.t.Context(), replicas[2].Agent))
	e.keepLoad(3 * minFaultDuration)
}

// runOldDiskDuringSeal freezes the primary during its seal, and exchanges its data directory for an old
// copy. The agent sees no exit, aborts and restarts the server, which must not reopen its epoch without
// the later writes.
func runOldDiskDuringSeal(e *experiment) {
	// The copy can cause a failover, so every replica gets one.
	e.prepareDiskRestore(func(e *experiment, site domain.Site) []lab.Process { return e.listReplicas(database, site) }, lab.North)
	primary := e.listOwnerReplicas()[0]
	pause := e.buildProcessFault(actionPause, primary)
	e.injectFault(e.buildSlowLinkFault(2*aimingRTT, lab.DefaultBandwidth))
	e.runUntilPhase(aim{"advance", "seal"})
	e.injectFault(pause)
	e.allowCrashes(actionRestoreDisk, primary)
	savedDirectory := filepath.Join(e.GetDirectory(), "saved-disks", primary.Name)
	require.NoError(e.t, unix.Renameat2(unix.AT_FDCWD, savedDirectory, unix.AT_FDCWD, primary.DataDirectory, unix.RENAME_EXCHANGE))
	e.keepLoad(2 * minFaultDuration)
	e.waitForWrites()
}

// runSealedPrimaryResumes lets a sealed primary run on while a direct client commits without waiting for a
// standby. If the handoff succeeds, no replica may keep that row, and the batch must be able to return.
func (e *experiment) runSealedPrimaryResumes(isAborted bool) {
	resume, cut := resumePrimaryKind.build(e, lab.North), e.buildCutFault(lab.Ridge)
	e.connectThroughProxy(createTable)
	direct := labtest.ConnectPostgres(e.t, e.listOwnerReplicas()[0].SocketURL)
	e.injectFault(e.buildSlowLinkFault(4*aimingRTT, lab.DefaultBandwidth))
	results := e.runUntilPhase(aim{"advance", "confirm"})
	if isAborted {
		e.injectFault(cut)
	}
	write := e.startStatement(direct, "SET LOCAL synchronous_commit = local; "+insertRow)
	e.injectFault(resume)
	e.logEvent("the direct write returned %v", <-write)
	result := <-results
	e.waitForRecovery()
	if result.Outcome == api.CommandDone && !slices.ContainsFunc(result.Handoffs, func(h api.HandoffReport) bool {
		return h.Outcome == ownership.OutcomeAborted
	}) {
		for _, replica := range e.selectProcesses(func(p lab.Process) bool { return p.Resource == database }) {
			e.waitForCount(labtest.ConnectPostgres(e.t, replica.DirectURL), countRows, 0)
		}
	}
	e.requireCommand(buildBatchCommand(lab.North))
}

// runPrimaryLostWithoutStandbys loses the primary's disk after a time in which no standby received WAL.
func runPrimaryLostWithoutStandbys(e *experiment) {
	replicas, _ := e.pauseStandbyHosts()
	e.wipePrimaryAndKillStandbys(replicas)
}

// runPrimaryLostAfterUnsavedWrite is runPrimaryLostWithoutStandbys for a build that acknowledges unsaved writes.
// An overloaded machine may answer no client before the lease lapses, so it repeats the pause until one was answered.
func runPrimaryLostAfterUnsavedWrite(e *experiment) {
	labtest.WaitUntil(e.t, func() error {
		replicas, hasAcknowledged := e.pauseStandbyHosts()
		if !hasAcknowledged {
			e.waitForRecovery()
			return errors.New("no write was acknowledged while both standbys were paused")
		}
		e.wipePrimaryAndKillStandbys(replicas)
		return nil
	})
}

// pauseStandbyHosts returns after the primary's lease has lapsed. It reports whether an append that started during the pause was acknowledged.
func (e *experiment) pauseStandbyHosts() (replicas []lab.Process, hasAcknowledged bool) {
	replicas = e.listOwnerReplicas()
	pause := e.buildMajorityLossFault(actionPause, e.listHostProcesses(replicas[1:]...)...)
	// On a busy machine, the rest of the injection outlasts the lease.
	var start time.Duration
	inject := pause.inject
	pause.inject = func(ctx context.Context) error {
		e.suspendProcesses(pause.processes)
		start = e.recorder.GetTime()
		return inject(ctx)
	}
	e.injectFault(pause)
	e.keepLoad(minFaultDuration)
	_, hasAcknowledged = e.recorder.FindOperation(start, func(o *history.Operation) bool {
		return o.Resource == database && o.Kind == history.KindAppend && o.Outcome == history.OutcomeOK
	})
	return replicas, hasAcknowledged
}

func (e *experiment) wipePrimaryAndKillStandbys(replicas []lab.Process) {
	standbyHosts := e.listHostProcesses(replicas[1:]...)
	e.injectFault(e.buildMajorityLossFault(actionWipe, replicas[0]))
	// This discards the WAL that the agents' sockets have buffered.
	e.injectFault(e.buildMajorityLossFault(actionKill, standbyHosts...))
}

// runDirectWritesAcrossHandoffs gives the probers a long time between the seal and the promotion.
func runDirectWritesAcrossHandoffs(e *experiment) {
	e.injectFault(e.buildSlowLinkFault(4*aimingRTT, lab.DefaultBandwidth))
	e.runUntilPhase(aim{"advance", "promote"})
	e.keepLoad(minFaultDuration)
}
