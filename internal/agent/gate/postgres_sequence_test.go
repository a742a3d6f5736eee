package gate_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
)

// Only a barrier that confirms a commit waits for the records of sequences.
func TestEveryCommitOfASequenceValueIsConfirmedByTheBarrier(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	f := postgresFixture{server: server, fixture: startFixture(t, buildPostgresConfig(t, server))}
	f.connectDirectly(`CREATE SEQUENCE ids; CREATE TABLE payments (id serial);
		CREATE FUNCTION draw_id() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('ids'); END $$;
		CREATE FUNCTION draw_atomically() RETURNS bigint RETURN nextval('ids');
		CREATE VIEW direct_view AS SELECT nextval('ids'); CREATE VIEW indirect_view AS SELECT draw_id()`)
	connection := f.connect("PREPARE draw AS SELECT nextval('ids')")
	const draw, insert = "SELECT NextVal('ids')", "INSERT INTO payments VALUES (nextval('ids'))"
	transactions := [][]string{
		{draw}, {"EXECUTE draw"}, {"SELECT draw_id()"}, {"SELECT draw_atomically()"}, {"TABLE direct_view"}, {"TABLE indirect_view"},
		{"BEGIN", draw, "DELETE FROM payments WHERE false", "COMMIT"}, {"BEGIN", insert, "COMMIT AND CHAIN", draw, "COMMIT"},
	}
	// The second run reuses the prepared statements, and the third their restored copies.
	for run := range 3 {
		if run == 2 {
			f.handOff()
		}
		for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol} {
			for _, statements := range transactions {
				for _, statement := range statements {
					f.hasConfirmedCommit.Store(false)
					rows, _ := connection.Query(t.Context(), statement, mode)
					rows.Close()
					require.NoError(t, rows.Err(), statement)
				}
				require.True(t, f.hasConfirmedCommit.Load(), "%q in run %d and mode %s", statements, run, mode)
			}
		}
	}
}
