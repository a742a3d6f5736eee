package unlogged

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/domain/preflight"
)

// maxBlockCount bounds the comparison during the hold. It also keeps each relation within one segment file.
const maxBlockCount = 1 << 30 / pgdata.PageSize

// A database gets a further connection for the comparison with each blocksPerConnection.
const (
	blocksPerConnection = 1024
	maxConnectionCount  = 8
)

// Server is the source or the target of transfers.
type Server struct {
	DataDirectory   string
	ConnectDatabase func(ctx context.Context, database string) (*pgx.Conn, error)
	ListWaivers     func() []string
	// IsNearConnectionLimit, which may be nil, limits a transfer to one connection for each database.
	IsNearConnectionLimit func() bool
	// WriteMarker commits a transaction, and so flushes all earlier WAL.
	WriteMarker func(context.Context) (domain.Position, error)

	mutex  sync.Mutex
	staged stagedTransfer
	expiry *time.Timer
	// installation is that of the last promotion.
	installation atomic.Pointer[installation]
}

// relation is an unlogged table or sequence.
type relation struct {
	// Name has the form database.schema.relation, and Identifier is the name in SQL.
	Name, Identifier string
	IsSequence       bool
	// Files has its own main fork, and those of its TOAST table and of the indexes of both.
	Files []relationFile
}

type relationFile struct {
	Identifier, Path string
	BlockCount       int64
	IsGiST           bool
}

// listRelations omits the waived relations.
func (s *Server) listRelations(ctx context.Context, connection *pgx.Conn) ([]relation, error) {
	const query = `SELECT concat_ws('.', current_database(), relnamespace::regnamespace, relname), oid::regclass::text, relkind = 'S',
			(SELECT json_agg(json_build_object('Identifier', part.oid::regclass, 'Path', pg_relation_filepath(part.oid),
					'BlockCount', pg_relation_size(part.oid) / $1::int, 'IsGiST', part.relam = (SELECT oid FROM pg_am WHERE amname = 'gist')))
				FROM pg_class AS part WHERE part.oid = ANY (ARRAY[main.oid, main.reltoastrelid] ||
					array(SELECT indexrelid FROM pg_index WHERE indrelid IN (main.oid, main.reltoastrelid))))
		FROM pg_class AS main WHERE relpersistence = 'u' AND relkind IN ('r', 'S') ORDER BY oid`
	rows, _ := connection.Query(ctx, query, pgdata.PageSize)
	relations, err := pgx.CollectRows(rows, pgx.RowToStructByPos[relation])
	isWaived := func(candidate relation) bool {
		return slices.Contains(s.ListWaivers(), preflight.UnloggedRelationPrefix+candidate.Name)
	}
	return slices.DeleteFunc(relations, isWaived), err
}

func countBlocks(relations []relation) (blockCount int64) {
	for _, relation := range relations {
		for _, file := range relation.Files {
			blockCount += file.BlockCount
		}
	}
	return blockCount
}

func checkSize(relations []relation) error {
	if blockCount := countBlocks(relations); blockCount > maxBlockCount {
		return fmt.Errorf("the unlogged relations have %d bytes, expected at most %d", blockCount*pgdata.PageSize, maxBlockCount*pgdata.PageSize)
	}
	return nil
}

func listNames(relations []relation) (names []string) {
	for _, relation := range relations {
		names = append(names, relation.Name)
	}
	return names
}

// PlanTransfer returns a transfer of the unlogged relations of databases. It is empty if they are too large, or if the host lacks pageinspect.
func (s *Server) PlanTransfer(ctx context.Context, databases []string) (*Transfer, error) {
	t := &Transfer{server: s}
	var canReadPages bool
	for _, name := range databases {
		connection, err := s.ConnectDatabase(ctx, name)
		if err != nil {
			return nil, err
		}
		relations, err := s.listRelations(ctx, connection)
		queryError := connection.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_available_extensions WHERE name = 'pageinspect')").Scan(&canReadPages)
		err = errors.Join(err, queryError, connection.Close(ctx))
		if err != nil {
			return nil, err
		}
		t.relations = append(t.relations, relations...)
		connectionCount := min(1+int(countBlocks(relations)/blocksPerConnection), maxConnectionCount, runtime.NumCPU())
		if s.IsNearConnectionLimit != nil && s.IsNearConnectionLimit() {
			connectionCount = 1
		}
		t.databases = append(t.databases, &database{name: name, connectionCount: connectionCount})
	}
	if canReadPages && checkSize(t.relations) == nil {
		return t, nil
	}
	return &Transfer{}, nil
}
