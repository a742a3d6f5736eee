package gate_test

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/agent/gate"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/pgwire"
)

func TestAnIdleMovedSessionCanBeTerminated(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	connection, admin := f.connect(), f.connectDirectly()
	sourcePID := f.queryText(connection, backendQuery)
	f.handOff()
	require.Eventually(t, f.getPrimary().HasActiveSession, testTimeout, time.Millisecond)
	f.queryText(admin, "SELECT pg_terminate_backend(pid, 10000)::text FROM pg_stat_activity WHERE application_name = 'client' AND pid::text <> $1", sourcePID)
	require.Error(t, f.execute(connection, "SELECT"))
}

func TestARejectedAndTerminatedClientDoesNotResumeAfterAHandoff(t *testing.T) {
	f := startLoginFixture(t)
	f.server.WriteConfiguration(t, "pg_hba.conf", fmt.Sprintf(gateRule, "trust")+"host all all all trust")
	connection, err := f.logIn(f.getAddress(), "127.0.0.2", "user=alice")
	require.NoError(t, err)
	f.prepareHandoff(1)
	require.NoError(t, f.drain(testTimeout))
	f.server.WriteConfiguration(t, "pg_hba.conf", fmt.Sprintf(gateRule, "trust"))
	f.connectDirectly("SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE usename = 'alice'")
	f.switchPrimary()
	requireClosedAtHandoff(t, connection, "pg_hba.conf")
}

func TestANewLoginDoesNotTakeTheSlotOfAMovedSession(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	admin := f.connectDirectly("CREATE USER limited PASSWORD 'pw'")
	moved := f.connectTo(f.getURL("limited", "pw"))
	f.prepareHandoff(1)
	require.NoError(t, f.execute(admin, "ALTER USER limited CONNECTION LIMIT 1"))
	f.handOff()
	require.Eventually(t, func() bool {
		return f.queryText(admin, "SELECT count(*)::text FROM pg_stat_activity WHERE usename = 'limited'") == "1"
	}, testTimeout, time.Millisecond)
	f.getPrimary().ExtendClaimPeriod(testTimeout)
	_, err := pgx.Connect(t.Context(), f.getURL("limited", "pw"))
	require.Error(t, err)
	require.NoError(t, f.execute(moved, "SELECT"))
}

func TestTheLoginTimeoutIncludesTheTimeAtEarlierGates(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	startup := pgwire.EncodeMessages(&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: map[string]string{"user": f.server.User}})
	client := redisFixture{fixture: f.fixture}.dial(f.getAddress())
	redisFixture{fixture: f.fixture}.exchange(client, string(startup), "R")
	f.handOff()
	require.Eventually(t, func() bool { return f.getPrimary().CountSessions() == 1 }, testTimeout, time.Millisecond, "the login must reach the next gate")

	proxy := redisFixture{fixture: f.fixture}.dialGate(0, proxyCredential)
	require.NoError(t, gatewire.WriteHello(proxy, gatewire.Hello{
		Purpose: gatewire.PurposeSession, Resource: resourceName, Route: getRoute(f.epoch),
		Client: gatewire.Client{Address: netip.MustParseAddr("127.0.0.1"), Age: gate.LoginTimeout},
	}, nil))
	reply, err := io.ReadAll(proxy)
	require.NoError(t, err)
	require.Contains(t, string(reply), "the login took more than")
}

func TestAHandoffDoesNotTruncateTheReplyOfASlowReader(t *testing.T) {
	f := startRedisFixture(t)
	value := strings.Repeat("x", 1<<20)
	client := f.dialSlowReader()
	f.exchange(client, fmt.Sprintf("*3\r\n$5\r\nRPUSH\r\n$4\r\njobs\r\n$%d\r\n%s\r\n", len(value), value), ":1\r\n")
	f.exchange(client, "LPOP jobs\r\n", fmt.Sprintf("$%d\r\n", len(value)))
	f.handOff()
	f.table.ObserveRoute(resourceName, getRoute(f.epoch))
	time.Sleep(2 * time.Second) // A proxy abandons a silent gate after 1 s.
	f.exchange(client, "PING\r\n", value+"\r\n+PONG\r\n")
}

func (f redisFixture) dialSlowReader() net.Conn {
	// Accepted sockets inherit the size, so most of the reply has to wait inside the proxy.
	listener, err := f.proxyListener.(syscall.Conn).SyscallConn()
	require.NoError(f, err)
	require.NoError(f, listener.Control(func(descriptor uintptr) {
		require.NoError(f, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_SNDBUF, 64<<10))
	}))
	client := f.dial(f.getAddress())
	require.NoError(f, client.(*net.TCPConn).SetReadBuffer(64<<10))
	return client
}

func TestASlowReaderGetsItsReplyAfterTheFormerPrimaryHasGone(t *testing.T) {
	f := startRedisFixture(t)
	admin, client := f.connect(redis.Options{Addr: f.server.Address}), f.dialSlowReader()
	// A reply fits into one read of the gate, and about 250 of them fill the stream's window.
	value := strings.Repeat("x", 8000)
	require.NoError(t, admin.Set(t.Context(), "key", value, 0).Err())
	// The last reply does not fit into the stream's window.
	f.exchange(client, "GET nil\r\n", "$-1\r\n")
	source, replyCount := f.getPrimary(), 0
	stream := source.GetOnlyStream()
	for ; !stream.IsCongested(); replyCount++ {
		f.exchange(client, "GET key\r\n", "")
		require.Eventually(t, func() bool { return source.HasAnswered((replyCount + 2) * len("GET key\r\n")) }, testTimeout, 50*time.Microsecond)
	}
	f.handOff()
	f.table.ObserveRoute(resourceName, getRoute(f.epoch))
	require.Eventually(t, stream.HasInputEnded, testTimeout, time.Millisecond, "the proxy still needs the gate")
	f.exchange(client, "PING\r\n", strings.Repeat("$8000\r\n"+value+"\r\n", replyCount)+"+PONG\r\n")
}
