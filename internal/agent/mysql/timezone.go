package mysql

import (
	"bufio"
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/agent/mysql/binlog"
	"siteshift.example/siteshift/internal/agent/mysql/session"
	"siteshift.example/siteshift/internal/agent/mysql/statement"
	"siteshift.example/siteshift/internal/agent/mysql/txlog"
)

// A standby evaluates generated columns, functional indexes and checks again for each row, in the time zone of the last event that had
// one. A BEGIN has it only if the first statement has used it. So before any other statement on a table whose expressions may depend on
// the zone, the capture logs an event with that of the committing session. Each marker of the gate (session/markers.go) gets the zone that
// it names. No event has block_encryption_mode, so a write that depends on a session's own value is left to the comparison.

const (
	// zoneStatement has no effect, and is valid in each transaction.
	zoneStatement = "SAVEPOINT siteshift_time_zone"
	// maxTimeZoneCount bounds capture.timeZones.
	maxTimeZoneCount = 100_000

	zoneName, encryptionModeName = "time_zone", "block_encryption_mode"
)

// zoneWriter appends the events of one transaction that follow its head.
type zoneWriter struct {
	*capture
	pool *sql.DB
	// source has the transaction in the binary log's file.
	source *io.SectionReader
	// begin is the last statement of the transaction, while a standby lacks its time zone.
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

// observeStatement takes each event, and returns what to log for it.
func (w *zoneWriter) observeStatement(event binlog.Event) binlog.Event {
	query, isQuery := event.DecodeQuery()
	switch {
	case !isQuery && !event.IsBegin():
		return event
	case event.IsBegin() || strings.HasPrefix(query.Text, "XA START"):
		w.begin, w.connectionID, w.needsEncryptionCheck = event, event.GetConnectionID(), true
	case strings.HasPrefix(query.Text, "CREATE"):
		// The server accepts no savepoint in the transaction of CREATE TABLE ... SELECT.
		if w.begin != nil && !event.HasTimeZone() {
			event = event.WithTimeZone(w.readZone(), query.Text)
		}
		w.needsEncryptionCheck = false
	case strings.HasPrefix(query.Text, "SAVEPOINT"):
		if _, zone := session.ParseMarker(query.Text, query.Mode); zone != "" && !event.HasTimeZone() {
			event = event.WithTimeZone(zone, zoneStatement)
		} else if w.begin != nil {
			w.begin = event
		}
	}
	if event.HasTimeZone() {
		w.begin = nil
	}
	return event
}

func (w *zoneWriter) appendEvent(event binlog.Event, isLast bool) (err error) {
	if w.needsEncryptionCheck && w.getTableTraits(event).usesEncryptionMode {
		w.checkEncryptionMode()
	}
	if event.PrecedesRows() && !isLast {
		w.preamble = append(w.preamble, event)
		return nil
	}
	usesZone := func(held binlog.Event) bool { return w.getTableTraits(held).usesZone }
	if w.begin != nil && slices.ContainsFunc(w.preamble, usesZone) {
		err = w.appendZone()
	}
	for _, held := range w.preamble {
		if w.readErr != nil && usesZone(held) {
			schema, table := binlog.SplitTableKey(held.GetTableKey())
			w.uncertainTables.Store(statement.Name{Schema: schema, Object: table}.String(), true)
		}
		err = errors.Join(err, w.log.Append(txlog.KindEvent, false, held))
	}
	w.preamble = w.preamble[:0]
	return errors.Join(err, w.log.Append(txlog.KindEvent, isLast && err == nil, w.observeStatement(event)))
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

// readZone returns the session's current time zone. After a failure to read that, it returns the last one that is known.
func (w *zoneWriter) readZone() string {
	zone := w.readVariable(zoneName)
	if zone == "" {
		return cmp.Or(w.server.GetTimeZone(w.connectionID), w.timeZones[w.connectionID], w.server.Defaults[zoneName])
	}
	if len(w.timeZones) >= maxTimeZoneCount {
		clear(w.timeZones)
	}
	w.timeZones[w.connectionID] = zone
	return zone
}

// appendZone precedes every marker of the transaction.
func (w *zoneWriter) appendZone() error {
	var zone string
	err := binlog.ScanQueries(bufio.NewReader(w.source), func(query binlog.Query) (isLast bool) {
		zone, _ = session.ParseMarker(query.Text, query.Mode)
		return zone != ""
	})
	if err != nil {
		return err
	}
	if zone == "" {
		zone = w.readZone()
	}
	event := w.begin.WithTimeZone(zone, zoneStatement)
	w.begin = nil
	return errors.Join(w.ctx.Err(), w.log.Append(txlog.KindEvent, false, event))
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
