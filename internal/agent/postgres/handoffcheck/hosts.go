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

// scanLog reports whether it has read all flushed records. It cannot once the server has removed one.
func (w *hostWatch) scanLog(ctx context.Context, c *Checker) (isComplete bool, err error) {
	var flushedLSN domain.LSN
	queryErr := c.Pool.QueryRow(ctx, "SELECT (pg_current_wal_flush_lsn() - '0/0')::int8").Scan(&flushedLSN)
	timeline, _, historyErr := pgdata.ReadNewestHistory(c.WALDirectory)
	log, err := c.OpenLog()
	if err := errors.Join(queryErr, historyErr, err); err != nil {
		return false, err
	}
	reader := log.NewReader(timeline)
	defer reader.Close()
	for record := range reader.ReadRecords(w.scannedLSN, pgdata.NoLimit) {
		if oid := reader.ReadChangedDatabase(record); oid != 0 && !slices.Contains(w.changedDatabaseOIDs, oid) {
			w.changedDatabaseOIDs = append(w.changedDatabaseOIDs, oid)
		}
		if w.scannedLSN = record.End; w.scannedLSN >= flushedLSN || ctx.Err() != nil {
			break
		}
	}
	return w.scannedLSN >= flushedLSN, ctx.Err()
}

// listFindings only scans the log at StageOpen, which leaves little of it for the hold. At StageSealed the server answers no query.
func (w *hostWatch) listFindings(ctx context.Context, c *Checker, stage CheckStage) (findings []domain.Finding, err error) {
	if stage == StageSealed || len(w.differingHosts) == 0 {
		return nil, nil
	}
	isComplete, err := w.scanLog(ctx, c)
	if err != nil || stage == StageOpen || isComplete && len(w.changedDatabaseOIDs) == 0 {
		return nil, err
	}
	var usage preflight.Usage
	databaseOIDs := w.changedDatabaseOIDs
	if !isComplete {
		databaseOIDs = nil
	}
	if err := c.readCatalogs(ctx, &usage, databaseOIDs); err != nil {
		return nil, fmt.Errorf("list the extensions and collations in use: %w", err)
	}
	for _, agent := range slices.Sorted(maps.Keys(w.differingHosts)) {
		findings = append(findings, w.differingHosts[agent].compareHosts(agent, usage)...)
	}
	return findings, nil
}
