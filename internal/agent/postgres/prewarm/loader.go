package prewarm

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/budget"
	"siteshift.example/siteshift/internal/agent/postgres/adminpool"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
)

const (
	// blocksPerStatement keeps each statement short, since its snapshot can delay replay.
	blocksPerStatement = 512
	blocksPerFile      = 1 << 30 / pgdata.PageSize
	defaultTablespace  = 1663
	globalTablespace   = 1664
)

// Loader reads blocks on a standby.
type Loader struct {
	Pool          *pgxpool.Pool
	Connect       func(ctx context.Context, database string) (*pgx.Conn, error)
	DataDirectory string
	Budget        *budget.Budget
}

// LoadBlocks reads the blocks of relations into the page cache. Those of tables enter the shared buffers too,
// and so do those of indexes in a database with pg_prewarm.
func (l Loader) LoadBlocks(ctx context.Context, relations []api.HotRelation) error {
	scratch := make([]byte, extentSize*pgdata.PageSize)
	for _, relation := range relations {
		if err := l.readFiles(ctx, relation, scratch); err != nil {
			return err
		}
	}
	var databases map[uint32]string
	if err := l.Pool.QueryRow(ctx, "SELECT json_object_agg(oid, datname) FROM pg_database WHERE datallowconn").Scan(&databases); err != nil {
		return err
	}
	var failures error
	for oid, name := range databases {
		own := slices.DeleteFunc(slices.Clone(relations), func(relation api.HotRelation) bool { return relation.Database != oid })
		if len(own) > 0 {
			failures = errors.Join(failures, l.loadBuffers(ctx, name, own))
		}
	}
	return failures
}

// readFiles reads one range at a time, so that a commit waits behind at most one.
func (l Loader) readFiles(ctx context.Context, relation api.HotRelation, scratch []byte) error {
	isInvalid := func(length int64) bool { return length < 1 || length > extentSize }
	if len(relation.FirstBlocks) != len(relation.Lengths) || slices.ContainsFunc(relation.Lengths, isInvalid) {
		return fmt.Errorf("file node %d has %d first blocks and %d lengths, expected as many lengths, each of 1 to %d blocks",
			relation.FileNode, len(relation.FirstBlocks), len(relation.Lengths), extentSize)
	}
	firstPath := filepath.Join(l.findDirectory(relation), fmt.Sprint(relation.FileNode))
	for start, end := range groupRanges(relation.Lengths, extentSize) {
		err := l.Budget.RunStep(ctx, func() error {
			for index := start; index < end; index++ {
				readRange(firstPath, relation.FirstBlocks[index], scratch[:relation.Lengths[index]*pgdata.PageSize])
			}
			return ctx.Err()
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// readRange ignores errors, since the relation may have been dropped or truncated.
func readRange(firstPath string, firstBlock int64, buffer []byte) {
	path := firstPath
	if number := firstBlock / blocksPerFile; number > 0 {
		path += fmt.Sprintf(".%d", number)
	}
	if file, err := os.Open(path); err == nil {
		_, _ = file.ReadAt(buffer, firstBlock%blocksPerFile*pgdata.PageSize)
		_ = file.Close()
	}
}

// groupRanges yields the bounds of consecutive groups of ranges that each have about blockCount blocks.
func groupRanges(lengths []int64, blockCount int64) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		for start, end := 0, 0; start < len(lengths); start = end {
			for total := int64(0); end < len(lengths) && total < blockCount; end++ {
				total += lengths[end]
			}
			if !yield(start, end) {
				return
			}
		}
	}
}

func (l Loader) findDirectory(relation api.HotRelation) string {
	if relation.Tablespace == globalTablespace {
		return filepath.Join(l.DataDirectory, "global")
	}
	if relation.Tablespace != defaultTablespace {
		matches, _ := filepath.Glob(filepath.Join(l.DataDirectory, "pg_tblspc", fmt.Sprint(relation.Tablespace), "PG_*", fmt.Sprint(relation.Database)))
		if len(matches) > 0 {
			// An upgrade leaves the directory of the earlier version.
			return slices.Max(matches)
		}
	}
	return filepath.Join(l.DataDirectory, "base", fmt.Sprint(relation.Database))
}

func (l Loader) loadBuffers(ctx context.Context, database string, relations []api.HotRelation) error {
	connection, err := l.Connect(ctx, database)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	if _, err := connection.Exec(ctx, "SET jit = off; SET lock_timeout = '100ms'"); err != nil {
		return err
	}
	for _, relation := range relations {
		// Any other error means that the relation has been dropped, truncated or locked since it was listed.
		if err := l.loadRelation(ctx, connection, relation); connection.IsClosed() || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
	}
	return nil
}

func (l Loader) loadRelation(ctx context.Context, connection *pgx.Conn, relation api.HotRelation) error {
	const (
		findRelation = `SELECT oid, relkind IN ('r', 'm', 't') FROM pg_class WHERE oid = pg_filenode_relation($1, $2)`
		ranges       = `unnest($1::int8[], $2::int8[]) AS ranges (first, length)`
	)
	var oid uint32
	var isTable bool
	err := connection.QueryRow(ctx, findRelation, relation.Tablespace, relation.FileNode).Scan(&oid, &isTable)
	if err != nil {
		return err
	}
	// currtid2 reads a block without the planner, which would run the functions of the table's indexes as the superuser.
	// After a promotion, it would write an image of each page to the log.
	statement := `SELECT count(currtid2($3::oid::regclass::text, ('(' || block || ',1)')::tid)) FROM ` + ranges +
		`, generate_series(first, first + length - 1) AS block
		WHERE (SELECT pg_is_in_recovery()) AND block < (SELECT pg_relation_size($3::oid) / current_setting('block_size')::int)`
	loadRanges := func(firstBlocks, lengths []int64) error {
		_, err := connection.Exec(ctx, statement, pgx.QueryExecModeSimpleProtocol, firstBlocks, lengths, oid)
		return err
	}
	if !isTable {
		function, err := adminpool.FindExtensionFunction(ctx, connection, "pg_prewarm", "pg_prewarm(regclass, text, text, int8, int8)")
		if function == 0 {
			return err
		}
		// A standby cannot lock the function's name, which the owner of its schema could give to another function.
		loadRanges = func(firstBlocks, lengths []int64) error {
			var argumentLists [][]any
			for index, first := range firstBlocks {
				argumentLists = append(argumentLists, []any{oid, "buffer", "main", first, first + lengths[index] - 1})
			}
			return adminpool.CallFunction(ctx, connection.PgConn(), function, argumentLists)
		}
	}
	for start, end := range groupRanges(relation.Lengths, blocksPerStatement) {
		err := l.Budget.RunStep(ctx, func() error { return loadRanges(relation.FirstBlocks[start:end], relation.Lengths[start:end]) })
		if err != nil {
			return err
		}
	}
	return nil
}
