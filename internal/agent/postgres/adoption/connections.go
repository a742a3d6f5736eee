package adoption

import (
	"context"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/agent/engine"
)

// ListConnections implements engine.Adopter. The admin user on the Unix socket is the agent, one of
// its tunnels, or an administrator on this host.
func (a *Adopter) ListConnections(ctx context.Context) ([]engine.Connection, error) {
	const query = `SELECT pid, coalesce(CASE family(client_addr) WHEN 4 THEN host(client_addr) ELSE '[' || host(client_addr) || ']' END || ':' || client_port, ''),
			usename::text, application_name, backend_start
		FROM pg_stat_activity WHERE backend_type IN ('client backend', 'walsender') AND usename IS NOT NULL`
	rows, _ := a.Pool.Query(ctx, query)
	all, err := pgx.CollectRows(rows, pgx.RowToStructByPos[engine.Connection])
	var connections []engine.Connection
	for _, connection := range all {
		connection = a.Direct.ResolveClient(connection)
		if isAdmin := connection.Address == "" && connection.User == a.Resource.AdminUser; !isAdmin && !a.Access.IsPeerLogin(connection) {
			connections = append(connections, connection)
		}
	}
	return connections, err
}

// TerminateConnection implements engine.Adopter.
func (a *Adopter) TerminateConnection(ctx context.Context, connection engine.Connection) error {
	_, err := a.Pool.Exec(ctx, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = $1 AND backend_start = $2", connection.ID, connection.StartedAt)
	return err
}
