package verification

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgconn/ctxwatch"
	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/budget"
	"siteshift.example/siteshift/internal/agent/postgres/adminpool"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	maxSnapshotAttemptCount = 10
	defaultSnapshotLifetime = time.Minute
	pollInterval            = 50 * time.Millisecond
	replayPollInterval      = 2 * time.Millisecond
	replayTimeout           = time.Minute
	holdTimeout             = 2 * time.Second
	// connectTimeout also limits the wait for a cancelled statement.
	connectTimeout = 5 * time.Second
)

// sessionSettings make the text and the order of the rows the same on every server, and keep a scan to one core.
var sessionSettings = map[string]string{
	"search_path": "pg_catalog", "row_security": "off", "max_parallel_workers_per_gather": "0", "jit": "off", "synchronize_seqscans": "off",
	"enable_seqscan": "on", "enable_indexscan": "off", "enable_indexonlyscan": "off", "enable_bitmapscan": "off",
	"TimeZone": "UTC", "DateStyle": "ISO", "IntervalStyle": "postgres", "extra_float_digits": "3", "bytea_output": "hex", "lc_monetary": "C",
	"client_connection_check_interval": "1s",
}

// Server is one replica.
type Server struct {
	Name string
	// Config connects a superuser.
	Config *pgx.ConnConfig
}

// Comparison compares Standbys with Primary.
type Comparison struct {
	Budget   *budget.Budget
	Primary  Server
	Standbys []Server
	// WriteMarker returns a position that follows everything that is visible on the primary.
	WriteMarker func(context.Context) (domain.Position, error)
	// ReportProgress receives the result so far after each table.
	ReportProgress func(api.Verification)
	// SnapshotLifetime is the age from which a snapshot is replaced before the next table. Zero selects one minute.
	SnapshotLifetime time.Duration
}

// CompareDatabases compares every database that allows connections, and reports the others as skipped.
func (c Comparison) CompareDatabases(ctx context.Context) (result api.Verification, err error) {
	monitor, err := c.Primary.connect(ctx, c.Primary.Config.Database)
	if err != nil {
		return result, err
	}
	defer monitor.Close(ctx)
	// A connection limit of -2 marks the remains of an interrupted DROP DATABASE.
	const query = `SELECT array_agg(datname::text ORDER BY datname) FILTER (WHERE datallowconn),
		array_agg(datname::text ORDER BY datname) FILTER (WHERE NOT datallowconn AND datname <> 'template0') FROM pg_database WHERE datconnlimit <> -2`
	var databases, closedDatabases []string
	if err := monitor.QueryRow(ctx, query).Scan(&databases, &closedDatabases); err != nil {
		return result, err
	}
	for _, database := range closedDatabases {
		result.Skipped = append(result.Skipped, api.TableFinding{
			Database: database, Table: "*", Detail: "the database accepts no connection; alter it with ALLOW_CONNECTIONS true",
		})
	}
	for _, standby := range c.Standbys {
		result.Replicas = append(result.Replicas, standby.Name)
	}
	for _, database := range databases {
		d := &databaseComparison{Comparison: c, name: database, monitor: monitor, result: &result}
		if err := d.compareTables(ctx); err != nil {
			return result, fmt.Errorf("database %s: %w", database, err)
		}
	}
	return result, nil
}

// connect returns a connection that survives the cancellation of a statement.
func (s Server) connect(ctx context.Context, database string) (*pgx.Conn, error) {
	config := s.Config.Copy()
	config.Database, config.ConnectTimeout, config.DefaultQueryExecMode = database, connectTimeout, pgx.QueryExecModeExec
	maps.Copy(config.RuntimeParams, sessionSettings)
	config.BuildContextWatcherHandler = func(connection *pgconn.PgConn) ctxwatch.Handler {
		return &pgconn.CancelRequestContextWatcherHandler{Conn: connection, DeadlineDelay: connectTimeout}
	}
	connection, err := adminpool.ConnectAsSender(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.Name, err)
	}
	return connection, nil
}

// databaseComparison holds the current snapshot of one database.
type databaseComparison struct {
	Comparison
	name    string
	monitor *pgx.Conn
	result  *api.Verification
	// readers are in the snapshot. The first is the primary's, and the others follow Standbys.
	readers []*pgx.Conn
	// guard is a second connection to the primary, for freezeDefinition.
	guard         *pgx.Conn
	checksIndexes bool
}

func closeConnections(ctx context.Context, connections []*pgx.Conn) {
	for _, connection := range connections {
		if connection != nil {
			_ = connection.Close(ctx)
		}
	}
}

// runOnStandbys calls run concurrently with the index of each standby.
func (d *databaseComparison) runOnStandbys(run func(index int) error) error {
	var group errgroup.Group
	for index, standby := range d.Standbys {
		group.Go(func() error {
			if err := run(index); err != nil {
				return fmt.Errorf("%s: %w", standby.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// openSnapshot replaces the readers, and keeps the previous ones if it fails. It keeps the holders for at most holdTimeout, since
// their older xmin can hold up replay.
func (d *databaseComparison) openSnapshot(ctx context.Context) (err error) {
	unused := d.readers
	d.readers = make([]*pgx.Conn, 1+len(d.Standbys))
	defer func(ctx context.Context) {
		if err != nil {
			d.readers, unused = unused, d.readers
		}
		closeConnections(ctx, unused)
	}(ctx)
	holders, held := make([]*pgx.Conn, len(d.Standbys)), make([]exportedSnapshot, len(d.Standbys))
	defer closeConnections(ctx, holders)
	if d.readers[0], err = d.Primary.connect(ctx, d.name); err != nil {
		return err
	}
	err = d.runOnStandbys(func(index int) (err error) {
		d.readers[1+index], err = d.Standbys[index].connect(ctx, d.name)
		if err == nil {
			holders[index], err = d.Standbys[index].connect(ctx, d.name)
		}
		return err
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, holdTimeout)
	defer cancel()
	err = d.runOnStandbys(func(index int) (err error) {
		held[index], err = exportSnapshot(ctx, holders[index])
		return err
	})
	if err != nil {
		return err
	}
	primary, err := exportSnapshot(ctx, d.readers[0])
	if err != nil {
		return err
	}
	return d.runOnStandbys(func(index int) error {
		return importPrimarySnapshot(ctx, holders[index], d.readers[1+index], held[index], primary)
	})
}

// waitForReplay returns once every standby has replayed what is visible on the primary now.
func (d *databaseComparison) waitForReplay(ctx context.Context) (domain.Position, error) {
	ctx, cancel := context.WithTimeout(ctx, replayTimeout)
	defer cancel()
	position, err := d.WriteMarker(ctx)
	if err != nil {
		return position, err
	}
	return position, d.runOnStandbys(func(index int) error {
		for {
			var isReplayed bool
			err := d.readers[1+index].QueryRow(ctx, "SELECT pg_last_wal_replay_lsn() >= $1::pg_lsn", position.LSN.String()).Scan(&isReplayed)
			if isReplayed {
				return nil
			}
			if err := errors.Join(err, clock.Sleep(ctx, replayPollInterval)); err != nil {
				return fmt.Errorf("wait for the replay of %s: %w", position, err)
			}
		}
	})
}

func (d *databaseComparison) compareTables(ctx context.Context) error {
	defer func() { closeConnections(ctx, append(d.readers, d.guard)) }()
	// An attempt fails if a standby has replayed a commit that the primary has not made visible yet.
	err := d.openSnapshot(ctx)
	for attemptCount := 1; err != nil && attemptCount < maxSnapshotAttemptCount && clock.Sleep(ctx, pollInterval) == nil; attemptCount++ {
		err = d.openSnapshot(ctx)
	}
	if err != nil {
		return fmt.Errorf("open a common snapshot: %w", err)
	}
	tables, position, err := d.describeSnapshot(ctx)
	if err != nil {
		return err
	}
	d.result.Databases = append(d.result.Databases, api.VerifiedDatabase{Name: d.name, Position: position, HasCheckedIndexes: d.checksIndexes})
	current, openedAt := indexTables(tables), time.Now()
	for _, listed := range tables {
		// A failed attempt leaves the old snapshot usable for the next table.
		if time.Since(openedAt) >= cmp.Or(d.SnapshotLifetime, defaultSnapshotLifetime) && d.openSnapshot(ctx) == nil {
			renewed, _, err := d.describeSnapshot(ctx)
			if err != nil {
				return err
			}
			current, openedAt = indexTables(renewed), time.Now()
		}
		if next, isListed := current[listed.OID]; !isListed {
			d.result.Skipped = append(d.result.Skipped, api.TableFinding{Database: d.name, Table: listed.Name, Detail: errReplaced.Error()})
		} else if err := d.compareTable(ctx, next); err != nil {
			return fmt.Errorf("table %s: %w", next.Name, err)
		}
		d.ReportProgress(*d.result)
	}
	return nil
}

// describeSnapshot waits until the standbys can read the new snapshot, and connects the guard if its tables need that.
func (d *databaseComparison) describeSnapshot(ctx context.Context) (tables []table, position domain.Position, err error) {
	if position, err = d.waitForReplay(ctx); err != nil {
		return nil, position, err
	}
	if tables, err = listTables(ctx, d.readers[0]); err != nil {
		return nil, position, err
	}
	indexChecker, err := adminpool.FindExtensionFunction(ctx, d.readers[0], indexCheckerExtension, indexCheckerSignature)
	if err != nil {
		return nil, position, err
	}
	d.checksIndexes = d.checksIndexes || indexChecker != 0
	if d.guard == nil && (d.checksIndexes || slices.ContainsFunc(tables, func(t table) bool { return t.NeedsPlan })) {
		d.guard, err = d.Primary.connect(ctx, d.name)
	}
	return tables, position, err
}

func indexTables(tables []table) map[int64]table {
	byOID := make(map[int64]table, len(tables))
	for _, listed := range tables {
		byOID[listed.OID] = listed
	}
	return byOID
}
