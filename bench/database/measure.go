package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/bench/internal/cputime"
	"siteshift.example/siteshift/bench/internal/peer"
	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/internal/lab/load"
)

const (
	resultHeader              = "case\tpath\tcalls/s\tp50_us\tp99_us\tcpu_us\tbarrier_cpu_us"
	backgroundConnectionCount = 4
)

type result struct {
	latencies []float64
	elapsed   time.Duration
	// pathTime is the processor time of the processes on the path, and barrierTime that of the agent's
	// sessions inside PostgreSQL.
	pathTime, barrierTime time.Duration
}

func (r result) formatLine(caseName, pathName string) string {
	callCount, latency := float64(len(r.latencies)), load.SummarizeLatencies(r.latencies)
	return fmt.Sprintf("%s\t%s\t%.0f\t%.0f\t%.0f\t%.1f\t%.1f", caseName, pathName, callCount/r.elapsed.Seconds(), 1000*latency.Median, 1000*latency.P99,
		float64(r.pathTime.Microseconds())/callCount, float64(r.barrierTime.Microseconds())/callCount)
}

func (c *cluster) measureCase(ctx context.Context, workload benchmarkCase, kind pathKind, duration time.Duration) (measured result, err error) {
	admin, err := pgx.Connect(ctx, c.getDirectURL(estate.OrdersDatabase))
	if err != nil {
		return measured, err
	}
	peers := &peer.ProcessSet{Directory: c.GetDirectory(), Account: c.GetAccount()}
	var clients, writers []client
	defer func() {
		err = errors.Join(err, finishClients(clients), finishClients(writers), peers.StopProcesses(), admin.Close(ctx))
		if log, _ := os.ReadFile(peers.GetPath("outer.log")); err != nil && kind.poolerCount > 0 {
			err = fmt.Errorf("%w; PgBouncer has logged:\n%s", err, log)
		}
	}()
	resource := estate.OrdersDatabase
	if workload.isRedis {
		resource = estate.CatalogCache
	}
	opened, err := c.openPath(ctx, kind, resource, admin, peers)
	if err == nil {
		clients, err = openClients(ctx, workload, opened.url)
	}
	if err == nil && workload.backgroundCommitRate > 0 {
		writers, err = openClients(ctx, benchmarkCase{openClient: openCommitClient, connectionCount: backgroundConnectionCount}, c.getDirectURL(resource))
	}
	var barrierPIDs []int
	if err == nil && kind.usesProxy && !workload.isRedis {
		err = admin.QueryRow(ctx, "SELECT array_agg(pid) FROM pg_stat_activity WHERE application_name = 'siteshift agent'").Scan(&barrierPIDs)
	}
	if err != nil {
		return measured, err
	}

	var background errgroup.Group
	background.Go(func() error {
		_, err := runLoad(ctx, writers, workload.backgroundCommitRate, duration)
		return err
	})
	start, getPathTime, getBarrierTime := time.Now(), startProcessorClock(opened.pids), startProcessorClock(barrierPIDs)
	measured.latencies, err = runLoad(ctx, clients, workload.rate, duration)
	measured.elapsed, measured.pathTime, measured.barrierTime = time.Since(start), getPathTime(), getBarrierTime()
	return measured, errors.Join(err, background.Wait(), ctx.Err())
}

// startProcessorClock returns a function that sums the user and system time of pids since the call.
func startProcessorClock(pids []int) (getElapsed func() time.Duration) {
	starts := map[int]time.Duration{}
	for _, pid := range pids {
		starts[pid] = readProcessorTime(pid)
	}
	return func() (total time.Duration) {
		for pid, start := range starts {
			total += max(readProcessorTime(pid)-start, 0)
		}
		return total
	}
}

// readProcessorTime returns zero after the process has exited.
func readProcessorTime(pid int) time.Duration {
	used, _ := cputime.ReadTotal(pid)
	return used
}
