package verification

import (
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestALateQueryOfAStandbySeesNoSchemaChangeToWhichTheComparisonGaveWay(t *testing.T) {
	t.Parallel()
	const setupSQL = `CREATE ROLE app SUPERUSER; SET ROLE app; CREATE SCHEMA app; SET search_path = app;
		CREATE FUNCTION report_user() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RAISE NOTICE '%', current_user; RETURN 0; END$$;
		` + largeTableSQL + "CREATE SCHEMA tools; RESET ROLE; ALTER ROLE app NOSUPERUSER; GRANT CREATE ON DATABASE postgres TO app; CREATE EXTENSION amcheck SCHEMA tools"
	for name, change := range map[string]struct{ trigger, sql string }{
		"statistics": {"WHERE ctid", "CREATE STATISTICS sums ON (n + report_user()) FROM large"},
		"view":       {"WHERE ctid", "ALTER TABLE large RENAME TO former; CREATE VIEW large AS SELECT ctid, report_user() FROM former"},
		"index checker": {"tools.bt_index_check(", `ALTER SCHEMA tools RENAME TO former; CREATE SCHEMA tools;
			CREATE FUNCTION tools.bt_index_check(regclass, bool) RETURNS int RETURN report_user()`},
	} {
		t.Run(name, func(t *testing.T) {
			server := testserver.StartPostgres(t)
			comparison := newComparison(t, server, connectAndExecute(t, server, setupSQL))
			comparison.RangeSize = testRangeSize
			standby, err := pgx.ConnectConfig(t.Context(), comparison.Standbys[0].Config)
			require.NoError(t, err)
			defer standby.Close(t.Context())
			owner := connectAndExecute(t, server, "SET ROLE app; SET search_path = app; SET lock_timeout = '1min'")
			comparison.Standbys[0].Config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { assert.NotEqual(t, server.User, notice.Message) }
			var isReplayBlocked bool
			interceptRequests(comparison.Standbys[0], change.trigger, sync.OnceFunc(func() {
				_, err := owner.Exec(t.Context(), change.sql+"; CREATE SCHEMA changed")
				assert.NoError(t, err)
				const blockedCondition = "EXISTS (SELECT FROM pg_locks WHERE NOT granted AND relation = 'pg_config'::regclass)"
				waitForRow(t, standby, "SELECT WHERE to_regnamespace('changed') IS NOT NULL OR "+blockedCondition)
				assert.NoError(t, standby.QueryRow(t.Context(), "SELECT "+blockedCondition).Scan(&isReplayBlocked))
			}))
			// The comparison fails if the request is held for longer than connectTimeout.
			_, _ = comparison.CompareDatabases(t.Context())
			require.True(t, isReplayBlocked)
			waitForRow(t, standby, "SELECT FROM pg_namespace WHERE nspname = 'changed'")
			result, err := comparison.CompareDatabases(t.Context())
			require.NoError(t, err)
			require.Empty(t, result.Differences)
			require.EqualValues(t, largeRowCount, result.RowCount)
		})
	}
}

func TestWithoutAReplayFenceTheGuardOutlastsALateQuery(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	comparison := newComparison(t, server, connectAndExecute(t, server, largeTableSQL))
	comparison.RangeSize = testRangeSize
	connectAndExecute(t, server, "BEGIN; "+sharedFenceLockSQL)
	owner := connectAndExecute(t, server, "SET lock_timeout = '2s'")
	var changeError error
	interceptRequests(comparison.Standbys[0], "WHERE ctid", sync.OnceFunc(func() {
		_, changeError = owner.Exec(t.Context(), "CREATE STATISTICS sums ON (n + 1) FROM large")
	}))
	_, _ = comparison.CompareDatabases(t.Context())
	require.ErrorContains(t, changeError, "55P03")
}
