package handoffcheck

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/postgres/prewarm"
	"siteshift.example/siteshift/internal/domain/preflight"
)

func TestNeitherThePreflightNorTheWarmUpRunsAUsersFunction(t *testing.T) {
	c, execute := startRecheckedServer(t, "autovacuum=off")
	connection := execute(`CREATE FUNCTION public.get_limit() RETURNS int IMMUTABLE RETURN 0;
		CREATE UNLOGGED TABLE public.scratch AS SELECT 1 AS n; CREATE INDEX ON public.scratch (n) WHERE n > public.get_limit();
		CREATE OR REPLACE FUNCTION public.get_limit() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RAISE LOG 'get_limit has run'; RETURN 0; END$$`)
	relation := api.HotRelation{Tablespace: 1663, FirstBlocks: []int64{0}, Lengths: []int64{1}}
	const query = "SELECT oid, pg_relation_filenode('public.scratch') FROM pg_database WHERE datname = current_database()"
	require.NoError(t, connection.QueryRow(t.Context(), query).Scan(&relation.Database, &relation.FileNode))
	countCalls := func() int {
		log, err := os.ReadFile(filepath.Join(c.Agent.SocketDirectory, "server.log"))
		require.NoError(t, err)
		return strings.Count(string(log), "get_limit has run")
	}

	loader := prewarm.Loader{Pool: c.Pool, Connect: c.ConnectDatabase, DataDirectory: c.DataDirectory}
	require.NoError(t, loader.LoadBlocks(t.Context(), []api.HotRelation{relation}))
	warmUpCallCount := countCalls()
	var usage preflight.Usage
	require.NoError(t, c.readUsage(t.Context(), &usage, nil))
	require.Equal(t, []string{"postgres.public.scratch"}, usage.UnloggedRelations)
	require.Equal(t, []int{0, 0}, []int{warmUpCallCount, countCalls() - warmUpCallCount})
}

func TestTheDefaultsOfADatabaseDoNotApplyToTheAgent(t *testing.T) {
	c, execute := startRecheckedServer(t)
	execute(`CREATE ROLE app; ALTER DATABASE postgres SET role = app; DO $$DECLARE name text; BEGIN
		FOR name IN SELECT s.name FROM pg_settings s WHERE s.name ~ '^(lock|transaction|idle_in.*)_timeout$' LOOP
			EXECUTE format('ALTER DATABASE postgres SET %s = 60000', name);
		END LOOP; END$$`)
	c.Pool.Reset()
	const query = "SELECT current_user::text, (SELECT sum(setting::int) FROM pg_settings WHERE name ~ '^(lock|transaction|idle_in.*)_timeout$')"
	var user string
	var timeoutSum int
	require.NoError(t, c.Pool.QueryRow(t.Context(), query).Scan(&user, &timeoutSum))
	require.Equal(t, []any{c.Resource.AdminUser, 0}, []any{user, timeoutSum})

	execute("ALTER DATABASE postgres SET exit_on_error = on")
	c.Pool.Reset()
	_, err := c.Pool.Exec(t.Context(), "SELECT 1 / 0")
	require.ErrorContains(t, err, "ERROR: division by zero")
}
