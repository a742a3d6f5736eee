// Command cache measures the database reads behind a cache on a local lab: across a handoff and its
// rollback, with and without the replicated contents, and after the cache's primary is killed.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/redis/go-redis/v9"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/cacheload"
	"siteshift.example/siteshift/internal/lab/estate"
)

func main() {
	options := cacheload.Options{Tail: 3 * time.Second}
	executable := flag.String("siteshift", "bin/siteshift", "siteshift binary to measure")
	repeatCount := flag.Int("repeats", 3, "runs of each case")
	flag.IntVar(&options.Rate, "rate", 3000, "requests a second")
	flag.IntVar(&options.KeyCount, "keys", 100000, "number of keys")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx, *executable, *repeatCount, options)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "bench:", err)
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context, executable string, repeatCount int, options cacheload.Options) (err error) {
	directory, err := os.MkdirTemp("", "siteshift-bench-")
	if err != nil {
		return err
	}
	cluster, err := lab.Up(ctx, lab.Options{Directory: directory, Size: lab.SizeMinimal, Executable: executable})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Down(context.WithoutCancel(ctx)), os.RemoveAll(directory)) }()
	options.DatabaseURL = cluster.GetURL(estate.OrdersDatabase, lab.North)
	options.CacheURLs = []string{cluster.GetURL(estate.CatalogCache, lab.North), cluster.GetURL(estate.CatalogCache, lab.Ridge)}
	// A flush after the handoff leaves what an unreplicated cache would have, and starts no refill limit.
	handOff := func(site domain.Site, isCold bool) func(*redis.Client) error {
		return func(cache *redis.Client) error {
			if output, err := cluster.BuildCommand(ctx, "resource", "handoff", estate.CatalogCache, "--to", string(site)).CombinedOutput(); err != nil {
				return fmt.Errorf("%w: %s", err, output)
			}
			if isCold {
				return cache.FlushAllAsync(ctx).Err()
			}
			return nil
		}
	}
	killPrimary := func(*redis.Client) error {
		status, err := cluster.GetStatus(ctx)
		if err != nil {
			return err
		}
		primary, _ := status.FindPrimary(estate.CatalogCache)
		return cluster.KillProcess(ctx, primary.Name)
	}
	fmt.Println("case              requests  hit rate  peak reads  peak reads/s  stale  retries      p99")
	for range repeatCount {
		for _, test := range []struct {
			name  string
			event func(*redis.Client) error
		}{
			{"shift, cold", handOff(lab.Ridge, true)}, {"rollback, cold", handOff(lab.North, true)},
			{"shift", handOff(lab.Ridge, false)}, {"rollback", handOff(lab.North, false)}, {"primary killed", killPrimary},
		} {
			if err := cluster.WaitUntilHealthy(ctx); err != nil {
				return err
			}
			options.Seed++
			report, err := cacheload.Run(ctx, options, test.event)
			if err != nil {
				return fmt.Errorf("%s: %w", test.name, err)
			}
			fmt.Printf("%-16s %9d %8.1f%% %10.2fx %13d %6d %8d %8s\n", test.name, report.RequestCount, 100*report.HitRate,
				report.PeakReadRatio, report.PeakReadRate, report.StaleCount, report.RetryCount, report.P99Latency.Round(time.Millisecond))
		}
	}
	return nil
}
