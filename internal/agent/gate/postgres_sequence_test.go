package gate_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestOnlyASequenceValueWithoutAWrittenRowWaitsForTheWholeLog(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	var hasWaited atomic.Bool
	config := buildPostgresConfig(t, server)
	config.StartLogBarrier = func(finish func(func(context.Context) error)) {
		hasWaited.Store(true)
		finish(nil)
	}
	f := postgresFixture{server: server, fixture: startFixture(t, config)}
	f.connectDirectly(`CREATE SEQUENCE ids; CREATE TABLE payments (id serial);
		CREATE FUNCTION draw_id() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('ids'); END $$;
		CREATE FUNCTION draw_atomically() RETURNS bigint RETURN nextval('ids');
		CREATE VIEW direct_view AS SELECT nextval('ids'); CREATE VIEW indirect_view AS SELECT draw_id();
		CREATE FUNCTION pay() RETURNS void LANGUAGE sql AS $$ INSERT INTO payments DEFAULT VALUES $$`)
	connection := f.connect("PREPARE draw AS SELECT nextval('ids')")
	const draw, insert = "SELECT NextVal('ids')", "INSERT INTO payments VALUES (nextval('ids'))"
	transactions := []struct {
		isExpected bool
		statements []string
	}{
		{true, []string{draw}}, {true, []string{"EXECUTE draw"}}, {true, []string{"SELECT draw_id()"}}, {true, []string{"SELECT draw_atomically()"}},
		{true, []string{"TABLE direct_view"}}, {true, []string{"TABLE indirect_view"}},
		{true, []string{"BEGIN", draw, "DELETE FROM payments WHERE false", "COMMIT"}}, {true, []string{"BEGIN", insert, "COMMIT AND CHAIN", draw, "COMMIT"}},
		{false, []string{insert}}, {false, []string{"TABLE payments"}}, {false, []string{"SELECT pay()"}}, {false, []string{"BEGIN", draw, insert, draw, "COMMIT"}},
	}
	// The second run reuses the prepared statements, and the third their restored copies.
	for run := range 3 {
		if run == 2 {
			f.handOff()
		}
		for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol} {
			for _, transaction := range transactions {
				hasWaited.Store(false)
				for _, statement := range transaction.statements {
					rows, _ := connection.Query(t.Context(), statement, mode)
					rows.Close()
					require.NoError(t, rows.Err(), statement)
				}
				require.Equal(t, transaction.isExpected, hasWaited.Load(), "%q in run %d and mode %s", transaction.statements, run, mode)
			}
		}
	}
}
