package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/bench/internal/cputime"
	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/internal/lab/load"
)

const (
	resultHeader              = "case\tpath\tcalls/s\tp50_us\tp99_us\tcpu_us\tbarrier_cpu_us\twakeups\tpeak_mib"
	backgroundConnectionCount = 4
)

type result struct {
	callCount int
	// latencies may be a sample.
	latencies []float64
	elapsed   time.Duration
	// pathUsage is that of the processes on the path, and barrierUsage that of the agent's sessions inside PostgreSQL.
	pathUsage, barrierUsage usage
}

type usage struct {
	processorTime time.Duration
	// wakeupCount is the number of voluntary context switches.
	wakeupCount int64
	// peakResidentBytes covers the whole life of the processes.
	peakResidentBytes uint64
}

func (r result) formatLine(caseName, pathName string) string {
	callCount, latency := float64(r.callCount), load.SummarizeLatencies(r.latencies)
	return fmt.Sprintf("%s\t%s\t%.0f\t%.0f\t%.0f\t%.1f\t%.1f\t%.1f\t%d", caseName, pathName,
		callCount/r.elapsed.Seconds(), 1000*latency.Median, 1000*latency.P99,
		float64(r.pathUsage.processorTime.Microseconds())/callCount, float64(r.barrierUsage.processorTime.Microseconds())/callCount,
		float64(r.pathUsage.wakeupCount)/callCount, r.pathUsage.peakResidentBytes>>20)
}

func measureCase(ctx context.Context, workload benchmarkCase, kind pathKind, duration time.Duration) (measured result, err error) {
	resource := estate.OrdersDatabase
	if workload.isRedis {
		resource = estate.CatalogCache
	}
	opened, err := kind.openPath(ctx, resource)
	var clients, writers []client
	defer func() {
		err = errors.Join(err, finishClients(clients), finishClients(writers), opened.poolers.StopProcesses())
		if log, _ := os.ReadFile(opened.poolers.GetPath("outer.log")); err != nil && kind.poolerCount > 0 {
			err = fmt.Errorf("%w; PgBouncer has logged:\n%s", err, log)
		}
	}()
	if err == nil && workload.pgbench == nil {
		clients, err = openClients(ctx, workload, opened.url)
	}
	if err == nil && workload.backgroundCommitRate > 0 {
		background := benchmarkCase{openClient: openCommitClient, connectionCount: backgroundConnectionCount}
		writers, err = openClients(ctx, background, cmp.Or(opened.directURL, opened.url))
	}
	var barrierPIDs []int
	if err == nil && kind.usesProxy && !workload.isRedis {
		barrierPIDs, err = queryValue[[]int](ctx, opened.directURL, "SELECT array_agg(pid) FROM pg_stat_activity WHERE application_name = 'siteshift agent'")
	}
	if err != nil {
		return measured, err
	}

	var background errgroup.Group
	background.Go(func() error {
		_, err := runLoad(ctx, writers, workload.backgroundCommitRate, duration)
		return err
	})
	start, getPathUsage, getBarrierUsage := time.Now(), startUsageMeter(opened.pids), startUsageMeter(barrierPIDs)
	if workload.pgbench == nil {
		measured.latencies, err = runLoad(ctx, clients, workload.rate, duration)
		measured.callCount, measured.elapsed = len(measured.latencies), time.Since(start)
	} else {
		measured, err = runPgbench(ctx, workload, opened.url, duration)
	}
	measured.pathUsage, measured.barrierUsage = getPathUsage(), getBarrierUsage()
	if kind.cluster != nil {
		err = errors.Join(err, kind.cluster.checkPrimary(ctx, resource))
	}
	return measured, errors.Join(err, background.Wait(), ctx.Err())
}

// startUsageMeter returns a function that sums the usage of pids since the call.
func startUsageMeter(pids []int) (getUsage func() usage) {
	starts := map[int]usage{}
	for _, pid := range pids {
		starts[pid] = readUsage(pid)
	}
	return func() (total usage) {
		for pid, start := range starts {
			end := readUsage(pid)
			total.processorTime += max(end.processorTime-start.processorTime, 0)
			total.wakeupCount += max(end.wakeupCount-start.wakeupCount, 0)
			total.peakResidentBytes += end.peakResidentBytes
		}
		return total
	}
}

// readUsage returns zero after the process has exited.
func readUsage(pid int) (used usage) {
	used.processorTime, _ = cputime.ReadTotal(pid)
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		status, _ := thread.NewStatus()
		used.wakeupCount += int64(status.VoluntaryCtxtSwitches)
		used.peakResidentBytes = max(used.peakResidentBytes, status.VmHWM)
	}
	return used
}
