package mysql

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/agent/mysql/binlog"
	"siteshift.example/siteshift/internal/agent/mysql/statement"
	"siteshift.example/siteshift/internal/agent/mysql/txlog"
)

// A standby evaluates generated columns, functional indexes and checks again for each row, in the time zone of the last event that had
// one. A BEGIN has it only if the first statement has used it. So before any other statement on a table whose expressions may depend on
// the zone, the capture logs an event with that of the committing session. No event has block_encryption_mode, so a write that
// depends on a session's own value is left to the comparison.

const (
	// zoneStatement has no effect, and is valid in each transaction.
	zoneStatement = "SAVEPOINT siteshift_time_zone"
	// variableUseQuery has no row for a missing table.
	variableUseQuery = `SELECT '', CONCAT_WS(' ', IF(MAX(expression <> '') AND MAX(is_timestamp OR LOCATE('unix', expression)), '` + zoneName + `', NULL),
			IF(MAX(LOCATE('aes_', expression)), '` + encryptionModeName + `', NULL)) FROM (
		SELECT GENERATION_EXPRESSION expression, DATA_TYPE = 'timestamp' is_timestamp FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = ? AND TABLE_NAME = ?
		UNION ALL SELECT EXPRESSION, FALSE FROM information_schema.STATISTICS WHERE TABLE_SCHEMA = ? AND TABLE_NAME = ?
		UNION ALL SELECT CHECK_CLAUSE, FALSE FROM information_schema.TABLE_CONSTRAINTS JOIN information_schema.CHECK_CONSTRAINTS
			USING (CONSTRAINT_SCHEMA, CONSTRAINT_NAME) WHERE TABLE_SCHEMA = ? AND TABLE_NAME = ?) parts HAVING COUNT(*) > 0`

	zoneName, encryptionModeName = "time_zone", "block_encryption_mode"
)

// zoneWriter appends the events of one transaction that follow its head.
type zoneWriter struct {
	*capture
	pool *sql.DB
	// begin is the first statement of the transaction, while a standby lacks its time zone.
	begin binlog.Event
	// preamble has the events that precede the rows of the current statement. No other statement may separate them from those.
	preamble []binlog.Event
	// connectionID is that of the session. needsEncryptionCheck is set until its mode has been read, except for an annotated schema change.
	connectionID         uint32
	needsEncryptionCheck bool
	// readErr is the first failure of a read. Its cause, such as an account statement, can last until this transaction is acknowledged.
	readErr error
}

func (w *zoneWriter) readValues(read func(context.Context, *sql.DB) (map[string]string, error)) (values map[string]string) {
	if w.readErr == nil {
		if values, w.readErr = w.readUnlessLocked(w.pool, read); w.readErr != nil {
			slog.Warn("cannot read the variables of a transaction; its tables will be compared", "server", w.server.Address, "error", w.readErr)
			return nil
		}
	}
	return values
}

// observeStatement takes each event. The server accepts no savepoint in the transaction of CREATE TABLE ... SELECT.
func (w *zoneWriter) observeStatement(event binlog.Event) {
	query, isQuery := event.DecodeQuery()
	switch {
	case !isQuery && !event.IsBegin():
		return
	case event.IsBegin() || strings.HasPrefix(query.Text, "XA START"):
		w.begin, w.connectionID, w.needsEncryptionCheck = event, event.GetConnectionID(), true
	case strings.HasPrefix(query.Text, "CREATE"):
		w.begin, w.needsEncryptionCheck = nil, false
	}
	if event.HasTimeZone() {
		w.begin = nil
	}
}

func (w *zoneWriter) appendEvent(event binlog.Event, isLast bool) (err error) {
	if w.needsEncryptionCheck && w.usesVariable(event, encryptionModeName) {
		w.checkEncryptionMode()
	}
	if w.begin != nil && event.PrecedesRows() && !isLast {
		w.preamble = append(w.preamble, event)
		return nil
	}
	if slices.ContainsFunc(w.preamble, func(held binlog.Event) bool { return w.usesVariable(held, zoneName) }) {
		err = w.appendZone()
	}
	for _, held := range w.preamble {
		if w.readErr != nil && w.usesVariable(held, zoneName) {
			schema, table := binlog.SplitTableKey(held.GetTableKey())
			w.uncertainTables.Store(statement.Name{Schema: schema, Object: table}.String(), true)
		}
		err = errors.Join(err, w.log.Append(txlog.KindEvent, false, held))
	}
	w.preamble = w.preamble[:0]
	w.observeStatement(event)
	return errors.Join(err, w.log.Append(txlog.KindEvent, isLast && err == nil, event))
}

// usesVariable reports whether event is the map of a table whose expressions may depend on the variable name. After a failure to find
// out, that holds only for the time zone. The transaction keeps the definitions of its tables from changing.
func (w *zoneWriter) usesVariable(event binlog.Event, name string) bool {
	key := event.GetTableKey()
	names, isKnown := w.variableUses[string(key)]
	if key != nil && !isKnown {
		schema, table := binlog.SplitTableKey(key)
		found := w.readValues(func(ctx context.Context, pool *sql.DB) (map[string]string, error) {
			return readPairs(ctx, pool, variableUseQuery, schema, table, schema, table, schema, table)
		})
		if w.readErr != nil {
			return name == zoneName
		}
		if names, isKnown = found[""]; isKnown {
			w.variableUses[string(key)] = names
		}
	}
	return strings.Contains(names, name)
}

// readVariable reads the session while that waits for its acknowledgement. It returns "" after a failure.
func (w *zoneWriter) readVariable(name string) string {
	condition := fmt.Sprintf("PROCESSLIST_ID = %d", w.connectionID)
	return w.readValues(func(ctx context.Context, pool *sql.DB) (map[string]string, error) {
		values, err := readThreadVariables(ctx, pool, condition, []string{name})
		if err == nil && len(values) == 0 { // The session has not waited, as during an adoption.
			err = selectGlobals(ctx, pool, []string{name}, values)
		}
		return values, err
	})[name]
}

func (w *zoneWriter) appendZone() error {
	zone := w.readVariable(zoneName)
	if zone == "" {
		return w.ctx.Err()
	}
	event := w.begin.WithTimeZone(zone, zoneStatement)
	w.begin = nil
	return w.log.Append(txlog.KindEvent, false, event)
}

// checkEncryptionMode requests a comparison unless the session has the standbys' value. SET GLOBAL reaches them only at a promotion.
func (w *zoneWriter) checkEncryptionMode() {
	w.needsEncryptionCheck = false
	isDefault := w.readVariable(encryptionModeName) == w.server.Defaults[encryptionModeName] && w.log.GetProperties()[globalPrefix+encryptionModeName] == ""
	if !isDefault && !w.needsComparison.Swap(true) {
		slog.Warn("a table's expression has used another "+encryptionModeName+" than the standbys', so they will be compared; put it under the resource's settings",
			"server", w.server.Address, "connection_id", w.connectionID)
	}
}
