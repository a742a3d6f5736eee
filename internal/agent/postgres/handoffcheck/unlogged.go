package handoffcheck

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"siteshift.example/siteshift/internal/agent/postgres/adminpool"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain/preflight"
	"siteshift.example/siteshift/internal/transport/link"
)

// The values of pg_class.relkind whose contents count. Indexes and TOAST tables follow their table.
const (
	relationKindTable    = "r"
	relationKindSequence = "S"
)

// contentQueryTimeout limits the search for a row, and the wait for a lock.
const contentQueryTimeout = 200 * time.Millisecond

// CheckStage says who may still write during a check.
type CheckStage int

// The stages of a handoff, in order.
const (
	// StageOpen has clients' transactions in flight, and judges only what they have committed.
	StageOpen CheckStage = iota
	// StageDrained leaves only direct clients and background workers. It locks the tables that it finds empty.
	StageDrained
	// StageSealed has a server that answers no query.
	StageSealed
)

type unloggedRelation struct {
	// name has the form database.schema.relation, and identifier is the name in SQL.
	name, identifier, kind string
	oid                    int64
	// lockConnection is set if StageDrained has found the relation empty.
	lockConnection *pgx.Conn
}

// unloggedInspector finds the unlogged relations whose contents a promotion would discard. It asks the
// server only about those whose files do not prove them empty.
type unloggedInspector struct {
	checker *Checker
	index   *pgdata.InitForkIndex
	// relations has the paths of index that were found in the catalog.
	relations map[string]*unloggedRelation
	// transferredNames are inspected no more than waived relations are.
	transferredNames []string
	// connections is keyed by the OID of the database.
	connections map[string]*pgx.Conn
}

func (c *Checker) newUnloggedInspector(usesNotifications bool) *unloggedInspector {
	return &unloggedInspector{
		checker: c, index: pgdata.NewInitForkIndex(c.DataDirectory, usesNotifications),
		relations: map[string]*unloggedRelation{}, connections: map[string]*pgx.Conn{},
	}
}

// closeConnections also releases the locks of StageDrained.
func (u *unloggedInspector) closeConnections() {
	for _, connection := range u.connections {
		_ = connection.Close(context.Background())
	}
	clear(u.connections)
}

// listUsedRelations returns the names of the tables that hold a row, and of the sequences that have advanced.
func (u *unloggedInspector) listUsedRelations(ctx context.Context, stage CheckStage) (names []string, err error) {
	if stage == StageOpen {
		defer u.closeConnections()
	}
	if err := u.index.UpdatePaths(); err != nil {
		return nil, err
	}
	for _, file := range slices.Sorted(maps.Keys(u.index.Paths)) {
		name, isUsed, err := u.inspectFile(ctx, file, stage)
		if err != nil {
			return nil, fmt.Errorf("unlogged relation %s: %w", file, err)
		}
		if isUsed {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names, nil
}

func (u *unloggedInspector) inspectFile(ctx context.Context, file string, stage CheckStage) (name string, isUsed bool, err error) {
	mainFork, mainError := os.Stat(filepath.Join(u.checker.DataDirectory, file))
	initFork, initError := os.Stat(filepath.Join(u.checker.DataDirectory, file+pgdata.InitForkSuffix))
	if err := errors.Join(mainError, initError); errors.Is(err, fs.ErrNotExist) {
		delete(u.index.Paths, file)
		delete(u.relations, file)
		return "", false, nil
	} else if err != nil {
		return "", false, err
	}
	// Only a table has an empty init fork, and its main fork is extended before it takes a row.
	isTable := initFork.Size() == 0
	if isTable && mainFork.Size() == 0 {
		return "", false, nil
	}
	if stage != StageSealed && u.needsQuery(u.relations[file]) {
		if err := u.resolveFile(ctx, file); err != nil {
			return "", false, err
		}
	}
	switch relation := u.relations[file]; {
	case relation == nil:
		// Its creation has not committed, or its database accepts no connection.
		return file, isTable && stage != StageOpen, nil
	case !u.needsQuery(relation):
		return relation.name, u.isWaived(relation), nil
	case stage == StageSealed:
		return relation.name, !u.isLockHeld(relation), nil
	default:
		isUsed, err = u.queryContents(ctx, file, stage)
		if stage == StageDrained && !isUsed {
			relation.lockConnection = u.connections[getDatabaseOID(file)]
		}
		return relation.name, isUsed, err
	}
}

// isLockHeld reports whether the connection of StageDrained has lasted until the seal. One by a shutdown ends every connection.
func (u *unloggedInspector) isLockHeld(relation *unloggedRelation) bool {
	connection := relation.lockConnection
	if connection == nil || connection.IsClosed() {
		return false
	}
	if link.IsIdle(connection.PgConn().Conn()) {
		return true
	}
	control, err := pgdata.ReadControlFile(u.checker.DataDirectory)
	return err == nil && control.IsShutDown()
}

func (u *unloggedInspector) isWaived(relation *unloggedRelation) bool {
	return slices.Contains(u.transferredNames, relation.name) || slices.Contains(u.checker.ListWaivers(), preflight.UnloggedRelationPrefix+relation.name)
}

// needsQuery reports whether relation is unknown, or could block a handoff.
func (u *unloggedInspector) needsQuery(relation *unloggedRelation) bool {
	return relation == nil || (relation.kind == relationKindTable || relation.kind == relationKindSequence) && !u.isWaived(relation)
}

func getDatabaseOID(file string) string { return path.Base(path.Dir(file)) }

// connectToDatabase returns pgx.ErrNoRows if the database of file accepts no connection.
func (u *unloggedInspector) connectToDatabase(ctx context.Context, file string) (*pgx.Conn, error) {
	const query = "SELECT datname::text FROM pg_database WHERE oid = $1::text::oid AND datallowconn AND datconnlimit <> -2"
	oid := getDatabaseOID(file)
	if connection, found := u.connections[oid]; found {
		return connection, nil
	}
	var database string
	if err := u.checker.Pool.QueryRow(ctx, query, oid).Scan(&database); err != nil {
		return nil, err
	}
	connection, err := u.checker.ConnectDatabase(ctx, database)
	if err != nil {
		return nil, err
	}
	u.connections[oid] = connection
	_, err = connection.Exec(ctx, fmt.Sprintf("SET statement_timeout = %d", contentQueryTimeout.Milliseconds()))
	return connection, err
}

// resolveFile looks file up in the catalog. Each query repeats it, since a relation may have been renamed.
func (u *unloggedInspector) resolveFile(ctx context.Context, file string) error {
	const query = `SELECT concat_ws('.', current_database(), relnamespace::regnamespace, relname), oid::regclass::text, relkind::text, oid::int8
		FROM pg_class WHERE oid = pg_filenode_relation($1::text::oid, $2::text::oid)`
	const defaultTablespaceOID = "1663"
	tablespace := defaultTablespaceOID
	if components := strings.Split(file, "/"); components[0] == "pg_tblspc" {
		tablespace = components[1]
	}
	relation := &unloggedRelation{}
	connection, err := u.connectToDatabase(ctx, file)
	if err == nil {
		err = connection.QueryRow(ctx, query, tablespace, path.Base(file)).Scan(&relation.name, &relation.identifier, &relation.kind, &relation.oid)
	}
	if errors.Is(err, pgx.ErrNoRows) {
		delete(u.relations, file)
		return nil
	} else if err == nil {
		u.relations[file] = relation
	}
	return err
}

// queryContents reports whether the resolved relation in file differs from its init fork.
func (u *unloggedInspector) queryContents(ctx context.Context, file string, stage CheckStage) (isUsed bool, err error) {
	relation, connection := u.relations[file], u.connections[getDatabaseOID(file)]
	readContents := hasRow
	if relation.kind == relationKindSequence {
		readContents = hasAdvanced
	} else if stage == StageDrained {
		// A later row could go into free space, which the size of the file would not show.
		lock := "LOCK ONLY " + relation.identifier + " IN SHARE MODE"
		if connection.PgConn().TxStatus() == 'I' {
			lock = "BEGIN; " + lock
		}
		if _, err := connection.Exec(ctx, lock); err != nil {
			return true, fmt.Errorf("%s is in use: %w", relation.name, err)
		}
	}
	isUsed, err = readContents(ctx, connection, relation)
	if connection.IsClosed() {
		delete(u.connections, getDatabaseOID(file))
	}
	if _, isServerError := errors.AsType[*pgconn.PgError](err); isServerError && stage == StageOpen {
		// The relation is locked, or was dropped just now. StageDrained decides.
		return false, nil
	}
	return isUsed, err
}

var errRowFound = errors.New("the table has a row")

// rowDetector ends a COPY once its output exceeds maxByteCount.
type rowDetector struct{ byteCount, maxByteCount int }

func (d *rowDetector) Write(row []byte) (int, error) {
	if d.byteCount += len(row); d.byteCount > d.maxByteCount {
		return 0, errRowFound
	}
	return len(row), nil
}

// hasRow closes connection if it has read only some of the rows. To plan a SELECT, the server would run the functions of the table's indexes as the superuser.
func hasRow(ctx context.Context, connection *pgx.Conn, table *unloggedRelation) (bool, error) {
	var detector rowDetector
	if isBeforeHold := connection.PgConn().TxStatus() == 'I'; isBeforeHold {
		// Reading this much costs less than a new login.
		detector.maxByteCount = 256 << 10
	}
	_, err := connection.PgConn().CopyTo(ctx, &detector, "COPY "+table.identifier+" TO STDOUT (ENCODING 'SQL_ASCII')")
	if detector.byteCount == 0 {
		return false, err
	}
	if err != nil {
		_ = connection.Close(ctx)
	}
	return true, nil
}

func hasAdvanced(ctx context.Context, connection *pgx.Conn, sequence *unloggedRelation) (isUsed bool, err error) {
	const codeInternalError = "XX000"
	begin, rollback := "BEGIN", "ROLLBACK"
	if connection.PgConn().TxStatus() != 'I' {
		begin, rollback = "SAVEPOINT reading", "ROLLBACK TO reading"
	}
	if _, err := connection.Exec(ctx, begin); err != nil {
		return false, err
	}
	// The next query reports a failure.
	defer func() { _, _ = connection.Exec(ctx, rollback) }()
	// This locks the sequence.
	err = connection.QueryRow(ctx, "SELECT pg_sequence_last_value($1::int8::oid) IS NOT NULL", sequence.oid).Scan(&isUsed)
	if failure, isServerError := errors.AsType[*pgconn.PgError](err); isServerError && failure.Code == codeInternalError && failure.Routine == "read_seq_tuple" {
		// A promotion has copied an init fork that was only in a buffer. Such a sequence has no value to lose.
		return false, nil
	}
	if err != nil || isUsed {
		return isUsed, err
	}
	name, err := adminpool.LockRelationName(ctx, connection, sequence.oid)
	if err != nil {
		return false, err
	}
	err = connection.QueryRow(ctx, "SELECT is_called OR last_value <> seqstart FROM "+name+" AS state JOIN pg_sequence ON seqrelid = state.tableoid").Scan(&isUsed)
	return isUsed, err
}

// listSequences returns the sequences that have been found, keyed by file.
func (u *unloggedInspector) listSequences() map[string]*unloggedRelation {
	sequences := maps.Clone(u.relations)
	maps.DeleteFunc(sequences, func(_ string, relation *unloggedRelation) bool { return relation.kind != relationKindSequence })
	return sequences
}

// HasUnloggedSequence reports whether any database of the primary has one.
func (c *Checker) HasUnloggedSequence(ctx context.Context) (bool, error) {
	inspector := c.newUnloggedInspector(false)
	_, err := inspector.listUsedRelations(ctx, StageOpen)
	return len(inspector.listSequences()) > 0, err
}
