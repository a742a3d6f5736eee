// Package compat checks that unmodified clients keep their connections while a lab hands their
// database or cache from one site to the other.
package compat

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/test/labtest"
)

const (
	databaseName             = "orders-db"
	cacheName                = "catalog-cache"
	north        domain.Site = "north"
	ridge        domain.Site = "ridge"
	workerCount              = 4
	refillRate               = 10
)

func TestMain(m *testing.M) { labtest.RunTests(m) }

func TestClientsKeepTheirConnectionsThroughHandoffs(t *testing.T) {
	authority := testserver.NewAuthority(t)
	cluster := labtest.StartLab(t, lab.Options{Size: lab.SizeMinimal, EditInventory: func(inv *inventory.Inventory) {
		for index, resource := range inv.Resources {
			if resource.Cache {
				inv.Resources[index].RefillRate = refillRate
			} else {
				authority.EnableClientTLS(inv, &inv.Resources[index])
			}
		}
	}})
	for _, test := range []struct {
		name string
		run  func(*testing.T, *labtest.Lab)
	}{
		{"psql", testPsql}, {"pgbench", testPgbench}, {"pgxpool", testPgxPool},
		{"idle worker", testIdleWorker}, {"paused proxy", testLockBehindAPausedProxy}, {"session reports", testSessionReports},
		{"psycopg", testPostgresDriver(authority, "psycopg", "/usr/bin/python3", "testdata/psycopg_client.py")},
		{"pgJDBC", testPostgresDriver(authority, "jdbc", "java", "-cp", javaClassPath, "testdata/JdbcClient.java")},
		{"node-postgres", testPostgresDriver(authority, "node-drivers", "node", "testdata/pg_client.js")},
		{"node-redis", testNodeRedis},
		{"redis-cli", testRedisCLI}, {"go-redis", testGoRedis}, {"scripts", testScripts}, {"warm cache", testWarmCache},
		{"stale epoch", testStaleEpoch}, {"refill after a failover", testRefillAfterFailover},
	} {
		t.Run(test.name, func(t *testing.T) { test.run(t, cluster) })
	}
}

// handOffAndBack moves resource to ridge and back to north, and calls check before and after each move.
func handOffAndBack(t *testing.T, cluster *labtest.Lab, resource string, check func()) {
	t.Helper()
	check()
	for _, site := range []domain.Site{ridge, north} {
		cluster.RequireHealthy(t)
		cluster.MustRunCommand(t, "resource", "handoff", resource, "--to", string(site))
		require.Equal(t, site, cluster.WaitForPrimary(t, resource).Site)
		check()
	}
}

// handOffUnderLoad calls step in a loop on several goroutines during handOffAndBack, and returns the
// number of calls.
func handOffUnderLoad(t *testing.T, cluster *labtest.Lab, resource string, step func(worker int) error) int64 {
	var stepCount atomic.Int64
	var workers sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer workers.Wait()
	defer stop()
	for worker := range workerCount {
		workers.Go(func() {
			for ctx.Err() == nil {
				if err := step(worker); err != nil {
					t.Error(err)
					stop()
				}
				stepCount.Add(1)
			}
		})
	}
	handOffAndBack(t, cluster, resource, func() {
		waitForProgress(t, func() int64 {
			require.NoError(t, ctx.Err(), "a client failed")
			return stepCount.Load()
		})
	})
	stop()
	workers.Wait()
	return stepCount.Load()
}

// waitForProgress returns once the count has grown by several steps for each worker.
func waitForProgress(t *testing.T, getCount func() int64) {
	expected := getCount() + 5*workerCount
	labtest.WaitUntil(t, func() error {
		if count := getCount(); count < expected {
			return fmt.Errorf("count is %d, expected at least %d", count, expected)
		}
		return nil
	})
}

// startInteractiveClient starts a command-line client, and returns a function that sends it one line
// and returns one line of its output.
func startInteractiveClient(t *testing.T, executable string, arguments ...string) (ask func(line string) string) {
	ctx, cancel := context.WithTimeout(t.Context(), labtest.Timeout)
	command := exec.CommandContext(ctx, executable, arguments...)
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	command.Stderr = command.Stdout
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		cancel()
		_ = command.Wait()
	})
	lines := bufio.NewScanner(output)
	return func(line string) string {
		_, err := io.WriteString(input, line+"\n")
		require.NoError(t, err)
		require.True(t, lines.Scan(), "%s exited", executable)
		return lines.Text()
	}
}
