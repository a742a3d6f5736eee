package gate_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADeferrableSessionMovesWhileASerializableTransactionIsOpen(t *testing.T) {
	t.Parallel()
	servers := startTwoServers(t)
	f := startTwoServerFixture(t, servers)
	reader := f.connect("CREATE TEMPORARY TABLE items AS SELECT 1 AS id", "PREPARE one AS SELECT 1", "SELECT pg_advisory_lock(1)",
		"DECLARE held SCROLL CURSOR WITH HOLD FOR SELECT 'row'::text",
		"SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE, READ ONLY, DEFERRABLE")
	const modeQuery = `SELECT concat_ws(' ', current_setting('transaction_isolation'), current_setting('transaction_read_only'),
		current_setting('transaction_deferrable')) FROM items`
	// The second capture reads only the settings that a reload can change.
	for range 2 {
		writer := f.connectDirectly("BEGIN ISOLATION LEVEL SERIALIZABLE", "SELECT 1")
		require.NoError(t, f.drain(testTimeout))
		f.getPrimary().Open(f.epoch)
		require.NoError(t, f.execute(writer, "COMMIT"))
		require.Equal(t, "serializable on on", f.queryText(reader, modeQuery))
	}
	writer := f.connectTo(servers[0].SocketURL, "BEGIN ISOLATION LEVEL SERIALIZABLE", "SELECT 1")
	f.handOff()
	require.Equal(t, "on", f.queryText(reader, "SHOW default_transaction_deferrable"))
	require.NoError(t, f.execute(writer, "COMMIT"))
	require.Equal(t, "serializable on on", f.queryText(reader, modeQuery))
	require.Equal(t, "row", f.queryText(reader, "FETCH held"))
}
