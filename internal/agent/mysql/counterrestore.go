package mysql

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"

	"siteshift.example/siteshift/internal/agent/mysql/statement"
)

// Clients wait while a promotion raises the counters. ALTER TABLE takes several flushes for each table, and an insert that is rolled back takes none.

// restoreWorkerCount leaves one connection of the pool to the pings.
const restoreWorkerCount = adminConnectionCount - 1

// restoreCounters only raises counters. expected maps a table to its counter.
func (s *server) restoreCounters(ctx context.Context, expected map[string]string) error {
	tables := slices.Sorted(maps.Keys(expected))
	var workers sync.WaitGroup
	var results [restoreWorkerCount]error
	for index := range results {
		part := tables[index*len(tables)/len(results) : (index+1)*len(tables)/len(results)]
		workers.Go(func() { results[index] = s.raiseCounters(ctx, part, expected) })
	}
	workers.Wait()
	return errors.Join(results[:]...)
}

func (s *server) raiseCounters(ctx context.Context, tables []string, expected map[string]string) error {
	tables, err := s.selectLowCounters(ctx, tables, expected)
	if err != nil || len(tables) == 0 {
		return err
	}
	if err := errors.Join(s.allowAdminWrites(ctx), s.insertAndRollBack(ctx, tables, expected)); err != nil {
		return err
	}
	tables, err = s.selectLowCounters(ctx, tables, expected)
	var statements []string
	for _, table := range tables {
		statements = append(statements, fmt.Sprintf("ALTER TABLE %s AUTO_INCREMENT = %s, ALGORITHM = INPLACE", table, expected[table]))
	}
	return errors.Join(err, s.runUnlogged(ctx, statements...))
}

// selectLowCounters returns those of tables that exist, and whose counter is below that in expected. An unused counter is 1.
func (s *server) selectLowCounters(ctx context.Context, tables []string, expected map[string]string) (selected []string, err error) {
	counters, err := readCounters(ctx, s.admin, tables)
	for table, text := range counters {
		actual, actualErr := strconv.ParseUint(text, 10, 64)
		if counter, _ := strconv.ParseUint(expected[table], 10, 64); actualErr == nil && counter > max(actual, 1) {
			selected = append(selected, table)
		}
	}
	return selected, err
}

// insertAndRollBack skips a table with a trigger, and one that refuses a row of defaults.
func (s *server) insertAndRollBack(ctx context.Context, tables []string, expected map[string]string) error {
	columns, err := readTableValues(ctx, s.admin, tables, `COLUMN_NAME FROM information_schema.COLUMNS JOIN information_schema.TABLES USING (TABLE_SCHEMA, TABLE_NAME)
		WHERE EXTRA LIKE '%auto_increment%' AND ENGINE = 'InnoDB' AND`)
	if err != nil {
		return err
	}
	triggers, err := readPairs(ctx, s.admin, "SELECT "+qualifyColumns("EVENT_OBJECT_SCHEMA", "EVENT_OBJECT_TABLE")+", 1 FROM information_schema.TRIGGERS WHERE EVENT_MANIPULATION = 'INSERT'")
	if err != nil {
		return err
	}
	scratch, err := s.openScratchSession(ctx)
	if err != nil {
		return err
	}
	defer scratch.discard()
	if err := scratch.runStatements(ctx, "SET autocommit = 0, completion_type = NO_CHAIN, foreign_key_checks = 0, auto_increment_increment = 1, auto_increment_offset = 1, innodb_lock_wait_timeout = 1"); err != nil {
		return err
	}
	for table, column := range columns {
		if column == "" || triggers[table] != "" {
			continue
		}
		// With SELECT, even a duplicate in another unique key raises the counter.
		text := fmt.Sprintf("INSERT IGNORE INTO %s (%s) SELECT %s - 1", table, statement.QuoteName(column), expected[table])
		if _, err := scratch.ExecContext(ctx, text); err != nil && !isServerError(err) {
			return err
		}
	}
	return scratch.runStatements(ctx, "ROLLBACK")
}
