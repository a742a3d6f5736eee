// Command takeover measures what wait_for_both_sites costs the writers of one hot row, and then how long a takeover takes
// from the command's start until every resource has confirmed a write at the survivor.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	// settlingTime lets the wait for both sites begin.
	settlingTime  = 5 * time.Second
	roundDuration = 3 * time.Second
	writeTimeout  = 2 * time.Minute
)

func main() {
	executable := flag.String("siteshift", "bin/siteshift", "the siteshift binary")
	databaseCount := flag.Int("databases", 12, "PostgreSQL resources, each with a replica on all six agents; at least 2")
	roundCount := flag.Int("rounds", 3, "rounds of the hot row, with and without the wait")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx, *executable, *databaseCount, *roundCount)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "takeover:", err)
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context, executable string, databaseCount, roundCount int) (err error) {
	options := lab.Options{Size: lab.SizeMinimal}
	for number := 3; number <= databaseCount; number++ {
		options.ExtraDatabases = append(options.ExtraDatabases, fmt.Sprintf("shard%d-db", number))
	}
	var resources []inventory.Resource
	options.EditInventory = func(inv *inventory.Inventory) {
		for index := range inv.Resources {
			inv.Resources[index].WaitsForBothSites = inv.Resources[index].Name == estate.PaymentsDatabase
		}
		resources = inv.Resources
	}
	if options.Executable, err = filepath.Abs(executable); err != nil {
		return err
	}
	if options.Directory, err = os.MkdirTemp("", "siteshift-takeover-"); err != nil {
		return err
	}
	defer os.RemoveAll(options.Directory)
	if err := os.Chmod(options.Directory, 0o755); err != nil {
		return err
	}
	running, err := lab.Up(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, running.Down(context.WithoutCancel(ctx))) }()
	if err := errors.Join(writeAll(ctx, running, resources, lab.North), clock.Sleep(ctx, settlingTime)); err != nil {
		return err
	}
	for range roundCount {
		for _, clientCount := range []int{1, 32} {
			for _, name := range []string{estate.OrdersDatabase, estate.PaymentsDatabase} {
				rate, median, err := measureHotRow(ctx, running.GetURL(name, lab.North), clientCount)
				if err != nil {
					return err
				}
				fmt.Printf("waits=%t clients=%d commits_per_second=%.0f median=%s\n", name == estate.PaymentsDatabase, clientCount, rate, median.Round(10*time.Microsecond))
			}
		}
	}
	if err := killNorth(ctx, running); err != nil {
		return err
	}
	startedAt := time.Now()
	if output, err := running.BuildCommand(ctx, "site", "takeover", "--lost", string(lab.North), "--yes").CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	commandDuration := time.Since(startedAt)
	err = writeAll(ctx, running, resources, lab.Ridge)
	fmt.Printf("resources=%d command=%s all_written=%s\n", len(resources), commandDuration.Round(time.Millisecond), time.Since(startedAt).Round(time.Millisecond))
	return err
}

// killNorth kills the servers last, which their agents would start again.
func killNorth(ctx context.Context, running *lab.Lab) error {
	status, err := running.GetStatus(ctx)
	if err != nil {
		return err
	}
	slices.SortStableFunc(status.Processes, func(a, b lab.Process) int { return len(a.Resource) - len(b.Resource) })
	for _, process := range status.Processes {
		if process.Site == lab.North && process.PID != 0 {
			_ = syscall.Kill(process.PID, syscall.SIGKILL) // A server may have ended with its agent.
		}
	}
	return nil
}

// writeAll returns once each resource has confirmed one write through the proxy of site.
func writeAll(ctx context.Context, running *lab.Lab, resources []inventory.Resource, site domain.Site) error {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	var writers errgroup.Group
	for _, resource := range resources {
		write := map[domain.ResourceKind]func(context.Context, string) error{domain.KindPostgres: writePostgres, domain.KindRedis: writeRedis}[resource.Kind]
		writers.Go(func() error {
			return clock.WaitUntil(ctx, 50*time.Millisecond, func() error { return write(ctx, running.GetURL(resource.Name, site)) })
		})
	}
	return writers.Wait()
}

func writePostgres(ctx context.Context, url string) error {
	connection, err := pgx.Connect(ctx, url)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	_, err = connection.Exec(ctx, "CREATE TABLE IF NOT EXISTS public.hot AS SELECT 0 AS total; UPDATE public.hot SET total = total + 1")
	return err
}

func writeRedis(ctx context.Context, url string) error {
	options, err := redis.ParseURL(url)
	if err != nil {
		return err
	}
	client := redis.NewClient(options)
	defer client.Close()
	return client.Incr(ctx, "total").Err()
}

// measureHotRow runs a closed loop, since it looks for the highest rate. Each transaction has three round trips, and holds the row's lock for the last two.
func measureHotRow(ctx context.Context, url string, clientCount int) (rate float64, median time.Duration, err error) {
	latencies, deadline := make([][]time.Duration, clientCount), time.Now().Add(roundDuration)
	var clients errgroup.Group
	for index := range clientCount {
		clients.Go(func() error {
			connection, err := pgx.Connect(ctx, url)
			if err != nil {
				return err
			}
			defer connection.Close(ctx)
			for startedAt := time.Now(); err == nil && startedAt.Before(deadline); startedAt = time.Now() {
				err = pgx.BeginFunc(ctx, connection, func(transaction pgx.Tx) error {
					_, err := transaction.Exec(ctx, "UPDATE public.hot SET total = total + 1")
					return err
				})
				latencies[index] = append(latencies[index], time.Since(startedAt))
			}
			return err
		})
	}
	if err := clients.Wait(); err != nil {
		return 0, 0, err
	}
	sorted := slices.Sorted(slices.Values(slices.Concat(latencies...)))
	if len(sorted) == 0 {
		return 0, 0, fmt.Errorf("no transaction has begun within %s", roundDuration)
	}
	return float64(len(sorted)) / roundDuration.Seconds(), sorted[len(sorted)/2], nil
}
