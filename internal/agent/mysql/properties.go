package mysql

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/agent/mysql/txlog"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
)

// The primary's agent logs, as properties, the state that outlives a statement and that the binary log lacks. It reads them every
// second, at a seal, and before a reply or a commit that depends on them. A promotion applies them (restore.go).

// The keys of the properties, or their prefixes.
const (
	// counterPrefix and a table map to its AUTO_INCREMENT counter (counters.go).
	counterPrefix = "counter/"
	// eventPrefix and an event map to its status. The server disables an event before its last run, and does not log that.
	// An applier disables each event that it creates or alters.
	eventPrefix = "event/"
	// globalPrefix and a variable map to a changedGlobal.
	globalPrefix = "global/"
	// objectPrefix and the statement that removes a plugin, a component or a resource group map to the statement that creates it.
	objectPrefix = "object/"
	// procedurePrefix and a procedure map to the variable that it must not change (rewrite.go).
	procedurePrefix = "procedure/"
	// dynamicPrefix and a procedure exist if it can run dynamic SQL.
	dynamicPrefix = "dynamic/"
	// precisionPrefix and a procedure exist if it can change the precision of a division (precision.go).
	precisionPrefix                     = "precision/"
	precisionOnly, precisionOpensTables = "sets", "opens"
	// comparisonPrefix and a table, or no table for all, map to the id of a pending comparison (comparison.go).
	comparisonPrefix = "comparison/"
	// assignmentKey maps to the primary's UUID, and the last time at which any of its sessions has set sql_log_bin.
	assignmentKey = "sql_log_bin"
	// purgedKey maps to the GTIDs that SET GLOBAL gtid_purged has added (purgedgtids.go).
	purgedKey = "gtid_purged"
	// completeKey exists once all the others have been read.
	completeKey = "complete"
)

const (
	propertyInterval = time.Second
	// propertyTimeDivisor limits the reads to a part of the time, on a server with many tables.
	propertyTimeDivisor = 20
	// completeInterval is that of a marker with all properties, for a replica that has been copied or upgraded.
	completeInterval = time.Minute
	// schemaChangeDelay is the time after its capture within which a schema change is expected to have committed.
	schemaChangeDelay = 2 * time.Second
	propertyTimeout   = 10 * time.Second
)

// propertyReader is the state of one capture's reads.
type propertyReader struct {
	// requestCount counts the replies that need a read, and savedCount those of them whose read is saved.
	requestCount, savedCount atomic.Uint64
	// eventDueAt is the Unix time of the next last run of an event.
	eventDueAt atomic.Int64
	// insertCounts has the number of inserts that each table had before its logged counter was read.
	insertCounts atomic.Pointer[map[string]string]

	mutex               sync.Mutex
	readAt, completedAt time.Time
	savepointCount      string
	hasSavepointBodies  bool
}

func (r *propertyReader) getInsertCounts() map[string]string {
	if counts := r.insertCounts.Load(); counts != nil {
		return *counts
	}
	return nil
}

// selectPrefix returns the properties whose keys have prefix, without it.
func selectPrefix(properties txlog.Properties, prefix string) map[string]string {
	selected := map[string]string{}
	for key, value := range properties {
		if name, hasPrefix := strings.CutPrefix(key, prefix); hasPrefix {
			selected[name] = value
		}
	}
	return selected
}

// replacePrefix adds to changes what makes values the only properties with prefix.
func replacePrefix(changes, previous txlog.Properties, prefix string, values map[string]string) {
	for name := range selectPrefix(previous, prefix) {
		changes[prefix+name] = ""
	}
	for name, value := range values {
		changes[prefix+name] = value
	}
}

func (c *capture) watchProperties() {
	for hasFailed := false; c.ctx.Err() == nil; {
		c.server.fillPools(c.ctx)
		startedAt := time.Now()
		_, err := c.updateProperties(c.ctx, false)
		if err != nil && !hasFailed && c.ctx.Err() == nil {
			slog.Warn("cannot read the server's unlogged state", "server", c.server.Address, "error", err)
		}
		hasFailed = err != nil
		_ = clock.Sleep(c.ctx, max(clock.UntilTick(propertyInterval), min(time.Since(startedAt)*propertyTimeDivisor, propertyTimeout))) // The loop checks c.ctx.
	}
}

// updateProperties returns an LSN up to which the log has the server's current properties. After a seal, it appends nothing.
func (c *capture) updateProperties(ctx context.Context, isComplete bool) (domain.LSN, error) {
	r := &c.properties
	r.mutex.Lock()
	defer r.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, propertyTimeout)
	defer cancel()
	startedAt, previous, changes := time.Now(), c.log.GetProperties(), txlog.Properties{completeKey: "true"}
	isDue := startedAt.Sub(r.completedAt) >= completeInterval
	hasNewSchema := isDue || time.Unix(0, c.schemaChangedAt.Load()).Add(schemaChangeDelay).After(r.readAt)
	insertCounts, err := c.readChangedCounters(ctx, hasNewSchema, previous, changes)
	err = errors.Join(err, c.readGlobals(ctx, previous, changes), c.readObjects(ctx, previous, changes), c.readEvents(ctx, c.server.admin, previous, changes))
	if hasNewSchema {
		err = errors.Join(err, c.readProcedures(ctx, previous, changes))
	}
	if err = errors.Join(err, c.readPurgedGTIDs(ctx, previous, changes), c.readSavepointCount(ctx), c.repairDivisions(ctx, changes)); err != nil {
		delete(changes, completeKey)
	} else if r.readAt = startedAt; isDue {
		r.completedAt = startedAt
	}
	lsn, hasConflict, appendErr := c.saveProperties(previous, changes, err == nil && (isComplete || isDue))
	if err = errors.Join(err, appendErr); err == nil && !hasConflict {
		r.insertCounts.Store(&insertCounts)
	}
	return lsn, err
}

// saveProperties omits each change whose key no longer has the value in previous. The capture may have read a later one.
func (c *capture) saveProperties(previous, changes txlog.Properties, isComplete bool) (lsn domain.LSN, hasConflict bool, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if err := c.checkAppendable(); err != nil || c.isSealed {
		return c.log.GetAppendedLSN(), c.isSealed, err
	}
	current, count := c.log.GetProperties(), len(changes)
	maps.DeleteFunc(changes, func(key, _ string) bool { return current[key] != previous[key] })
	hasConflict = len(changes) < count
	err = c.appendProperties(changes, isComplete)
	return c.log.GetAppendedLSN(), hasConflict, err
}

// appendProperties needs writeMutex, and the end of an entry.
func (c *capture) appendProperties(changes txlog.Properties, isComplete bool) error {
	current := c.log.GetProperties()
	maps.DeleteFunc(changes, func(key, value string) bool { return current[key] == value })
	change := txlog.PropertyChange{Properties: changes}
	if isComplete {
		change = txlog.PropertyChange{Properties: change.Apply(current), IsComplete: true}
	} else if len(changes) == 0 {
		return nil
	}
	return appendChange(c.log, change)
}

func appendChange(log *txlog.Log, change txlog.PropertyChange) error {
	payload, err := json.Marshal(change)
	if err != nil {
		return err
	}
	return errors.Join(log.Append(txlog.KindMarker, true, payload), log.Publish())
}

// awaitProperties returns once the properties are saved that the replies so far depend on.
func (c *capture) awaitProperties(ctx context.Context) error {
	r := &c.properties
	count := r.requestCount.Load()
	if r.savedCount.Load() >= count {
		return nil
	}
	lsn, err := c.updateProperties(ctx, false)
	if err != nil && ctx.Err() == nil && c.ctx.Err() == nil {
		// Otherwise one locked table would fail every session's replies. watchProperties reports the error.
		err = nil
	}
	if err = errors.Join(err, c.awaitMajority(ctx, lsn)); err == nil {
		r.savedCount.Store(count)
	}
	return err
}

func (c *capture) awaitMajority(ctx context.Context, lsn domain.LSN) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	return c.downstreams.WaitForMajority(ctx, lsn)
}

// appendCommitProperties logs what the transactions that the server has begun to send depend on. It needs writeMutex.
func (c *capture) appendCommitProperties(pool *sql.DB) error {
	now := time.Now().Unix()
	hasDueEvent, hasSavepoints := now+1 >= c.properties.eventDueAt.Load(), now < c.savepointsExpireAt.Load()
	if !hasDueEvent && !hasSavepoints {
		return nil
	}
	changes, err := c.readUnlessLocked(pool, func(ctx context.Context, pool *sql.DB) (_ map[string]string, err error) {
		changes := txlog.Properties{}
		if hasDueEvent {
			err = c.readEvents(ctx, pool, c.log.GetProperties(), changes)
		}
		if hasSavepoints {
			err = errors.Join(err, c.readDrawnCounters(ctx, pool, changes))
		}
		return changes, err
	})
	if err != nil && c.ctx.Err() == nil {
		slog.Warn("cannot read the unlogged state of a commit; it is logged within a second", "server", c.server.Address, "error", err)
	}
	return c.appendProperties(changes, false)
}

// quoteColumn returns the SQL expression that puts the value of column in backquotes.
func quoteColumn(column string) string {
	return fmt.Sprintf("CONCAT('`', REPLACE(%s, '`', '``'), '`')", column)
}

// qualifyColumns returns the SQL expression for statement.Name.String.
func qualifyColumns(schemaColumn, nameColumn string) string {
	return "CONCAT(" + quoteColumn(schemaColumn) + ", '.', " + quoteColumn(nameColumn) + ")"
}

// readEvents reads the due time first, so that an event which runs in between stays due.
func (c *capture) readEvents(ctx context.Context, pool *sql.DB, previous, changes txlog.Properties) error {
	var dueAt int64
	err := pool.QueryRowContext(ctx, `SELECT COALESCE(MIN(FLOOR(UNIX_TIMESTAMP(CONVERT_TZ(EXECUTE_AT, TIME_ZONE, @@time_zone)))), 1 << 62)
		FROM information_schema.EVENTS WHERE STATUS = 'ENABLED' AND @@global.event_scheduler = 'ON'`).Scan(&dueAt)
	if err != nil {
		return err
	}
	statuses, err := readPairs(ctx, pool, "SELECT "+qualifyColumns("EVENT_SCHEMA", "EVENT_NAME")+", STATUS FROM information_schema.EVENTS")
	if err != nil {
		return err
	}
	replacePrefix(changes, previous, eventPrefix, statuses)
	// A commit may skip the read only once the log has its result.
	if !maps.Equal(statuses, selectPrefix(previous, eventPrefix)) {
		dueAt = 0
	}
	c.properties.eventDueAt.Store(dueAt)
	return nil
}

// readPlugins omits those that each agent loads by itself.
func readPlugins(ctx context.Context, pool *sql.DB) (txlog.Properties, error) {
	name := quoteColumn("name")
	return readPairs(ctx, pool, "SELECT CONCAT('UNINSTALL PLUGIN ', "+name+"), CONCAT('INSTALL PLUGIN ', "+name+", ' SONAME ', QUOTE(dl)) "+
		"FROM mysql.plugin WHERE dl NOT REGEXP '^(semisync_|mysql_clone)'")
}

// readObjects returns the properties with objectPrefix, without it. A resource group that may use every processor names none, since hosts differ.
func (s *server) readObjects(ctx context.Context) (map[string]string, error) {
	objects, err := readPlugins(ctx, s.admin)
	if err != nil {
		return nil, err
	}
	name := quoteColumn("RESOURCE_GROUP_NAME")
	for _, query := range []string{
		"SELECT CONCAT('UNINSTALL COMPONENT ', QUOTE(component_urn)), CONCAT('INSTALL COMPONENT ', QUOTE(component_urn)) FROM mysql.component",
		`SELECT CONCAT('DROP RESOURCE GROUP ', ` + name + `), CONCAT('CREATE RESOURCE GROUP ', ` + name + `, ' TYPE = ', RESOURCE_GROUP_TYPE,
			COALESCE(CONCAT(' VCPU = ', CONVERT(NULLIF(VCPU_IDS, (SELECT VCPU_IDS FROM information_schema.RESOURCE_GROUPS WHERE RESOURCE_GROUP_NAME = 'USR_default')) USING ascii)), ''),
			' THREAD_PRIORITY = ', THREAD_PRIORITY, IF(RESOURCE_GROUP_ENABLED, ' ENABLE', ' DISABLE'))
			FROM information_schema.RESOURCE_GROUPS WHERE RESOURCE_GROUP_NAME NOT IN ('SYS_default', 'SYS_internal', 'USR_default')`,
	} {
		found, err := readPairs(ctx, s.admin, query)
		if err != nil {
			return nil, err
		}
		maps.Copy(objects, found)
	}
	return objects, nil
}

func (c *capture) readObjects(ctx context.Context, previous, changes txlog.Properties) error {
	objects, err := c.server.readObjects(ctx)
	if err == nil {
		replacePrefix(changes, previous, objectPrefix, objects)
	}
	return err
}
