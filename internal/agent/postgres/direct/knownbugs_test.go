package direct_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/knownbug"
)

func TestALocalClientWithAPasswordUsesThePrivateAddress(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	connection, err := f.connectFrom("127.0.0.1", "user=postgres password="+f.postgres.Password)
	require.NoError(t, err)
	config := connection.Config()
	require.NoError(t, connection.QueryRow(t.Context(), "SELECT host(inet_server_addr())").Scan(&config.Host))
	f.isUnsaved.Store(true)
	connection, err = pgx.ConnectConfig(t.Context(), config)
	knownbug.Expect(t, "S29", err == nil && connection.Ping(t.Context()) == nil, "the server answers while the barrier fails")
	require.NoError(t, connection.Close(t.Context()))
}
