package mysql

import (
	"errors"

	"siteshift.example/siteshift/internal/agent/mysql/binlog"
)

// A standby finds the rows of a table without a key by one scan for each event, and updates the wrong one if two have the same CRC-32
// (MySQL bug 101828). It deletes the right one. So the capture logs a statement's updates of such a table as a deletion and an
// insertion, in few events. The table keeps the definition that the application has given it.

const (
	// maxBatchSize and maxBatchRowCount bound the memory of the capture and of an applier.
	maxBatchSize, maxBatchRowCount = 32 << 20, 1 << 18
	// maxEqualRowCount applies to one batch. For each deletion, an applier visits all the equal ones of its event.
	maxEqualRowCount = 2048
	// foreignKeyQuery counts the references to a table, which only a real update cascades to, and those that it has.
	foreignKeyQuery = `SELECT 'incoming', COUNT(*) FROM information_schema.REFERENTIAL_CONSTRAINTS WHERE UNIQUE_CONSTRAINT_SCHEMA = ? AND REFERENCED_TABLE_NAME = ?
		UNION ALL SELECT 'outgoing', COUNT(*) FROM information_schema.REFERENTIAL_CONSTRAINTS WHERE CONSTRAINT_SCHEMA = ? AND TABLE_NAME = ?`
)

// keylessWriter takes the events of one transaction before zoneWriter. In a statement that maps a table without a key, each event
// with rows becomes a statement of its own, and so has its own flags.
type keylessWriter struct {
	zoneWriter
	// tables are those of the current statement, and hasKeylessTable is set if one has no key.
	tables          []*mappedTable
	hasKeylessTable bool
	// needsTableMap is set once the log has the end of a statement that the primary's log continues.
	needsTableMap bool
	// needsScan is set once the transaction has updated or deleted a row without a key.
	needsScan bool
}

type mappedTable struct {
	tableTraits
	tableMap binlog.Event
	// format is nil unless the table's changes go into batches.
	format binlog.RowFormat
	batch  rowBatch
}

// rowBatch has either updates or deletions.
type rowBatch struct {
	// first is the event of the first change.
	first             binlog.Event
	rowCount          int
	deleted, inserted []byte
	deletedCounts     map[string]int
	insertedImages    map[string]bool
}

func (w *keylessWriter) appendEvent(event binlog.Event, isLast bool) (err error) {
	if event.GetTableKey() != nil {
		table := &mappedTable{tableMap: event}
		if traits := w.getTableTraits(event); traits.isKeyless {
			if table.tableTraits, w.hasKeylessTable = traits, true; !traits.isReferenced {
				table.format = event.DecodeRowFormat()
			}
		}
		w.tables = append(w.tables, table)
	}
	if !event.HasRows() {
		return w.zoneWriter.appendEvent(event, isLast)
	}
	if w.hasKeylessTable && !isLast {
		err = w.appendRows(event)
	} else {
		err = w.zoneWriter.appendEvent(event, isLast)
	}
	if event.GetRowFlags()&binlog.FlagStatementEnd != 0 {
		for _, table := range w.tables {
			err = errors.Join(err, w.flushBatch(table))
		}
		w.tables, w.hasKeylessTable, w.needsTableMap = nil, false, false
	}
	return err
}

func (w *keylessWriter) appendRows(event binlog.Event) (err error) {
	var changed *mappedTable
	for _, table := range w.tables {
		if table.tableMap.GetTableID() == event.GetTableID() {
			changed = table
		}
	}
	if changed == nil {
		return errors.New("an event has the rows of a table that its statement has not mapped")
	}
	w.needsScan = w.needsScan || changed.isKeyless && event.GetType() != binlog.TypeWriteRows
	changes := changed.format.DecodeChanges(event)
	if changes == nil {
		// The event may depend on an earlier change of its own table, or cascade to one.
		for _, table := range w.tables {
			if table == changed || table.hasForeignKey && event.GetType() != binlog.TypeWriteRows {
				err = errors.Join(err, w.flushBatch(table))
			}
		}
		return errors.Join(err, w.appendStatement(changed, event.WithStatementEnd()))
	}
	for _, change := range changes {
		b := &changed.batch
		isFull := b.rowCount >= maxBatchRowCount || len(b.deleted)+len(b.inserted) >= maxBatchSize || b.deletedCounts[change.Before] >= maxEqualRowCount
		if b.first != nil && (isFull || b.first.GetType() != event.GetType() || b.insertedImages[change.Before]) {
			err = errors.Join(err, w.flushBatch(changed))
		}
		if b.first == nil {
			b.first, b.deletedCounts, b.insertedImages = event, map[string]int{}, map[string]bool{}
		}
		b.rowCount, b.deleted, b.inserted = b.rowCount+1, append(b.deleted, change.Before...), append(b.inserted, change.After...)
		b.deletedCounts[change.Before]++
		b.insertedImages[change.After] = true
	}
	return err
}

// flushBatch skips the checks of foreign keys, which an unchanged value may fail. No other table refers to this one.
func (w *keylessWriter) flushBatch(table *mappedTable) error {
	b := table.batch
	if table.batch = (rowBatch{}); b.first == nil {
		return nil
	}
	flags := b.first.GetRowFlags() | binlog.FlagStatementEnd | binlog.FlagNoForeignKeyChecks
	err := w.appendStatement(table, table.format.EncodeRows(b.first, binlog.TypeDeleteRows, flags, b.deleted))
	if err != nil || len(b.inserted) == 0 {
		return err
	}
	return w.appendStatement(table, table.format.EncodeRows(b.first, binlog.TypeWriteRows, flags, b.inserted))
}

func (w *keylessWriter) appendStatement(table *mappedTable, rows binlog.Event) (err error) {
	if w.needsTableMap {
		err = w.zoneWriter.appendEvent(table.tableMap, false)
	}
	w.needsTableMap = true
	return errors.Join(err, w.zoneWriter.appendEvent(rows, false))
}
