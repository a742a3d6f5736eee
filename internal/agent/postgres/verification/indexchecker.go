package verification

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"siteshift.example/siteshift/internal/agent/postgres/adminpool"
)

const indexCheckerExtension, indexCheckerSignature = "amcheck", "bt_index_check(regclass, bool)"

// lockIndexChecker returns a name that refers to amcheck's function until the guard is released, or "" if no index is checked.
func (d *databaseComparison) lockIndexChecker(ctx context.Context) (string, error) {
	if !d.checksIndexes {
		return "", nil
	}
	if err := d.openGuard(ctx); err != nil {
		return "", err
	}
	name, err := adminpool.LockExtensionFunction(ctx, d.guard.connection, indexCheckerExtension, indexCheckerSignature)
	if err == nil && name == "" {
		err = errors.New("the extension amcheck was dropped after the snapshot")
	}
	return name, err
}

// checkIndexes checks the B-tree indexes of s, and that they hold every row. If an expression relies on the
// application's search_path, it checks only the structure of the indexes with expressions: a guessed path could
// compute other keys. amcheck evaluates them as the table's owner.
func (d *databaseComparison) checkIndexes(ctx context.Context, reader *pgx.Conn, s scan, indexChecker string) error {
	if indexChecker == "" {
		return nil
	}
	indexes, err := listIndexes(ctx, reader, s.table, s.indexOID)
	for _, index := range indexes {
		// A check cannot be divided, so it pays for its reads in advance.
		const chunkSize = 1 << 20
		for remaining := index.ReadSize / int64(len(d.readers)); remaining > 0 && err == nil; remaining -= chunkSize {
			err = d.Budget.WaitForBytes(ctx, int(min(remaining, chunkSize)))
		}
		if err == nil {
			err = checkIndex(ctx, reader, index, indexChecker)
		}
	}
	return err
}

// listIndexes returns the valid B-tree indexes of t, or only indexOID unless that is 0.
func listIndexes(ctx context.Context, reader *pgx.Conn, t table, indexOID uint32) ([]btreeIndex, error) {
	const query = `SELECT indexrelid, indexprs IS NULL AND indpred IS NULL, pg_relation_size(indexrelid) + pg_relation_size(indrelid)
		FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am a ON a.oid = relam
		WHERE indrelid = %d AND %d::oid IN (0, indexrelid) AND amname = 'btree' AND indisvalid AND pg_relation_filenode(indexrelid) = relfilenode`
	rows, _ := reader.Query(ctx, fmt.Sprintf(query, t.OID, indexOID))
	return pgx.CollectRows(rows, pgx.RowToStructByPos[btreeIndex])
}

type btreeIndex struct {
	OID uint32
	// IsPlain is set if the index has neither an expression nor a predicate.
	IsPlain bool
	// ReadSize includes the table.
	ReadSize int64
}

func checkIndex(ctx context.Context, reader *pgx.Conn, index btreeIndex, indexChecker string) error {
	const undefinedObjectClass = "42"
	runCheck := func(comparesRows bool) error {
		_, err := reader.Exec(ctx, fmt.Sprintf("SAVEPOINT indexes; SELECT %s(%d::oid::regclass, %t)", indexChecker, index.OID, comparesRows))
		if err != nil {
			// The digest's query reports a failure of this one.
			_, _ = reader.Exec(ctx, "ROLLBACK TO indexes")
		}
		return err
	}
	err := runCheck(true)
	if refusal, isRefusal := errors.AsType[*pgconn.PgError](err); isRefusal && strings.HasPrefix(refusal.Code, undefinedObjectClass) {
		return runCheck(index.IsPlain)
	}
	return err
}
