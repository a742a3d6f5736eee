package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/load"
)

const (
	takeoverTimeout = 3 * time.Minute
	// takeoverQuery names a client that no load generator has, so the check ignores its rows.
	takeoverQuery = "0.0.0"
)

// runTakeover takes over from the site that the operator has stopped, and reports the time from the start of the command
// until each database has confirmed a write through a proxy of the survivor.
func runTakeover(ctx context.Context, output io.Writer, d *deployment, o options) error {
	lostIndex := slices.Index(sites, domain.Site(o.site))
	if lostIndex < 0 {
		return fmt.Errorf("--lost is %q, expected one of %v", o.site, sites)
	}
	ctx, cancel := context.WithTimeout(ctx, takeoverTimeout)
	defer cancel()
	startedAt := time.Now()
	milliseconds := make([]float64, len(d.workload.Databases))
	var writes errgroup.Group
	for index, database := range d.workload.Databases {
		url := d.formatResourceURL(d.getProbeHost(sites[1-lostIndex], database.Name), database.Name)
		writes.Go(func() error {
			if err := waitUntil(ctx, func() error { return writeOnce(ctx, url) }); err != nil {
				return fmt.Errorf("%s confirmed no write: %w", database.Name, err)
			}
			milliseconds[index] = load.ConvertToMilliseconds(time.Since(startedAt))
			return nil
		})
	}
	m := &migration{deployment: d, options: o}
	commandError := m.runSiteshift(ctx, "site", "takeover", "--lost", o.site, "--yes", "--reason", "benchmark")
	fmt.Fprintln(output, "The command took", time.Since(startedAt).Round(time.Millisecond))
	if err := writes.Wait(); err != nil {
		return errors.Join(commandError, err)
	}
	fmt.Fprintln(output, "From its start to a database's first confirmed write:", formatLatencies(milliseconds))
	return commandError
}

func writeOnce(ctx context.Context, url string) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	connection, err := pgx.Connect(ctx, url)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	_, err = incrementCounter(ctx, connection, takeoverQuery)
	return err
}
