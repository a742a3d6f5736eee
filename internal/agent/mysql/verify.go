package mysql

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/mysql/digest"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/link"
)

const (
	// A round ends after this many tables or bytes, since its snapshots keep the servers from purging old rows.
	maxRoundTableCount = 200
	maxRoundSize       = 1 << 30
	// maxScanAttemptCount applies to each table. A change of its definition between a snapshot and its scan can fail that, or change its result.
	maxScanAttemptCount = 3
	// maxSnapshotAttemptCount limits the rounds in a row in which a server has taken no snapshot.
	maxSnapshotAttemptCount = 30
	roundRetryDelay         = 500 * time.Millisecond
)

// comparison is one run of CompareReplicas.
type comparison struct {
	*Engine
	standbys      engine.StandbyDialers
	result        api.Verification
	attemptCounts map[digest.Table]int
}

// round has the results of the primary under the name "".
type round struct {
	position domain.Position
	results  map[string][]scanResult
}

// CompareReplicas implements engine.Verifier. It compares every row of the users' tables, and the definitions of their columns and indexes.
func (e *Engine) CompareReplicas(ctx context.Context, standbys engine.StandbyDialers, reportProgress func(api.Verification)) (api.Verification, error) {
	running, err := e.getReadyServer()
	if err != nil {
		return api.Verification{}, err
	}
	tables, err := digest.ListTables(ctx, running.admin)
	if err != nil {
		return api.Verification{}, err
	}
	return e.compareTables(ctx, running, standbys, tables, reportProgress)
}

func (e *Engine) compareTables(ctx context.Context, running *server, standbys engine.StandbyDialers, pending []digest.Table,
	reportProgress func(api.Verification),
) (_ api.Verification, err error) {
	c := comparison{Engine: e, standbys: standbys, attemptCounts: map[digest.Table]int{}}
	c.result.Replicas = slices.Sorted(maps.Keys(standbys))
	for failureCount := 0; err == nil && len(pending) > 0; {
		tables := selectRound(pending)
		completed, roundErr := c.runRound(ctx, running, tables, failureCount)
		if roundErr != nil {
			if failureCount++; failureCount == maxSnapshotAttemptCount || e.capture.Load() == nil {
				return c.result, roundErr
			}
			err = clock.Sleep(ctx, roundRetryDelay)
			continue
		}
		repeated := c.judgeRound(tables, completed)
		failureCount, pending = 0, slices.Concat(pending[len(tables):], repeated)
		if reportProgress(c.result); len(repeated) > 0 {
			err = clock.Sleep(ctx, roundRetryDelay)
		}
	}
	return c.result, err
}

func selectRound(pending []digest.Table) []digest.Table {
	count, size := 1, pending[0].Size
	for ; count < min(len(pending), maxRoundTableCount) && size+pending[count].Size <= maxRoundSize; count++ {
		size += pending[count].Size
	}
	return pending[:count]
}

func (c *comparison) runRound(ctx context.Context, running *server, tables []digest.Table, failureCount int) (round, error) {
	primary := c.capture.Load()
	if primary == nil {
		return round{}, errNotPrimary
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var scans, pauses sync.WaitGroup
	defer scans.Wait()
	defer cancel(nil)
	defer context.AfterFunc(primary.ctx, func() { cancel(errNotPrimary) })()
	snapshot, err := digest.Connect(ctx, running.openPool(), c.Budget)
	if err != nil {
		return round{}, err
	}
	defer snapshot.Close()
	var mutex sync.Mutex
	completed, request, isTaken := round{results: map[string][]scanResult{}}, scanRequest{Tables: tables}, make(chan struct{})
	storeResults := func(name string, results []scanResult) {
		mutex.Lock()
		defer mutex.Unlock()
		completed.results[name] = results
	}
	for name, dial := range c.standbys {
		pauses.Add(1)
		scans.Go(func() {
			reportPause := sync.OnceFunc(pauses.Done)
			defer reportPause()
			results, err := scanStandby(ctx, dial, reportPause, isTaken, &request)
			if err != nil {
				cancel(fmt.Errorf("the standby on %s has not taken part: %w", name, err))
			}
			storeResults(name, results)
		})
	}
	if pauses.Wait(); ctx.Err() != nil {
		return round{}, context.Cause(ctx)
	}
	if request.GTIDs, completed.position, err = primary.beginSnapshot(ctx, running, snapshot, failureCount); err != nil {
		return round{}, fmt.Errorf("take the primary's snapshot: %w", err)
	}
	close(isTaken)
	storeResults("", scanTables(ctx, snapshot, tables))
	scans.Wait()
	return completed, context.Cause(ctx)
}

// scanStandby calls reportPause once the standby has stopped its applier. It reads request once isTaken is closed.
func scanStandby(ctx context.Context, dial func(context.Context) (net.Conn, error), reportPause func(), isTaken <-chan struct{}, request *scanRequest) (results []scanResult, err error) {
	connection, err := dial(ctx)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	err = errors.Join(connection.SetReadDeadline(time.Now().Add(applierPauseTimeout/2)), link.WriteFrame(connection, struct{}{}), link.ReadFrame(connection, new(struct{})))
	if err != nil {
		return nil, err
	}
	reportPause()
	select {
	case <-isTaken:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if err := errors.Join(connection.SetReadDeadline(time.Time{}), link.WriteFrame(connection, request)); err != nil {
		return nil, err
	}
	err = link.ReadFrame(connection, &results)
	return results, err
}

// judgeRound adds the tables that have a final outcome to the result, and returns the others.
func (c *comparison) judgeRound(tables []digest.Table, completed round) (repeated []digest.Table) {
	for index, table := range tables {
		differences, failures, isScanned := completed.compareTable(index, table)
		if len(differences)+len(failures) > 0 {
			c.attemptCounts[table]++
		}
		if !isScanned && len(failures) == 0 || len(differences)+len(failures) > 0 && c.attemptCounts[table] < maxScanAttemptCount {
			repeated = append(repeated, table)
			continue
		}
		c.result.Differences, c.result.Skipped = append(c.result.Differences, differences...), append(c.result.Skipped, failures...)
		if len(failures) > 0 || table.IsDefinition() || completed.results[""][index].IsMissing {
			continue
		}
		c.result.TableCount, c.result.RowCount = c.result.TableCount+1, c.result.RowCount+completed.results[""][index].RowCount
		if !slices.ContainsFunc(c.result.Databases, func(database api.VerifiedDatabase) bool { return database.Name == table.Schema }) {
			c.result.Databases = append(c.result.Databases, api.VerifiedDatabase{Name: table.Schema, Position: completed.position, HasNoIndexCheck: true})
		}
	}
	return repeated
}

// compareTable reports whether every server has reached the table at index.
func (r round) compareTable(index int, table digest.Table) (differences, failures []api.TableFinding, isScanned bool) {
	isScanned = true
	for _, name := range slices.Sorted(maps.Keys(r.results)) {
		finding, results, expected := api.TableFinding{Database: table.Schema, Table: table.Name, Replica: name}, r.results[name], r.results[""]
		switch {
		case index >= len(results):
			isScanned = false
		case results[index].Error != "" && name == "":
			finding.Detail = results[index].Error
			failures = append(failures, finding)
		case results[index].Error != "":
			finding.Detail = "on " + name + ": " + results[index].Error
			failures = append(failures, finding)
		case index < len(expected) && expected[index].Error == "" && results[index] != expected[index]:
			finding.Detail = fmt.Sprintf("it has %s, and the primary %s", results[index].describe(), expected[index].describe())
			differences = append(differences, finding)
		}
	}
	return differences, failures, isScanned
}

func (r scanResult) describe() string {
	if r.IsMissing {
		return "no such table"
	}
	return fmt.Sprintf("%d rows with the digest %016x", r.RowCount, r.Sum[0])
}
