package handoffbench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"

	"github.com/jackc/pgx/v5/pgconn"

	"siteshift.example/siteshift/bench/internal/peer"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
)

const (
	// maxPoolSize exceeds the concurrency that the link's RTT needs at the highest measured rate.
	maxPoolSize = 200
	// innerPort names the Unix socket of the inner PgBouncer.
	innerPort = 6432
	// warmUpSQL loads a backend's catalog caches, and keeps the backend assigned.
	warmUpSQL = `BEGIN; SELECT FROM accounts, tellers, branches, history WHERE accounts.id = 0 AND tellers.id = 0 AND branches.id = 0 LIMIT 0`
)

// pooler is two chained PgBouncers at north. PAUSE closes every server connection, and PgBouncer opens
// them again one at a time, which across the link would dominate the stall. So only the outer one pauses,
// and the inner one keeps a pool for each site.
type pooler struct {
	*peer.ProcessSet
	address, password string
	poolSize          int
	clientCount       int
	admin             *pgconn.PgConn
}

func (p *pooler) start(ctx context.Context, serverAddresses map[domain.Site]string) error {
	databases := ""
	for site, address := range serverAddresses {
		host, port, _ := net.SplitHostPort(address)
		databases += fmt.Sprintf("%s = host=%s port=%s dbname=%s\n", site, host, port, applicationName)
	}
	if err := errors.Join(
		os.Mkdir(p.GetPath("sockets"), 0o700), p.Account.GrantOwnership(p.GetPath("sockets")),
		p.WriteFile("users.txt", fmt.Sprintf("%q %q\n", applicationName, p.password)),
		p.writeConfig("inner", databases, fmt.Sprintf("unix_socket_dir = %s\nlisten_port = %d\nauth_type = trust", p.GetPath("sockets"), innerPort)),
		p.writeOuterConfig(lab.North),
		p.StartProcess("inner", "pgbouncer", p.GetPath("inner.ini")),
		p.StartProcess("outer", "pgbouncer", p.GetPath("outer.ini")),
	); err != nil {
		return err
	}
	return errors.Join(
		waitUntil(ctx, slowPollInterval, func(ctx context.Context) (err error) {
			p.admin, err = pgconn.Connect(ctx, formatURL(applicationName, p.password, p.address, "pgbouncer"))
			return err
		}),
		waitUntil(ctx, slowPollInterval, func(ctx context.Context) error { return p.fillPool(ctx, lab.North, "BEGIN") }))
}

func (p *pooler) writeConfig(name, databases, listener string) error {
	return p.WriteFile(name+".ini", fmt.Sprintf(`[databases]
%s
[pgbouncer]
%s
auth_file = %s
admin_users = %s
pool_mode = transaction
default_pool_size = %d
max_client_conn = %d
server_login_retry = 0.1
server_check_query =
log_connections = 0
log_disconnections = 0
`, databases, listener, p.GetPath("users.txt"), applicationName, p.poolSize, 2*p.clientCount+spareConnectionCount))
}

func (p *pooler) writeOuterConfig(site domain.Site) error {
	host, port, _ := net.SplitHostPort(p.address)
	return p.writeConfig("outer", fmt.Sprintf("%s = host=%s port=%d dbname=%s\n", applicationName, p.GetPath("sockets"), innerPort, site),
		fmt.Sprintf("unix_socket_dir =\nlisten_addr = %s\nlisten_port = %s\nauth_type = scram-sha-256", host, port))
}

// fillPool opens every connection of the inner pool for site, and begins a transaction on each with beginSQL.
// Connections to a standby become writable at its promotion.
func (p *pooler) fillPool(ctx context.Context, site domain.Site, beginSQL string) error {
	for range p.poolSize {
		connection, err := pgconn.Connect(ctx, fmt.Sprintf("host='%s' port=%d user=%s dbname=%s", p.GetPath("sockets"), innerPort, applicationName, site))
		if err != nil {
			return err
		}
		defer connection.Close(ctx)
		if err := connection.Exec(ctx, beginSQL).Close(); err != nil {
			return err
		}
		// PgBouncer would close the server connection of a client that leaves within a transaction.
		defer func() { _ = connection.Exec(ctx, "ROLLBACK").Close() }()
	}
	return nil
}

func (p *pooler) runAdminCommand(ctx context.Context, command string) error {
	return p.admin.Exec(ctx, command).Close()
}

func (p *pooler) routeTo(ctx context.Context, site domain.Site) error {
	return errors.Join(p.writeOuterConfig(site), p.runAdminCommand(ctx, "RELOAD"))
}
