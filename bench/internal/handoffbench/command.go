// Package handoffbench measures database handoffs under TPC-B load, for the commands bench/stall and bench/peak.
package handoffbench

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

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/estate"
)

const (
	// stepTimeout bounds the start of a system, one handoff, and one wait for healthy replicas.
	stepTimeout      = 10 * time.Minute
	maxDatabaseCount = 100
)

// The values of -scenario.
const (
	scenarioHandoff  = "handoff"
	scenarioBatch    = "batch"
	scenarioRollback = "rollback"
	scenarioAbort    = "abort"
	scenarioDryRun   = "dry-run"
	scenarioCrash    = "crash"
	scenarioIdle     = "idle"
)

var sites = []domain.Site{lab.North, lab.Ridge}

var systemStarters = map[string]func(ctx context.Context, o options, directory string) (system, error){
	"siteshift": startSiteshift, "patroni": startPatroni, logicalSystemName: startLogical,
}

type options struct {
	systemName, scenario                      string
	executable                                string
	handoffCount                              int
	databaseCount                             int
	proxyCount                                int
	warmUp, interval, window                  time.Duration
	sharedBuffers, maxWALSize, walKeepSize    string
	hostsDirectory, hostAddress, logDirectory string
	northCores, ridgeCores, clientCores       string
	slowCore                                  string
	maxDuration, queueTimeout                 time.Duration
	preparesHosts                             bool
	archives                                  bool
	dirtiesBuffers                            bool
	usesPrePromote                            bool
	switchesWAL                               bool
	keepsLogs                                 bool
	workload                                  workloadOptions
}

// system is one or more databases, each with a replica set at each site.
type system interface {
	// listURLs returns, for each database, the addresses that clients at north use.
	listURLs() [][]string
	// getDestination returns the site of the next handoff.
	getDestination(ctx context.Context) (domain.Site, error)
	// countFailovers returns the number of unplanned changes of a primary since start.
	countFailovers(ctx context.Context, start time.Time) (int, error)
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
	// commandError is set if the command was declined, aborted or incomplete. The run continues, and fails at its end.
	commandError error
	exitCode     int
	// warnings are those of the command.
	warnings []string
}

type handoff struct {
	handoffReport
	site       domain.Site
	start, end time.Time
}

// RunStallCommand is the main function of bench/stall.
func RunStallCommand() {
	var o options
	addFlags(&o)
	runCommand("stall", &o, "default", runMode)
}

func addFlags(o *options) {
	flag.StringVar(&o.systemName, "system", "siteshift", "siteshift, patroni, or logical (Patroni with logical replication)")
	flag.StringVar(&o.scenario, "scenario", scenarioHandoff, "handoff; or, for siteshift: batch, rollback (right after each cutover), abort (after the seal), "+
		"dry-run, crash (SIGKILL of the primary), idle (no command)")
	flag.StringVar(&o.executable, "siteshift", "bin/siteshift", "the siteshift binary")
	flag.IntVar(&o.handoffCount, "handoffs", 30, "number of handoffs")
	flag.IntVar(&o.databaseCount, "databases", 1, "databases in the batch; they share -rate, -connections and -accounts")
	flag.DurationVar(&o.interval, "interval", 2*time.Second, "time from healthy replicas to the next handoff")
	flag.StringVar(&o.sharedBuffers, "shared-buffers", "256MB", "shared_buffers of each server")
	flag.StringVar(&o.maxWALSize, "max-wal-size", "1GB", "max_wal_size of each server")
	flag.StringVar(&o.walKeepSize, "wal-keep-size", "", "wal_keep_size of each server (default: 512MB for all databases, and at least 128MB)")
	flag.DurationVar(&o.window, "window", 10*time.Second, "time after a command in which a slow write counts as its stall")
	flag.DurationVar(&o.warmUp, "warm-up", 3*time.Second, "time under load before the first handoff")
	flag.StringVar(&o.hostsDirectory, "hosts", "", "use the separate hosts that hosts.yaml in this directory lists, and not a lab")
	flag.BoolVar(&o.preparesHosts, "prepare", false, "with -hosts: write the credentials to that directory, and exit")
	flag.StringVar(&o.hostAddress, "host", "", "with -hosts: run the nodes of the host with this address until a signal arrives")
	flag.StringVar(&o.logDirectory, "logs", "logs", "with -host: directory of the nodes' logs")
	flag.IntVar(&o.proxyCount, "proxies", 1, "with -hosts: proxies that the sessions are spread over")
	flag.BoolVar(&o.archives, "archive", false, "archive WAL")
	flag.BoolVar(&o.dirtiesBuffers, "dirty", false, "dirty every page of the accounts table before each handoff")
	flag.BoolVar(&o.usesPrePromote, "pre-promote", true,
		"for patroni: request the promotion before the pause, and block it in a pre_promote script until the position check has passed")
	// This shortens the first commit, but sends up to 16 MB of padding over the clients' link. It is off because no
	// gain has been measured; try it in every comparison. See journal/stall-peer.md.
	flag.BoolVar(&o.switchesWAL, "switch-wal", false, "for patroni without -archive: start a WAL segment before the pause")
	flag.BoolVar(&o.keepsLogs, "keep-logs", false, "keep the logs, and print their directory")
	flag.Float64Var(&o.workload.rate, "rate", 2500, "transactions a second")
	flag.IntVar(&o.workload.connectionCount, "connections", 64, "client connections")
	flag.IntVar(&o.workload.accountCount, "accounts", 200_000, "rows in the accounts tables; 7,200,000 take 1 GiB")
	flag.Float64Var(&o.workload.longShare, "long-share", 0, "share of the transactions that take 200 ms")
	flag.IntVar(&o.workload.tableCount, "tables", 1, "accounts tables of each database; a session has prepared statements for 20")
	flag.IntVar(&o.workload.branchCount, "branches", 1000, "rows in the branches table, of which each write locks one")
	flag.DurationVar(&o.maxDuration, "max-duration", 24*time.Hour, "time under load after which no further handoff starts")
	flag.IntVar(&o.workload.poolSize, "pool-size", 1, "connections that share one schedule")
	flag.IntVar(&o.workload.hotRowCount, "hot-rows", 0, "rows that take half of the writes (default: a Zipf distribution)")
	flag.BoolVar(&o.workload.setsTenant, "tenants", false, "change a session setting in every transaction, and check it in the next")
	flag.DurationVar(&o.workload.connectionLifetime, "connection-lifetime", 0, "mean time after which a session reconnects")
	flag.StringVar(&o.northCores, "north-cores", "", "cores of north's agents and servers, as for taskset; A/B/C gives each agent its own")
	flag.StringVar(&o.ridgeCores, "ridge-cores", "", "cores of ridge's agents and servers")
	flag.StringVar(&o.clientCores, "client-cores", "", "cores of the load generator, the proxies, the control nodes and the link")
	flag.StringVar(&o.slowCore, "slow-core", "", "confine the primary's host to this core, beside three busy processes: at once in the scenario idle, and otherwise after the release")
	flag.BoolVar(&o.workload.isClosedLoop, "closed-loop", false, "send each write at a think time after the previous reply, so that no queue forms in the client")
}

// runCommand parses the command line into o, calls run, and exits after an error.
func runCommand(name string, o *options, defaultShape string, run func(context.Context, options) error) {
	if err := errors.Join(parseFlags(flag.CommandLine, defaultShape, os.Args[1:]), o.validate()); err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", name, err)
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	o.workload = o.workload.divide(o.databaseCount)
	err := run(ctx, *o)
	stop()
	if err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", name, err)
		os.Exit(1)
	}
}

// runMode prepares a list of hosts, runs one of them, or measures.
func runMode(ctx context.Context, o options) error {
	if !o.preparesHosts && o.hostAddress == "" {
		return runBenchmark(ctx, o, measureSystem)
	}
	hosts, err := readHostList(o)
	switch {
	case err != nil:
		return err
	case o.preparesHosts:
		return hosts.prepareDirectory(ctx)
	default:
		return hosts.runHost(ctx)
	}
}

func (o options) listDatabases() []string {
	names := []string{estate.OrdersDatabase}
	for number := 2; number <= o.databaseCount; number++ {
		names = append(names, fmt.Sprintf("shard%d-db", number))
	}
	return names
}

func (o options) usesBatch() bool {
	return o.scenario == scenarioBatch || o.scenario == scenarioRollback
}

func (o *options) validate() error {
	scenarios := []string{scenarioHandoff, scenarioBatch, scenarioRollback, scenarioAbort, scenarioDryRun, scenarioCrash, scenarioIdle}
	switch {
	case systemStarters[o.systemName] == nil:
		return fmt.Errorf("-system is %q, expected siteshift, patroni or logical", o.systemName)
	case !slices.Contains(scenarios, o.scenario):
		return fmt.Errorf("-scenario is %q, expected one of %q", o.scenario, scenarios)
	case o.systemName != "siteshift" && (o.scenario != scenarioHandoff || o.hostsDirectory != "" || o.workload.setsTenant):
		return fmt.Errorf("-system %s needs -scenario %s, and supports neither -hosts nor -tenants", o.systemName, scenarioHandoff)
	case o.hostsDirectory == "" && (o.preparesHosts || o.hostAddress != ""):
		return errors.New("-prepare and -host need -hosts")
	case o.hostsDirectory != "" && (o.archives || o.scenario == scenarioAbort || o.scenario == scenarioCrash):
		return fmt.Errorf("-archive and the scenarios %s and %s need a lab; with -hosts, inject the fault during -scenario %s",
			scenarioAbort, scenarioCrash, scenarioIdle)
	case o.proxyCount < 1 || o.proxyCount > maxProxyCount:
		return fmt.Errorf("-proxies is %d, expected 1 to %d", o.proxyCount, maxProxyCount)
	case o.databaseCount < 1 || o.databaseCount > maxDatabaseCount:
		return fmt.Errorf("-databases is %d, expected 1 to %d", o.databaseCount, maxDatabaseCount)
	case o.databaseCount > 1 && !o.usesBatch() && o.scenario != scenarioIdle:
		return fmt.Errorf("-databases %d needs -scenario %s or %s", o.databaseCount, scenarioBatch, scenarioRollback)
	case o.workload.rate <= 0 || min(o.handoffCount, o.workload.connectionCount, o.workload.accountCount, o.workload.tableCount, o.workload.poolSize) < 1,
		o.workload.branchCount < 1:
		return errors.New("-handoffs, -rate, -connections, -accounts, -tables, -pool-size and -branches must be positive")
	}
	return nil
}
