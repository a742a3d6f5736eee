package postgres

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/clock"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/protocol/hba"
)

const (
	adminDatabase       = "postgres"
	maxAdminConnections = 3
	repairWaitTimeout   = 5 * time.Second
	repairPollInterval  = 50 * time.Millisecond
)

// adminSettings override the defaults that users may have set for the role or the database. The
// agent waits for the majority itself, since PostgreSQL's wait ends when it is cancelled.
var adminSettings = map[string]string{
	"application_name":              "siteshift agent",
	"search_path":                   "pg_catalog",
	"synchronous_commit":            "local",
	"statement_timeout":             "0",
	"idle_session_timeout":          "0",
	"default_transaction_read_only": "off",
	"default_transaction_isolation": "read committed",
	"standard_conforming_strings":   "on",
	"quote_all_identifiers":         "off",
}

func (e *Engine) createAdminPool() (*pgxpool.Pool, error) {
	config, err := pgxpool.ParseConfig(e.buildConnectionString(e.port, adminDatabase))
	if err != nil {
		return nil, err
	}
	config.MaxConns = maxAdminConnections
	maps.Copy(config.ConnConfig.RuntimeParams, adminSettings)
	return pgxpool.NewWithConfig(context.Background(), config)
}

// ConnectDatabase opens an administrative connection to database.
func (e *Engine) ConnectDatabase(ctx context.Context, database string) (*pgx.Conn, error) {
	return e.connectToPort(ctx, e.port, database)
}

func (e *Engine) connectToPort(ctx context.Context, port, database string) (*pgx.Conn, error) {
	config, err := pgx.ParseConfig(e.buildConnectionString(port, database))
	if err != nil {
		return nil, err
	}
	maps.Copy(config.RuntimeParams, adminSettings)
	return pgx.ConnectConfig(ctx, config)
}

// withConnection calls use on a new connection to the server's own socket or a tunnel's.
func (e *Engine) withConnection(ctx context.Context, port, database string, use func(*pgx.Conn) error) error {
	connection, err := e.connectToPort(ctx, port, database)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	return use(connection)
}

// Ping implements engine.Engine. A refusal, such as for too many connections, is an answer too.
func (e *Engine) Ping(ctx context.Context) error {
	err := e.withConnection(ctx, e.port, adminDatabase, func(*pgx.Conn) error { return nil })
	if _, isAnswer := errors.AsType[*pgconn.PgError](err); isAnswer {
		return nil
	}
	return err
}

// ReadProgress implements engine.Engine.
func (e *Engine) ReadProgress(ctx context.Context) (engine.Progress, error) {
	progress, _, err := e.readProgressWithHistory(ctx)
	return progress, err
}

func (e *Engine) readProgressWithHistory(ctx context.Context) (progress engine.Progress, ancestors history, err error) {
	const query = `SELECT standby, (CASE WHEN standby THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END - '0/0')::int8
		FROM pg_is_in_recovery() AS standby`
	var lsn domain.LSN
	if err := e.pool.QueryRow(ctx, query).Scan(&progress.IsStandby, &lsn); err != nil {
		return progress, nil, err
	}
	e.failedStartCount.Store(0)
	e.isCopyUntested.Store(false)
	if e.isRewound.Load() {
		if err := e.finishRebuild(); err != nil {
			return progress, nil, err
		}
	}
	timeline, ancestors, err := e.histories.readNewestHistory(e.walDirectory, e.Process.GetPID())
	progress.Position, progress.MajorityLSN = ancestors.findPosition(timeline, lsn), e.Downstreams.GetMajorityLSN()
	return progress, ancestors, err
}

// Describe implements engine.Engine.
func (e *Engine) Describe(ctx context.Context) (engine.Description, error) {
	if e.getSealMethod() == sealedByPause {
		return engine.Description{}, errors.New("it is sealed")
	}
	progress, ancestors, err := e.readProgressWithHistory(ctx)
	if err != nil {
		return engine.Description{}, err
	}
	control, err := readControlFile(e.dataDirectory)
	return engine.Description{SystemID: control.SystemID, History: ancestors, Position: progress.Position}, err
}

// ReadPolicy returns what decides the login of user to database.
func (e *Engine) ReadPolicy(ctx context.Context, user, database string) (hba.Policy, error) {
	return e.policies.ReadPolicy(ctx, e.pool, user, database)
}

// Preflight implements engine.Engine.
func (e *Engine) Preflight(ctx context.Context) error {
	// The seal would interrupt a rewind, which then turns into a full copy.
	for deadline := time.Now().Add(repairWaitTimeout); e.Downstreams.HasReplicaInRepair() && time.Now().Before(deadline); {
		if err := clock.Sleep(ctx, repairPollInterval); err != nil {
			return err
		}
	}
	_, err := e.pool.Exec(ctx, "CHECKPOINT")
	e.preparedAt.Store(new(time.Now()))
	return err
}
