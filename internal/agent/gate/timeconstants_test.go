package gate_test

import (
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/test/knownbug"
)

func TestNoTimeConstantChangesAtAHandoff(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	const (
		query      = "SELECT extract(epoch FROM timestamptz '2027-01-01 00:00')::text"
		prepare    = "PREPARE sql AS " + query
		set        = "SET TIME ZONE 'Asia/Tokyo'"
		setLocal   = "SET LOCAL TIME ZONE 'Asia/Tokyo'"
		setConfig  = "SELECT set_config('TimeZone', 'Asia/Tokyo', true)"
		assignment = " SET setting = 'Asia/Tokyo' WHERE name = 'TimeZone'; "
		invalidate = "SET search_path = pg_catalog"
	)
	startPostgresFixture(t, server).connectDirectly("CREATE VIEW settings AS TABLE pg_settings", "CREATE FUNCTION set_zone() RETURNS text RETURN ("+setConfig+")",
		"CREATE FUNCTION get_day() RETURNS date SET TimeZone = 'Asia/Tokyo' RETURN current_date",
		"CREATE FUNCTION set_local(name text, value text) RETURNS text RETURN set_config(name, value, true)")
	requireMoveOrClose := func(f postgresFixture, pair sessionPair, isClosed bool) {
		pair.runStatement("sql")
		announced := f.getPrimary().InspectSessions(f.Context(), false)
		f.handOff()
		if len(announced) > 0 {
			requireClosedAtHandoff(f, pair.proxied, announced[0].Reason)
		} else {
			pair.runStatement("sql")
		}
		require.Equal(f, isClosed, len(announced) > 0)
	}
	for _, test := range []struct {
		name     string
		queries  []string
		isClosed bool
	}{
		{"an analysis under SET LOCAL", []string{prepare, "BEGIN; " + setLocal + "; " + invalidate + "; EXECUTE sql; COMMIT"}, true},
		{"an analysis after stored code", []string{prepare, "SELECT set_zone(); " + invalidate + "; EXECUTE sql"}, true},
		{"an analysis between a rollback and a repeated SET", []string{"BEGIN; " + set, prepare, "ROLLBACK; " + invalidate + "; EXECUTE sql; " + set}, true},
		{"PREPARE between RESET ALL and a repeated SET", []string{set, "RESET ALL; " + prepare + "; " + set}, true},
		{"UPDATE pg_settings", []string{"UPDATE pg_settings" + assignment + prepare + "; RESET TIME ZONE"}, true},
		{"UPDATE of a view", []string{"UPDATE settings" + assignment + prepare + "; RESET TIME ZONE"}, true},
		{"UPDATE of a temporary view", []string{"CREATE TEMP VIEW own AS TABLE pg_settings", "UPDATE own" + assignment + prepare + "; RESET TIME ZONE; DROP VIEW own"}, true},
		{"EXECUTE of an assignment", []string{"PREPARE zone AS " + setConfig, "EXECUTE zone; " + prepare}, true},
		{"a use before an assignment", []string{prepare, "BEGIN; EXECUTE sql; " + setLocal + "; COMMIT"}, false},
		{"a use after a read of a view", []string{prepare, "SELECT FROM settings LIMIT 0", "EXECUTE sql"}, false},
		{"the reset of a pool", []string{"SET DateStyle = ISO", prepare, "EXECUTE sql; EXECUTE sql", "RESET ALL; SET DateStyle = ISO"}, false},
		{"a use after a function with a SET clause", []string{prepare, "SELECT get_day() IS NULL; EXECUTE sql"}, false},
	} {
		for _, isInspected := range []bool{false, true} {
			t.Run(test.name, func(t *testing.T) {
				f := startPostgresFixture(t, server)
				pair := f.connectPair()
				for _, text := range test.queries {
					pair.runQuery(text)
					if isInspected {
						f.getPrimary().InspectSessions(t.Context(), false)
					}
				}
				requireMoveOrClose(f, pair, test.isClosed)
			})
		}
	}
	for command, isClosed := range map[string]bool{
		setConfig: true, "SELECT set_zone()": true, "SELECT get_day() IS NULL": false,
		"SELECT set_config('app.' || 'tenant', '1', true)": false, "SELECT set_local('app.tenant', '1')": false,
	} {
		t.Run("a Bind after "+command, func(t *testing.T) {
			f := startPostgresFixture(t, server)
			pair := f.connectPair()
			pair.prepareStatement("sql", query)
			use := requests{&pgproto3.Bind{PreparedStatement: "sql"}, &pgproto3.Execute{}, &pgproto3.Sync{}}
			pair.requireSameReplies(slices.Concat(buildExecution(command), buildExecution(invalidate), use)...)
			requireMoveOrClose(f, pair, isClosed)
		})
	}
	t.Run("an analysis under a setting with a computed name", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		connection := f.connect(prepare, "SELECT set_config('Time' || 'Zone', 'Asia/Tokyo', true); "+invalidate+"; EXECUTE sql")
		expected := f.queryText(connection, "EXECUTE sql")
		f.handOff()
		original := f.queryText(f.connectDirectly(), query)
		require.NotEqual(t, expected, original)
		knownbug.Expect(t, "W46", f.queryText(connection, "EXECUTE sql") == original, "a constant that the server has evaluated again returns to the value of its Parse")
	})
}
