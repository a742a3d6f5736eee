// Package adminpool opens the agent's own connections to its server, so that they and the clients' do not
// compete for max_connections or for a database's CONNECTION LIMIT.
//
// A connection with replication=database runs SQL in the simple protocol, and counts against max_wal_senders
// instead. The agent moves to such connections while the clients are near their limit, and only then,
// because they appear in pg_stat_replication. Raising max_connections is no alternative: the WAL records
// it, and every standby and every restored backup would need the higher value too.
package adminpool

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

const (
	maxPoolSize = 3
	// minFreeSenderCount leaves a WAL sender for each standby of the site and one for the other site. Each running
	// stream lowers it, down to minSpareSenderCount, which a pg_basebackup needs.
	minFreeSenderCount  = 3
	minSpareSenderCount = 2
	// tooManyConnections is an SQLSTATE.
	tooManyConnections = "53300"
)

var errTooFewSenders = errors.New("too few WAL senders are free")

// Connector opens a superuser's connections to one server.
type Connector struct {
	// Pool serves short queries.
	Pool   *pgxpool.Pool
	config *pgx.ConnConfig
	slots  slotSelector
	home   homeDatabase
}

// New does not connect. listProcesses returns the IDs of the server's child processes. disconnect
// must close the long-lived connections that came from Connect.
func New(config *pgxpool.Config, listProcesses func() []int, disconnect func()) (c *Connector, err error) {
	c = &Connector{config: config.ConnConfig.Copy()}
	c.home.name, c.slots.listProcesses = c.config.Database, listProcesses
	c.slots.disconnect = func() {
		c.Pool.Reset()
		disconnect()
	}
	config.MaxConns, config.AfterConnect = maxPoolSize, c.checkConnection
	config.BeforeConnect = func(_ context.Context, config *pgx.ConnConfig) error {
		config.Database = c.home.getName()
		c.selectSlot(config, false)
		return nil
	}
	c.Pool, err = pgxpool.NewWithConfig(context.Background(), config)
	return c, err
}

// ObserveClientDial must precede each client's login. It may wait up to exitTimeout for the agent's processes to exit.
func (c *Connector) ObserveClientDial() { c.slots.update(1) }

// Poll notices the clients that bypass ObserveClientDial, and those that have left.
func (c *Connector) Poll() { c.slots.update(0) }

// IsNearLimit reports whether the agent's connections take WAL senders, of which there are few.
func (c *Connector) IsNearLimit() bool { return c.slots.isNearLimit() }

// ConnectHome is Connect for a caller that needs no particular database.
func (c *Connector) ConnectHome(ctx context.Context) (*pgx.Conn, error) {
	return c.Connect(ctx, c.home.getName())
}

// Connect opens a connection outside the pool. It may support only the simple protocol, which its
// DefaultQueryExecMode then selects.
func (c *Connector) Connect(ctx context.Context, database string) (*pgx.Conn, error) {
	var isLimited bool
	if database != c.config.Database {
		// After a failure, the connection itself reports the cause.
		_ = c.Pool.QueryRow(ctx, "SELECT datconnlimit >= 0 FROM pg_database WHERE datname = $1", database).Scan(&isLimited)
	}
	connection, err := c.connectOnce(ctx, database, isLimited)
	if isSlotRefusal(err) {
		return c.connectOnce(ctx, database, isLimited)
	}
	return connection, err
}

// ConnectAsSender opens a connection to any server that cannot yield its slot later, since it holds a transaction. It
// takes a regular slot only if too few WAL senders are free.
func ConnectAsSender(ctx context.Context, config *pgx.ConnConfig) (*pgx.Conn, error) {
	senderConfig := config.Copy()
	selectSender(senderConfig)
	connection, err := pgx.ConnectConfig(ctx, senderConfig)
	if err == nil {
		_, _, err = inspectSlot(ctx, connection)
		if err == nil {
			return connection, nil
		}
		_ = connection.Close(ctx)
	}
	if isSlotRefusal(err) {
		return pgx.ConnectConfig(ctx, config)
	}
	return nil, err
}

func isSlotRefusal(err error) bool {
	refusal, isRefusal := errors.AsType[*pgconn.PgError](err)
	return isRefusal && refusal.Code == tooManyConnections || errors.Is(err, errTooFewSenders)
}

func selectSender(config *pgx.ConnConfig) {
	config.RuntimeParams["replication"] = "database"
	// pgx quotes the arguments itself, and requires this encoding for that.
	config.RuntimeParams["client_encoding"] = "UTF8"
	config.DefaultQueryExecMode = pgx.QueryExecModeSimpleProtocol
}

func (c *Connector) connectOnce(ctx context.Context, database string, isLimited bool) (*pgx.Conn, error) {
	config := c.config.Copy()
	config.Database = database
	c.selectSlot(config, isLimited)
	connection, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	if err := c.checkConnection(ctx, connection); err != nil {
		return nil, errors.Join(err, connection.Close(ctx))
	}
	return connection, nil
}

// selectSlot sets the kind of the connection. After a refusal, the next one is of the other kind.
func (c *Connector) selectSlot(config *pgx.ConnConfig, isLimited bool) {
	isSender := c.slots.selectsSender(isLimited)
	if isSender {
		selectSender(config)
	}
	keepsConnection := config.OnPgError
	config.OnPgError = func(connection *pgconn.PgConn, err *pgconn.PgError) bool {
		if err.Code == tooManyConnections {
			c.slots.observeRefusal(isSender)
		}
		return keepsConnection(connection, err)
	}
}

func (c *Connector) checkConnection(ctx context.Context, connection *pgx.Conn) error {
	isSender, clientLimit, err := inspectSlot(ctx, connection)
	if errors.Is(err, errTooFewSenders) {
		c.slots.observeRefusal(true)
	} else if err == nil {
		c.slots.observeConnection(int(connection.PgConn().PID()), isSender, clientLimit)
	}
	return err
}

// inspectSlot returns errTooFewSenders if connection has a WAL sender that replication may need. It also disables
// transaction_timeout, which a server before version 17 would reject as a startup parameter.
func inspectSlot(ctx context.Context, connection *pgx.Conn) (isSender bool, clientLimit int, err error) {
	const query = `SELECT current_setting('max_connections')::int - current_setting('superuser_reserved_connections')::int
		- coalesce(current_setting('reserved_connections', true)::int, 0),
		current_setting('max_wal_senders')::int - count(*), coalesce(bool_or(pid = pg_backend_pid()), false),
		count(*) FILTER (WHERE state = 'streaming' AND (SELECT datid IS NULL FROM pg_stat_get_activity(senders.pid))),
		CASE WHEN current_setting('transaction_timeout', true) <> '0' THEN set_config('transaction_timeout', '0', false) END
		FROM pg_stat_get_wal_senders() AS senders`
	var freeCount, streamCount int
	err = connection.QueryRow(ctx, query).Scan(&clientLimit, &freeCount, &isSender, &streamCount, nil)
	if expectedCount := max(minSpareSenderCount, minFreeSenderCount-streamCount); err == nil && isSender && freeCount < expectedCount {
		err = fmt.Errorf("%w: %d, expected at least %d; raise max_wal_senders", errTooFewSenders, freeCount, expectedCount)
	}
	return isSender, clientLimit, err
}
