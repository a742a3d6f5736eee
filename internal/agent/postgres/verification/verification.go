package verification

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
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
	renewalRetryDelay       = 10 * time.Second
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
	"enable_seqscan": "on", "enable_indexscan": "off", "enable_indexonlyscan": "off", "enable_bitmapscan": "off", "enable_tidscan": "on",
	// The planner would evaluate the constant parts of a CHECK constraint.
	"constraint_exclusion": "off",
	"TimeZone":             "UTC", "DateStyle": "ISO", "IntervalStyle": "postgres", "extra_float_digits": "3", "bytea_output": "hex", "lc_monetary": "C",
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
	// ReportProgress receives the result so far after each table, group of small tables or range.
	ReportProgress func(api.Verification)
	// SnapshotLifetime is the age from which a snapshot is replaced before the next table. Zero selects one minute.
	SnapshotLifetime time.Duration
	// RangeSize is the number of bytes of a table that one snapshot covers. Zero selects 1 GiB.
	RangeSize int64
}

// CompareDatabases compares every database that allows connections, and reports the others as skipped.
func (c Comparison) CompareDatabases(ctx context.Context) (result api.Verification, err error) {
	connection, err := c.Primary.connect(ctx, c.Primary.Config.Database)
	if err != nil {
		return result, err
	}
	// A connection limit of -2 marks the remains of an interrupted DROP DATABASE.
	const query = `SELECT array_agg(datname::text ORDER BY datname) FILTER (WHERE datallowconn),
		array_agg(datname::text ORDER BY datname) FILTER (WHERE NOT datallowconn AND datname <> 'template0') FROM pg_database WHERE datconnlimit <> -2`
	var databases, closedDatabases []string
	if err := errors.Join(connection.QueryRow(ctx, query).Scan(&databases, &closedDatabases), connection.Close(ctx)); err != nil {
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
		d := &databaseComparison{Comparison: c, name: database, result: &result}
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
	name string
	// monitor is a connection to the primary outside of any transaction.
	monitor      *pgx.Conn
	monitorMutex sync.Mutex
	result       *api.Verification
	// readers are in the snapshot. The first is the primary's, and the others follow Standbys.
	readers []*pgx.Conn
	// tables holds those of the snapshot by OID.
	tables        map[int64]table
	expiresAt     time.Time
	guard         guard
	guardPID      atomic.Uint32
	checksIndexes bool
}

func (d *databaseComparison) queryMonitor(ctx context.Context, destination any, query string, arguments ...any) error {
	d.monitorMutex.Lock()
	defer d.monitorMutex.Unlock()
	return d.monitor.QueryRow(ctx, query, arguments...).Scan(destination)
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

func (d *databaseComparison) compareTables(ctx context.Context) (err error) {
	if d.monitor, err = d.Primary.connect(ctx, d.name); err != nil {
		return err
	}
	defer func() { closeConnections(ctx, append(d.readers, d.guard.connection, d.monitor)) }()
	if err := d.openSnapshotRepeatedly(ctx); err != nil {
		return fmt.Errorf("open a common snapshot: %w", err)
	}
	position, err := d.waitForReplay(ctx)
	if err != nil {
		return err
	}
	remaining, err := d.describeSnapshot(ctx)
	if err != nil {
		return err
	}
	d.result.Databases = append(d.result.Databases, api.VerifiedDatabase{Name: d.name, Position: position, HasCheckedIndexes: d.checksIndexes})
	for groupSize := 1; len(remaining) > 0; d.ReportProgress(*d.result) {
		tableCount, err := d.compareNextTables(ctx, remaining[:min(groupSize, len(remaining))])
		if err != nil {
			return fmt.Errorf("table %s: %w", remaining[0].Name, err)
		}
		remaining, groupSize = remaining[tableCount:], min(2*tableCount, maxGroupTableCount)
	}
	return nil
}

// compareNextTables adds at least the first of listed to the result, and returns how many.
func (d *databaseComparison) compareNextTables(ctx context.Context, listed []table) (tableCount int, err error) {
	if err := d.renewSnapshot(ctx); err != nil {
		return 0, err
	}
	if len(listed) > 1 && time.Now().Before(d.expiresAt) {
		if tableCount, err := d.compareGroup(ctx, listed); tableCount > 0 || err != nil {
			return tableCount, err
		}
	}
	return 1, d.compareTable(ctx, listed[0])
}

func (d *databaseComparison) expireSnapshot() { d.expiresAt = time.Time{} }

// openSnapshotRepeatedly exists since an attempt fails if a standby has replayed a commit that the primary has not made visible yet.
func (d *databaseComparison) openSnapshotRepeatedly(ctx context.Context) error {
	err := d.openSnapshot(ctx)
	for attemptCount := 1; err != nil && attemptCount < maxSnapshotAttemptCount && clock.Sleep(ctx, pollInterval) == nil; attemptCount++ {
		err = d.openSnapshot(ctx)
	}
	return err
}

// renewSnapshot replaces an expired snapshot. After a failure, the old one serves for renewalRetryDelay.
func (d *databaseComparison) renewSnapshot(ctx context.Context) (err error) {
	switch {
	case time.Now().Before(d.expiresAt):
	case d.openSnapshotRepeatedly(ctx) == nil:
		_, err = d.describeSnapshot(ctx)
	default:
		d.expiresAt = time.Now().Add(renewalRetryDelay)
	}
	return err
}

// describeSnapshot follows openSnapshot, and returns the tables by name.
func (d *databaseComparison) describeSnapshot(ctx context.Context) ([]table, error) {
	d.expiresAt = time.Now().Add(cmp.Or(d.SnapshotLifetime, defaultSnapshotLifetime))
	tables, err := listTables(ctx, d.readers[0])
	if err != nil {
		return nil, err
	}
	d.tables = make(map[int64]table, len(tables))
	for _, listed := range tables {
		d.tables[listed.OID] = listed
	}
	indexChecker, err := adminpool.FindExtensionFunction(ctx, d.readers[0], indexCheckerExtension, indexCheckerSignature)
	d.checksIndexes = d.checksIndexes || indexChecker != 0
	return tables, err
}
