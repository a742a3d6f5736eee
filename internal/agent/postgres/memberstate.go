package postgres

import (
	"context"
	"path/filepath"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
)

// QueryMemberState asks the server for its role. It uses no state of the engine, so it works on a server with another manager.
func (e *Engine) QueryMemberState(ctx context.Context) (state api.MemberState, err error) {
	pidFile := pgdata.ReadPIDFile(e.DataDirectory)
	config, err := pgx.ParseConfig(e.BuildConnectionString(e.Port, instance.AdminDatabase) + " role=none search_path=pg_catalog")
	if err != nil || !filepath.IsAbs(pidFile.SocketDirectory) {
		return state, err
	}
	config.Host = pidFile.SocketDirectory
	connection, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return state, err
	}
	defer connection.Close(ctx)
	const query = `SELECT NOT standby, standby, (CASE WHEN standby THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END - '0/0')::int8,
		CASE WHEN standby THEN 0 ELSE ('x' || left(pg_walfile_name(pg_current_wal_flush_lsn()), 8))::bit(32)::int8 END, EXISTS (SELECT FROM pg_stat_replication)
		FROM pg_is_in_recovery() AS standby`
	err = connection.QueryRow(ctx, query).Scan(&state.IsPrimary, &state.IsStandby, &state.LSN, &state.Timeline, &state.HasReplicationHistory)
	state.HasReplicationHistory = state.HasReplicationHistory || state.Timeline > 1
	return state, err
}
