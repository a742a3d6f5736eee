package e2e

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/liveness"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

// waitForStatement repeats sql on new connections to url until it succeeds.
func waitForStatement(t *testing.T, url, sql string) {
	t.Helper()
	labtest.WaitUntil(t, func() error {
		connection, err := pgx.Connect(t.Context(), url)
		if err != nil {
			return err
		}
		defer connection.Close(context.Background())
		_, err = connection.Exec(t.Context(), sql)
		return err
	})
}

func TestPrimaryIsReplacedOnlyWhenItHasFailedAndThenWithoutLoss(t *testing.T) {
	t.Parallel()
	l := startLabWithTable(t)
	url := l.GetURL(database, lab.North)

	t.Run("a lock delays every login", func(t *testing.T) {
		primary, client := l.WaitForPrimary(t, database), labtest.ConnectPostgres(t, url)
		lock := fmt.Sprintf("BEGIN; LOCK pg_database, pg_authid; SELECT pg_sleep(%f); COMMIT", 2*liveness.FrozenTimeout.Seconds())
		executeSQL(t, labtest.ConnectPostgres(t, primary.DirectURL), lock)
		executeSQL(t, client, insertSQL, 1)
		require.Equal(t, primary.PID, l.WaitForPrimary(t, database).PID)
	})

	t.Run("computed SQL takes a sequence value that an open transaction has logged", func(t *testing.T) {
		client := labtest.ConnectPostgres(t, url)
		executeSQL(t, client, `CREATE SEQUENCE ids; CREATE FUNCTION get_id(OUT id bigint) LANGUAGE plpgsql
			AS $$ BEGIN EXECUTE 'SELECT next' || 'val(''ids'')' INTO id; END $$`)
		executeSQL(t, labtest.ConnectPostgres(t, url), "BEGIN; SELECT get_id()")
		primary := l.WaitForPrimary(t, database)
		committedID := queryValue[int](t, client, "SELECT get_id()")
		runLabCommand(t, l, "kill", primary.Name)
		waitForStatement(t, url, "SELECT")
		require.Greater(t, queryValue[int](t, labtest.ConnectPostgres(t, url), "SELECT get_id()"), committedID)
	})

	t.Run("the standbys have replayed a lock that blocks every login", func(t *testing.T) {
		l.RequireHealthy(t)
		primary, standbys := l.WaitForPrimary(t, database), map[int]*pgx.Conn{}
		const terminateAgent = `SELECT count(pg_terminate_backend(pid)) FROM pg_stat_get_activity(NULL)
			WHERE application_name = 'siteshift agent' AND pg_last_wal_replay_lsn() >= $1::text::pg_lsn`
		for _, server := range listServers(t, l, lab.North) {
			if !server.Primary {
				standbys[server.PID] = labtest.ConnectPostgres(t, server.DirectURL)
			}
		}
		direct := labtest.ConnectPostgres(t, primary.DirectURL)
		executeSQL(t, direct, "BEGIN; LOCK pg_db_role_setting")
		lockLSN := queryValue[string](t, direct, "SELECT pg_switch_wal()::text")
		for _, standby := range standbys {
			labtest.WaitUntil(t, func() error {
				return standby.QueryRow(t.Context(), terminateAgent+" HAVING count(*) > 0", lockLSN).Scan(nil)
			})
		}
		require.NoError(t, syscall.Kill(primary.PID, syscall.SIGKILL))
		waitForStatement(t, url, "UPDATE entries SET id = id")
		require.Contains(t, standbys, l.WaitForPrimary(t, database).PID, "the promoted server was not restarted")
	})

	for index, fault := range []struct{ losesHost, delaysReplay bool }{{losesHost: true}, {}, {losesHost: true, delaysReplay: true}} {
		t.Run(fmt.Sprintf("over 64 subtransactions are open at the checkpoint, %+v", fault), func(t *testing.T) {
			l.RequireHealthy(t)
			primary, client := l.WaitForPrimary(t, database), labtest.ConnectPostgres(t, url)
			const subtransaction = "SAVEPOINT step; INSERT INTO steps DEFAULT VALUES; RELEASE step;"
			executeSQL(t, labtest.ConnectPostgres(t, url), "BEGIN; CREATE TABLE steps ();"+strings.Repeat(subtransaction, 100))
			executeSQL(t, client, insertSQL, 10+index)
			direct := labtest.ConnectPostgres(t, primary.DirectURL)
			executeSQL(t, direct, "CHECKPOINT")
			checkpointLSN := queryValue[string](t, direct, "SELECT pg_current_wal_flush_lsn()::text")
			standbys := slices.DeleteFunc(listServers(t, l, lab.North), func(server lab.Process) bool { return server.Primary })
			var suspendedPIDs []int
			for _, standby := range standbys {
				restartAtCheckpoint(t, l, standby, checkpointLSN)
				if fault.delaysReplay {
					suspendedPIDs = append(suspendedPIDs, restartWithoutReplay(t, l, standby, direct))
				}
			}
			executeSQL(t, client, insertSQL, 20+index)
			expected := listEntries(t, client)
			if fault.losesHost {
				runLabCommand(t, l, "kill", primary.Agent)
				defer runLabCommand(t, l, "start", primary.Agent)
			}
			require.NoError(t, syscall.Kill(primary.PID, syscall.SIGKILL))
			for _, pid := range suspendedPIDs {
				require.NoError(t, syscall.Kill(pid, syscall.SIGCONT))
			}
			waitForStatement(t, url, "UPDATE entries SET id = id")
			require.Equal(t, expected, listEntries(t, labtest.ConnectPostgres(t, url)))
		})
	}
}

// restartAtCheckpoint makes a standby start from the checkpoint before lsn, and waits until it replicates and refuses connections.
func restartAtCheckpoint(t *testing.T, l *labtest.Lab, standby lab.Process, lsn string) {
	waitForStatement(t, standby.DirectURL, fmt.Sprintf("DO $$ BEGIN ASSERT pg_last_wal_replay_lsn() >= '%s'; END $$; CHECKPOINT", lsn))
	runLabCommand(t, l, "kill", standby.Name)
	labtest.WaitUntil(t, func() error {
		if blocker := l.GetProcess(t, standby.Name).Blocker; !strings.Contains(blocker, "over 64 subtransactions") {
			return fmt.Errorf("the blocker of %s is %q", standby.Name, blocker)
		}
		return nil
	})
}

// restartWithoutReplay restarts a standby, which then acknowledges its stream and replays none of it. It returns the suspended process.
func restartWithoutReplay(t *testing.T, l *labtest.Lab, standby lab.Process, primary *pgx.Conn) (startupPID int) {
	// The lock delays the login of the next WAL sender, and the standby lacks the record that follows it.
	executeSQL(t, primary, "BEGIN; LOCK pg_authid")
	senderQuery := fmt.Sprintf("SELECT pid FROM pg_stat_get_activity(NULL) WHERE application_name ~ '%s'", strings.ReplaceAll(standby.Agent, "-", "."))
	senderPID := queryValue[int](t, primary, senderQuery)
	require.NoError(t, syscall.Kill(senderPID, syscall.SIGSTOP))
	executeSQL(t, primary, "SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal()")
	oldPID := l.GetProcess(t, standby.Name).PID
	runLabCommand(t, l, "kill", standby.Name)
	require.NoError(t, syscall.Kill(senderPID, syscall.SIGCONT))
	labtest.WaitUntil(t, func() error {
		pid := l.GetProcess(t, standby.Name).PID
		children, _ := engine.ListChildren(pid)
		findChild := func(title string) int {
			return slices.IndexFunc(children, func(child int) bool { return strings.Contains(engine.ReadCommandLine(child), title) })
		}
		startupIndex := findChild("startup")
		if pid == oldPID || startupIndex < 0 || findChild("walreceiver") < 0 {
			return fmt.Errorf("%s has not started its WAL receiver", standby.Name)
		}
		startupPID = children[startupIndex]
		return syscall.Kill(startupPID, syscall.SIGSTOP)
	})
	executeSQL(t, primary, "COMMIT")
	lsn := queryValue[string](t, primary, "SELECT pg_current_wal_flush_lsn()::text")
	labtest.WaitUntil(t, func() error {
		return primary.QueryRow(t.Context(), "SELECT FROM pg_stat_replication WHERE flush_lsn >= '"+lsn+"' AND pid IN ("+senderQuery+")").Scan()
	})
	return startupPID
}

func TestClientsKeepEveryConnectionOfTheirLimitAcrossHandoffs(t *testing.T) {
	t.Parallel()
	const clientLimit = 27 // max_connections less superuser_reserved_connections
	l := startLabWithDatabase(t, func(_ *inventory.Inventory, resource *inventory.Resource) {
		resource.Settings["max_connections"] = "30"
	})
	direct := connectToPrimary(t, l, lab.North)
	executeSQL(t, direct, fmt.Sprintf("ALTER DATABASE shop CONNECTION LIMIT %d", clientLimit))
	require.NoError(t, direct.Close(t.Context()))
	clients := make([]*pgx.Conn, clientLimit)
	for index := range clients {
		clients[index] = labtest.ConnectPostgres(t, l.GetURL(database, lab.North))
	}
	executeSQL(t, clients[0], "CREATE TABLE payments (id serial)")
	for _, site := range []domain.Site{lab.Ridge, lab.North} {
		handOverDatabase(t, l, site).RequireExitCode(t, exitDone)
		for _, client := range clients {
			executeSQL(t, client, "INSERT INTO payments DEFAULT VALUES")
		}
		l.RequireHealthy(t)
	}
	require.Equal(t, 2*clientLimit, queryValue[int](t, clients[0], "SELECT count(DISTINCT id) FROM payments"))
}
