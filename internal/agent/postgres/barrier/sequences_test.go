package barrier

import "testing"

func TestCommitWaitsForASequenceValueFromAViewAFunctionOrAPreparedStatement(t *testing.T) {
	runOnBothSources(t, func(t *testing.T, f barrierFixture) {
		writer, other := f.openSession(t), f.openSession(t)
		executeSQL(t, writer, `CREATE SEQUENCE ids; PREPARE draw AS SELECT nextval('ids');
			CREATE FUNCTION draw_id() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('ids'); END $$;
			CREATE FUNCTION draw_atomically() RETURNS bigint RETURN nextval('ids');
			CREATE VIEW direct_view AS SELECT nextval('ids'); CREATE VIEW indirect_view AS SELECT draw_id()`)
		executeSQL(t, other, "BEGIN")
		for _, statement := range []string{
			"SELECT NextVal('ids')", "EXECUTE draw", "SELECT draw_id()", "SELECT draw_atomically()", "TABLE direct_view", "TABLE indirect_view",
			"BEGIN; SELECT nextval('ids'); DELETE FROM payments WHERE false; COMMIT",
		} {
			f.acknowledgeWAL()
			// The open transaction logs the next values, so statement writes no WAL.
			executeSQL(t, other, "SELECT setval('ids', 1), nextval('ids')")
			executeSQL(t, writer, statement)
			f.requireWait(statement)
		}
	}, "wal_writer_delay=10s")
}
