package compat

import (
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/test/labtest"
)

const (
	javaClassPath = "/usr/share/java/postgresql.jar:/usr/share/java/HikariCP.jar:/usr/share/java/slf4j-api.jar:/usr/share/java/slf4j-nop.jar"
	// rowsPerStep is what a step of a PostgreSQL client inserts: by a prepared statement in a
	// transaction, by a pipeline or batch of two, and by COPY.
	rowsPerStep = 4
)

// requireDrivers skips the test if the drivers of toolName are missing, except in CI.
func requireDrivers(t *testing.T, toolName string) {
	root, err := filepath.Abs("../..")
	require.NoError(t, err)
	t.Setenv("NODE_PATH", filepath.Join(root, ".tools", "node", "node_modules"))
	labtest.RequireTool(t, toolName)
}

// runDriver hands resource off and back under a client program, and returns its number of steps. The
// program takes a URL and a worker count, and exits at any error. It answers "count" with its numbers
// of steps and connections, "stop" likewise once its workers have ended, and "check" with "ok" after
// a large value and a cancelled query or a blocking command.
func runDriver(t *testing.T, cluster *labtest.Lab, resource, executable string, arguments ...string) (stepCount int64) {
	ask := startInteractiveClient(t, executable, arguments...)
	getStepCount := func(command string) (count int64) {
		answer, connectionCount := ask(command), 0
		_, err := fmt.Sscanf(answer, "%d %d", &count, &connectionCount)
		for lineCount := 0; err != nil && lineCount < 8; lineCount++ {
			t.Log(answer)
			answer = ask("")
		}
		require.NoError(t, err)
		require.LessOrEqual(t, connectionCount, workerCount, "the pool replaced a connection")
		return count
	}
	handOffAndBack(t, cluster, resource, func() {
		waitForProgress(t, func() int64 { return getStepCount("count") })
		require.Equal(t, "ok", ask("check"))
	})
	return getStepCount("stop")
}

// testPostgresDriver connects with SCRAM and verified TLS. command precedes the program's arguments.
func testPostgresDriver(authority *testserver.Authority, toolName string, command ...string) func(*testing.T, *labtest.Lab) {
	return func(t *testing.T, cluster *labtest.Lab) {
		requireDrivers(t, toolName)
		url := cluster.GetURL(databaseName, north)
		admin := labtest.ConnectPostgres(t, url)
		_, err := admin.Exec(t.Context(), `DROP TABLE IF EXISTS steps;
			CREATE TABLE steps (id int, tenant text DEFAULT current_setting('app.tenant') CHECK (tenant = 'acme'))`)
		require.NoError(t, err)
		url = strings.Replace(url, "sslmode=disable", "sslmode=verify-full&sslrootcert="+authority.CertificateFile, 1)
		stepCount := runDriver(t, cluster, databaseName, command[0], append(command[1:], url, strconv.Itoa(workerCount))...)
		require.Equal(t, rowsPerStep*stepCount, queryInteger(t, admin, "SELECT count(*) FROM steps"))
	}
}

func testNodeRedis(t *testing.T, cluster *labtest.Lab) {
	requireDrivers(t, "node-drivers")
	for _, version := range []string{"2", "3"} {
		runDriver(t, cluster, cacheName, "node", "testdata/redis_client.js", cluster.GetURL(cacheName, north), strconv.Itoa(workerCount), version)
	}
}
