package postgres

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/ownership"
)

func TestATruncatedModificationTimeDoesNotCountAsAManualStart(t *testing.T) {
	t.Parallel()
	e := newTestEngine(t, testserver.StartPostgres(t))
	optionsPath := filepath.Join(e.DataDirectory, "postmaster.opts")
	require.NoError(t, os.Chtimes(optionsPath, time.Time{}, time.Unix(1, 5e8)))
	require.NoError(t, e.recordRunningPrimary())
	require.NoError(t, os.Chtimes(optionsPath, time.Time{}, time.Unix(1, 0)))
	require.False(t, e.hasUnrecordedStart())
}

func newManagedEngine(t *testing.T, server *testserver.Postgres) *Engine {
	e := newTestEngine(t, server)
	require.NoError(t, e.Management.Update(func(m *engine.Management) { m.IsAdopted = true }))
	instancetest.AttachProcess(t, e.Instance)
	e.Process.SetOwned(true)
	t.Cleanup(e.Pool.Close)
	t.Cleanup(e.KillServer)
	return e
}

// crashManagedPrimary lets server open an epoch under an agent, and kills it.
func crashManagedPrimary(t *testing.T, server *testserver.Postgres) {
	e := newManagedEngine(t, server)
	e.AssumeEpoch(2)
	require.NoError(t, e.Promote(t.Context(), ownership.Goal{Epoch: 2}))
	e.KillServer()
	require.NoError(t, errors.Join(e.Configuration.RemoveLockFiles(), server.GetAccount().GrantOwnership(server.Directory)))
}

// isIncompleteInElection reports what a new run of the agent promises for the data directory of server.
func isIncompleteInElection(t *testing.T, server *testserver.Postgres) bool {
	e := newTestEngine(t, server)
	_, err := e.Freeze(t.Context())
	require.NoError(t, errors.Join(err, e.defect))
	return e.dataState.Incomplete
}

func TestAFormerPrimaryYieldsAfterAStartWithoutANewCommandLine(t *testing.T) {
	t.Parallel()
	for name, commands := range map[string][][]string{
		"pg_ctl restart":    {{"pg_ctl", "restart", "--timeout=600", "--log=" + os.DevNull}, {"pg_ctl", "stop", "--timeout=600"}},
		"postgres --single": {{"postgres", "--single", "-F", instance.AdminDatabase}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := testserver.StartPostgres(t, "restart_after_crash=off")
			crashManagedPrimary(t, server)
			require.False(t, isIncompleteInElection(t, server))
			for _, arguments := range commands {
				command := exec.CommandContext(t.Context(), filepath.Join(server.BinDirectory, arguments[0]), arguments[1:]...)
				command.Dir, command.Env = server.Directory, append(os.Environ(), "PGDATA="+server.GetDataDirectory())
				server.GetAccount().PrepareCommand(command)
				output, err := command.CombinedOutput()
				require.NoError(t, err, "%s", output)
			}
			require.True(t, isIncompleteInElection(t, server))
			management := newTestEngine(t, server).Management
			lineage := management.Get().Lineage
			require.NoError(t, management.Update(func(m *engine.Management) { m.Lineage.HasStartGuard, m.Lineage.ManualStartTime = false, nil }))
			require.False(t, isIncompleteInElection(t, server), "the remedy in docs/operations/incidents.md")
			require.NoError(t, management.Update(func(m *engine.Management) { m.Lineage = lineage }))
			require.NoError(t, pgdata.RemoveStamps(server.GetDataDirectory()))
			require.True(t, isIncompleteInElection(t, server), "a copy from before the start guard")
		})
	}
}

func TestAStartByTheAgentDoesNotTriggerTheStartGuard(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	crashManagedPrimary(t, server)
	e := newTestEngine(t, server)
	require.ErrorContains(t, e.startServer(), "not adopted", "every step before the process is created has run")
	require.NoError(t, e.streamListener.Close())
	e.enableStartGuard()
	require.Equal(t, pgdata.StartGuardDisabled, pgdata.ReadStartGuard(e.DataDirectory))
	require.False(t, isIncompleteInElection(t, server))
}

func TestAReplicaThatIsMovedWithoutItsTimestampsStaysComplete(t *testing.T) {
	t.Parallel()
	primary := testserver.StartPostgres(t)
	standby := primary.StartCopy(t, func(directory string) { copyBaseBackup(t, primary, directory, "-R") })
	e := newManagedEngine(t, standby)
	e.recordStandby(0, 1)
	require.Error(t, e.Follow(t.Context(), unreachableUpstream{}))
	e.KillServer()
	crashManagedPrimary(t, primary)
	for _, server := range []*testserver.Postgres{primary, standby} {
		// cp may copy postmaster.opts last.
		command := exec.CommandContext(t.Context(), "sh", "-c", "mv data original && cp -r original data && touch data/postmaster.opts")
		command.Dir = server.Directory
		require.NoError(t, command.Run())
		require.False(t, isIncompleteInElection(t, server))
		instancetest.WriteFile(t, "", server.GetDataDirectory(), "postmaster.opts")
		require.False(t, isIncompleteInElection(t, server), "a power loss has emptied the file")
		instancetest.WriteFile(t, "postgres -D clone\n", server.GetDataDirectory(), "postmaster.opts")
		require.True(t, isIncompleteInElection(t, server), "a clone that has run was copied over the directory")
	}
}
