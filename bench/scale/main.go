// Command scale runs a generated estate of any size on a list of hosts, migrates it under a checked
// load, and reports the result. docs/design/scale.md describes its use.
package main

import (
	"context"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"siteshift.example/siteshift/internal/lab"
)

// options holds the flags of all commands.
type options struct {
	outputDirectory, hostAddress, executable, site string

	generatorIndex, generatorCount int
	requestRate                    float64
	siteProbeInterval              time.Duration
	duration, rampDuration         time.Duration

	traceDuration, stateDuration, roundTripTime time.Duration
	recorderRate                                float64
	rollbackCount, maxUnhealthyCount            int
	skipsAnalysis, analyzesOnce, listsSeconds   bool
	skipsAdoption                               bool
}

func main() {
	// The services and the load generators have small heaps, and should leave the processors to siteshift.
	debug.SetGCPercent(400)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	var directory string
	var o options
	root := &cobra.Command{Use: "scale", Short: "Migrate a generated estate on many hosts", SilenceUsage: true}
	root.PersistentFlags().StringVar(&directory, "directory", "estate", "directory that prepare writes and every host has a copy of")
	root.AddCommand(&cobra.Command{
		Use: "prepare SPECIFICATION", Short: "Write the inventory and the credentials", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error { return prepareDirectory(arguments[0], directory) },
	})
	addCommand := func(name, summary string, run func(context.Context, *deployment, options) error) *pflag.FlagSet {
		command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error {
			d, err := openDeployment(directory)
			if err != nil {
				return err
			}
			if err := os.MkdirAll(o.outputDirectory, 0o755); err != nil {
				return err
			}
			return run(command.Context(), d, o)
		}}
		root.AddCommand(command)
		command.Flags().StringVar(&o.outputDirectory, "output", "output", "directory of the logs and records")
		return command.Flags()
	}

	flags := addCommand("host", "Run one host's nodes and services until a signal arrives", runHost)
	flags.StringVar(&o.hostAddress, "host", "", "address of this host in the specification")
	flags.StringVar(&o.executable, "siteshift", "bin/siteshift", "siteshift executable")

	flags = addCommand("load", "Send and record a share of the requests; SIGUSR1 moves them to the target site's ingress", runLoad)
	flags.IntVar(&o.generatorIndex, "index", 0, "index of this load generator, which seeds its requests")
	flags.IntVar(&o.generatorCount, "count", 1, "number of load generators")
	flags.Float64Var(&o.requestRate, "rate", 0, "requests a second of all load generators (default: request_rate)")
	flags.DurationVar(&o.duration, "duration", time.Hour, "time after which the load ends, unless a signal ends it first")
	flags.DurationVar(&o.rampDuration, "ramp", 15*time.Second, "time in which the rate rises to its full value, while the pools connect")
	flags.DurationVar(&o.siteProbeInterval, "site-probe-interval", 100*time.Millisecond, "time between two requests that time a rollback")
	flags.StringVar(&o.hostAddress, "host", "", "use only this host's proxy, and also write to the checkout's database through it")
	flags.StringVar(&o.site, "site", "", "use only this site's ingress")

	flags = addCommand("migrate", "Adopt the estate, plan from its traces, and move every batch and the migration state", runMigration)
	flags.StringVar(&o.executable, "siteshift", "bin/siteshift", "siteshift executable")
	flags.DurationVar(&o.traceDuration, "trace-duration", 30*time.Second, "time for which traces are collected before planning")
	flags.DurationVar(&o.stateDuration, "state-duration", 3*time.Second, "time between two commands")
	flags.DurationVar(&o.roundTripTime, "rtt", lab.DefaultRTT, "round-trip time between the sites")
	flags.Float64Var(&o.recorderRate, "recorder-rate", defaultRecorderRate, "operations a second on each resource whose epochs are checked")
	flags.IntVar(&o.rollbackCount, "rollbacks", 1, "number of times that the checkout's batch is rolled back and moved again")
	flags.BoolVar(&o.skipsAnalysis, "skip-analysis", false, "skip the analysis of each stage")
	flags.IntVar(&o.maxUnhealthyCount, "max-unhealthy", 0, "number of a resource's six replicas that need not be healthy before its batch advances")
	flags.BoolVar(&o.skipsAdoption, "skip-adoption", false, "continue a migration whose resources are adopted and onboarded")
	flags.BoolVar(&o.analyzesOnce, "analyze-once", false, "skip the analysis when a batch moves again after its rollback")

	flags = addCommand("takeover", "Take over from a site that has been stopped, and time each database's first write", func(ctx context.Context, d *deployment, o options) error {
		return runTakeover(ctx, root.OutOrStdout(), d, o)
	})
	flags.StringVar(&o.executable, "siteshift", "bin/siteshift", "siteshift executable")
	flags.StringVar(&o.site, "lost", "", "the site that has been stopped")

	addCommand("check", "Compare the recorded operations with the databases, and summarize them", runCheck)

	flags = addCommand("report", "Report on the output directories of all hosts, gathered under one", func(_ context.Context, d *deployment, o options) error {
		return writeReport(root.OutOrStdout(), d, o)
	})
	flags.DurationVar(&o.stateDuration, "state-duration", 3*time.Second, "the value that migrate had")
	flags.BoolVar(&o.listsSeconds, "seconds", false, "also list the requests and the use of the hosts for each second")
	return root
}
