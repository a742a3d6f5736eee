// Command soak migrates the lab's sample estate and rolls it back, again and again, under checked load and faults.
// It samples the resources of every process after each cycle, and fails if one keeps growing.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/internal/lab/load"
)

type options struct {
	executable, samplePath string
	duration, pause        time.Duration
	faultInterval          int
	load                   load.Options
}

func main() {
	o := options{load: load.Options{Seed: load.DefaultSeed, ProbeInterval: 200 * time.Millisecond}}
	flag.StringVar(&o.executable, "siteshift", "bin/siteshift", "the siteshift binary")
	flag.DurationVar(&o.duration, "duration", time.Hour, "time after which no cycle starts")
	flag.DurationVar(&o.pause, "pause", 7*time.Second, "time between a migration and its rollback, and before the next migration")
	flag.IntVar(&o.faultInterval, "fault-interval", 3, "number of cycles from one fault to the next, or 0 for no faults")
	flag.IntVar(&o.load.Rate, "rate", 40, "HTTP requests a second")
	flag.StringVar(&o.samplePath, "samples", os.DevNull, "file that receives each sample as a line of JSON")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runSoak(ctx, o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "soak:", err)
		os.Exit(1)
	}
}

// shortenRetention lets the WAL and the trace window reach their limits within the warm-up.
func shortenRetention(inv *inventory.Inventory) {
	inv.Analysis.TraceWindow = time.Minute
	for index, resource := range inv.Resources {
		if resource.Kind == domain.KindPostgres {
			inv.Resources[index].Settings = maps.Clone(resource.Settings)
			maps.Copy(inv.Resources[index].Settings, map[string]string{
				"wal_keep_size": fmt.Sprint(walKeepMiB, "MB"), "max_wal_size": fmt.Sprint(maxWALMiB, "MB"), "checkpoint_timeout": "30s",
			})
		}
	}
}

func runSoak(ctx context.Context, o options) error {
	executable, pathError := filepath.Abs(o.executable)
	directory, err := os.MkdirTemp("", "siteshift-soak-")
	if err := errors.Join(pathError, err, os.Chmod(directory, 0o755)); err != nil {
		return err
	}
	running, err := lab.Up(ctx, lab.Options{
		Directory: directory, Executable: executable, EditInventory: shortenRetention,
		// A pool that grows at each longer stall would add sessions, with their goroutines, descriptors and backends.
		Environment: []string{estate.FixedPoolsVariable + "=1"},
	})
	if err == nil {
		err = errors.Join(runUnderLoad(ctx, running, o), running.Down(context.WithoutCancel(ctx)))
	}
	if err != nil {
		return fmt.Errorf("%w; the logs are in %s", err, directory)
	}
	return os.RemoveAll(directory)
}

func runUnderLoad(ctx context.Context, running *lab.Lab, o options) error {
	target, targetError := running.GetLoadTarget()
	operator, err := client.Load(running.GetClientConfigPath())
	if err := errors.Join(targetError, err); err != nil {
		return err
	}
	defer operator.Close()
	generator, err := load.Start(ctx, target, o.load)
	if err != nil {
		return err
	}
	r := &runner{options: o, lab: running, operator: operator, generator: generator, random: rand.New(rand.NewPCG(o.load.Seed, 0))}
	cycleError := r.runCycles(ctx)
	history := generator.Stop()
	trends, trendError := findTrends(r.samples)
	printTrends(os.Stdout, trends)
	report, err := load.Check(ctx, target, history, running.GetDirectory(), true)
	if err != nil {
		return errors.Join(cycleError, err)
	}
	checkAvailability(os.Stdout, history.Operations, r.faultWindows, report)
	report.WriteVerdict(os.Stdout)
	fmt.Printf("cycles=%d handoffs=%d faults=%d repeated_commands=%d acknowledged_writes=%d violations=%d\n",
		len(r.samples), r.handoffCount, len(r.faultWindows), r.repeatedCommandCount, report.AcknowledgedWriteCount, report.ViolationCount)
	return errors.Join(cycleError, report.GetError(), trendError)
}
