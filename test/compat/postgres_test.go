package compat

import (
	"bytes"
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/test/labtest"
)

func findPostgresClient(t *testing.T, name string) string {
	binDirectory, err := toolchain.FindPostgres()
	require.NoError(t, err)
	return filepath.Join(binDirectory, name)
}

func queryInteger(t *testing.T, connection *pgx.Conn, query string) (value int64) {
	require.NoError(t, connection.QueryRow(t.Context(), query).Scan(&value))
	return value
}

func testPsql(t *testing.T, cluster *labtest.Lab) {
	ask := startInteractiveClient(t, findPostgresClient(t, "psql"), "-XqAt", cluster.GetURL(databaseName, north))
	require.Equal(t, "ready", ask(`CREATE TABLE visits (id int); SET work_mem = '7MB'; SET app.tenant = acme;
		PREPARE visit AS INSERT INTO visits SELECT count(*) + 1 FROM visits
		RETURNING id, current_setting('work_mem'), current_setting('app.tenant'); SELECT 'ready';`))
	visitCount := 0
	handOffAndBack(t, cluster, databaseName, func() {
		visitCount++
		require.Equal(t, fmt.Sprintf("%d|7MB|acme", visitCount), ask("EXECUTE visit;"))
	})
}

// testPgbench runs one pgbench for each query mode. pgbench cannot be told to stop, so each client
// ends with a division by zero once the test sets a flag, and any other error fails the test.
func testPgbench(t *testing.T, cluster *labtest.Lab) {
	const script = `\set id :base + :client_id
BEGIN;
UPDATE balances SET amount = amount + 1 WHERE id = :id;
INSERT INTO history VALUES (:id);
END;
SELECT 1 / count(*) FROM running;
`
	const clientCount = 2
	modes := []string{"simple", "extended", "prepared"}
	url := cluster.GetURL(databaseName, north)
	admin := labtest.ConnectPostgres(t, url)
	_, err := admin.Exec(t.Context(), fmt.Sprintf(`CREATE TABLE history (id int); CREATE TABLE running AS SELECT 1;
		CREATE TABLE balances AS SELECT generate_series(0, %d) AS id, 0 AS amount`, len(modes)*clientCount-1))
	require.NoError(t, err)
	var commands []*exec.Cmd
	for index, mode := range modes {
		command := exec.CommandContext(t.Context(), findPostgresClient(t, "pgbench"), "-n", "-f", "-", "-M", mode,
			"-c", strconv.Itoa(clientCount), "-T", "600", "-D", fmt.Sprint("base=", index*clientCount), url)
		command.Stdin, command.Stderr = strings.NewReader(script), &bytes.Buffer{}
		require.NoError(t, command.Start())
		commands = append(commands, command)
	}
	handOffAndBack(t, cluster, databaseName, func() {
		waitForProgress(t, func() int64 { return queryInteger(t, admin, "SELECT min(amount) FROM balances") })
	})
	_, err = admin.Exec(t.Context(), "DELETE FROM running")
	require.NoError(t, err)
	for _, command := range commands {
		_ = command.Wait()
		require.Equal(t, clientCount, strings.Count(fmt.Sprint(command.Stderr), "division by zero"), "%s", command.Stderr)
	}
	require.Equal(t, queryInteger(t, admin, "SELECT count(*) FROM history"), queryInteger(t, admin, "SELECT sum(amount) FROM balances"))
}

func testPgxPool(t *testing.T, cluster *labtest.Lab) {
	config, err := pgxpool.ParseConfig(cluster.GetURL(databaseName, ridge))
	require.NoError(t, err)
	config.MaxConns = workerCount
	pool, err := pgxpool.NewWithConfig(t.Context(), config)
	require.NoError(t, err)
	defer pool.Close()
	_, err = pool.Exec(t.Context(), "CREATE TABLE events (worker int)")
	require.NoError(t, err)
	const insert = "INSERT INTO events VALUES ($1)"
	stepCount := handOffUnderLoad(t, cluster, databaseName, func(worker int) error {
		if worker%2 == 0 {
			_, err := pool.Exec(t.Context(), insert, worker)
			return err
		}
		return pgx.BeginFunc(t.Context(), pool, func(transaction pgx.Tx) error {
			_, err := transaction.Exec(t.Context(), insert, worker)
			return err
		})
	})
	require.LessOrEqual(t, pool.Stat().NewConnsCount(), int64(workerCount), "the pool replaced a connection")
	require.Equal(t, stepCount, queryInteger(t, labtest.ConnectPostgres(t, cluster.GetURL(databaseName, north)), "SELECT count(*) FROM events"))
}
