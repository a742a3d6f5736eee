// Command stall measures the write stall of database handoffs, alternately in both directions, under
// open-loop TPC-B load from the source site, for siteshift or for Patroni with PgBouncer. It checks every
// write, and its last line holds the figures as name=value pairs.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"siteshift.example/siteshift/internal/clock"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
)

const (
	warmUpDuration = 3 * time.Second
	// stepTimeout bounds the start of a system, one handoff, and one wait for healthy replicas.
	stepTimeout      = 4 * time.Minute
	maxDatabaseCount = 100
)

// The values of -scenario.
const (
	scenarioHandoff  = "handoff"
	scenarioBatch    = "batch"
	scenarioRollback = "rollback"
	scenarioAbort    = "abort"
)

var systemStarters = map[string]func(ctx context.Context, o options, directory string) (system, error){"siteshift": startSiteshift, "patroni": startPatroni, logicalSystemName: startLogical}

type options struct {
	systemName, scenario string
	executable           string
	handoffCount         int
	databaseCount        int
	interval             time.Duration
	sharedBuffers        string
	archives             bool
	dirtiesBuffers       bool
	usesPrePromote       bool
	switchesWAL          bool
	keepsLogs            bool
	workload             workloadOptions
}

// system is one or more databases, each with a replica set at each site.
type system interface {
	// listURLs returns the address of each database that clients at north use.
	listURLs() []string
	// prepareHandoff does what the scenario needs before a handoff to site. It is not measured.
	prepareHandoff(ctx context.Context, site domain.Site) error
	// handOver returns once a site is writable again.
	handOver(ctx context.Context, site domain.Site) (handoffReport, error)
	// waitUntilHealthy returns once every replica streams.
	waitUntilHealthy(ctx context.Context) error
	close() error
}

// handoffReport is what a system reports about one handoff.
type handoffReport struct {
	phases map[string]time.Duration
	// figures are summarized in the last line, under their names.
	figures map[string]time.Duration
	// abortedAt is set if the handoff was aborted.
	abortedAt time.Time
}

type handoff struct {
	handoffReport
	site       domain.Site
	start, end time.Time
}

func main() {
	var o options
	flag.StringVar(&o.systemName, "system", "siteshift", "siteshift, patroni, or logical (Patroni with logical replication)")
	flag.StringVar(&o.scenario, "scenario", scenarioHandoff, "handoff; or, for siteshift: batch, rollback (right after each cutover), abort (after the seal)")
	flag.StringVar(&o.executable, "siteshift", "bin/siteshift", "the siteshift binary")
	flag.IntVar(&o.handoffCount, "handoffs", 30, "number of handoffs")
	flag.IntVar(&o.databaseCount, "databases", 1, "databases in the batch; they share -rate, -connections and -accounts")
	flag.DurationVar(&o.interval, "interval", 2*time.Second, "time from healthy replicas to the next handoff")
	flag.StringVar(&o.sharedBuffers, "shared-buffers", "256MB", "shared_buffers of each server")
	flag.BoolVar(&o.archives, "archive", false, "archive WAL")
	flag.BoolVar(&o.dirtiesBuffers, "dirty", false, "dirty every page of the accounts table before each handoff")
	flag.BoolVar(&o.usesPrePromote, "pre-promote", true, "for patroni: request the promotion before the pause, and block it in a pre_promote script until the position check has passed")
	// This shortens the first commit, but sends up to 16 MB of padding over the clients' link. It is off because no
	// gain has been measured; try it in every comparison. See journal/stall-peer.md.
	flag.BoolVar(&o.switchesWAL, "switch-wal", false, "for patroni without -archive: start a WAL segment before the pause")
	flag.BoolVar(&o.keepsLogs, "keep-logs", false, "keep the logs, and print their directory")
	flag.Float64Var(&o.workload.rate, "rate", 2500, "transactions a second")
	flag.IntVar(&o.workload.connectionCount, "connections", 64, "client connections")
	flag.IntVar(&o.workload.accountCount, "accounts", 200_000, "rows in the accounts table; 7,200,000 take 1 GiB")
	flag.Float64Var(&o.workload.longShare, "long-share", 0, "share of the transactions that take 200 ms")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx, o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "stall:", err)
		os.Exit(1)
	}
}

func (o options) usesBatch() bool {
	return o.scenario == scenarioBatch || o.scenario == scenarioRollback
}

func (o options) validate() error {
	scenarios := []string{scenarioHandoff, scenarioBatch, scenarioRollback, scenarioAbort}
	switch {
	case systemStarters[o.systemName] == nil:
		return fmt.Errorf("-system is %q, expected siteshift, patroni or logical", o.systemName)
	case !slices.Contains(scenarios, o.scenario):
		return fmt.Errorf("-scenario is %q, expected one of %q", o.scenario, scenarios)
	case o.systemName != "siteshift" && o.scenario != scenarioHandoff:
		return fmt.Errorf("-scenario %s needs -system siteshift", o.scenario)
	case o.databaseCount < 1 || o.databaseCount > maxDatabaseCount:
		return fmt.Errorf("-databases is %d, expected 1 to %d", o.databaseCount, maxDatabaseCount)
	case o.databaseCount > 1 && !o.usesBatch():
		return fmt.Errorf("-databases %d needs -scenario %s or %s", o.databaseCount, scenarioBatch, scenarioRollback)
	case o.handoffCount < 1 || o.workload.rate <= 0 || o.workload.connectionCount < 1 || o.workload.accountCount < 1:
		return errors.New("-handoffs, -rate, -connections and -accounts must be positive")
	}
	return nil
}

func runBenchmark(ctx context.Context, o options) (err error) {
	if err := o.validate(); err != nil {
		return err
	}
	o.workload = o.workload.divide(o.databaseCount)
	directory, err := os.MkdirTemp("", "siteshift-stall-")
	if err != nil {
		return err
	}
	defer func() {
		if o.keepsLogs {
			fmt.Fprintln(os.Stderr, "The logs are in", directory)
		} else {
			err = errors.Join(err, os.RemoveAll(directory))
		}
	}()
	if err := os.Chmod(directory, 0o755); err != nil {
		return err
	}
	measured, err := systemStarters[o.systemName](ctx, o, directory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, measured.close()) }()
	var workloads []*workload
	for _, url := range measured.listURLs() {
		created, err := createWorkload(ctx, url, o.workload)
		if err != nil {
			return err
		}
		workloads = append(workloads, created)
	}
	for _, created := range workloads {
		created.start(ctx)
	}
	handoffs, err := runHandoffs(ctx, measured, workloads, o)
	var writes []write
	for _, running := range workloads {
		finished, checkError := running.stopAndCheck(ctx)
		writes, err = append(writes, finished...), errors.Join(err, checkError)
	}
	printReport(o, handoffs, writes)
	return err
}

func runHandoffs(ctx context.Context, measured system, workloads []*workload, o options) (handoffs []handoff, err error) {
	err = clock.Sleep(ctx, warmUpDuration)
	for missCount := 0; err == nil && len(handoffs) < o.handoffCount; {
		current := handoff{site: []domain.Site{lab.Ridge, lab.North}[len(handoffs)%2]}
		isImmediateRollback := o.scenario == scenarioRollback && current.site == lab.North
		if !isImmediateRollback {
			if err := prepareHandoff(ctx, measured, workloads, current.site, o); err != nil {
				return handoffs, err
			}
		}
		current.start = time.Now()
		if current.handoffReport, err = measured.handOver(ctx, current.site); errors.Is(err, errAbortMissed) && missCount < o.handoffCount {
			missCount++
			fmt.Println("not counted:", err)
			err = measured.waitUntilHealthy(ctx)
			continue
		} else if err != nil {
			return handoffs, err
		}
		current.end = time.Now()
		handoffs = append(handoffs, current)
		if o.scenario != scenarioRollback || isImmediateRollback || len(handoffs) == o.handoffCount {
			err = errors.Join(clock.Sleep(ctx, backlogDuration+latencyWindow), measured.waitUntilHealthy(ctx))
		}
	}
	return handoffs, err
}

func prepareHandoff(ctx context.Context, measured system, workloads []*workload, site domain.Site, o options) error {
	if err := measured.prepareHandoff(ctx, site); err != nil {
		return err
	}
	if o.dirtiesBuffers {
		for _, running := range workloads {
			if err := running.dirtyAccounts(ctx); err != nil {
				return err
			}
		}
	}
	return errors.Join(measured.waitUntilHealthy(ctx), clock.Sleep(ctx, o.interval))
}
