// Command stall measures the write stall of database handoffs, alternately in both directions, under
// open-loop TPC-B load from the source site. It checks every write, and its last line holds the figures
// as name=value pairs.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/load"
)

const (
	// backlogDuration is how long after a handoff's command a slow write still counts as its stall.
	backlogDuration = 500 * time.Millisecond
	warmUpDuration  = 3 * time.Second
)

type options struct {
	executable    string
	handoffCount  int
	interval      time.Duration
	sharedBuffers string
	archives      bool
	keepsLogs     bool
	workload      workloadOptions
}

// system is a database with a replica set at each site.
type system interface {
	// getURL returns the address that clients at north use.
	getURL() string
	// handOver returns once site is writable, with the duration of each phase that the system reports.
	handOver(ctx context.Context, site domain.Site) (map[string]time.Duration, error)
	// waitUntilHealthy returns once every replica streams.
	waitUntilHealthy(ctx context.Context) error
	close() error
}

type handoff struct {
	site       domain.Site
	start, end time.Time
	phases     map[string]time.Duration
}

func main() {
	var o options
	flag.StringVar(&o.executable, "siteshift", "bin/siteshift", "the siteshift binary")
	flag.IntVar(&o.handoffCount, "handoffs", 30, "number of handoffs")
	flag.DurationVar(&o.interval, "interval", 2*time.Second, "time from healthy replicas to the next handoff")
	flag.StringVar(&o.sharedBuffers, "shared-buffers", "256MB", "shared_buffers of each server")
	flag.BoolVar(&o.archives, "archive", false, "archive WAL")
	flag.BoolVar(&o.keepsLogs, "keep-logs", false, "keep the logs, and print their directory")
	flag.Float64Var(&o.workload.rate, "rate", 2500, "transactions a second")
	flag.IntVar(&o.workload.connectionCount, "connections", 64, "client connections")
	flag.IntVar(&o.workload.accountCount, "accounts", 200_000, "rows in the accounts table")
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

func runBenchmark(ctx context.Context, o options) (err error) {
	measured, err := startSiteshift(ctx, o)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, measured.close()) }()
	running, err := startWorkload(ctx, measured.getURL(), o.workload)
	if err != nil {
		return err
	}
	handoffs, err := runHandoffs(ctx, measured, o)
	writes, checkError := running.stopAndCheck(ctx)
	printReport(handoffs, writes)
	return errors.Join(err, checkError)
}

func runHandoffs(ctx context.Context, measured system, o options) (handoffs []handoff, err error) {
	err = load.Sleep(ctx, warmUpDuration)
	for index := 0; err == nil && index < o.handoffCount; index++ {
		current := handoff{site: []domain.Site{lab.Ridge, lab.North}[index%2], start: time.Now()}
		if current.phases, err = measured.handOver(ctx, current.site); err != nil {
			return handoffs, err
		}
		current.end = time.Now()
		handoffs = append(handoffs, current)
		err = errors.Join(measured.waitUntilHealthy(ctx), load.Sleep(ctx, o.interval))
	}
	return handoffs, err
}

// printReport counts the preparation as part of the stall. Between two handoffs, the latency depends on
// whether the owner is across the link, so it is given for each site.
func printReport(handoffs []handoff, writes []write) {
	collectLatencies := func(from, to time.Time) (latencies []float64) {
		for _, w := range writes {
			if !w.isLong && !w.intendedStart.Before(from) && w.intendedStart.Before(to) {
				latencies = append(latencies, load.ConvertToMilliseconds(w.latency))
			}
		}
		return latencies
	}
	var stalls []float64
	phases, before, after := map[string][]float64{}, map[domain.Site][]float64{}, map[domain.Site][]float64{}
	for _, h := range handoffs {
		settled := h.end.Add(backlogDuration)
		stall := load.SummarizeLatencies(collectLatencies(h.start, settled)).Max
		stalls = append(stalls, stall)
		before[h.site] = append(before[h.site], collectLatencies(h.start.Add(-time.Second), h.start)...)
		after[h.site] = append(after[h.site], collectLatencies(settled, settled.Add(time.Second))...)
		fmt.Printf("to %s: stall %6.1f ms;", h.site, stall)
		for _, name := range slices.Sorted(maps.Keys(h.phases)) {
			phases[name] = append(phases[name], load.ConvertToMilliseconds(h.phases[name]))
			fmt.Printf(" %s %.0f", name, load.ConvertToMilliseconds(h.phases[name]))
		}
		fmt.Println()
	}
	fmt.Print("median phases, ms:")
	for _, name := range slices.Sorted(maps.Keys(phases)) {
		fmt.Printf(" %s %.1f", name, load.SummarizeLatencies(phases[name]).Median)
	}
	fmt.Println()
	for _, site := range slices.Sorted(maps.Keys(before)) {
		fmt.Printf("p99 around a handoff to %s: %.1f ms in the second before, %.1f ms in the second after\n",
			site, load.SummarizeLatencies(before[site]).P99, load.SummarizeLatencies(after[site]).P99)
	}
	summary := load.SummarizeLatencies(stalls)
	errorCount := len(slices.DeleteFunc(slices.Clone(writes), func(w write) bool { return w.err == nil }))
	fmt.Printf("handoff_count=%d write_count=%d error_count=%d write_stall_median_ms=%.1f write_stall_max_ms=%.1f\n", len(handoffs), len(writes), errorCount, summary.Median, summary.Max)
}
