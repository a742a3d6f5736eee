package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	database     = estate.OrdersDatabase
	pollInterval = 250 * time.Millisecond
	// rowSize includes the primary key.
	rowSize = 232
	rowsSQL = `SELECT id::int8, 0 AS update_count, gen_random_uuid() AS request_id, (1e7 * random() ^ 3)::int8 AS customer_id, clock_timestamp() AS created_at,
		'{"currency": "EUR", "method": "card", "state": "captured", "channel": "web", "country": "NL", "merchant": "merchant-' || (5000 * random())::int || '"}' AS details
		FROM generate_series(%d, %d) id`
)

type benchmark struct {
	*lab.Lab
	options
	writer *writer
}

func (o options) getRowCount() int { return o.megabyteCount * 1e6 / rowSize }

// editInventory scales wal_keep_size as its default of 16 GB is to 2 TB.
func (o options) editInventory(edited *inventory.Inventory) {
	edited.Link.SeedingBudget = o.budget
	for _, resource := range edited.Resources {
		if resource.Name != database {
			continue
		}
		maps.Copy(resource.Settings, map[string]string{
			"wal_keep_size": fmt.Sprint(o.megabyteCount/125, "MB"), "shared_buffers": fmt.Sprint(max(o.megabyteCount/16, 16), "MB"),
			"checkpoint_timeout": "30s", "max_wal_size": "512MB",
		})
		if o.retentionPercent != 0 {
			// The agent uses half of this.
			resource.Settings["max_slot_wal_keep_size"] = fmt.Sprint(2*o.megabyteCount*o.retentionPercent/100, "MB")
		}
	}
}

func runBenchmark(ctx context.Context, o options) (err error) {
	directory, err := os.MkdirTemp("", "siteshift-large-")
	if err != nil {
		return err
	}
	if !o.keepsLab {
		defer os.RemoveAll(directory)
	}
	b := &benchmark{options: o}
	b.Lab, err = lab.Up(ctx, lab.Options{Directory: directory, Size: lab.SizeMinimal, Executable: o.executable, EditInventory: o.editInventory})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.Down(context.WithoutCancel(ctx))) }()
	if err := b.loadUnmanagedServer(ctx); err != nil {
		return fmt.Errorf("load the data: %w", err)
	}
	b.writer = startWriter(ctx, b.GetURL(database, lab.North), o)
	defer b.writer.stop()
	steps := b.listSteps()
	for _, name := range o.stepNames {
		if steps[name] == nil {
			return fmt.Errorf("step is %q, expected one of %s", name, defaultSteps)
		}
		stepContext, cancel := context.WithTimeout(ctx, o.stepTimeout)
		err := steps[name](stepContext)
		cancel()
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return b.writer.checkTables(ctx)
}

// loadUnmanagedServer leaves one plain server with the data, and five empty replicas.
func (b *benchmark) loadUnmanagedServer(ctx context.Context) error {
	if _, err := b.runCommand(ctx, "detach", database); err != nil {
		return err
	}
	for _, server := range b.listServers(ctx, "")[1:] {
		if err := b.WipeProcess(ctx, server.Name); err != nil {
			return err
		}
	}
	const loaderCount = 4
	url := b.GetURL(database, lab.North)
	if err := executeSQL(ctx, url, "CREATE TABLE entries (id int8)", "CREATE TABLE payments AS "+fmt.Sprintf(rowsSQL, 1, 0)); err != nil {
		return err
	}
	var loaders errgroup.Group
	for index := range loaderCount {
		statements := []string{"SET synchronous_commit = off", "INSERT INTO payments " + fmt.Sprintf(rowsSQL, index*b.getRowCount()/loaderCount+1, (index+1)*b.getRowCount()/loaderCount)}
		for number := index; number < b.tableCount; number += loaderCount {
			statements = append(statements, fmt.Sprintf("CREATE TABLE small_%d (id int PRIMARY KEY); INSERT INTO small_%[1]d VALUES (1)", number))
		}
		loaders.Go(func() error { return executeSQL(ctx, url, statements...) })
	}
	if err := errors.Join(loaders.Wait(), executeSQL(ctx, url, "ALTER TABLE payments ADD PRIMARY KEY (id)", "VACUUM (FREEZE, ANALYZE) payments")); err != nil {
		return err
	}
	size, err := queryValue[int64](ctx, url, "SELECT pg_database_size(current_database())")
	fmt.Printf("%d MB, %d small tables, %d writes/s of %d rows, budget %s\n", size/1e6, b.tableCount, b.writeRate, b.updateCount, b.budget)
	return err
}

// listServers returns the database's servers at site, or at both sites if that is empty.
func (b *benchmark) listServers(ctx context.Context, site domain.Site) []lab.Process {
	status, err := b.GetStatus(ctx)
	if err != nil {
		return nil
	}
	return slices.DeleteFunc(status.Processes, func(p lab.Process) bool { return p.Resource != database || site != "" && p.Site != site })
}

func (b *benchmark) waitForPrimary(ctx context.Context) (primary lab.Process, err error) {
	err = clock.WaitUntil(ctx, pollInterval, func() error {
		for _, primary = range b.listServers(ctx, "") {
			if primary.Primary {
				return nil
			}
		}
		return errors.New("no primary")
	})
	return primary, err
}

// waitForReplicas returns once minCount servers of site are healthy, and have replayed what the primary had written a second before.
func (b *benchmark) waitForReplicas(ctx context.Context, site domain.Site, minCount int) error {
	return clock.WaitUntil(ctx, pollInterval, func() (err error) {
		const query = "SELECT NOT pg_is_in_recovery() OR coalesce(now() - pg_last_xact_replay_timestamp() < '1s', false)"
		count := 0
		for _, server := range b.listServers(ctx, site) {
			if !server.Healthy {
				err = fmt.Errorf("%s is not healthy: %s", server.Name, server.Blocker)
			} else if isCurrent, _ := queryValue[bool](ctx, server.SocketURL, query); !isCurrent {
				err = fmt.Errorf("%s lags", server.Name)
			} else if count++; count == minCount {
				return nil
			}
		}
		return errors.Join(fmt.Errorf("%d replicas are current, expected %d", count, minCount), err)
	})
}

// countLogLines returns how often text occurs in the agents' logs.
func (b *benchmark) countLogLines(ctx context.Context, text string) (count int) {
	for _, server := range b.listServers(context.WithoutCancel(ctx), "") {
		content, _ := os.ReadFile(server.Log)
		count += strings.Count(string(content), text)
	}
	return count
}

func (b *benchmark) runCommand(ctx context.Context, arguments ...string) (string, error) {
	output, err := b.BuildCommand(ctx, arguments...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", arguments[0], err, output)
	}
	return strings.TrimSpace(string(output)), err
}

func executeSQL(ctx context.Context, url string, statements ...string) error {
	connection, err := pgx.Connect(ctx, url)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	for _, statement := range statements {
		if _, err := connection.Exec(ctx, statement); err != nil {
			return err
		}
	}
	return nil
}

func queryValue[Value any](ctx context.Context, url, sql string, arguments ...any) (value Value, err error) {
	connection, err := pgx.Connect(ctx, url)
	if err != nil {
		return value, err
	}
	defer connection.Close(ctx)
	err = connection.QueryRow(ctx, sql, arguments...).Scan(&value)
	return value, err
}
