package handoffbench

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/platform/clock"
)

// The capacity is the rate of replies in capacityDuration, after capacityWarmUp.
const (
	capacityWarmUp   = time.Second
	capacityDuration = 4 * time.Second
)

// leadInPercentage is the load from which each measured one rises.
const leadInPercentage = 60

// RunPeakCommand is the main function of bench/peak.
func RunPeakCommand() {
	var o options
	addFlags(&o)
	loads := flag.String("loads", "50,80,95,120", "loads to measure, in percent of the capacity")
	runCommand("peak", &o, "sweep", func(ctx context.Context, o options) error {
		percentages, err := parsePercentages(*loads)
		if err := errors.Join(err, o.divideCores()); err != nil {
			return err
		}
		if o.systemName != "siteshift" || o.databaseCount > 1 || o.scenario == scenarioAbort {
			return errors.New("the sweep needs -system siteshift, -databases 1 and a -scenario other than abort")
		}
		fmt.Printf("%d sessions; north on cores %q, ridge on %q, clients on %q\n", o.workload.connectionCount, o.northCores, o.ridgeCores, o.clientCores)
		return runBenchmark(ctx, o, func(ctx context.Context, measured system, workloads []*workload, o options) error {
			return (&sweep{system: measured.(siteshiftSystem), workload: workloads[0], options: o}).run(ctx, percentages)
		})
	})
}

func parsePercentages(list string) (percentages []int, err error) {
	for text := range strings.SplitSeq(list, ",") {
		percentage, err := strconv.Atoi(strings.TrimSpace(text))
		if err != nil || percentage < 1 {
			return nil, fmt.Errorf("-loads is %q, expected positive integers separated by commas", list)
		}
		percentages = append(percentages, percentage)
	}
	return percentages, nil
}

// sweep runs the scenario once for each load. Each run starts with north as the owner.
type sweep struct {
	system   siteshiftSystem
	workload *workload
	options  options
	rows     []string
}

// run fails for a wrong answer or a lost write. It only counts a refusal by the server or the gate.
func (s *sweep) run(ctx context.Context, percentages []int) (err error) {
	start := time.Now()
	for index := 0; err == nil && index < len(percentages); index++ {
		err = s.measureLoad(ctx, percentages[index])
	}
	writes, checkError := s.workload.stopAndCheck(ctx)
	failoverCount, auditError := s.system.countFailovers(ctx, start)
	fmt.Printf("load capacity to    exit before_ms clients_ms reported_ms predicted_ms command_ms goodput_pct errors\n%s", strings.Join(s.rows, ""))
	fmt.Printf("write_count=%d error_count=%d failover_count=%d\n", len(writes), countFailures(writes), failoverCount)
	isFatal := func(w write) bool {
		_, isRefusal := errors.AsType[*pgconn.PgError](w.err)
		return w.err != nil && !isRefusal && s.options.scenario != scenarioCrash
	}
	if index := slices.IndexFunc(writes, isFatal); index >= 0 {
		err = errors.Join(err, fmt.Errorf("write at %s: %w", writes[index].intendedStart.Format(time.StampMilli), writes[index].err))
	}
	return errors.Join(err, checkError, auditError)
}

// measureCapacity keeps every session busy, and returns the successful writes a second.
func (s *sweep) measureCapacity(ctx context.Context) (float64, error) {
	from := time.Now().Add(capacityWarmUp)
	s.workload.start(ctx, math.Inf(1))
	err := clock.Sleep(ctx, capacityWarmUp+capacityDuration)
	s.workload.pause()
	capacity := computeGoodput(s.workload.writes, from, from.Add(capacityDuration))
	if err == nil && capacity == 0 {
		err = fmt.Errorf("no write succeeded in %s", capacityDuration)
	}
	return capacity, errors.Join(err, s.system.waitUntilHealthy(ctx), clock.Sleep(ctx, s.options.interval))
}

// computeGoodput returns the successful writes a second that have ended between from and to.
func computeGoodput(writes []write, from, to time.Time) float64 {
	var count float64
	for _, w := range writes {
		if end := w.intendedStart.Add(w.latency); w.err == nil && !end.Before(from) && end.Before(to) {
			count++
		}
	}
	return count / to.Sub(from).Seconds()
}

func (s *sweep) measureLoad(ctx context.Context, percentage int) error {
	capacity, err := s.measureCapacity(ctx)
	if err != nil {
		return err
	}
	fmt.Printf("%d%% of %.0f writes/s\n", percentage, capacity)
	// Clients that are overloaded from their first request on cannot be told from a closed loop.
	shares := []int{min(percentage, leadInPercentage), percentage}
	if s.options.workload.isClosedLoop {
		shares = shares[1:]
	}
	for _, share := range shares {
		s.workload.pause()
		s.workload.start(ctx, capacity*float64(share)/100)
		err = errors.Join(err, clock.Sleep(ctx, s.options.warmUp))
	}
	if err == nil {
		err = s.measureCommands(ctx, percentage, capacity)
	}
	s.workload.pause()
	if err != nil {
		return err
	}
	if site, err := s.system.getDestination(ctx); err != nil || site == lab.Ridge {
		return errors.Join(err, s.system.waitUntilHealthy(ctx))
	}
	if err := s.system.waitUntilHealthy(ctx); err != nil {
		return err
	}
	report, err := s.system.handOver(ctx, lab.North)
	return errors.Join(err, report.commandError, s.system.waitUntilHealthy(ctx))
}

// measureCommands runs the scenario's command. A rollback follows its cutover's window.
func (s *sweep) measureCommands(ctx context.Context, percentage int, capacity float64) (err error) {
	for _, site := range slices.Backward(sites) {
		current := handoff{site: site, start: time.Now()}
		if current.handoffReport, err = s.system.handOver(ctx, site); err != nil {
			return err
		}
		current.end = time.Now()
		windowEnd := current.end.Add(s.options.window)
		writes, err := s.workload.collectWrites(ctx, current.start.Add(-baselineDuration), windowEnd)
		if err != nil {
			return err
		}
		newReport().addHandoff(current, windowEnd, writes)
		for _, warning := range current.warnings {
			fmt.Println("  warning:", warning)
		}
		// This compares the command with the time after it. Under a closed loop at the capacity, that of a dry run shows the preparation's cost.
		goodputShare := computeGoodput(writes, current.start, current.end) / computeGoodput(writes, current.end, windowEnd)
		s.rows = append(s.rows, fmt.Sprintf("%3d%% %8.0f %s %4d %9d %10d %11d %12d %10d %11.0f %6d\n", percentage, capacity, site, current.exitCode,
			findSlowestWrite(writes, time.Time{}, current.start).latency.Milliseconds(), findSlowestWrite(writes, current.start, windowEnd).latency.Milliseconds(),
			current.figures["reported_stall"].Milliseconds(), current.figures["predicted_stall"].Milliseconds(),
			current.end.Sub(current.start).Milliseconds(), 100*goodputShare, countFailures(writes)))
		if s.options.scenario != scenarioRollback || current.commandError != nil {
			break
		}
	}
	return nil
}
