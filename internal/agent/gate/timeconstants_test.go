package gate_test

import (
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
)

// Any invalidation, such as another session's ANALYZE, has the effect of DISCARD PLANS on a direct connection too.
func TestATimeConstantMovesWithItsValueAfterDiscardPlans(t *testing.T) {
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
	requireMove := func(f postgresFixture, pair sessionPair) {
		pair.runStatement("sql")
		f.requireMoveLikeDiscardPlans("sql", pair)
	}
	for _, test := range []struct {
		name    string
		queries []string
	}{
		{"an analysis under SET LOCAL", []string{prepare, "BEGIN; " + setLocal + "; " + invalidate + "; EXECUTE sql; COMMIT"}},
		{"an analysis after stored code", []string{prepare, "SELECT set_zone(); " + invalidate + "; EXECUTE sql"}},
		{"an analysis between a rollback and a repeated SET", []string{"BEGIN; " + set, prepare, "ROLLBACK; " + invalidate + "; EXECUTE sql; " + set}},
		{"PREPARE between RESET ALL and a repeated SET", []string{set, "RESET ALL; " + prepare + "; " + set}},
		{"UPDATE pg_settings", []string{"UPDATE pg_settings" + assignment + prepare + "; RESET TIME ZONE"}},
		{"UPDATE of a view", []string{"UPDATE settings" + assignment + prepare + "; RESET TIME ZONE"}},
		{"an analysis under a computed name", []string{prepare, "SELECT set_config('Time' || 'Zone', 'Asia/Tokyo', true); " + invalidate + "; EXECUTE sql"}},
		{"an analysis before a RESET", []string{prepare, set, invalidate, "EXECUTE sql", "RESET TIME ZONE"}},
		{"EXECUTE of an assignment", []string{"PREPARE zone AS " + setConfig, "EXECUTE zone; " + prepare}},
		{"a use before an assignment", []string{prepare, "BEGIN; EXECUTE sql; " + setLocal + "; COMMIT"}},
		{"a use after a read of a view", []string{prepare, "SELECT FROM settings LIMIT 0", "EXECUTE sql"}},
		{"the reset of a pool", []string{"SET DateStyle = ISO", prepare, "EXECUTE sql; EXECUTE sql", "RESET ALL; SET DateStyle = ISO"}},
		{"a use after a function with a SET clause", []string{prepare, "SELECT get_day() IS NULL; EXECUTE sql"}},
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
				requireMove(f, pair)
			})
		}
	}
	for _, command := range []string{
		setConfig, "SELECT set_zone()", "SELECT get_day() IS NULL", "SELECT set_config('app.' || 'tenant', '1', true)", "SELECT set_local('app.tenant', '1')",
	} {
		t.Run("a Bind after "+command, func(t *testing.T) {
			f := startPostgresFixture(t, server)
			pair := f.connectPair()
			pair.prepareStatement("sql", query)
			use := requests{&pgproto3.Bind{PreparedStatement: "sql"}, &pgproto3.Execute{}, &pgproto3.Sync{}}
			pair.requireSameReplies(slices.Concat(buildExecution(command), buildExecution(invalidate), use)...)
			requireMove(f, pair)
		})
	}
	for reason, queries := range map[string][]string{
		"computed at run time": {"CREATE TEMP VIEW own AS TABLE pg_settings", "UPDATE own" + assignment + prepare + "; RESET TIME ZONE; DROP VIEW own"},
		"SQLSTATE 22008":       {"BEGIN; SET LOCAL DateStyle = DMY; PREPARE sql AS SELECT date '31/01/2027'; COMMIT"},
		"value of TimeZone":    {prepare, set, invalidate, "EXECUTE sql"},
	} {
		t.Run("an announced close for "+reason, func(t *testing.T) {
			f := startPostgresFixture(t, server)
			f.requireAnnouncedClose(reason, f.connect(queries...))
		})
	}
	t.Run("statements that assign an offset", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		pair := f.connectPair()
		pair.prepareStatement("command", "SET TIME ZONE '+02:00'")
		pair.prepareStatement("call", "SELECT set_config('TimeZone', '+03:00', false)")
		pair.runStatement("command")
		f.requireMoveLikeDiscardPlans("call", pair)
	})
}

func TestAnUnreportedStringSyntaxAtAParseClosesTheSession(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	const assignment = "SELECT set_config('standard_conforming_strings', 'off', true)"
	f.connectDirectly("CREATE FUNCTION set_syntax() RETURNS text RETURN (" + assignment + ")")
	parse := requests{&pgproto3.Parse{Name: "path", Query: `SELECT 'C:\new'`}, &pgproto3.Sync{}}
	for _, command := range []string{
		assignment, "SELECT set_syntax()", "EXECUTE syntax", "SELECT set_config('standard_' || 'conforming_strings', 'off', true)",
	} {
		pair := f.connectPair()
		if command == "EXECUTE syntax" {
			pair.runQuery("PREPARE syntax AS " + assignment)
		}
		pair.requireSameReplies(slices.Concat(buildExecution(command), parse)...)
		f.requireAnnouncedClose("value of standard_conforming_strings", pair.proxied)
	}
	pair := f.connectPair()
	pair.runQuery("SET standard_conforming_strings = on")
	pair.requireSameReplies(slices.Concat(buildExecution("SELECT"), parse)...)
	f.requireMoveLikeDiscardPlans("path", pair)
}

func (f postgresFixture) requireMoveLikeDiscardPlans(statementName string, pairs ...sessionPair) {
	f.Helper()
	require.Empty(f, f.getPrimary().InspectSessions(f.Context(), false))
	f.handOff()
	for _, pair := range pairs {
		require.NoError(f, f.execute(pair.direct, "DISCARD PLANS"))
		pair.runStatement(statementName)
	}
}
