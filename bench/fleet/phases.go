package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"

	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	// settlingTime follows each command, and counts toward its stall.
	settlingTime = 4 * time.Second
	steadyTime   = 8 * time.Second
)

func (b *benchmark) runPhases(ctx context.Context) error {
	var inventoryError, clientError error
	b.inv, inventoryError = inventory.LoadDeployment(b.lab.GetInventoryPath())
	b.operator, clientError = client.Load(b.lab.GetClientConfigPath())
	status, statusError := b.lab.GetStatus(ctx)
	connection, err := pgx.Connect(ctx, b.lab.GetURL(database, lab.North))
	if err := errors.Join(inventoryError, clientError, statusError, err); err != nil {
		return err
	}
	defer b.operator.Close()
	defer connection.Close(ctx)
	// The table has no key, so that a doubled write would show.
	_, err = connection.Exec(ctx, "CREATE TABLE entries (id bigint)")
	if err := errors.Join(err, b.applyPlan(ctx)); err != nil {
		return err
	}
	status.Processes = append(status.Processes, status.SupportProcesses...)
	var endpoints []endpoint
	for _, proxy := range b.inv.Proxies {
		process, _ := status.FindProcess(proxy.Name)
		endpoints = append(endpoints, endpoint{proxy.EgressAddress, process.URLs[database]})
	}
	if err := measureUsage("idle", status.Processes, func() error { return clock.Sleep(ctx, settlingTime) }); err != nil {
		return err
	}
	b.clients = startClients(ctx, endpoints)
	err = clock.Sleep(ctx, settlingTime)
	for _, phase := range []struct {
		name string
		run  func(context.Context) error
	}{{"steady", b.measureSteadyState}, {"moves", b.measureMoves}, {"status", b.measureStatusCommands}, {"freshness", b.checkStatusFreshness}} {
		if err == nil {
			err = measureUsage(phase.name, status.Processes, func() error { return phase.run(ctx) })
		}
	}
	return errors.Join(err, b.clients.checkResults(ctx, connection))
}

func describeLatencies(latencies []time.Duration) string {
	if slices.Sort(latencies); len(latencies) == 0 {
		return "none"
	}
	return fmt.Sprintf("%d/%d/%d", latencies[len(latencies)/2].Milliseconds(), latencies[len(latencies)*99/100].Milliseconds(), slices.Max(latencies).Milliseconds())
}

func (b *benchmark) measureSteadyState(ctx context.Context) error {
	b.clients.takePeriod()
	err := clock.Sleep(ctx, steadyTime)
	fmt.Printf("write_ms (median/p99/max)=%s\n", describeLatencies(b.clients.takePeriod().writeLatencies))
	return err
}

// measureMoves prints as clients_ms the time from a command to the start of the last request that the previous site has served.
func (b *benchmark) measureMoves(ctx context.Context) error {
	for range b.cycleCount {
		for _, step := range []struct {
			name         string
			weight       domain.Weight
			previousSite domain.Site
		}{{"cutover", 100, lab.North}, {"rollback", 0, lab.Ridge}} {
			b.clients.takePeriod()
			startedAt := time.Now()
			result, err := b.setWeight(ctx, step.weight)
			if err := errors.Join(err, clock.Sleep(ctx, settlingTime), b.lab.WaitUntilHealthy(ctx)); err != nil {
				return err
			}
			seen := b.clients.takePeriod()
			fmt.Printf("%s: routing_ms=%d clients_ms=%d ownership_ms=%d write_ms=%s\n", step.name, result.RoutingDuration.Milliseconds(),
				max(seen.lastRequestAt[step.previousSite].Sub(startedAt), 0).Milliseconds(), result.OwnershipDuration.Milliseconds(), describeLatencies(seen.writeLatencies))
		}
	}
	return nil
}

// measureUsage prints, for each role, the cores of all its processes and of the busiest, and the largest resident size.
func measureUsage(phase string, processes []lab.Process, run func() error) error {
	readStats := func() (stats []procfs.ProcStat) {
		for _, process := range processes {
			var stat procfs.ProcStat
			if found, err := procfs.NewProc(process.PID); err == nil {
				stat, _ = found.Stat() // Only servers exit, and those are not printed.
			}
			stats = append(stats, stat)
		}
		return stats
	}
	before, startedAt := readStats(), time.Now()
	if err := run(); err != nil {
		return fmt.Errorf("%s: %w", phase, err)
	}
	elapsed, after := time.Since(startedAt).Seconds(), readStats()
	fmt.Print(phase, " (cores/max cores/max MiB):")
	for _, role := range []lab.Role{lab.RoleControl, lab.RoleAgent, lab.RoleProxy, lab.RoleLink} {
		var totalCores, maxCores float64
		var maxSize int
		for index, process := range processes {
			if cores := (after[index].CPUTime() - before[index].CPUTime()) / elapsed; process.Role == role {
				totalCores, maxCores, maxSize = totalCores+cores, max(maxCores, cores), max(maxSize, after[index].ResidentMemory())
			}
		}
		fmt.Printf(" %s=%.1f/%.2f/%d", role, totalCores, maxCores, maxSize>>20)
	}
	fmt.Println()
	return nil
}
