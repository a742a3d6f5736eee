package gate_test

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/gate"
	redissession "siteshift.example/siteshift/internal/agent/redis/session"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/pgwire"
	"siteshift.example/siteshift/internal/protocol/resp"
	"siteshift.example/siteshift/internal/proxy/redisproxy"
	"siteshift.example/siteshift/internal/proxy/relay"
)

// cuttableListener relays each connection to a second socket, and passes on nothing in a direction whose cut is locked.
type cuttableListener struct {
	net.Listener
	t                    testing.TB
	replyCut, requestCut *sync.RWMutex
	// path applies to the connections that are accepted while it is current.
	path *atomic.Pointer[networkPath]
}

// networkPath describes both directions.
type networkPath struct {
	cut sync.RWMutex
	// byteDelay, unless 0, is the time that each byte takes behind a buffer without a limit.
	byteDelay time.Duration
}

func (p *networkPath) forwardBytes(destination io.Writer, source io.Reader) {
	destination = cuttableWriter{destination, &p.cut}
	if p.byteDelay == 0 {
		_, _ = io.Copy(destination, source)
		return
	}
	chunks := make(chan []byte, 1<<12)
	go func() {
		defer close(chunks)
		for {
			chunk := make([]byte, 16<<10)
			size, err := source.Read(chunk)
			if err != nil {
				return
			}
			chunks <- chunk[:size]
		}
	}()
	for chunk := range chunks {
		time.Sleep(time.Duration(len(chunk)) * p.byteDelay)
		_, _ = destination.Write(chunk)
	}
}

type cuttableWriter struct {
	io.Writer
	cut *sync.RWMutex
}

func (l cuttableListener) Accept() (net.Conn, error) {
	proxy, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	inner := listen(l.t)
	defer inner.Close()
	gate, err := net.Dial("tcp", inner.Addr().String())
	if err != nil {
		return nil, err
	}
	path := l.path.Load()
	go func() {
		defer gate.Close()
		defer proxy.Close()
		var directions sync.WaitGroup
		defer directions.Wait()
		directions.Go(func() {
			path.forwardBytes(cuttableWriter{proxy, l.replyCut}, gate)
			gatewire.CloseWrite(proxy)
		})
		path.forwardBytes(cuttableWriter{gate, l.requestCut}, proxy)
		gatewire.CloseWrite(gate)
	}()
	return inner.Accept()
}

func (w cuttableWriter) Write(data []byte) (int, error) {
	w.cut.RLock()
	defer w.cut.RUnlock()
	return w.Writer.Write(data)
}

func TestTransactionsOfAnUnreachableProxyReleaseTheirLocks(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	config := buildPostgresConfig(t, server)
	if hasRaceDetector() {
		config.SilenceTimeout = gatewire.SilenceTimeout // instead of the fixture's extension
	}
	f := postgresFixture{server: server, fixture: startFixture(t, config)}
	admin := f.connectDirectly("CREATE TABLE counter AS SELECT 0 AS total")
	idle, locker := f.connect(), f.connect("BEGIN; UPDATE counter SET total = total + 10")
	ctx, cancel := context.WithTimeout(t.Context(), ownership.StallLimit)
	defer cancel()
	f.replyCut.Lock()
	_, err := admin.Exec(ctx, "UPDATE counter SET total = total + 1")
	f.replyCut.Unlock()
	require.NoError(t, err)
	require.Equal(t, "1", f.queryText(idle, "SELECT total::text FROM counter"))
	require.Error(t, f.execute(locker, "COMMIT"))
}

func TestSessionsOfAFailedPathEndAlthoughTheirProxyHasAnother(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	config := buildPostgresConfig(t, server)
	config.SilenceTimeout = gatewire.SilenceTimeout // instead of the fixture's extension
	f := postgresFixture{server: server, fixture: startFixture(t, config)}
	admin := f.connectDirectly("CREATE TABLE counter AS SELECT 0 AS total")
	idle := f.connect()
	f.connect("BEGIN; UPDATE counter SET total = total + 10")
	failedPath := &f.path.Swap(new(networkPath)).cut
	failedPath.Lock()
	restorePath := sync.OnceFunc(failedPath.Unlock)
	defer restorePath()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()

	_, err := admin.Exec(ctx, "UPDATE counter SET total = total + 1")
	require.NoError(t, err, "the transaction keeps its lock")
	_, err = idle.Exec(ctx, "UPDATE counter SET total = total + 100")
	require.Error(t, err)
	require.NoError(t, ctx.Err(), "the idle session hangs")

	f.connect()
	require.Eventually(t, func() bool { return f.getPrimary().CountSessions() == 1 }, testTimeout, time.Millisecond, "the gate keeps the idle session")

	restorePath()
	require.Equal(t, "1", f.queryText(f.connect(), "SELECT total::text FROM counter"))
}

func TestASessionThatItsClientClosesOnAFailedPathReleasesItsLock(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	holder := f.connect("SELECT pg_advisory_lock(1)")
	failedPath := &f.path.Swap(new(networkPath)).cut
	failedPath.Lock()
	defer failedPath.Unlock()
	require.NoError(t, holder.Close(t.Context()))
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		connection, err := pgx.Connect(ctx, f.getURL(f.server.User, f.server.Password))
		if err != nil {
			return false
		}
		defer connection.Close(ctx)
		var isLocked bool
		return connection.QueryRow(ctx, "SELECT pg_try_advisory_lock(1)").Scan(&isLocked) == nil && isLocked
	}, testTimeout, 100*time.Millisecond)
}

func TestATransactionContinuesWhileHeartbeatsWaitBehindDataOnASlowPath(t *testing.T) {
	t.Parallel()
	const size = 2 << 20
	server := testserver.StartPostgres(t)
	for direction, run := range map[string]func(f postgresFixture, bulk *pgx.Conn) error{
		"upload": func(f postgresFixture, bulk *pgx.Conn) error {
			return f.execute(bulk, "SELECT length($1::text)", strings.Repeat("x", size))
		},
		"download": func(f postgresFixture, bulk *pgx.Conn) error { return f.execute(bulk, "SELECT repeat('x', $1)", size) },
	} {
		t.Run(direction, func(t *testing.T) {
			t.Parallel()
			f := startPostgresFixture(t, server)
			f.path.Store(&networkPath{byteDelay: 3 * gatewire.SilenceTimeout / size})
			open, bulk := f.connect("BEGIN"), f.connect()
			require.NoError(t, run(f, bulk))
			require.NoError(t, f.execute(open, "COMMIT"))
		})
	}
}

func TestLongTransactionsAndSlowReadersOfALiveProxyContinue(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	open, reader := f.connect("BEGIN"), f.connect()
	output, input := io.Pipe()
	copied := runAsync(func() error {
		defer input.Close()
		_, err := reader.PgConn().CopyTo(t.Context(), input, "COPY (SELECT repeat('x', 999) FROM generate_series(1, 50000)) TO STDOUT")
		return err
	})
	time.Sleep(2 * gatewire.SilenceTimeout)
	size, err := io.Copy(io.Discard, output)
	require.NoError(t, err)
	require.NoError(t, <-copied)
	require.EqualValues(t, 50000*1000, size)
	require.NoError(t, f.execute(open, "COMMIT"))
}

// detectedCutDuration exceeds the age after which a gate confirms its input.
const detectedCutDuration = 5 * gatewire.HeartbeatInterval

func TestAnAbandonedWriteDoesNotStartLater(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	for cause, interrupt := range map[string]func(f *fixture) (resume func()){
		"cut": func(f *fixture) func() {
			f.requestCut.Lock()
			return func() {
				time.Sleep(detectedCutDuration)
				f.requestCut.Unlock()
			}
		},
		"hold": func(f *fixture) func() {
			require.NoError(f, f.drain(testTimeout))
			return func() {
				require.Eventually(f, f.getPrimary().HasClosedClient, testTimeout, time.Millisecond)
				f.getPrimary().Open(f.epoch)
			}
		},
		"handoff": func(f *fixture) func() {
			require.NoError(f, f.drain(testTimeout))
			return func() {
				require.Eventually(f, f.getPrimary().HasClosedClient, testTimeout, time.Millisecond)
				f.switchPrimary()
			}
		},
		"election": func(f *fixture) func() {
			require.NoError(f, f.drain(testTimeout))
			f.getPrimary().Redirect(domain.Route{})
			require.Eventually(f, func() bool { return f.getPrimary().CountSessions() == 0 }, testTimeout, time.Millisecond)
			return f.switchPrimary
		},
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			f := startPostgresFixture(t, server)
			abandoning, waiting := f.connect("CREATE TABLE "+cause+" (note text)"), f.connect()
			resume := interrupt(f.fixture)
			_, err := abandoning.PgConn().Conn().Write(pgwire.EncodeMessages(&pgproto3.Query{String: "INSERT INTO " + cause + " VALUES ('abandoned')"}))
			require.NoError(t, err)
			awaited := runAsync(func() error { return f.execute(waiting, "INSERT INTO "+cause+" VALUES ('awaited')") })
			require.NoError(t, abandoning.PgConn().Conn().Close())
			resume()
			require.NoError(t, <-awaited)
			time.Sleep(observationTime)
			require.Equal(t, "awaited", f.queryText(waiting, "SELECT string_agg(note, ' ') FROM "+cause))
		})
	}
}

func TestAnAbandonedRedisWriteDoesNotStartAfterACut(t *testing.T) {
	f := startRedisFixture(t)
	connect := func() net.Conn {
		client, err := net.Dial("tcp", f.getAddress())
		require.NoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
		f.exchange(client, "PING\r\n", "+PONG\r\n")
		return client
	}
	abandoning, waiting := connect(), connect()
	f.requestCut.Lock()
	_, err := io.WriteString(abandoning, "SET key abandoned\r\n")
	require.NoError(t, errors.Join(err, abandoning.Close()))
	time.Sleep(detectedCutDuration)
	f.requestCut.Unlock()
	f.exchange(waiting, "PING\r\n", "+PONG\r\n")
	time.Sleep(observationTime)
	require.Zero(t, f.countKeys())
}

func TestAClientThatLogsOutDuringAHoldGetsNoError(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	for _, endHold := range []func(){func() { f.getPrimary().Open(f.epoch) }, f.switchPrimary} {
		client := f.connect("SELECT").PgConn().Conn()
		require.NoError(t, f.drain(testTimeout))
		_, err := client.Write(pgwire.EncodeMessages(&pgproto3.Terminate{}))
		require.NoError(t, errors.Join(err, client.SetDeadline(time.Now().Add(testTimeout))))
		gatewire.CloseWrite(client)
		require.Eventually(t, f.getPrimary().HasClosedClient, testTimeout, time.Millisecond)
		endHold()
		reply, err := io.ReadAll(client)
		require.NoError(t, err)
		require.Empty(t, string(reply))
		require.Eventually(t, func() bool { return f.getPrimary().CountSessions() == 0 }, testTimeout, time.Millisecond)
	}
}

func TestALargeAbandonedWriteDoesNotStartAfterACut(t *testing.T) {
	f := startRedisFixture(t)
	abandoning := f.dial(f.getAddress())
	f.exchange(abandoning, "PING\r\n", "+PONG\r\n")
	f.requestCut.Lock()
	// The end of the value exceeds the stream's window.
	_, err := abandoning.Write(resp.EncodeCommand("SET", "key", strings.Repeat("v", 2<<20)))
	require.NoError(t, errors.Join(err, abandoning.Close()))
	time.Sleep(2 * detectedCutDuration)
	f.requestCut.Unlock()
	require.Eventually(t, func() bool { return f.getPrimary().CountSessions() == 0 }, testTimeout, time.Millisecond)
	require.Zero(t, f.countKeys())
}

func TestAProxyDropsAWriteThatWasAbandonedBeforeItWasRead(t *testing.T) {
	f := startRedisFixture(t)
	listener := listen(t)
	abandoning := f.dial(listener.Addr().String())
	f.exchange(abandoning, "SET key abandoned\r\n", "")
	gatewire.CloseWrite(abandoning)
	time.Sleep(2 * gatewire.AbandonAge)
	var proxy sync.WaitGroup
	t.Cleanup(proxy.Wait)
	proxy.Go(func() {
		redisproxy.Serve(t.Context(), listener, relay.Config{Resource: resourceName, Table: f.table, Credential: proxyCredential})
	})
	_, _ = io.Copy(io.Discard, abandoning)
	require.Zero(t, f.countKeys())
}

func TestAProxyWaitsForTheLateRedirectOfALiveGate(t *testing.T) {
	t.Parallel()
	f := redisFixture{fixture: startLatencyTolerantFixture(t, gate.Config{BackendAddress: testserver.StartRedis(t).Address, Driver: new(redissession.Driver)})}
	client := f.dial(f.getAddress())
	f.exchange(client, "PING\r\n", "+PONG\r\n")
	require.NoError(t, f.drain(testTimeout))
	f.table.ObserveRoute(resourceName, getRoute(f.epoch+1))
	time.Sleep(2 * time.Second) // A proxy abandons a silent gate after 1 s.
	f.switchPrimary()
	f.exchange(client, "PING\r\n", "+PONG\r\n")
}

func TestALargeAbandonedWriteDoesNotStartAfterAHold(t *testing.T) {
	f := startRedisFixture(t)
	abandoning := f.dial(f.getAddress())
	f.exchange(abandoning, "PING\r\n", "+PONG\r\n")
	require.NoError(t, f.drain(testTimeout))
	_, err := abandoning.Write(resp.EncodeCommand("SET", "key", strings.Repeat("v", 2<<20)))
	require.NoError(t, errors.Join(err, abandoning.Close()))
	require.Eventually(t, f.getPrimary().HasClosedClient, testTimeout, time.Millisecond)
	f.getPrimary().Open(f.epoch)
	require.Eventually(t, func() bool { return f.getPrimary().CountSessions() == 0 }, testTimeout, time.Millisecond)
	require.Zero(t, f.countKeys())
}
