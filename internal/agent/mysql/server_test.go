package mysql

import (
	"database/sql"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheAgentHasItsConnectionsOnAServerThatAdmitsNoMore(t *testing.T) {
	first, _ := startPair(t)
	running := first.server.Load()
	require.NoError(t, running.runStatements(first.getContext(), "SET GLOBAL max_connections = 1"))
	for _, pool := range []*sql.DB{running.Inspector, running.admin} {
		for range adminConnectionCount {
			connection, err := pool.Conn(first.getContext())
			require.NoError(t, err)
			t.Cleanup(func() { _ = connection.Close() })
		}
	}
}
