package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"time"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	replicationTimeout = 5 * time.Minute
	// stateQuery returns the number of TPC-B transactions, or -1 if the balances differ from their history.
	stateQuery = `SELECT CASE WHEN coalesce(sum(delta), 0) = ALL (ARRAY[(SELECT sum(abalance) FROM pgbench_accounts),
		(SELECT sum(tbalance) FROM pgbench_tellers), (SELECT sum(bbalance) FROM pgbench_branches)]) THEN count(*) ELSE -1 END FROM pgbench_history`
)

// pgbenchScript is either the text of a script that checks its own answers, or else the built-in TPC-B.
type pgbenchScript struct {
	text string
	// samplingRate is the share of the transactions whose latency is logged.
	samplingRate string
}

var (
	// readScript is pgbench's select-only, which also returns the key.
	readScript = pgbenchScript{samplingRate: "0.01", text: `\set aid random(1, 100000 * :scale)
SELECT abalance, aid AS actual FROM pgbench_accounts WHERE aid = :aid \gset
\if :actual <> :aid
\set failure 1 / 0
\endif
`}
	tpcbScript    = pgbenchScript{samplingRate: "1"}
	pgbenchResult = regexp.MustCompile(`(?s)actually processed: (\d+).*tps = ([\d.]+)`)
)

func executePgbench(ctx context.Context, input string, arguments ...string) (string, error) {
	binDirectory, err := toolchain.FindPostgres()
	if err != nil {
		return "", err
	}
	command := exec.CommandContext(ctx, filepath.Join(binDirectory, "pgbench"), arguments...)
	command.Stdin = strings.NewReader(input)
	output, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("pgbench: %w: %s", err, output)
	}
	return string(output), nil
}

// createPgbenchTables leaves existing tables unchanged. It returns once the standbys, also the other site's, have replayed new ones.
func createPgbenchTables(ctx context.Context, kind pathKind, scale int) error {
	url := kind.url
	if kind.cluster != nil {
		url = kind.cluster.GetURL(estate.OrdersDatabase, lab.North)
	}
	if exists, err := queryValue[bool](ctx, url, "SELECT to_regclass('pgbench_accounts') IS NOT NULL"); exists || err != nil {
		return err
	}
	if _, err := executePgbench(ctx, "", "--initialize", "--init-steps=dtGvp", fmt.Sprint("--scale=", scale), url); err != nil || kind.cluster == nil {
		return err
	}
	primary, _ := kind.cluster.status.FindPrimary(estate.OrdersDatabase)
	ctx, cancel := context.WithTimeout(ctx, replicationTimeout)
	defer cancel()
	return clock.WaitUntil(ctx, time.Second, func() error {
		laggingCount, err := queryValue[int](ctx, primary.DirectURL, "SELECT count(*) FROM pg_stat_replication WHERE pg_current_wal_lsn() - replay_lsn > 1e6")
		return checkAnswer(laggingCount, 0, err)
	})
}

// runPgbench returns a result without the usage.
func runPgbench(ctx context.Context, workload benchmarkCase, url string, duration time.Duration) (measured result, err error) {
	directory, err := os.MkdirTemp("", "siteshift-pgbench-")
	if err != nil {
		return measured, err
	}
	defer os.RemoveAll(directory)
	script, initialCount := workload.pgbench, 0
	arguments := []string{
		"--no-vacuum", "--protocol=prepared", fmt.Sprint("--client=", workload.connectionCount), fmt.Sprint("--jobs=", max(runtime.NumCPU()/2, 1)),
		fmt.Sprint("--time=", max(int(duration.Seconds()), 1)), "--log", "--log-prefix=" + filepath.Join(directory, "log"), "--sampling-rate=" + script.samplingRate,
	}
	if script.text == "" {
		initialCount, err = queryValue[int](ctx, url, "SELECT count(*) FROM pgbench_history")
	} else {
		var scale int
		scale, err = queryValue[int](ctx, url, "SELECT count(*) FROM pgbench_branches")
		arguments = append(arguments, "--file=-", fmt.Sprint("--scale=", scale))
	}
	output, runErr := executePgbench(ctx, script.text, append(arguments, url)...)
	match := pgbenchResult.FindStringSubmatch(output)
	if err := errors.Join(err, runErr); err != nil || match == nil {
		return measured, errors.Join(fmt.Errorf("pgbench has no result: %s", output), err)
	}
	measured.callCount, _ = strconv.Atoi(match[1])
	rate, _ := strconv.ParseFloat(match[2], 64)
	measured.elapsed = time.Duration(float64(measured.callCount) / rate * float64(time.Second))
	if measured.latencies, err = readLatencies(directory); err != nil || script.text != "" {
		return measured, err
	}
	finalCount, err := queryValue[int](ctx, url, stateQuery)
	return measured, checkAnswer(finalCount, initialCount+measured.callCount, err)
}

// readLatencies returns the latencies in the logs of directory, in milliseconds.
func readLatencies(directory string) (latencies []float64, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		content, readErr := os.ReadFile(filepath.Join(directory, entry.Name()))
		err = errors.Join(err, readErr)
		for line := range strings.Lines(string(content)) {
			var clientID, number, microseconds int
			_, scanErr := fmt.Sscan(line, &clientID, &number, &microseconds)
			latencies, err = append(latencies, float64(microseconds)/1000), errors.Join(err, scanErr)
		}
	}
	return latencies, err
}
