// Command database measures what the proxy and the gate add to PostgreSQL and Redis calls, beside a
// direct connection, one PgBouncer and two chained ones. It checks every answer, and prints one line
// for each case and path.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"syscall"
	"time"
)

type options struct {
	executable   string
	cases, paths regexp.Regexp
	duration     time.Duration
}

// benchmarkCase is one workload. A rate of zero makes each connection send its next call at once.
type benchmarkCase struct {
	name            string
	openClient      func(ctx context.Context, url string) (client, error)
	connectionCount int
	rate            float64
	// durationFactor lengthens a case whose p99 depends on the disk.
	durationFactor int
	// backgroundCommitRate is that of other clients, which connect directly.
	backgroundCommitRate float64
	isRedis, needsQuorum bool
}

var benchmarkCases = []benchmarkCase{
	{name: "query-1", openClient: openQueryClient, connectionCount: 1},
	{name: "query-busy", openClient: openQueryClient, connectionCount: 1, backgroundCommitRate: 250},
	{name: "query-paced", openClient: openQueryClient, connectionCount: 64, rate: 2000},
	{name: "query-64", openClient: openQueryClient, connectionCount: 64},
	{name: "query-1000", openClient: openQueryClient, connectionCount: maxConnectionCount},
	{name: "commit", openClient: openCommitClient, connectionCount: 64, rate: 2500, durationFactor: 4, needsQuorum: true},
	{name: "result", openClient: openResultClient, connectionCount: 1},
	{name: "copy", openClient: openCopyClient, connectionCount: 1},
	{name: "connect", openClient: openConnectingClient, connectionCount: 1},
	{name: "redis-1", openClient: openRedisClient, connectionCount: 1, isRedis: true},
	{name: "redis-paced", openClient: openRedisClient, connectionCount: 64, rate: 2000, isRedis: true},
	{name: "redis-64", openClient: openRedisClient, connectionCount: 64, isRedis: true},
}

func main() {
	var o options
	flag.StringVar(&o.executable, "siteshift", "bin/siteshift", "the siteshift binary")
	flag.TextVar(&o.cases, "cases", regexp.MustCompile(""), "regular expression that selects the cases")
	flag.TextVar(&o.paths, "paths", regexp.MustCompile(""), "regular expression that selects among stock, direct, pgbouncer, chained and siteshift")
	flag.DurationVar(&o.duration, "duration", 3*time.Second, "duration of one case on one path")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx, &o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "database:", err)
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context, o *options) (err error) {
	if o.duration <= 0 {
		return fmt.Errorf("-duration is %s, expected a positive duration", o.duration)
	}
	directory, err := os.MkdirTemp("", "siteshift-database-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	c, err := startCluster(ctx, o.executable, directory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Down(context.Background())) }()
	fmt.Println(resultHeader)
	for _, selected := range benchmarkCases {
		for _, kind := range pathKinds {
			isApplicable := (!selected.isRedis || kind.poolerCount == 0) && (selected.needsQuorum || !kind.isStock)
			if !isApplicable || !o.cases.MatchString(selected.name) || !o.paths.MatchString(kind.name) {
				continue
			}
			measured, err := c.measureCase(ctx, selected, kind, o.duration*time.Duration(max(selected.durationFactor, 1)))
			if err != nil {
				return fmt.Errorf("%s on path %s: %w", selected.name, kind.name, err)
			}
			fmt.Println(measured.formatLine(selected.name, kind.name))
		}
	}
	return nil
}
