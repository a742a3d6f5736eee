package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/platform/clock"
)

// settleDuration lets the writes that a step has delayed end within its summary.
const settleDuration = time.Second

// peaks holds the highest values on the primary during a step.
type peaks struct {
	retainedBytes int64
	// snapshotAge is the time for which the horizon of vacuum has not advanced.
	snapshotAge time.Duration
}

// measureStep prints one line for run.
func (b *benchmark) measureStep(ctx context.Context, name string, run func() error) error {
	const copyText, rewindText = "starting a copy", "rewinding the replica"
	copyCount, rewindCount := b.countLogLines(ctx, copyText), b.countLogLines(ctx, rewindText)
	sampleContext, cancel := context.WithCancel(ctx)
	var highest peaks
	var sampler sync.WaitGroup
	sampler.Go(func() { highest = b.samplePeaks(sampleContext) })
	startTime := time.Now()
	err := run()
	duration := time.Since(startTime)
	cancel()
	sampler.Wait()
	_ = clock.Sleep(ctx, settleDuration)
	writes := b.writer.takeSummary()
	fmt.Printf("%-28s %7.2f s; longest write %5d ms, %d failed; retained WAL %4d MB; oldest snapshot %5.1f s; %d copies, %d rewinds\n",
		name, duration.Seconds(), writes.maxLatency.Milliseconds(), writes.failureCount, highest.retainedBytes/1e6, highest.snapshotAge.Seconds(),
		b.countLogLines(ctx, copyText)-copyCount, b.countLogLines(ctx, rewindText)-rewindCount)
	if writes.lastError != nil {
		fmt.Println("    last failure:", writes.lastError)
	}
	return err
}

func (b *benchmark) samplePeaks(ctx context.Context) (highest peaks) {
	// The agent's ANALYZE after a handoff would hide the snapshots of the next step. The query fails on a standby.
	const query = `SELECT ARRAY[(SELECT coalesce(max(pg_current_wal_lsn() - restart_lsn), 0) FROM pg_replication_slots),
		(SELECT coalesce(min(backend_xmin::text::int8), 0) FROM pg_stat_activity WHERE backend_type <> 'autovacuum worker' AND query NOT LIKE '%ANALYZE%')]::int8[]`
	primary, _ := b.waitForPrimary(ctx)
	var horizon int64
	var advancedAt time.Time
	for clock.Sleep(ctx, pollInterval) == nil {
		values, err := queryValue[[2]int64](ctx, primary.SocketURL, query)
		if err != nil {
			if found, err := b.waitForPrimary(ctx); err == nil {
				primary = found
			}
			continue
		}
		if values[1] == 0 || values[1] != horizon {
			horizon, advancedAt = values[1], time.Now()
		}
		highest = peaks{max(highest.retainedBytes, values[0]), max(highest.snapshotAge, time.Since(advancedAt))}
	}
	return highest
}

// throttleReplay suspends the startup processes at the target for a part of every 50 ms, until ctx ends.
func (b *benchmark) throttleReplay(ctx context.Context) {
	const period, periodsPerListing = 50 * time.Millisecond, 5
	for b.replayPercent < 100 && ctx.Err() == nil {
		pids := b.listStartupProcesses(ctx)
		sendSignal := func(signal syscall.Signal, percent int) {
			for _, pid := range pids {
				_ = syscall.Kill(pid, signal)
			}
			time.Sleep(period * time.Duration(percent) / 100)
		}
		for range periodsPerListing {
			sendSignal(syscall.SIGSTOP, 100-b.replayPercent)
			sendSignal(syscall.SIGCONT, b.replayPercent)
		}
	}
}

func (b *benchmark) listStartupProcesses(ctx context.Context) (pids []int) {
	for _, server := range b.listServers(ctx, lab.Ridge) {
		content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", server.PID))
		for _, field := range strings.Fields(string(content)) {
			title, _ := os.ReadFile("/proc/" + field + "/cmdline")
			if pid, err := strconv.Atoi(field); err == nil && strings.Contains(string(title), " startup ") {
				pids = append(pids, pid)
			}
		}
	}
	return pids
}
