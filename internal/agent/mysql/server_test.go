package mysql

import (
	"database/sql"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/toolchain"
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

func TestAPrimaryThatCrashesDuringCreateDatabaseRepeatsItWithoutACopy(t *testing.T) {
	first, second := startPair(t)
	first.Downstreams.Reset()
	first.Reset()
	require.NoError(t, os.Mkdir(first.getPath("reports"), 0o700))
	second.lead(2, first)
	second.runStatements(second.connect(toolchain.MySQLSuperuser), "CREATE DATABASE reports")
	first.awaitReplay(second)
	require.Zero(t, first.getCopyCount())
}

func TestAFormerPrimaryAppliesTheCommitOfAnXATransactionThatItsSessionHasPrepared(t *testing.T) {
	first, second := startPair(t)
	first.runStatements(first.connect(toolchain.MySQLSuperuser), "SET xa_detach_on_prepare = OFF; XA START 'a'; UPDATE items SET id = 2; XA END 'a'; XA PREPARE 'a'")
	_, err := first.Seal(first.getContext())
	require.NoError(t, err)
	second.lead(2, first)
	second.runStatements(second.connect(toolchain.MySQLSuperuser), "XA COMMIT 'a'; UPDATE items SET id = 3")
	require.Equal(t, "3", second.requireEqualValue(first, listItems))
	require.Zero(t, first.getCopyCount())
}
