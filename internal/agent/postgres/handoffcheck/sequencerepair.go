package handoffcheck

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
)

// RepairUnloggedSequences must follow a promotion before any client reads a sequence. PostgreSQL replays a sequence's init
// fork into a buffer only, so a promotion without a later restartpoint resets the sequence to a page of zeros.
func (c *Checker) RepairUnloggedSequences(ctx context.Context) error {
	u := c.newUnloggedInspector(false)
	defer u.closeConnections()
	failures := u.index.UpdatePaths()
	for file := range u.index.Paths {
		path := filepath.Join(c.DataDirectory, file)
		if !isZeroPage(path) {
			continue
		}
		err := u.resolveFile(ctx, file)
		if relation := u.relations[file]; relation != nil && relation.kind == relationKindSequence {
			err = c.resetSequenceFile(ctx, u.connections[getDatabaseOID(file)], relation.oid, path)
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

func isZeroPage(path string) bool {
	if info, err := os.Stat(path); err != nil || info.Size() != pgdata.PageSize {
		return false
	}
	content, _ := os.ReadFile(path)
	return bytes.Equal(content, make([]byte, pgdata.PageSize))
}

// resetSequenceFile writes to path the init fork of a new sequence with the start value of sequence oid. The server
// writes that file at once, with its checksum, and removes it at the rollback.
func (c *Checker) resetSequenceFile(ctx context.Context, connection *pgx.Conn, oid int64, path string) error {
	const statements = `BEGIN; SET LOCAL statement_timeout = 0; SET LOCAL session_replication_role = replica; CREATE SCHEMA siteshift_repair;
		CREATE UNLOGGED SEQUENCE siteshift_repair.model MINVALUE %d START %d; SELECT pg_relation_filepath('siteshift_repair.model')`
	var start int64
	if err := connection.QueryRow(ctx, "SELECT seqstart FROM pg_sequence WHERE seqrelid = $1::int8::oid", oid).Scan(&start); err != nil {
		return err
	}
	// Closing the connection ends the transaction too.
	defer func() { _, _ = connection.Exec(ctx, "ROLLBACK") }()
	results, err := connection.PgConn().Exec(ctx, fmt.Sprintf(statements, math.MinInt64, start)).ReadAll()
	if err != nil {
		return err
	}
	page, err := os.ReadFile(filepath.Join(c.DataDirectory, string(results[len(results)-1].Rows[0][0])+pgdata.InitForkSuffix))
	if err != nil {
		return err
	}
	output, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = output.Write(page)
	return errors.Join(err, output.Sync(), output.Close())
}
