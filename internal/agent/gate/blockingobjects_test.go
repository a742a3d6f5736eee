package gate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestADrainLetsASessionCloseTheCursorThatItWaitsFor(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	connection := f.connect("DECLARE rows NO SCROLL CURSOR WITH HOLD FOR SELECT 1")
	f.getPrimary().BeginHandoff(true)
	f.getPrimary().Hold(f.epoch)
	require.NoError(t, f.execute(connection, "FETCH ALL IN rows"))
	require.NoError(t, f.execute(connection, "CLOSE rows"))
	request := runAsync(func() error { return f.execute(connection, "SELECT") })
	requirePending(t, request)
	f.handOff()
	require.NoError(t, <-request)
}
