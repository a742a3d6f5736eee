package gate_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/test/stopwatch"
)

func TestPostgresWritesApplyExactlyOnceAcrossHandoffs(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	admin := f.connectDirectly("CREATE TABLE log (id int)")
	const insert = "INSERT INTO log VALUES ($1)"
	steps := []func(*pgx.Conn) error{
		func(c *pgx.Conn) error { return f.execute(c, "SELECT 1; INSERT INTO log VALUES (0); SELECT 2") },
		func(c *pgx.Conn) error { return f.execute(c, insert, 1) },
		func(c *pgx.Conn) error { return f.execute(c, insert, pgx.QueryExecModeDescribeExec, 2) },
		func(c *pgx.Conn) error {
			return pgx.BeginFunc(t.Context(), c, func(pgx.Tx) error { return f.execute(c, insert, 3) })
		},
		func(c *pgx.Conn) error {
			_, err := c.CopyFrom(t.Context(), pgx.Identifier{"log"}, []string{"id"}, pgx.CopyFromRows([][]any{{4}}))
			return err
		},
		func(c *pgx.Conn) error {
			var batch pgx.Batch
			batch.Queue(insert, 5)
			batch.Queue("SELECT 2")
			return c.SendBatch(t.Context(), &batch).Close()
		},
		func(*pgx.Conn) error {
			connection, err := pgx.Connect(t.Context(), f.getURL(f.server.User, f.server.Password))
			if err != nil {
				return err
			}
			return errors.Join(f.execute(connection, insert, 6), connection.Close(t.Context()))
		},
	}
	var connections []*pgx.Conn
	for range steps {
		connections = append(connections, f.connect())
	}
	stepCount := f.handOffDuring(40, len(steps), func(worker int) error { return steps[worker](connections[worker]) })
	require.Equal(t, fmt.Sprint(stepCount), f.queryText(admin, "SELECT count(*)::text FROM log"))
}

// TestPostgresDrainWaitsForTheTransactionBoundary sends each round of messages and reads replies up
// to the given type. The session must be in flight after every round but the last.
func TestPostgresDrainWaitsForTheTransactionBoundary(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	startPostgresFixture(t, server).connectDirectly("CREATE TABLE log (id int)")
	type messages = []pgproto3.FrontendMessage
	type round struct {
		requests  messages
		lastReply pgproto3.BackendMessage
	}
	run := func(text string, rest ...pgproto3.FrontendMessage) messages {
		return append(messages{&pgproto3.Parse{Query: text}, &pgproto3.Bind{}, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{}}, rest...)
	}
	query := func(text string) messages { return messages{&pgproto3.Query{String: text}} }
	sync, flush, copyDone := &pgproto3.Sync{}, &pgproto3.Flush{}, &pgproto3.CopyDone{}
	row, badRow := &pgproto3.CopyData{Data: []byte("1\n")}, &pgproto3.CopyData{Data: []byte("x\n")}
	ready, copyIn, failure := &pgproto3.ReadyForQuery{}, &pgproto3.CopyInResponse{}, &pgproto3.ErrorResponse{}
	const copyText = "COPY log FROM STDIN"
	for name, rounds := range map[string][]round{
		"explicit transaction":   {{query("BEGIN"), ready}, {run("SELECT", sync), ready}, {query("COMMIT"), ready}},
		"failed transaction":     {{query("BEGIN; SELECT 1/0"), ready}, {query("ROLLBACK"), ready}},
		"chained transaction":    {{query("BEGIN"), ready}, {query("COMMIT AND CHAIN"), ready}, {query("END"), ready}},
		"Flush without Sync":     {{run("SELECT", flush), &pgproto3.CommandComplete{}}, {messages{sync}, ready}},
		"Query skipped by error": {{run("SELECT 1/0", flush), failure}, {append(query("SELECT"), sync), ready}},
		"simple COPY":            {{query(copyText), copyIn}, {messages{row, copyDone}, ready}},
		"extended COPY":          {{run(copyText, sync), copyIn}, {messages{row, copyDone, sync}, ready}},
		"failed extended COPY":   {{run(copyText, sync), copyIn}, {messages{badRow}, failure}, {messages{row, copyDone, sync}, ready}},
		"pipelined COPY":         {{run(copyText, sync, row, copyDone, sync), ready}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startPostgresFixture(t, server)
			connection := f.connect()
			frontend := connection.PgConn().Frontend()
			for index, round := range rounds {
				for _, request := range round.requests {
					frontend.Send(request)
				}
				require.NoError(t, frontend.Flush())
				for reply := pgproto3.BackendMessage(nil); fmt.Sprintf("%T", reply) != fmt.Sprintf("%T", round.lastReply); {
					var err error
					reply, err = frontend.Receive()
					require.NoError(t, err)
				}
				if index < len(rounds)-1 {
					require.ErrorIs(t, f.drain(observationTime), context.DeadlineExceeded)
				}
			}
			f.handOff()
			require.Equal(t, "moved", f.queryText(connection, "SELECT 'moved'"))
		})
	}
}

// It is not parallel, for the same reason as TestHeldRequestTimesOutAtTheGate.
func TestPostgresFencing(t *testing.T) {
	server := testserver.StartPostgres(t)
	start := func(t *testing.T) (f postgresFixture, countRows func() string) {
		f = startPostgresFixture(t, server)
		admin := f.connectDirectly("DROP TABLE IF EXISTS log; CREATE TABLE log (id int)")
		return f, func() string { return f.queryText(admin, "SELECT count(*)::text FROM log") }
	}
	const insert = "INSERT INTO log VALUES (1)"

	t.Run("a reply waits for a barrier that starts after the commit", func(t *testing.T) {
		f, countRows := start(t)
		connection := f.connect()
		entered, released := make(chan struct{}, 1), make(chan struct{})
		f.setBarrier(func(context.Context) error {
			entered <- struct{}{}
			<-released
			return nil
		})
		result := runAsync(func() error { return f.execute(connection, insert) })
		<-entered
		require.Equal(t, "1", countRows())
		requirePending(t, result)
		require.ErrorIs(t, f.drain(observationTime), context.DeadlineExceeded)
		close(released)
		require.NoError(t, <-result)
	})

	t.Run("a commit with a failed barrier is neither confirmed nor replayed", func(t *testing.T) {
		f, countRows := start(t)
		connection := f.connect("BEGIN", insert)
		f.setBarrier(func(context.Context) error { return errors.New("lease expired") })
		frontend := connection.PgConn().Frontend()
		frontend.Send(&pgproto3.Query{String: "COMMIT"})
		require.NoError(t, frontend.Flush())
		_, err := frontend.Receive()
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		require.Equal(t, "1", countRows())
	})

	t.Run("a held request gets a retryable error and never runs", func(t *testing.T) {
		f, countRows := start(t)
		connection := f.connect()
		require.NoError(t, f.drain(testTimeout))
		getElapsed := stopwatch.Start(t)
		result := runAsync(func() error { return f.execute(connection, insert) })
		requirePending(t, result)
		f.getPrimary().Redirect(domain.Route{Epoch: f.epoch + 1})
		requireSQLState(t, <-result, "57P03")
		require.Less(t, getElapsed(), 5*time.Second)
		require.Equal(t, "0", countRows())
	})

	t.Run("terminating transactions spares idle sessions", func(t *testing.T) {
		f, countRows := start(t)
		idle, open, running := f.connect(), f.connect("BEGIN", insert), f.connect()
		result := runAsync(func() error { return f.execute(running, insert+"; SELECT pg_sleep(600)") })
		f.waitUntilSleeping()
		require.ErrorIs(t, f.drain(observationTime), context.DeadlineExceeded)
		f.getPrimary().TerminateTransactions()
		f.handOff()
		require.Error(t, <-result)
		require.Error(t, f.execute(open, "COMMIT"))
		require.NoError(t, f.execute(idle, "BEGIN; LOCK log; COMMIT"))
		require.Equal(t, "0", countRows())
	})

	t.Run("a failover closes sessions whose state was not captured", func(t *testing.T) {
		f, countRows := start(t)
		idle, open := f.connect("SET work_mem = '7MB'"), f.connect("BEGIN", insert)
		f.switchPrimary()
		require.Error(t, f.execute(open, "COMMIT"))
		require.Error(t, f.execute(idle, insert))
		require.Equal(t, "0", countRows())
		f.connect(insert)
	})

	t.Run("a stopping proxy lets open transactions finish", func(t *testing.T) {
		f, countRows := start(t)
		moved := f.connect()
		f.handOff()
		idle, open := f.connect(), f.connect("BEGIN", insert)
		require.NoError(t, f.proxyListener.Close())
		_, err := idle.PgConn().ReceiveMessage(t.Context())
		requireSQLState(t, err, "57P03")
		require.NoError(t, f.execute(open, "COMMIT"))
		<-f.proxyStopped
		require.Error(t, f.execute(moved, insert))
		require.Equal(t, "1", countRows())
	})

	t.Run("an HTTP request gets a protocol error", func(t *testing.T) {
		f, _ := start(t)
		client, err := net.Dial("tcp", f.getAddress())
		require.NoError(t, err)
		defer client.Close()
		_, err = strings.NewReader("GET / HT").WriteTo(client)
		require.NoError(t, err)
		reply, err := pgproto3.NewFrontend(client, client).Receive()
		require.NoError(t, err)
		require.Contains(t, reply.(*pgproto3.ErrorResponse).Message, "expected 8 to 10000")
	})
}
