package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

// startLabWithTable starts a minimal lab whose one batch, orders, holds the database with the table entries.
func startLabWithTable(t *testing.T) *labtest.Lab { return startLabWithInventory(t, nil) }

// startLabWithInventory is startLabWithTable with a change to the inventory.
func startLabWithInventory(t *testing.T, editInventory func(*inventory.Inventory)) *labtest.Lab {
	return startLabWithOptions(t, lab.Options{Size: lab.SizeMinimal, EditInventory: editInventory})
}

func startLabWithOptions(t *testing.T, options lab.Options) *labtest.Lab {
	l := labtest.StartLab(t, options)
	planPath := filepath.Join(t.TempDir(), "plan.json")
	require.NoError(t, os.WriteFile(planPath, []byte(`{"batches": [{"name": "orders", "members": ["orders-db", "payments-db", "catalog-cache"]}]}`), 0o600))
	l.MustRunCommand(t, "apply", planPath)
	executeSQL(t, labtest.ConnectPostgres(t, l.GetURL(database, lab.North)), createTableSQL)
	return l
}

func handOverDatabase(t *testing.T, l *labtest.Lab, site domain.Site) labtest.Result {
	return l.RunCommand(t, "resource", "handoff", database, "--to", string(site), "--json")
}

func connectToPrimary(t *testing.T, l *labtest.Lab, expectedSite domain.Site) *pgx.Conn {
	t.Helper()
	primary := l.WaitForPrimary(t, database)
	require.Equal(t, expectedSite, primary.Site)
	return labtest.ConnectPostgres(t, primary.DirectURL)
}

func TestOldPrimaryTakesNoWriteFromAPausedProxyOrADirectClient(t *testing.T) {
	t.Parallel()
	const pausedProxy, proxiedID, directID = "north-proxy-2", 1, 2
	l := startLabWithTable(t)
	oldPrimary := l.WaitForPrimary(t, database)
	proxied := labtest.ConnectPostgres(t, l.GetProcess(t, pausedProxy).URLs[database])
	require.Empty(t, listEntries(t, proxied))
	direct := labtest.ConnectPostgres(t, oldPrimary.DirectURL)
	require.Empty(t, listEntries(t, direct))

	runLabCommand(t, l, "pause", pausedProxy)
	// The write is in the proxy's socket before it resumes, so it races with the new route.
	pendingWrite := proxied.PgConn().Exec(t.Context(), fmt.Sprintf("INSERT INTO entries VALUES (%d)", proxiedID))
	handOverDatabase(t, l, lab.Ridge).RequireExitCode(t, exitDone)
	_, err := direct.Exec(t.Context(), insertSQL, directID)
	require.Error(t, err, "write on a direct connection that was opened before the handoff")
	runLabCommand(t, l, "resume", pausedProxy)
	require.NoError(t, pendingWrite.Close())

	l.RequireHealthy(t)
	direct = labtest.ConnectPostgres(t, oldPrimary.DirectURL)
	for _, sql := range []string{"INSERT INTO entries VALUES (3)", "BEGIN READ WRITE; INSERT INTO entries VALUES (4); COMMIT"} {
		_, err = direct.Exec(t.Context(), sql)
		require.ErrorContains(t, err, "read-", sql)
	}
	require.Equal(t, []int{proxiedID}, listEntries(t, connectToPrimary(t, l, lab.Ridge)))
	handOverDatabase(t, l, lab.North).RequireExitCode(t, exitDone)
	require.Equal(t, []int{proxiedID}, listEntries(t, connectToPrimary(t, l, lab.North)))
}

func TestHandoffThatCannotFinishEndsByItselfWithinTheStallLimit(t *testing.T) {
	t.Parallel()
	// Each function creates an obstacle, and returns the function that removes it.
	for name, createBlocker := range map[string]func(*testing.T, *labtest.Lab) func(){
		"long transaction": func(t *testing.T, l *labtest.Lab) func() {
			connection := labtest.ConnectPostgres(t, l.GetURL(database, lab.North))
			executeSQL(t, connection, "BEGIN")
			executeSQL(t, connection, "CREATE TABLE uncommitted AS SELECT 1 AS id")
			return func() {
				executeSQL(t, connection, "COMMIT")
				executeSQL(t, connection, "DROP TABLE uncommitted")
			}
		},
		"paused target": func(t *testing.T, l *labtest.Lab) func() {
			applyToTargets := func(command string) {
				for number := 1; number <= 3; number++ {
					runLabCommand(t, l, command, fmt.Sprintf("ridge-%s-%d", database, number))
				}
			}
			applyToTargets("pause")
			return func() { applyToTargets("resume") }
		},
		"target that lags behind a slow link": func(t *testing.T, l *labtest.Lab) func() {
			runLabCommand(t, l, "link", "set", "--bandwidth", "1Mbit")
			// 16 MB of incompressible WAL take over two minutes at that rate.
			executeSQL(t, labtest.ConnectPostgres(t, l.GetURL(database, lab.North)),
				"CREATE TABLE backlog AS SELECT string_agg(sha512(int4send(n)), '') FROM generate_series(1, 250000) n")
			return func() { runLabCommand(t, l, "link", "set", "--bandwidth", "1Gbit") }
		},
		"cut link": func(t *testing.T, l *labtest.Lab) func() {
			runLabCommand(t, l, "link", "cut")
			return func() { runLabCommand(t, l, "link", "heal") }
		},
		"link cut from ridge": func(t *testing.T, l *labtest.Lab) func() {
			runLabCommand(t, l, "link", "cut", "--from", "ridge")
			return func() { runLabCommand(t, l, "link", "heal") }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := startLabWithTable(t)
			removeBlocker := createBlocker(t, l)
			runWhileWriting(t, l.GetURL(database, lab.North), func() {
				result := handOverDatabase(t, l, lab.Ridge).RequireExitCode(t, exitDeclined, exitAborted)
				message := decodeDocument(t, result)["error"]
				require.NotEmpty(t, message)
				t.Log(message)
			})
			connectToPrimary(t, l, lab.North)

			removeBlocker()
			l.RequireHealthy(t)
			waitForLinkState(t, l, true)
			runWhileWriting(t, l.GetURL(database, lab.North), func() { handOverDatabase(t, l, lab.Ridge).RequireExitCode(t, exitDone) })
			connectToPrimary(t, l, lab.Ridge)
		})
	}
}

func TestColumnAddedAtRidgeIsAtNorthAfterRollback(t *testing.T) {
	t.Parallel()
	l := startLabWithTable(t)
	runWhileWriting(t, l.GetURL(database, lab.North), func() { l.MustRunCommand(t, "batch", "advance", "orders", "--to", "100", "--skip-analysis") })
	connectToPrimary(t, l, lab.Ridge)
	connection := labtest.ConnectPostgres(t, l.GetURL(database, lab.Ridge))
	executeSQL(t, connection, "ALTER TABLE entries ADD COLUMN origin text")
	executeSQL(t, connection, "INSERT INTO entries VALUES (0, 'ridge')")

	l.MustRunCommand(t, "batch", "rollback", "orders")
	var origin string
	require.NoError(t, connectToPrimary(t, l, lab.North).QueryRow(t.Context(), "SELECT origin FROM entries WHERE id = 0").Scan(&origin))
	require.Equal(t, "ridge", origin)
	executeSQL(t, connection, "INSERT INTO entries VALUES (-1, 'north')")
}
