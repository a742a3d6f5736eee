package gate_test

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestAFloatingPointSettingKeepsItsDigitsOrClosesTheSession(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	const compare = `SELECT 'red bus' % 'red bus fan', 'abc' % 'abc xyz', 'abc xyz' <% 'abc', 'abc xyz' <<% 'abc', show_limit()`
	literals := []string{
		"SET pg_trgm.similarity_threshold = 0.6666666666666666", "SET pg_trgm.similarity_threshold TO '0.5000001'", "SET pg_trgm.similarity_threshold = 0.666667",
		"SELECT set_config('pg_trgm.similarity_threshold', '0.6666666666666666', false)", "SELECT set_limit(0.25)",
		"SET pg_trgm.similarity_threshold = 0.3000001; RESET ALL", "SELECT set_limit(0.4)", "SET random_page_cost = 1.1",
		"RESET pg_trgm.similarity_threshold; SET pg_trgm.similarity_threshold = 0.6666666666666666 /* shop */",
		"SET default_transaction_read_only = on; SET pg_trgm.word_similarity_threshold = 0.500000001",
		"SET vacuum_cost_delay = '2.5ms'; SET log_statement_sample_rate = 0.5; SET ROLE pg_read_all_data",
	}
	computations := []string{
		"SELECT set_config('pg_trgm.similarity_threshold', (0.1 + 0.6)::text, false)", "SET pg_trgm.similarity_threshold = 0.5000001; SELECT set_limit(0.5)",
		"BEGIN; SET pg_trgm.similarity_threshold = 0.5; COMMIT; BEGIN; SET pg_trgm.similarity_threshold = 0.5000001; ROLLBACK",
		"SELECT set_limit(2 / 3.0)", "SELECT set_limit(0.5000001)",
		"SET extra_float_digits = 0; SELECT set_config('pg_trgm.similarity_threshold', (0.5 + 1e-7)::text, false)",
		"SELECT set_config('pg_trgm.similarity_threshold', (0.5 + 1e-9)::text, false)",
		"SELECT set_config('pg_trgm.strict_word_similarity_threshold', (0.5 + 1e-9)::text, false)",
		"SET pg_trgm.similarity_threshold = 0.5; SELECT raise_threshold()",
	}
	startPostgresFixture(t, server).connectDirectly("CREATE EXTENSION pg_trgm",
		"CREATE FUNCTION raise_threshold() RETURNS text RETURN set_config('pg_trgm.similarity_threshold', (0.5 + 1e-9)::text, false)")
	runWithAndWithoutMemory(t, server, func(f postgresFixture, isReadable bool) {
		var pairs []sessionPair
		var closed []*pgx.Conn
		for _, assignment := range literals {
			pairs = append(pairs, f.connectPair(assignment, compare))
		}
		for _, assignment := range computations {
			if isReadable {
				pairs = append(pairs, f.connectPair(assignment, compare))
			} else {
				closed = append(closed, f.connect(assignment, compare))
			}
		}
		for range 3 {
			f.requireAnnouncedClose("similarity_threshold", closed...)
			closed = nil
			for _, pair := range pairs {
				pair.runQuery(compare + "; SHOW vacuum_cost_delay; SHOW random_page_cost")
			}
		}
	})

	t.Run("a change below the shown digits after the preparation", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		pair := f.connectPair("SET cpu_tuple_cost = 1000", "SET pg_trgm.similarity_threshold = 0.5", compare)
		for _, assignment := range []string{"SET cpu_tuple_cost = 1000.0001", "SET cpu_operator_cost = 0.002500001", "SELECT raise_threshold()"} {
			f.prepareHandoff(1)
			pair.runQuery(assignment)
			f.handOff()
			pair.runQuery(compare + "; EXPLAIN SELECT generate_series(1, 1000000000)")
		}
	})
}
