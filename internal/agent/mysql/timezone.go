package mysql

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"siteshift.example/siteshift/internal/agent/mysql/binlog"
	"siteshift.example/siteshift/internal/agent/mysql/txlog"
)

// A standby evaluates generated columns, functional indexes and checks again for each row, in the time zone of the last event that had
// one. A BEGIN has it only if the first statement has used it. So before any other statement on a table whose expressions may depend on
// the zone, the capture logs an event with that of the committing session.

const (
	// zoneStatement has no effect, and is valid in each transaction.
	zoneStatement = "SAVEPOINT siteshift_time_zone"
	// zoneUseQuery has no row for a missing table.
	zoneUseQuery = `SELECT '', MAX(has_expression) AND MAX(uses_zone) FROM (
		SELECT GENERATION_EXPRESSION <> '' has_expression, DATA_TYPE = 'timestamp' OR LOCATE('unix', GENERATION_EXPRESSION) uses_zone
			FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = ? AND TABLE_NAME = ?
		UNION ALL SELECT EXPRESSION IS NOT NULL, LOCATE('unix', EXPRESSION) > 0 FROM information_schema.STATISTICS WHERE TABLE_SCHEMA = ? AND TABLE_NAME = ?
		UNION ALL SELECT TRUE, LOCATE('unix', CHECK_CLAUSE) > 0 FROM information_schema.TABLE_CONSTRAINTS JOIN information_schema.CHECK_CONSTRAINTS
			USING (CONSTRAINT_SCHEMA, CONSTRAINT_NAME) WHERE TABLE_SCHEMA = ? AND TABLE_NAME = ?) parts HAVING COUNT(*) > 0`
)

// zoneWriter appends the events of one transaction that follow its head.
type zoneWriter struct {
	*capture
	pool *sql.DB
	// begin is the first statement of the transaction, while a standby lacks its time zone.
	begin binlog.Event
	// preamble has the events that precede the rows of the current statement. No other statement may separate them from those.
	preamble []binlog.Event
}

// observeStatement takes each event. The server accepts no savepoint in the transaction of CREATE TABLE ... SELECT.
func (w *zoneWriter) observeStatement(event binlog.Event) {
	query, isQuery := event.DecodeQuery()
	switch {
	case !isQuery && !event.IsBegin():
	case event.HasTimeZone():
		w.begin = nil
	case event.IsBegin() || strings.HasPrefix(query.Text, "XA START"):
		w.begin = event
	case strings.HasPrefix(query.Text, "CREATE"):
		w.begin = nil
	}
}

func (w *zoneWriter) appendEvent(event binlog.Event, isLast bool) (err error) {
	if w.begin != nil && event.PrecedesRows() && !isLast {
		w.preamble = append(w.preamble, event)
		return nil
	}
	if w.needsZone() {
		err = w.appendZone()
	}
	for _, held := range w.preamble {
		err = errors.Join(err, w.log.Append(txlog.KindEvent, false, held))
	}
	w.preamble = w.preamble[:0]
	w.observeStatement(event)
	return errors.Join(err, w.log.Append(txlog.KindEvent, isLast && err == nil, event))
}

// needsZone is true after a failure to find out. The transaction keeps the definitions of its tables from changing.
func (w *zoneWriter) needsZone() bool {
	for _, event := range w.preamble {
		key := event.GetTableKey()
		usesZone, isKnown := w.zoneUses[string(key)]
		if key != nil && !isKnown {
			schema, name := binlog.SplitTableKey(key)
			found, err := w.readUnlessLocked(w.pool, func(ctx context.Context, pool *sql.DB) (map[string]string, error) {
				return readPairs(ctx, pool, zoneUseQuery, schema, name, schema, name, schema, name)
			})
			if usesZone = err != nil || found[""] == "1"; len(found) > 0 {
				w.zoneUses[string(key)] = usesZone
			}
		}
		if usesZone {
			return true
		}
	}
	return false
}

// appendZone reads the session while that waits for its acknowledgement.
func (w *zoneWriter) appendZone() error {
	const name = "time_zone"
	begin := w.begin
	w.begin = nil
	values, err := w.readUnlessLocked(w.pool, func(ctx context.Context, pool *sql.DB) (map[string]string, error) {
		values, err := readThreadVariables(ctx, pool, fmt.Sprintf("PROCESSLIST_ID = %d", begin.GetConnectionID()), []string{name})
		if err == nil && len(values) == 0 { // The session has not waited, as during an adoption.
			err = selectGlobals(ctx, pool, []string{name}, values)
		}
		return values, err
	})
	if err != nil {
		slog.Warn("cannot read the time zone of a transaction; the replicas will be compared", "server", w.server.Address, "error", err)
		w.needsComparison.Store(true)
		return w.ctx.Err()
	}
	return w.log.Append(txlog.KindEvent, false, begin.WithTimeZone(values[name], zoneStatement))
}
