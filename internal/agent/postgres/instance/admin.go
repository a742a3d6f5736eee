package instance

import (
	"context"
	"fmt"
	"maps"
	"net"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/adminpool"
	"siteshift.example/siteshift/internal/agent/postgres/checkpoint"
	"siteshift.example/siteshift/internal/agent/postgres/rowdigest"
)

const (
	// AdminDatabase is the usual database of Pool.
	AdminDatabase = "postgres"
	// ApplicationName marks the agent's own connections.
	ApplicationName = "siteshift agent"
)

// adminSettings override the defaults that users may have set for the role or the database. The
// agent waits for the majority itself, since PostgreSQL's wait ends when it is cancelled.
var adminSettings = map[string]string{
	"application_name":                    ApplicationName,
	"search_path":                         "pg_catalog",
	"synchronous_commit":                  "local",
	"statement_timeout":                   "0",
	"idle_session_timeout":                "0",
	"default_transaction_read_only":       "off",
	"default_transaction_isolation":       "read committed",
	"standard_conforming_strings":         "on",
	"quote_all_identifiers":               "off",
	"exit_on_error":                       "off",
	"role":                                "none",
	"lock_timeout":                        "0",
	"idle_in_transaction_session_timeout": "0",
	// The server's logging is the operator's. The agent's own statements and their errors must not add values to it.
	"log_parameter_max_length": "0",
	"log_min_messages":         "log",
	"log_min_error_statement":  "panic",
	"log_error_verbosity":      "terse",
	// The planner would evaluate the functions in a table's CHECK constraints.
	"constraint_exclusion": "off",
}

func (i *Instance) createPool() error {
	config, err := pgxpool.ParseConfig(i.BuildConnectionString(i.Port, AdminDatabase))
	if err != nil {
		return err
	}
	maps.Copy(config.ConnConfig.RuntimeParams, adminSettings)
	listProcesses := func() []int {
		// A server that is not running has no processes.
		children, _ := engine.ListChildren(i.Process.GetPID())
		return children
	}
	i.Connector, err = adminpool.New(config, listProcesses, func() { i.OnDisconnect() })
	if err != nil {
		return err
	}
	i.Pool = i.Connector.Pool
	return nil
}

// ConnectDatabase opens an administrative connection to database, which may support only its default query mode.
func (i *Instance) ConnectDatabase(ctx context.Context, database string) (*pgx.Conn, error) {
	return i.Connector.Connect(ctx, database)
}

func (i *Instance) connectToPort(ctx context.Context, port, database string) (*pgx.Conn, error) {
	if port == i.Port {
		return i.ConnectDatabase(ctx, database)
	}
	config, err := pgx.ParseConfig(i.BuildConnectionString(port, database))
	if err != nil {
		return nil, err
	}
	maps.Copy(config.RuntimeParams, adminSettings)
	return pgx.ConnectConfig(ctx, config)
}

// WithConnection calls use on a new connection to the server's own socket or a tunnel's.
func (i *Instance) WithConnection(ctx context.Context, port, database string, use func(*pgx.Conn) error) error {
	connection, err := i.connectToPort(ctx, port, database)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	return use(connection)
}

// GetCheckpoints returns the control over the checkpoints of the running server.
func (i *Instance) GetCheckpoints() checkpoint.Runner {
	// The agent may not have started the server. Without one, every query fails.
	server, _ := i.FindServer()
	return checkpoint.Runner{Pool: i.Pool, Connect: i.Connector.ConnectHome, DataDirectory: i.DataDirectory, ServerPID: server.PID, Budget: i.Budget}
}

// BuildAdminConfig returns the settings of a superuser's connection to the server. With dial, which
// may be nil, it reaches the ServeQueries of another replica instead.
func (i *Instance) BuildAdminConfig(dial func(context.Context) (net.Conn, error)) (*pgx.ConnConfig, error) {
	config, err := pgx.ParseConfig(i.BuildConnectionString(i.Port, AdminDatabase))
	if err != nil {
		return nil, err
	}
	maps.Copy(config.RuntimeParams, adminSettings)
	if dial != nil {
		config.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) { return dial(ctx) }
	}
	return config, nil
}

// ServeQueries relays connection to the server until either end closes. The rows of a COPY do not leave this host.
func (i *Instance) ServeQueries(ctx context.Context, connection net.Conn) error {
	server, err := i.DialSocket(ctx)
	if err != nil {
		return err
	}
	return engine.Relay(ctx, connection, server, engine.CopyBytes, rowdigest.NewReplyFilter(i.Budget))
}

// BuildConnectionString returns the connection string of the server's own socket or a tunnel's.
func (i *Instance) BuildConnectionString(port, database string) string {
	quote := strings.NewReplacer(`\`, `\\`, `'`, `\'`).Replace
	return fmt.Sprintf("host='%s' port=%s user='%s' dbname='%s' sslmode=disable", quote(i.SocketDirectory), port, quote(i.Resource.AdminUser), quote(database))
}
