package handoffbench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/platform/clock"
)

func runBenchmark(ctx context.Context, o options, measure func(context.Context, system, []*workload, options) error) (err error) {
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
	for _, urls := range measured.listURLs() {
		created, err := createWorkload(ctx, urls, o.workload)
		if err != nil {
			return err
		}
		workloads = append(workloads, created)
	}
	return measure(ctx, measured, workloads, o)
}

func measureSystem(ctx context.Context, measured system, workloads []*workload, o options) error {
	start, results := time.Now(), newReport()
	for _, created := range workloads {
		created.start(ctx, o.workload.rate)
	}
	err := runHandoffs(ctx, measured, workloads, results, o)
	var writes []write
	for _, running := range workloads {
		finished, checkError := running.stopAndCheck(ctx)
		writes, err = append(writes, finished...), errors.Join(err, checkError)
	}
	failoverCount, auditError := measured.countFailovers(ctx, start)
	results.printSummary(writes, failoverCount)
	if results.failedCommandCount > 0 || failoverCount > 0 && o.scenario != scenarioCrash && o.slowCore == "" {
		err = errors.Join(err, fmt.Errorf("%d commands failed, and there were %d failovers", results.failedCommandCount, failoverCount))
	}
	// A crash ends the open transactions.
	if index := slices.IndexFunc(writes, func(w write) bool { return w.err != nil }); index >= 0 && o.scenario != scenarioCrash {
		err = errors.Join(err, fmt.Errorf("write at %s: %w", writes[index].intendedStart.Format(time.StampMilli), writes[index].err))
	}
	return errors.Join(err, auditError)
}

func runHandoffs(ctx context.Context, measured system, workloads []*workload, results *report, o options) error {
	deadline := time.Now().Add(o.maxDuration)
	err := clock.Sleep(ctx, o.warmUp)
	for missCount := 0; err == nil && results.handoffCount < o.handoffCount && time.Now().Before(deadline); {
		err = runRound(ctx, measured, workloads, results, o)
		if errors.Is(err, errAbortMissed) && missCount < o.handoffCount {
			missCount++
			fmt.Println("not counted:", err)
			err = measured.waitUntilHealthy(ctx)
		}
	}
	return err
}

// runRound measures one handoff, or a cutover and its immediate rollback.
func runRound(ctx context.Context, measured system, workloads []*workload, results *report, o options) error {
	site, err := measured.getDestination(ctx)
	if o.scenario == scenarioAbort {
		site = getOtherSite(sites[results.handoffCount%2])
	}
	if err := errors.Join(err, prepareHandoff(ctx, measured, workloads, site, o)); err != nil {
		return err
	}
	handoffs := []handoff{{site: site}}
	if o.scenario == scenarioRollback && site == lab.Ridge {
		handoffs = append(handoffs, handoff{site: lab.North})
	}
	for index := range handoffs {
		current := &handoffs[index]
		current.start = time.Now()
		current.handoffReport, err = measured.handOver(ctx, current.site)
		current.end = time.Now()
		if err != nil {
			return err
		}
	}
	for index, current := range handoffs {
		windowEnd := current.end.Add(o.window)
		if index+1 < len(handoffs) {
			windowEnd = handoffs[index+1].start
		}
		var writes []write
		for _, running := range workloads {
			selected, err := running.collectWrites(ctx, current.start.Add(-baselineDuration), windowEnd)
			if err != nil {
				return err
			}
			writes = append(writes, selected...)
		}
		results.addHandoff(current, windowEnd, writes)
	}
	return measured.waitUntilHealthy(ctx)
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
