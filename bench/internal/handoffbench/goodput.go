package handoffbench

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	// referenceSessionCount sessions measure the capacity, so that it does not depend on how a build copes with all of them.
	referenceSessionCount = 64
	// timelyLatency is the longest wait of a write that counts as timely.
	timelyLatency = time.Second
)

// RunOverloadCommand is the main function of bench/overload.
func RunOverloadCommand() {
	var o options
	addFlags(&o)
	loads := flag.String("loads", "80,120,200", "loads to measure, in percent of the capacity")
	flag.DurationVar(&o.queueTimeout, "queue-timeout", 0, "queue_timeout of the database")
	runCommand("overload", &o, "sweep", func(ctx context.Context, o options) error {
		percentages, err := parsePercentages(*loads)
		if err := errors.Join(err, o.divideCores()); err != nil {
			return err
		}
		if o.systemName != "siteshift" || o.databaseCount > 1 {
			return errors.New("the benchmark needs -system siteshift and -databases 1")
		}
		return runBenchmark(ctx, o, func(ctx context.Context, measured system, workloads []*workload, o options) error {
			return (&sweep{system: measured.(siteshiftSystem), workload: workloads[0], options: o}).measureGoodputs(ctx, percentages)
		})
	})
}

func (s *sweep) measureGoodputs(ctx context.Context, percentages []int) (err error) {
	start := time.Now()
	fmt.Println("load capacity goodput timely refused p50_ms p99_ms max_ms")
	for index := 0; err == nil && index < len(percentages); index++ {
		err = s.measureGoodput(ctx, percentages[index])
	}
	failoverCount, auditError := s.system.countFailovers(ctx, start)
	writes, checkError := s.workload.stopAndCheck(ctx)
	fmt.Printf("write_count=%d error_count=%d failover_count=%d\n", len(writes), countFailures(writes), failoverCount)
	if index := slices.IndexFunc(writes, func(w write) bool { return w.err != nil && !isRefusedForOverload(w.err) }); index >= 0 {
		err = errors.Join(err, writes[index].err)
	}
	return errors.Join(err, checkError, auditError)
}

// measureGoodput prints the rates and the waits of the writes that end within the window, which follows the warm-up.
func (s *sweep) measureGoodput(ctx context.Context, percentage int) error {
	sessions := s.workload.sessions
	s.workload.sessions = sessions[:min(len(sessions), referenceSessionCount)]
	capacity, err := s.measureCapacity(ctx)
	s.workload.sessions = sessions
	if err != nil {
		return err
	}
	from, window := time.Now().Add(s.options.warmUp), s.options.window
	s.workload.start(ctx, capacity*float64(percentage)/100)
	err = clock.Sleep(ctx, s.options.warmUp+window)
	s.workload.pause()
	var refusedCount float64
	var latencies []time.Duration
	for _, w := range s.workload.writes {
		switch age := w.intendedStart.Add(w.latency).Sub(from); {
		case age < 0 || age >= window:
		case w.err != nil:
			refusedCount++
		default:
			latencies = append(latencies, w.latency)
		}
	}
	if len(latencies) == 0 {
		return errors.Join(err, fmt.Errorf("no write succeeded in %s", window))
	}
	slices.Sort(latencies)
	timelyCount, _ := slices.BinarySearch(latencies, timelyLatency)
	getPercentile := func(percentile int) int64 { return latencies[(len(latencies)-1)*percentile/100].Milliseconds() }
	fmt.Printf("%3d%% %8.0f %7.0f %6.0f %7.0f %6d %6d %6d\n", percentage, capacity, float64(len(latencies))/window.Seconds(),
		float64(timelyCount)/window.Seconds(), refusedCount/window.Seconds(), getPercentile(50), getPercentile(99), getPercentile(100))
	return errors.Join(err, s.system.waitUntilHealthy(ctx))
}

// isRefusedForOverload is true for the error after which a session stays usable.
func isRefusedForOverload(err error) bool {
	failure, isFailure := errors.AsType[*pgconn.PgError](err)
	return isFailure && failure.Code == "40001"
}
