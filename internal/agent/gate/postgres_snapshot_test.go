package gate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestAReloadOutdatesTheSnapshotOfAnIdleSession(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	f := startPostgresFixture(t, server)
	connection := f.connect("SELECT")
	require.NoError(t, f.drain(testTimeout))
	f.getPrimary().Open(f.epoch)
	server.WriteConfiguration(t, "postgresql.auto.conf", "TimeZone = 'Asia/Tokyo'")
	// The postmaster signals its processes before it accepts another connection.
	require.Eventually(t, func() bool {
		observer := f.connectDirectly()
		defer observer.Close(t.Context())
		return f.queryText(observer, "SHOW TimeZone") == "Asia/Tokyo"
	}, testTimeout, 10*time.Millisecond)
	f.handOff()
	require.Equal(t, "Asia/Tokyo", f.queryText(connection, "SHOW TimeZone"))
}
