package verification

import (
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/lab/toolchain"
)

func TestExpressionsThatRelyOnTheApplicationsSearchPathAreCompared(t *testing.T) {
	server := testserver.StartPostgres(t)
	primary, err := pgx.Connect(t.Context(), server.URL)
	require.NoError(t, err)
	defer primary.Close(t.Context())
	// From version 17 on, CREATE INDEX needs qualified names, so the functions lose them afterwards.
	_, err = primary.Exec(t.Context(), `CREATE EXTENSION amcheck; CREATE SCHEMA "Util"; SET search_path = public, "Util";
		CREATE FUNCTION "Util".fold(text) RETURNS text IMMUTABLE RETURN lower($1);
		CREATE FUNCTION inlined(text) RETURNS text IMMUTABLE RETURN lower($1);
		CREATE FUNCTION called(text) RETURNS text IMMUTABLE RETURN lower($1);
		CREATE TABLE keyed AS SELECT 'A' AS name; CREATE INDEX ON keyed (inlined(name)); CREATE INDEX ON keyed (name);
		CREATE TABLE partial AS TABLE keyed; CREATE INDEX ON partial (name) WHERE called(name) = 'a';
		CREATE TABLE estimated AS TABLE keyed; CREATE STATISTICS folded ON inlined(name) FROM estimated;
		CREATE OR REPLACE FUNCTION inlined(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT fold($1)';
		CREATE OR REPLACE FUNCTION called(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN fold($1); END';
		CREATE FUNCTION hashtextextended(text, int) RETURNS int8 RETURN 1 / $2`)
	require.NoError(t, err)
	comparison := newComparison(t, server, primary)
	checkedCount := 0
	requireNoRegularSlot := func(api.Verification) {
		const query = "SELECT count(*) FROM pg_stat_activity " +
			"WHERE backend_type = 'client backend' AND backend_start > (SELECT backend_start FROM pg_stat_get_activity(pg_backend_pid()))"
		var count int
		require.NoError(t, primary.QueryRow(t.Context(), query).Scan(&count))
		require.Zero(t, count)
		checkedCount++
	}
	comparison.ReportProgress = requireNoRegularSlot
	result, err := comparison.CompareDatabases(t.Context())
	require.NoError(t, err)
	require.Empty(t, slices.Concat(result.Skipped, result.Differences))
	require.EqualValues(t, 3, result.RowCount)
	require.Positive(t, checkedCount)
}

func TestATableFromSingleUserModeIsListed(t *testing.T) {
	first := testserver.StartPostgres(t)
	server := first.StartCopy(t, func(dataDirectory string) {
		require.NoError(t, toolchain.RunInitdb(t.Context(), first.GetAccount(), first.BinDirectory, dataDirectory, first.Password))
		require.NoError(t, toolchain.RunSingleUser(t.Context(), first.GetAccount(), first.BinDirectory, dataDirectory, "postgres", "CREATE TABLE items ()\n"))
	})
	connection, err := pgx.Connect(t.Context(), server.URL)
	require.NoError(t, err)
	defer connection.Close(t.Context())
	tables, err := listTables(t.Context(), connection)
	require.NoError(t, err)
	require.Len(t, tables, 2)
	require.Equal(t, "public.items", tables[1].Name)
}

func TestATableWithAGeneratedColumnIsComparedDuringAutovacuum(t *testing.T) {
	server := testserver.StartPostgres(t, "autovacuum=on", "autovacuum_naptime=1")
	primary := connectAndExecute(t, server, `CREATE TABLE items (n int, doubled int GENERATED ALWAYS AS (2 * n) STORED)
		WITH (autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1, fillfactor = 10); INSERT INTO items SELECT generate_series(1, 20000)`)
	comparison := newComparison(t, server, primary)
	require.Eventually(t, func() bool {
		return primary.QueryRow(t.Context(), "SELECT FROM pg_locks WHERE relation = 'items'::regclass AND mode = 'ShareUpdateExclusiveLock'").Scan() == nil
	}, time.Minute, 10*time.Millisecond)
	result, err := comparison.CompareDatabases(t.Context())
	require.NoError(t, err)
	require.Empty(t, slices.Concat(result.Skipped, result.Differences))
	require.EqualValues(t, 20000, result.RowCount)
}

func TestAnOldSnapshotIsReplacedBeforeTheNextTable(t *testing.T) {
	server := testserver.StartPostgres(t)
	primary := connectAndExecute(t, server, "CREATE TABLE a (n int); CREATE TABLE rewritten (n int); CREATE TABLE renamed (n int); CREATE TABLE z ()")
	comparison := newComparison(t, server, primary)
	comparison.SnapshotLifetime = time.Nanosecond
	changes := map[int]string{2: "TRUNCATE rewritten; INSERT INTO rewritten VALUES (1); ALTER TABLE renamed RENAME TO b; INSERT INTO b VALUES (2); DROP TABLE z"}
	var horizons []int
	comparison.ReportProgress = func(partial api.Verification) {
		if len(partial.Databases) > 1 {
			return
		}
		var horizon int
		const query = "SELECT min(backend_xmin::text::int), txid_current() FROM pg_stat_activity WHERE pid <> pg_backend_pid()"
		require.NoError(t, primary.QueryRow(t.Context(), query).Scan(&horizon, nil))
		horizons = append(horizons, horizon)
		if change, isDue := changes[len(horizons)]; isDue {
			_, err := primary.Exec(t.Context(), change)
			require.NoError(t, err)
		}
	}
	result, err := comparison.CompareDatabases(t.Context())
	require.NoError(t, err)
	require.Greater(t, horizons[len(horizons)-1], horizons[1], "the horizon of vacuum")
	require.EqualValues(t, 2, result.RowCount)
	require.Equal(t, []api.TableFinding{{Database: "postgres", Table: "public.z", Detail: errReplaced.Error()}}, result.Skipped)
}
