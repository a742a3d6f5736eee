// Package digest reads tables in a snapshot, and reduces each to a value that does not depend on the order of its rows.
package digest

import (
	"context"
	"crypto/sha256"
	"database/sql"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/agent/budget"
	"siteshift.example/siteshift/internal/agent/mysql/statement"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	lockPollInterval = 50 * time.Millisecond
	// paceSize is the number of bytes between two waits for the budget.
	paceSize          = 256 << 10
	userSchemaFilter  = "TABLE_SCHEMA NOT IN ('mysql', 'information_schema', 'performance_schema', 'sys')"
	definitionsSchema = "information_schema"
)

// ErrYielded ends a scan whose metadata lock another statement waits for. Every later statement on the table would wait behind that one.
var ErrYielded = errors.New("the scan has yielded to a statement that changes the table")

// definitionColumns has the columns of each view of definitionsSchema that are equal on every replica.
var definitionColumns = map[string]string{
	"COLUMNS":    "TABLE_SCHEMA, TABLE_NAME, COLUMN_NAME, ORDINAL_POSITION, COLUMN_TYPE, COLLATION_NAME, IS_NULLABLE",
	"STATISTICS": "TABLE_SCHEMA, TABLE_NAME, INDEX_NAME, SEQ_IN_INDEX, COLUMN_NAME, NON_UNIQUE",
}

// catalogQueries select the other definitions that are equal on every replica. Each agent has an account of its own.
var catalogQueries = map[string]string{
	"ROUTINES":          "SELECT ROUTINE_SCHEMA, ROUTINE_NAME, ROUTINE_DEFINITION FROM information_schema.ROUTINES WHERE ROUTINE_SCHEMA <> 'sys'",
	"TRIGGERS":          "SELECT TRIGGER_SCHEMA, TRIGGER_NAME, ACTION_STATEMENT FROM information_schema.TRIGGERS WHERE TRIGGER_SCHEMA <> 'sys'",
	"SCHEMATA":          "SELECT SCHEMA_NAME FROM information_schema.SCHEMATA",
	"USER_PRIVILEGES":   "SELECT GRANTEE, PRIVILEGE_TYPE FROM information_schema.USER_PRIVILEGES WHERE GRANTEE NOT LIKE '_siteshift_agent_@%'",
	"SCHEMA_PRIVILEGES": "SELECT GRANTEE, TABLE_SCHEMA, PRIVILEGE_TYPE FROM information_schema.SCHEMA_PRIVILEGES",
	"TABLE_PRIVILEGES":  "SELECT GRANTEE, TABLE_SCHEMA, TABLE_NAME, PRIVILEGE_TYPE FROM information_schema.TABLE_PRIVILEGES",
	"USER_ATTRIBUTES":   "SELECT User, Host, plugin, authentication_string, account_locked FROM mysql.user WHERE User <> 'siteshift_agent'",
}

// ListCatalogs returns the definitions of the schemas, the stored programs and the accounts.
func ListCatalogs() (tables []Table) {
	for _, name := range slices.Sorted(maps.Keys(catalogQueries)) {
		tables = append(tables, Table{Schema: definitionsSchema, Name: name})
	}
	return tables
}

// Table names a table.
type Table struct {
	Schema string `json:"schema"`
	Name   string `json:"name"`
	// Size is the server's estimate in bytes.
	Size int64 `json:"-"`
}

// IsDefinition reports whether t stands for the definitions of all tables' columns or indexes.
func (t Table) IsDefinition() bool { return t.Schema == definitionsSchema }

// Digest summarizes the rows of a table.
type Digest struct {
	RowCount int64     `json:"row_count"`
	Sum      [2]uint64 `json:"sum"`
}

// ListTables returns the users' tables, and their definitions.
func ListTables(ctx context.Context, pool *sql.DB) ([]Table, error) {
	tables := []Table{{Schema: definitionsSchema, Name: "COLUMNS"}, {Schema: definitionsSchema, Name: "STATISTICS"}}
	rows, err := pool.QueryContext(ctx, "SELECT TABLE_SCHEMA, TABLE_NAME, COALESCE(DATA_LENGTH, 0) FROM information_schema.TABLES "+
		"WHERE TABLE_TYPE = 'BASE TABLE' AND "+userSchemaFilter+" ORDER BY 1, 2")
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		var table Table
		if err := rows.Scan(&table.Schema, &table.Name, &table.Size); err != nil {
			return nil, err
		}
		tables = append(tables, table)
	}
	return tables, rows.Err()
}

// Snapshot is a connection that reads one state of a server.
type Snapshot struct {
	pool       *sql.DB
	connection *sql.Conn
	budget     *budget.Budget
}

// Connect takes a pool of its own, which Close closes.
func Connect(ctx context.Context, pool *sql.DB, pace *budget.Budget) (*Snapshot, error) {
	connection, err := pool.Conn(ctx)
	if err != nil {
		return nil, errors.Join(err, pool.Close())
	}
	s := &Snapshot{pool: pool, connection: connection, budget: pace}
	if _, err = connection.ExecContext(ctx, "SET time_zone = '+00:00', transaction_isolation = 'REPEATABLE-READ', net_write_timeout = 3600"); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Begin fixes the state that the later scans read.
func (s *Snapshot) Begin(ctx context.Context) error {
	_, err := s.connection.ExecContext(ctx, "START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY")
	return err
}

// Close ends the snapshot.
func (s *Snapshot) Close() { _, _ = s.connection.Close(), s.pool.Close() }

// ScanTable returns sql.ErrNoRows for a missing table. After any other error, the snapshot may have ended.
func (s *Snapshot) ScanTable(ctx context.Context, table Table) (result Digest, err error) {
	query, err := s.buildQuery(ctx, table)
	if err != nil {
		return result, err
	}
	// The rollback to a savepoint releases the metadata lock.
	if _, err := s.connection.ExecContext(ctx, "SAVEPOINT scan"); err != nil {
		return result, err
	}
	scanning, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel(nil)
	watcher.Go(func() { cancel(s.awaitLockWaiter(scanning, table)) })
	if result, err = s.scanRows(scanning, query); err != nil {
		return result, errors.Join(context.Cause(scanning), err)
	}
	_, err = s.connection.ExecContext(ctx, "ROLLBACK TO SAVEPOINT scan")
	return result, err
}

// buildQuery names the columns, since * omits the invisible ones. A virtual column is computed from the others.
func (s *Snapshot) buildQuery(ctx context.Context, table Table) (string, error) {
	source := " FROM " + statement.Name{Schema: table.Schema, Object: table.Name}.String()
	if query := catalogQueries[table.Name]; table.IsDefinition() && query != "" {
		return query, nil
	}
	if table.IsDefinition() {
		return "SELECT " + definitionColumns[table.Name] + source + " WHERE " + userSchemaFilter, nil
	}
	rows, err := s.connection.QueryContext(ctx, "SELECT COLUMN_NAME FROM information_schema.COLUMNS "+
		"WHERE TABLE_SCHEMA = ? AND TABLE_NAME = ? AND EXTRA NOT LIKE '%VIRTUAL GENERATED%' ORDER BY ORDINAL_POSITION", table.Schema, table.Name)
	if err != nil {
		return "", err
	}
	defer rows.Close()
	var columns []string
	for rows.Next() {
		var name string
		if err := rows.Scan(&name); err != nil {
			return "", err
		}
		columns = append(columns, statement.QuoteName(name))
	}
	if rows.Err() == nil && len(columns) == 0 {
		return "", sql.ErrNoRows
	}
	return "SELECT " + strings.Join(columns, ", ") + source, rows.Err()
}

func (s *Snapshot) awaitLockWaiter(ctx context.Context, table Table) error {
	for clock.Sleep(ctx, lockPollInterval) == nil {
		var hasWaiter bool
		err := s.pool.QueryRowContext(ctx, "SELECT EXISTS (SELECT 1 FROM performance_schema.metadata_locks "+
			"WHERE LOCK_STATUS = 'PENDING' AND OBJECT_SCHEMA = ? AND OBJECT_NAME = ?)", table.Schema, table.Name).Scan(&hasWaiter)
		if err != nil {
			return fmt.Errorf("watch the metadata locks: %w", err)
		}
		if hasWaiter {
			return ErrYielded
		}
	}
	return nil
}

// scanRows uses a prepared statement, whose protocol sends a FLOAT exactly.
func (s *Snapshot) scanRows(ctx context.Context, query string) (result Digest, err error) {
	// Each value keeps its own character set.
	if _, err := s.connection.ExecContext(ctx, "SET character_set_results = NULL"); err != nil {
		return result, err
	}
	statement, err := s.connection.PrepareContext(ctx, query)
	if err != nil {
		return result, err
	}
	defer statement.Close()
	rows, err := statement.QueryContext(ctx)
	if err != nil {
		return result, err
	}
	defer rows.Close()
	names, _ := rows.Columns() // Only closed rows have none.
	values, pointers := make([]sql.Null[sql.RawBytes], len(names)), make([]any, len(names))
	for index := range values {
		pointers[index] = &values[index]
	}
	var encoded []byte
	for unpacedSize := 0; rows.Next(); result.RowCount++ {
		if err := rows.Scan(pointers...); err != nil {
			return result, err
		}
		encoded = encodeRow(encoded[:0], values)
		hash := sha256.Sum256(encoded)
		result.Sum[0] += binary.LittleEndian.Uint64(hash[:])
		result.Sum[1] += binary.LittleEndian.Uint64(hash[8:])
		for unpacedSize += len(encoded); unpacedSize >= paceSize; unpacedSize -= paceSize {
			if err := s.budget.WaitForBytes(ctx, paceSize); err != nil {
				return result, err
			}
		}
	}
	return result, rows.Err()
}

func encodeRow(output []byte, values []sql.Null[sql.RawBytes]) []byte {
	for _, value := range values {
		if value.Valid {
			output = append(binary.AppendUvarint(output, uint64(len(value.V))+1), value.V...)
		} else {
			output = append(output, 0)
		}
	}
	return output
}
