// Command database measures what the proxy and the gate add to PostgreSQL and Redis calls, beside a
// direct connection, one PgBouncer, several side by side and two chained ones. It checks every answer, and prints one line
// for each case, round and path.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"strings"
	"syscall"
	"time"
)

type options struct {
	// executables get a lab each. The first one's also serves the paths without siteshift.
	executables  []string
	cases, paths regexp.Regexp
	// external replaces the labs by servers that run already.
	external   []pathKind
	duration   time.Duration
	roundCount int
	// rate, unless zero, replaces that of each open-loop case.
	rate float64
	// scale is that of pgbench's tables.
	scale           int
	hasDurableRedis bool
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
	// pgbench, if set, replaces openClient.
	pgbench *pgbenchScript
}

var benchmarkCases = []benchmarkCase{
	{name: "query-1", openClient: openQueryClient, connectionCount: 1},
	{name: "query-busy", openClient: openQueryClient, connectionCount: 1, backgroundCommitRate: 250},
	{name: "query-paced", openClient: openQueryClient, connectionCount: 64, rate: 2000},
	{name: "query-64", openClient: openQueryClient, connectionCount: 64},
	{name: "query-1000", openClient: openQueryClient, connectionCount: maxConnectionCount},
	{name: "pgbench-read", pgbench: &readScript, connectionCount: 64},
	{name: "pgbench-tpcb", pgbench: &tpcbScript, connectionCount: 64, durationFactor: 2},
	{name: "commit", openClient: openCommitClient, connectionCount: 64, rate: 2500, durationFactor: 4, needsQuorum: true},
	{name: "commit-1000", openClient: openCommitClient, connectionCount: maxConnectionCount, needsQuorum: true},
	{name: "overload", openClient: openCommitClient, connectionCount: maxConnectionCount, rate: 200_000, durationFactor: 4, needsQuorum: true},
	{name: "checkout", openClient: openCheckoutClient, connectionCount: 8, rate: 40, durationFactor: 4, needsQuorum: true},
	{name: "checkout-blocking", openClient: openBlockingCheckoutClient, connectionCount: 8, rate: 40, durationFactor: 4, needsQuorum: true},
	{name: "hot-rows", openClient: openHotRowClient, connectionCount: 16, needsQuorum: true},
	{name: "result", openClient: openResultClient, connectionCount: 1},
	{name: "copy", openClient: openCopyClient, connectionCount: 1},
	{name: "connect", openClient: openConnectingClient, connectionCount: 1},
	{name: "redis-1", openClient: openRedisClient, connectionCount: 1, isRedis: true},
	{name: "redis-paced", openClient: openRedisClient, connectionCount: 64, rate: 2000, isRedis: true},
	{name: "redis-64", openClient: openRedisClient, connectionCount: 64, isRedis: true},
	{name: "redis-write-64", openClient: openRedisWriteClient, connectionCount: 64, isRedis: true},
}

func main() {
	var o options
	executables := flag.String("siteshift", "bin/siteshift", "the siteshift binary, or several to compare, separated by commas")
	flag.TextVar(&o.cases, "cases", regexp.MustCompile(""), "regular expression that selects the cases")
	flag.TextVar(&o.paths, "paths", regexp.MustCompile(""), "regular expression that selects among stock, direct, pgbouncer, pgbouncers, chained, siteshift and embedded")
	flag.DurationVar(&o.duration, "duration", 3*time.Second, "duration of one case on one path")
	flag.IntVar(&o.roundCount, "rounds", 1, "how often each case runs on all paths in turn")
	flag.Float64Var(&o.rate, "rate", 0, "calls per second of the open-loop cases, in place of their own")
	flag.IntVar(&o.scale, "scale", 30, "scale of pgbench's tables, which take 15 MB for each on six servers")
	flag.BoolVar(&o.hasDurableRedis, "durable-redis", false, "make the Redis durable, instead of a cache")
	flag.Func("url", "NAME=URL of a path to a PostgreSQL that runs already, in place of a lab; repeatable", func(text string) error {
		name, url, found := strings.Cut(text, "=")
		if !found || strings.Contains(name, "/") {
			return errors.New("expected NAME=URL")
		}
		o.external = append(o.external, pathKind{name: name, url: url})
		return nil
	})
	flag.Parse()
	o.executables = strings.Split(*executables, ",")
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx, &o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "database:", err)
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context, o *options) (err error) {
	if o.duration <= 0 || o.roundCount <= 0 || o.rate < 0 {
		return fmt.Errorf("-duration is %s, -rounds %d and -rate %g, expected positive values", o.duration, o.roundCount, o.rate)
	}
	kinds := o.external
	for _, kind := range kinds {
		if err := createTables(ctx, kind.url); err != nil {
			return fmt.Errorf("path %s: %w", kind.name, err)
		}
	}
	for index := 0; index < len(o.executables) && len(o.external) == 0; index++ {
		c, startErr := startCluster(ctx, o, o.executables[index], index == 0 && o.paths.MatchString("embedded"))
		if startErr != nil {
			return startErr
		}
		defer func() { err = errors.Join(err, c.stopCluster()) }()
		if index > 0 {
			kinds = append(kinds, pathKind{name: fmt.Sprint("siteshift-", index+1), cluster: c, usesProxy: true})
			continue
		}
		kinds = c.listPathKinds()
	}
	fmt.Println(resultHeader)
	for _, workload := range benchmarkCases {
		if !o.cases.MatchString(workload.name) {
			continue
		}
		if workload.rate > 0 {
			workload.rate = cmp.Or(o.rate, workload.rate)
		}
		for _, kind := range kinds {
			if workload.pgbench != nil && !kind.isStock {
				if err := createPgbenchTables(ctx, kind, o.scale); err != nil {
					return fmt.Errorf("path %s: %w", kind.name, err)
				}
			}
		}
		for range o.roundCount {
			if err := runRound(ctx, o, workload, kinds); err != nil {
				return err
			}
		}
	}
	return nil
}

func runRound(ctx context.Context, o *options, workload benchmarkCase, kinds []pathKind) error {
	for _, kind := range kinds {
		isApplicable := (!workload.isRedis || kind.cluster != nil && kind.poolerCount == 0) && (workload.needsQuorum || !kind.isStock)
		if !isApplicable || !o.paths.MatchString(kind.name) {
			continue
		}
		measured, err := measureCase(ctx, workload, kind, o.duration*time.Duration(max(workload.durationFactor, 1)))
		if err != nil {
			return fmt.Errorf("%s on path %s: %w", workload.name, kind.name, err)
		}
		fmt.Println(measured.formatLine(workload.name, kind.name))
	}
	return nil
}
