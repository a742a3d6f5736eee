package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/api"
)

const (
	// maxHotRangeCount bounds a list of hot blocks to about 4 MB.
	maxHotRangeCount = 250_000
	// maxRangeLength and rangesPerStatement keep each statement short, since its snapshot can delay replay.
	// No range crosses a multiple of maxRangeLength, so each lies in one file.
	maxRangeLength     = 64
	rangesPerStatement = 32
	blocksPerFile      = 1 << 30 / pageSize
	defaultTablespace  = 1663
	globalTablespace   = 1664
)

// ListHotBlocks returns the blocks in the primary's shared buffers, the most used ones if they are
// too many. It calls the module of pg_buffercache through a function that it rolls back, so that no
// database needs the extension.
func (e *Engine) ListHotBlocks(ctx context.Context) (relations []api.HotRelation, err error) {
	const createFunction = `BEGIN; SET LOCAL session_replication_role = replica;
		CREATE FUNCTION pg_temp.list_buffers() RETURNS SETOF record AS '$libdir/pg_buffercache', 'pg_buffercache_pages' LANGUAGE C`
	const query = `WITH blocks AS (
			SELECT *, block - row_number() OVER (PARTITION BY database, tablespace, file_node ORDER BY block) AS run
			FROM pg_temp.list_buffers() AS (id int, file_node oid, tablespace oid, database oid, fork int2, block int8, is_dirty bool, usage_count int2, pin_count int)
			WHERE fork = 0),
		ranges AS (
			SELECT database, tablespace, file_node, min(block) AS first, count(*) AS length FROM blocks
			GROUP BY database, tablespace, file_node, run, block / $1 ORDER BY sum(usage_count) DESC LIMIT $2)
		SELECT database, tablespace, file_node, array_agg(first ORDER BY first), array_agg(length ORDER BY first) FROM ranges GROUP BY 1, 2, 3 ORDER BY 1`
	err = e.withConnection(ctx, e.port, adminDatabase, func(connection *pgx.Conn) error {
		if _, err := connection.Exec(ctx, createFunction); err != nil {
			return err
		}
		rows, _ := connection.Query(ctx, query, maxRangeLength, maxHotRangeCount)
		relations, err = pgx.CollectRows(rows, pgx.RowToStructByPos[api.HotRelation])
		return err
	})
	return relations, err
}

// WarmBuffers reads the blocks of relations on a standby. All of them enter the page cache. Those of
// tables enter the shared buffers too, and so do those of indexes in a database with pg_prewarm.
func (e *Engine) WarmBuffers(ctx context.Context, relations []api.HotRelation) error {
	for _, relation := range relations {
		if len(relation.FirstBlocks) != len(relation.Lengths) {
			return fmt.Errorf("file node %d has %d first blocks and %d lengths", relation.FileNode, len(relation.FirstBlocks), len(relation.Lengths))
		}
		e.prefetchFiles(relation)
	}
	var databases map[uint32]string
	if err := e.pool.QueryRow(ctx, "SELECT json_object_agg(oid, datname) FROM pg_database WHERE datallowconn").Scan(&databases); err != nil {
		return err
	}
	var failures error
	for oid, name := range databases {
		own := slices.DeleteFunc(slices.Clone(relations), func(relation api.HotRelation) bool { return relation.Database != oid })
		if len(own) > 0 {
			failures = errors.Join(failures, e.withConnection(ctx, e.port, name, func(connection *pgx.Conn) error { return loadBuffers(ctx, connection, own) }))
		}
	}
	return failures
}

// prefetchFiles starts reading the blocks of relation. A file that is missing has been dropped.
func (e *Engine) prefetchFiles(relation api.HotRelation) {
	var directories []string
	switch relation.Tablespace {
	case globalTablespace:
		directories = []string{filepath.Join(e.dataDirectory, "global")}
	case defaultTablespace:
		directories = []string{filepath.Join(e.dataDirectory, "base", fmt.Sprint(relation.Database))}
	default:
		directories, _ = filepath.Glob(filepath.Join(e.dataDirectory, tablespaceLinksName, fmt.Sprint(relation.Tablespace), "PG_*", fmt.Sprint(relation.Database)))
	}
	for _, directory := range directories {
		files := map[int64]*os.File{}
		for index, first := range relation.FirstBlocks {
			number := first / blocksPerFile
			if _, isOpen := files[number]; !isOpen {
				path := filepath.Join(directory, fmt.Sprint(relation.FileNode))
				if number > 0 {
					path += fmt.Sprintf(".%d", number)
				}
				files[number], _ = os.Open(path)
			}
			if file := files[number]; file != nil {
				_ = unix.Fadvise(int(file.Fd()), first%blocksPerFile*pageSize, relation.Lengths[index]*pageSize, unix.FADV_WILLNEED)
			}
		}
		for _, file := range files {
			_ = file.Close()
		}
	}
}

func loadBuffers(ctx context.Context, connection *pgx.Conn, relations []api.HotRelation) error {
	const (
		// With a sequential scan, each range would read the whole table.
		setUp = `SELECT set_config('enable_seqscan', 'off', false), set_config('jit', 'off', false), set_config('lock_timeout', '100ms', false),
			coalesce((SELECT extnamespace::regnamespace::text FROM pg_extension WHERE extname = 'pg_prewarm'), '')`
		findRelation = `SELECT oid, oid::regclass::text, relkind IN ('r', 'm', 't') FROM pg_class WHERE oid = pg_filenode_relation($1, $2)`
		ranges       = `unnest($1::int8[], $2::int8[]) AS ranges (first, length)`
	)
	var prewarmSchema string
	if err := connection.QueryRow(ctx, setUp).Scan(nil, nil, nil, &prewarmSchema); err != nil {
		return err
	}
	for _, relation := range relations {
		var oid uint32
		var quotedName, statement string
		var isTable bool
		err := connection.QueryRow(ctx, findRelation, relation.Tablespace, relation.FileNode).Scan(&oid, &quotedName, &isTable)
		switch {
		case prewarmSchema != "":
			statement = fmt.Sprintf(`SELECT %s.pg_prewarm(%d::regclass, 'buffer', 'main', first, first + length - 1) FROM `+ranges, prewarmSchema, oid)
		case isTable:
			statement = `SELECT count(*) FROM ` + ranges + `, LATERAL (SELECT FROM ONLY ` + quotedName +
				` WHERE ctid >= ('(' || first || ',0)')::tid AND ctid < ('(' || first + length || ',0)')::tid OFFSET 0) AS tuples`
		}
		// An error means that the relation has been dropped, truncated or locked since it was listed.
		for start := 0; err == nil && statement != "" && start < len(relation.Lengths); start += rangesPerStatement {
			end := min(start+rangesPerStatement, len(relation.Lengths))
			_, err = connection.Exec(ctx, statement, pgx.QueryExecModeExec, relation.FirstBlocks[start:end], relation.Lengths[start:end])
		}
		if connection.IsClosed() || ctx.Err() != nil {
			return err
		}
	}
	return nil
}
