package postgres

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/ownership"
)

func newManagedEngine(t *testing.T, server *testserver.Postgres) *Engine {
	e := newTestEngine(t, server)
	require.NoError(t, e.Management.Update(func(m *engine.Management) { m.IsAdopted = true }))
	instancetest.AttachProcess(t, e.Instance)
	e.Process.SetOwned(true)
	t.Cleanup(e.Pool.Close)
	t.Cleanup(e.KillServer)
	return e
}

// runScript runs a shell script in the directory of server, under its account and with its tools.
func runScript(t *testing.T, server *testserver.Postgres, script string) {
	command := exec.CommandContext(t.Context(), "sh", "-ec", script)
	command.Dir, command.Env = server.Directory, append(os.Environ(), "PGDATA="+server.GetDataDirectory(), "PATH="+server.BinDirectory+":"+os.Getenv("PATH"))
	server.GetAccount().PrepareCommand(command)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// promiseLog returns a new run of the agent for the data directory of server, and the tail that it promises.
func promiseLog(t *testing.T, server *testserver.Postgres) (*Engine, domain.LogTail) {
	e := newTestEngine(t, server)
	end, err := e.Freeze(t.Context())
	require.NoError(t, errors.Join(err, e.defect))
	require.NotZero(t, e.dataState.TailChecksum)
	return e, domain.LogTail{End: end, Checksum: e.dataState.TailChecksum}
}

// primaryUpstream answers as the agent of a primary does.
type primaryUpstream struct {
	unreachableUpstream
	engine *Engine
}

func (u primaryUpstream) CompareLogs(_ context.Context, tail domain.LogTail) (*api.LogComparison, error) {
	hasDiverged, err := u.engine.HasDivergedFrom(tail, true)
	return &api.LogComparison{Tail: u.engine.ReadLogTail(), HasDiverged: hasDiverged}, err
}

func TestTheLogShowsEveryRunAsAPrimaryWithoutTheAgentAndNoOtherChangeOfTheFiles(t *testing.T) {
	t.Parallel()
	const restart, stop = "pg_ctl restart -t 600 -l /dev/null; ", "pg_ctl stop -t 600; "
	for name, test := range map[string]struct {
		script   string
		expected ownership.TailMatch
	}{
		"pg_ctl restart":               {restart + stop, ownership.TailConflicts},
		"postgres --single":            {"postgres --single -F postgres", ownership.TailConflicts},
		"a clone is copied back":       {"cp -r data clone; postgres --single -F -D clone postgres; cp -r clone/. data", ownership.TailConflicts},
		"restarted as a standby again": {restart + stop + "rm data/postgresql.auto.conf; touch data/standby.signal; " + restart + stop + "chmod -R u+r data", ownership.TailConflicts},
		"the run removes its WAL":      {`printf 'SELECT pg_switch_wal()\nCHECKPOINT\nSELECT pg_switch_wal()\n' | postgres --single -F postgres`, ownership.TailUnknown},
		"moved without timestamps":     {"mv data original; cp -r original data; echo postgres -D clone > data/postmaster.opts", ownership.TailContained},
		"started as a standby":         {"touch data/standby.signal; " + restart + stop, ownership.TailContained},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := testserver.StartPostgres(t, "wal_keep_size=1GB", "autovacuum=off")
			primary := newTestEngine(t, source)
			runSQL := instancetest.OpenSession(t, primary.Instance)
			snapshot := source.StartCopy(t, func(directory string) { copyBaseBackup(t, source, directory, "-R") })
			runSQL("CREATE TABLE public.saved (id int)")
			lagging := primary.ReadLogTail()
			e := newManagedEngine(t, snapshot)
			require.Eventually(t, func() bool { return e.ReadLogTail().End.LSN >= lagging.End.LSN }, time.Minute, 10*time.Millisecond)
			require.NoError(t, e.recordRunningPrimary())
			e.isLogMatched.Store(true)
			e.noteSupervisedPosition()
			e.KillServer()
			// The standby's directory stands in for an atomic snapshot of the primary's.
			require.NoError(t, errors.Join(os.Remove(e.GetStandbySignalPath()), e.Configuration.RemoveLockFiles(), snapshot.GetAccount().GrantOwnership(snapshot.Directory)))
			runSQL("SELECT pg_logical_emit_message(true, 'saved', '')")
			runScript(t, snapshot, test.script)

			e, own := promiseLog(t, snapshot)
			tails, isForked := ownership.PeerTails{lagging, lagging}, test.expected != ownership.TailContained
			if isForked {
				tails[1] = primary.ReadLogTail()
				require.Greater(t, own.End.LSN, tails[1].End.LSN, "the forked log is the longest")
			}
			comparison, err := e.CompareLog(t.Context(), tails)
			require.NoError(t, err)
			require.Equal(t, test.expected, comparison.Matches[1])
			require.Equal(t, isForked, comparison.HasUnsupervisedRun)

			for _, statement := range []string{"SELECT", "INSERT INTO public.saved SELECT generate_series(1, 100)"} {
				runSQL(statement)
				description, err := primary.Describe(t.Context())
				e.forgetLog()
				require.NoError(t, errors.Join(err, e.matchUpstreamLog(t.Context(), primaryUpstream{engine: primary}, description)))
				tablespaces, err := e.readTablespaces()
				require.NoError(t, err)
				require.Equal(t, isForked, len(tablespaces.ListLost(description.Tablespaces)) > 0, statement)
				require.Equal(t, !isForked, e.IsLogMatched())
			}
		})
	}
}

func TestASupervisedPrimaryThatHasRemovedTheWALOfItsPeersStillWins(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	e := newManagedEngine(t, server)
	e.AssumeEpoch(2)
	require.NoError(t, e.Promote(t.Context(), ownership.Goal{Epoch: 2}))
	tails := ownership.PeerTails{e.ReadLogTail()}
	instancetest.OpenSession(t, e.Instance)("SELECT pg_switch_wal()", "CHECKPOINT")
	e.KillServer()
	for _, expected := range []ownership.TailMatch{ownership.TailUnknown, ownership.TailContained} {
		restarted, _ := promiseLog(t, server)
		comparison, err := restarted.CompareLog(t.Context(), tails)
		require.NoError(t, err)
		require.Equal(t, ownership.LogComparison{Tails: tails, Matches: [2]ownership.TailMatch{expected}}, comparison)
		e.noteSupervisedPosition()
	}
}
