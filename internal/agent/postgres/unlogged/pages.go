package unlogged

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
)

// beginQuery starts a transaction that never commits, so the database needs no extension. The replica role keeps event triggers
// from running, and the short deadlock_timeout makes autovacuum yield its locks.
const beginQuery = `BEGIN; SET LOCAL lock_timeout = 200; SET LOCAL deadlock_timeout = 5; SET LOCAL session_replication_role = replica;
	SET LOCAL idle_in_transaction_session_timeout = 0; SET LOCAL jit = off; SET LOCAL bytea_output = hex;
	CREATE FUNCTION pg_temp.read_page(text, int8) RETURNS bytea STRICT LANGUAGE c AS '$libdir/pageinspect', 'get_raw_page_1_9';
	CREATE FUNCTION pg_temp.compute_checksum(bytea, int8) RETURNS int2 STRICT LANGUAGE c AS '$libdir/pageinspect', 'page_checksum_1_9';
	CREATE FUNCTION pg_temp.hash_page(bytea, int8) RETURNS int8 STRICT LANGUAGE internal AS 'hashvarlenaextended'`

// beginTransactions runs beginQuery on each connection of d that has no transaction, and opens the missing ones.
func (s *Server) beginTransactions(ctx context.Context, d *database) error {
	for len(d.connections) < d.connectionCount {
		connection, err := s.ConnectDatabase(ctx, d.name)
		if err != nil {
			return err
		}
		d.connections = append(d.connections, connection)
	}
	var queries errgroup.Group
	for _, connection := range d.connections {
		if connection.PgConn().TxStatus() == 'I' {
			queries.Go(func() error {
				_, err := connection.Exec(ctx, beginQuery)
				return err
			})
		}
	}
	return queries.Wait()
}

// endTransactions follows each pass with writes flowing. CREATE INDEX CONCURRENTLY and the creation of a logical slot wait
// for an open transaction, and the handoff would wait for them.
func (d *database) endTransactions(ctx context.Context) (failures error) {
	for _, connection := range d.connections {
		_, err := connection.Exec(ctx, "ROLLBACK")
		failures = errors.Join(failures, err)
	}
	return failures
}

// lockRelations returns the relations, whose pages then change only by what a reader does to a single page.
func (s *Server) lockRelations(ctx context.Context, connection *pgx.Conn) ([]relation, error) {
	locked, err := s.listRelations(ctx, connection)
	if err != nil {
		return nil, err
	}
	var statements strings.Builder
	for _, relation := range locked {
		// LOCK accepts neither a sequence nor a TOAST table.
		if relation.IsSequence {
			fmt.Fprintf(&statements, "ALTER SEQUENCE %s SET UNLOGGED;", relation.Identifier)
		} else {
			fmt.Fprintf(&statements, "LOCK ONLY %s IN EXCLUSIVE MODE; ALTER TABLE ONLY %[1]s SET (toast.autovacuum_enabled = off);", relation.Identifier)
		}
	}
	if _, err := connection.Exec(ctx, statements.String()); err != nil {
		return nil, err
	}
	relations, err := s.listRelations(ctx, connection)
	if err == nil && !slices.Equal(listNames(locked), listNames(relations)) {
		err = errors.New("an unlogged relation was created or dropped during the hold")
	}
	return relations, err
}

// listChangedBlocks returns the blocks of file whose hashes are not in sentHashes. A hash omits the LSN, and the checksum,
// which changes when a page is evicted.
func listChangedBlocks(ctx context.Context, connections []*pgx.Conn, file relationFile, sentHashes map[int64]int64) (blocks []int64, err error) {
	const query = `SELECT string_agg(int8send(pg_temp.hash_page(substr(pg_temp.read_page($1, block), 11), 0)), '')
		FROM (SELECT generate_series($2::int8, $3::int8 - 1)) AS blocks (block)`
	// A small file has only the first connection, which alone can read a locked sequence.
	const minPartBlockCount = 128
	partCount := min(int64(len(connections)), 1+file.BlockCount/minPartBlockCount)
	parts := make([][]byte, partCount)
	var queries errgroup.Group
	for index := range partCount {
		start, end := file.BlockCount*index/partCount, file.BlockCount*(index+1)/partCount
		queries.Go(func() error {
			return connections[index].QueryRow(ctx, query, file.Identifier, start, end).Scan(&parts[index])
		})
	}
	if err := queries.Wait(); err != nil {
		return nil, err
	}
	hashes := slices.Concat(parts...)
	for block := range int64(len(hashes) / 8) {
		if sent, isSent := sentHashes[block]; !isSent || uint64(sent) != binary.BigEndian.Uint64(hashes[8*block:]) {
			blocks = append(blocks, block)
		}
	}
	return blocks, nil
}

// readPages returns the pages as the target's files need them, and stores their hashes in sentHashes. A page in a buffer has no
// current checksum. One of a GiST index gets the LSN and the split number of a new index, since a promotion resets their counter.
func readPages(ctx context.Context, connection *pgx.Conn, file relationFile, blocks []int64, sentHashes map[int64]int64) ([]byte, error) {
	const query = `SELECT block, pg_temp.hash_page(substr(original, 11), 0), page, coalesce(pg_temp.compute_checksum(page, block), 0)
		FROM (SELECT block, pg_temp.read_page($1, block) AS original FROM unnest($2::int8[]) AS block OFFSET 0) AS originals,
			LATERAL (SELECT CASE WHEN $3 AND pg_temp.compute_checksum(original, block) IS NOT NULL
				THEN overlay(overlay(original PLACING $4::bytea FROM 1) PLACING int8send(0) FROM length(original) - 15) ELSE original END) AS pages (page)`
	const checksumOffset = 8
	buildLSN := binary.NativeEndian.AppendUint32(make([]byte, 4), 1)
	rows, _ := connection.Query(ctx, query, file.Identifier, blocks, file.IsGiST, buildLSN)
	pages := make([]byte, 0, len(blocks)*pgdata.PageSize)
	var block, hash int64
	var page []byte
	var checksum int16
	_, err := pgx.ForEachRow(rows, []any{&block, &hash, &page, &checksum}, func() error {
		binary.NativeEndian.PutUint16(page[checksumOffset:], uint16(checksum))
		pages, sentHashes[block] = append(pages, page...), hash
		return nil
	})
	return pages, err
}
