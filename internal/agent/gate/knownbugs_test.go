package gate_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/test/knownbug"
)

func TestKnownBugATransactionWaitsForAHeldOneOfItsClient(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	outer, inner := f.connect("BEGIN"), f.connect()
	f.getPrimary().Hold(f.epoch)
	request := runAsync(func() error { return errors.Join(f.execute(inner, "SELECT"), f.execute(outer, "COMMIT")) })
	err := f.drain(observationTime)
	f.getPrimary().Open(f.epoch)
	require.NoError(t, <-request)
	knownbug.Expect(t, "D57", errors.Is(err, context.DeadlineExceeded), "the drain waits for a transaction that waits for the end of the hold")
}

func TestKnownBugATimeConstantChangesAtAHandoff(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	const prepare = "PREPARE sql AS SELECT extract(epoch FROM timestamptz '2027-01-01 00:00')::text"
	const setLocal = "SET LOCAL TIME ZONE 'Asia/Tokyo'"
	changesAtHandoff := func(statements ...string) bool {
		connection := f.connect(statements...)
		expected := f.queryText(connection, "EXECUTE sql")
		f.handOff()
		results, err := connection.PgConn().Exec(t.Context(), "EXECUTE sql").ReadAll()
		return err == nil && string(results[0].Rows[0][0]) != expected
	}
	knownbug.Expect(t, "W46", changesAtHandoff(prepare, "BEGIN; "+setLocal+"; SET search_path = pg_catalog; EXECUTE sql; COMMIT"),
		"a constant that the server has evaluated again returns to the value of its Parse")
	knownbug.Expect(t, "W47", changesAtHandoff("UPDATE pg_settings SET setting = 'Asia/Tokyo' WHERE name = 'TimeZone'; "+prepare+"; RESET TIME ZONE"),
		"a constant is restored under a TimeZone that its Parse did not have")
}
