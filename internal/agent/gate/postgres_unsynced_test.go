package gate_test

import (
	"context"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
)

// requireReplyTypes requires that requests get exactly the types of expectedReplies.
func requireReplyTypes(t *testing.T, connection *pgx.Conn, requests []pgproto3.FrontendMessage, expectedReplies ...pgproto3.BackendMessage) {
	frontend := connection.PgConn().Frontend()
	for _, request := range requests {
		frontend.Send(request)
	}
	require.NoError(t, frontend.Flush())
	for _, expected := range expectedReplies {
		reply, err := frontend.Receive()
		require.NoError(t, err)
		require.IsType(t, expected, reply)
	}
}

// prepareWithoutSync sends the messages of asyncpg's prepare().
func prepareWithoutSync(t *testing.T, connection *pgx.Conn, name string) {
	requireReplyTypes(t, connection,
		[]pgproto3.FrontendMessage{&pgproto3.Parse{Name: name, Query: "SELECT 1"}, &pgproto3.Describe{ObjectType: 'S', Name: name}, &pgproto3.Flush{}},
		&pgproto3.ParseComplete{}, &pgproto3.ParameterDescription{}, &pgproto3.RowDescription{})
}

func TestASessionThatIsIdleAfterAParseWithoutSyncMoves(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	connection := f.connect()
	awaitGap := func() {
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		require.NoError(t, f.getPrimary().AwaitRestartGap(ctx))
	}
	for name, step := range map[string]func(){"": f.handOff, "named": f.handOff, "before a gap": awaitGap} {
		prepareWithoutSync(t, connection, name)
		step()
		requireReplyTypes(t, connection, []pgproto3.FrontendMessage{&pgproto3.Bind{PreparedStatement: name}, &pgproto3.Execute{}, &pgproto3.Sync{}},
			&pgproto3.BindComplete{}, &pgproto3.DataRow{}, &pgproto3.CommandComplete{}, &pgproto3.ReadyForQuery{})
	}
}

func TestAParseWithoutSyncEndsNoTransactionThatHasRunAStatement(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	connection := f.connect("CREATE TABLE log (id int)")
	for _, text := range []string{"INSERT INTO log VALUES (1)", "BEGIN"} {
		requireReplyTypes(t, connection, []pgproto3.FrontendMessage{&pgproto3.Parse{Query: text}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Flush{}},
			&pgproto3.ParseComplete{}, &pgproto3.BindComplete{}, &pgproto3.CommandComplete{})
		prepareWithoutSync(t, connection, "")
		require.ErrorIs(t, f.drain(4*observationTime), context.DeadlineExceeded, text)
		require.NoError(t, f.execute(connection, "ROLLBACK"))
		f.handOff()
	}
	require.Equal(t, "0", f.queryText(connection, "SELECT count(*)::text FROM log"))
}
