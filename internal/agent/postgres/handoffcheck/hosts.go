package handoffcheck

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/domain/preflight"
)

// hostPair is the primary's host and that of a replica which lacks something of it.
type hostPair struct{ source, replica preflight.Host }

func (p hostPair) compareHosts(agent string, usage preflight.Usage) []domain.Finding {
	return preflight.CheckReplica(preflight.Profile{Host: p.source, Usage: &usage}, preflight.Profile{Host: p.replica}, agent)
}

// hostWatch finds the first use of something that a replica's host lacks. The WAL names the databases whose catalogs have changed.
type hostWatch struct {
	// differingHosts is keyed by the name of the agent.
	differingHosts map[string]hostPair
	// scannedLSN is where the next record begins.
	scannedLSN          domain.LSN
	changedDatabaseOIDs []uint32
	// heldDatabaseOIDs are those since the last StageOpen. A commit among them need not have been visible at StageDrained.
	heldDatabaseOIDs []uint32
}

// WatchHost makes the Recheck block once the data uses something of the host source that replica, the host of agent, lacks.
// A host that lacks nothing costs no query.
func (r *Recheck) WatchHost(agent string, source, replica preflight.Host) {
	pair := hostPair{source, replica}
	maxUsage := preflight.Usage{Locales: source.Locales, CollationLocales: source.Locales, UsesICU: true, Files: source.Files}
	if preflight.JoinBlocking(preflight.ApplyWaivers(pair.compareHosts(agent, maxUsage), r.checker.ListWaivers())) == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hosts.differingHosts[agent] = pair
}

func (w *hostWatch) startScan(ctx context.Context, c *Checker) error {
	w.differingHosts = map[string]hostPair{}
	return c.Pool.QueryRow(ctx, "SELECT (pg_current_wal_insert_lsn() - '0/0')::int8").Scan(&w.scannedLSN)
}

// scanLog reports whether it has read all records before endLSN. It cannot once the server has removed one.
func (w *hostWatch) scanLog(ctx context.Context, c *Checker, endLSN domain.LSN) (isComplete bool, err error) {
	timeline, _, historyErr := pgdata.ReadNewestHistory(c.WALDirectory)
	log, err := c.OpenLog()
	if err := errors.Join(historyErr, err); err != nil {
		return false, err
	}
	reader := log.NewReader(timeline)
	defer reader.Close()
	for record := range reader.ReadRecords(w.scannedLSN, pgdata.NoLimit) {
		if oid := reader.ReadChangedDatabase(record); oid != 0 {
			w.changedDatabaseOIDs, w.heldDatabaseOIDs = addOID(w.changedDatabaseOIDs, oid), addOID(w.heldDatabaseOIDs, oid)
		}
		if w.scannedLSN = record.End; w.scannedLSN >= endLSN || ctx.Err() != nil {
			break
		}
	}
	return w.scannedLSN >= endLSN, ctx.Err()
}

func addOID(oids []uint32, oid uint32) []uint32 {
	if slices.Contains(oids, oid) {
		return oids
	}
	return append(oids, oid)
}

// listFindings only scans the log at StageOpen, which leaves little of it for the hold. At StageSealed the server answers no query.
func (w *hostWatch) listFindings(ctx context.Context, c *Checker, stage CheckStage) ([]domain.Finding, error) {
	if stage == StageSealed || len(w.differingHosts) == 0 {
		return nil, nil
	}
	var flushedLSN domain.LSN
	if err := c.Pool.QueryRow(ctx, "SELECT (pg_current_wal_flush_lsn() - '0/0')::int8").Scan(&flushedLSN); err != nil {
		return nil, err
	}
	isComplete, err := w.scanLog(ctx, c, flushedLSN)
	if err != nil || stage == StageOpen {
		w.heldDatabaseOIDs = nil
		return nil, err
	}
	return w.compareUsage(ctx, c.ReadHostUsage, w.changedDatabaseOIDs, isComplete)
}

// UsageReader is Checker.ReadHostUsage. It returns nil if its replica is of a release that cannot tell.
type UsageReader func(ctx context.Context, databaseOIDs []uint32) (*preflight.Usage, error)

// compareUsage reads the databases with databaseOIDs, or all of them unless isComplete.
func (w *hostWatch) compareUsage(ctx context.Context, readUsage UsageReader, databaseOIDs []uint32, isComplete bool) (findings []domain.Finding, err error) {
	if !isComplete {
		databaseOIDs = nil
	} else if len(databaseOIDs) == 0 {
		return nil, nil
	}
	usage, err := readUsage(ctx, databaseOIDs)
	if err != nil {
		return nil, fmt.Errorf("list the extensions and collations in use: %w", err)
	} else if usage == nil {
		return nil, nil
	}
	for _, agent := range slices.Sorted(maps.Keys(w.differingHosts)) {
		findings = append(findings, w.differingHosts[agent].compareHosts(agent, *usage)...)
	}
	return findings, nil
}

// ReadHostUsage returns what the databases with databaseOIDs, or all if that is nil, need of a host.
func (c *Checker) ReadHostUsage(ctx context.Context, databaseOIDs []uint32) (*preflight.Usage, error) {
	usage := &preflight.Usage{}
	return usage, c.readCatalogs(ctx, usage, databaseOIDs)
}

// FindSealedHostBlocker covers the commits of direct clients and background workers, which the drain does not hold.
// readUsage asks a standby that has replayed sealedLSN. It is called only if a catalog has changed during the hold.
func (r *Recheck) FindSealedHostBlocker(ctx context.Context, sealedLSN domain.LSN, readUsage UsageReader) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.hosts.differingHosts) == 0 {
		return nil
	}
	isComplete, err := r.hosts.scanLog(ctx, r.checker, sealedLSN)
	if err != nil {
		return err
	}
	findings, err := r.hosts.compareUsage(ctx, readUsage, r.hosts.heldDatabaseOIDs, isComplete)
	return errors.Join(err, preflight.JoinBlocking(preflight.ApplyWaivers(findings, r.checker.ListWaivers())))
}
