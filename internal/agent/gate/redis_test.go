package gate_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/gate"
	redissession "siteshift.example/siteshift/internal/agent/redis/session"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/transport/link"
	"siteshift.example/siteshift/test/stopwatch"
)

type redisFixture struct {
	*fixture
	server *testserver.Server
}

func startRedisFixture(t *testing.T, arguments ...string) redisFixture {
	return startConfiguredRedisFixture(t, gate.Config{}, arguments...)
}

func startConfiguredRedisFixture(t *testing.T, config gate.Config, arguments ...string) redisFixture {
	t.Parallel()
	return startSerialRedisFixture(t, config, arguments...)
}

func startSerialRedisFixture(t *testing.T, config gate.Config, arguments ...string) redisFixture {
	server := testserver.StartRedis(t, arguments...)
	config.BackendAddress = server.Address
	if config.Driver == nil {
		config.Driver = new(redissession.Driver)
	}
	options := &redis.Options{Addr: server.Address}
	if index := slices.Index(arguments, "--requirepass"); index >= 0 {
		options.Password = arguments[index+1]
	}
	admin := redis.NewClient(options)
	t.Cleanup(func() { _ = admin.Close() })
	config.Driver.(*redissession.Driver).AdminClient = admin
	return redisFixture{startFixture(t, config), server}
}

// connect returns a client that never retries, so that a lost connection fails the test.
func (f redisFixture) connect(options redis.Options) *redis.Conn {
	if options.Addr == "" {
		options.Addr = f.getAddress()
	}
	options.MaxRetries, options.ReadTimeout, options.WriteTimeout = -1, testTimeout, testTimeout
	client := redis.NewClient(&options)
	f.Cleanup(func() { _ = client.Close() })
	return client.Conn()
}

func (f redisFixture) dial(address string) net.Conn {
	connection, err := net.Dial("tcp", address)
	require.NoError(f, err)
	require.NoError(f, connection.SetDeadline(time.Now().Add(testTimeout)))
	f.Cleanup(func() { _ = connection.Close() })
	return connection
}

func (f redisFixture) exchange(connection net.Conn, request, expectedReply string) {
	f.Helper()
	_, err := io.WriteString(connection, request)
	require.NoError(f, err)
	reply := make([]byte, len(expectedReply))
	_, err = io.ReadFull(connection, reply)
	require.Equal(f, expectedReply, string(reply), "read error: %v", err)
}

func (f redisFixture) dialGate(index domain.Epoch, credential *identity.Identity) net.Conn {
	connection, err := link.DialNode(context.Background(), credential, identity.RoleAgent, []string{f.gateListeners[index].Addr().String()})
	require.NoError(f, err)
	f.Cleanup(func() { _ = connection.Close() })
	require.NoError(f, connection.SetDeadline(time.Now().Add(time.Minute)))
	return connection
}

// openSession acts as a proxy that follows route.
func (f redisFixture) openSession(route domain.Route, requests string) net.Conn {
	connection := f.dialGate(f.epoch%2, proxyCredential)
	hello := gatewire.Hello{Purpose: gatewire.PurposeSession, Resource: resourceName, Route: route}
	require.NoError(f, gatewire.WriteHello(connection, hello, []byte(requests)))
	return connection
}

func (f redisFixture) readRedirect(connection net.Conn) (gatewire.Frame, gatewire.Redirect, error) {
	frame, err := gatewire.ReadFrame(connection)
	require.NoError(f, err)
	redirect, err := gatewire.ReadRedirect(connection, frame)
	return frame, redirect, err
}

func (f redisFixture) countKeys() int64 {
	return f.connect(redis.Options{Addr: f.server.Address}).DBSize(f.Context()).Val()
}

func TestRedisConnectionStateSurvivesHandoffs(t *testing.T) {
	f := startRedisFixture(t, "--requirepass", "pw", "--user", "worker", "on", ">worker-pw", "~*", "+@all")
	for _, version := range []int{2, 3} {
		client := f.connect(redis.Options{Protocol: version, Username: "worker", Password: "worker-pw", DB: 3, ClientName: "first"})
		require.NoError(t, client.ClientSetName(t.Context(), "second").Err())
		require.Error(t, client.Select(t.Context(), 99).Err())
		for range 2 {
			previousID := client.ClientID(t.Context()).Val()
			f.handOff()
			info, err := client.ClientInfo(t.Context()).Result()
			require.NoError(t, err)
			require.NotEqual(t, previousID, info.ID)
			require.Equal(t, []any{"worker", 3, "second", version}, []any{info.User, info.DB, info.Name, info.Resp})
		}
	}
	client := f.dial(f.getAddress())
	f.exchange(client, "AUTH pw\r\nRESET\r\n", "+OK\r\n+RESET\r\n")
	f.handOff()
	f.exchange(client, "GET key\r\n", "-NOAUTH")
}

func TestRedisCommandsApplyOnceAndInOrderAcrossHandoffs(t *testing.T) {
	f := startRedisFixture(t)
	const workerCount, pipelineLength = 6, 50
	var clients [workerCount]*redis.Conn
	var counts [workerCount]int64
	for worker := range clients {
		clients[worker] = f.connect(redis.Options{Protocol: 2 + worker%2})
	}
	f.handOffDuring(100, workerCount, func(worker int) error {
		pipeline, key := clients[worker].Pipeline(), fmt.Sprint("counter", worker)
		if worker >= workerCount/2 {
			pipeline = clients[worker].TxPipeline()
		}
		var replies []*redis.Cmd
		for range pipelineLength {
			replies = append(replies, pipeline.Do(t.Context(), "INCR", key), pipeline.Eval(t.Context(), "return redis.call('INCR', KEYS[1])", []string{key}))
		}
		_, err := pipeline.Exec(t.Context())
		for _, reply := range replies {
			counts[worker]++
			if err == nil && reply.Val() != counts[worker] {
				return fmt.Errorf("%s is %v, expected %d", key, reply.Val(), counts[worker])
			}
		}
		return err
	})
}

func TestRedisDrainWaitsForMultiAndWatch(t *testing.T) {
	f := startConfiguredRedisFixture(t, gate.Config{Driver: &redissession.Driver{WatchTimeout: time.Hour}})
	client := f.dial(f.getAddress())
	for _, transaction := range [][4]string{
		{"MULTI\r\n", "+OK\r\n", "PING\r\nEXEC\r\n", "+QUEUED\r\n*1\r\n+PONG\r\n"},
		{"WATCH key\r\n", "+OK\r\n", "UNWATCH\r\n", "+OK\r\n"},
		{"WATCH key\r\nEXEC\r\n", "+OK\r\n-ERR EXEC without MULTI\r\n", "MULTI\r\nDISCARD\r\n", "+OK\r\n+OK\r\n"},
		{"WATCH key\r\nEXEC\r\nMULTI\r\n", "+OK\r\n-ERR EXEC without MULTI\r\n+OK\r\n", "DISCARD\r\n", "+OK\r\n"},
		{"PING\r\n*2\r\n$4\r\nECHO\r\n$2\r\na", "+PONG\r\n", "b\r\n", "$2\r\nab\r\n"},
	} {
		f.exchange(client, transaction[0], transaction[1])
		require.ErrorIs(t, f.drain(observationTime), context.DeadlineExceeded, transaction[0])
		f.exchange(client, transaction[2], transaction[3])
		f.handOff()
	}
}

func TestRedisIdleWatchIsNamedAndFailsOnlyItsOwnExec(t *testing.T) {
	f := startRedisFixture(t)
	watcher, monitor := f.dial(f.getAddress()), f.dial(f.getAddress())
	f.exchange(watcher, "CLIENT SETNAME pool\r\nWATCH key\r\n", "+OK\r\n+OK\r\n")
	f.exchange(monitor, "MONITOR\r\n", "+OK\r\n")
	require.Eventually(t, func() bool {
		reports := f.getPrimary().InspectSessions(t.Context(), true)
		return len(reports) == 2 && reports[1].Effect == domain.SessionInterrupted && reports[1].Application == "pool" &&
			reports[0].Effect == domain.SessionWillClose
	}, testTimeout, time.Millisecond)
	f.exchange(watcher, "WATCH key\r\n", "+OK\r\n") // it expires during the drain
	f.handOff()
	const transaction = "MULTI\r\nINCR key\r\nEXEC\r\n"
	f.exchange(watcher, transaction+transaction, "+OK\r\n+QUEUED\r\n*-1\r\n+OK\r\n+QUEUED\r\n*1\r\n:1\r\n")
}

func TestRedisBlockingCommandWaitsThroughAHandoff(t *testing.T) {
	f := startRedisFixture(t, "--requirepass", "pw")
	client, admin := f.connect(redis.Options{Password: "pw"}), f.connect(redis.Options{Password: "pw", Addr: f.server.Address})
	var element []string
	result := runAsync(func() (err error) {
		element, err = client.BLPop(t.Context(), 0, "jobs").Result()
		return err
	})
	require.Eventually(t, func() bool { return strings.Contains(admin.Info(t.Context(), "clients").Val(), "blocked_clients:1") }, testTimeout, time.Millisecond)
	f.handOff()
	require.NoError(t, admin.RPush(t.Context(), "jobs", "job").Err())
	require.NoError(t, <-result)
	require.Equal(t, []string{"jobs", "job"}, element)
}

func TestRedisSubscriberSurvivesAnAbortAndIsClosedIfItMayMissAMessage(t *testing.T) {
	var sessions redissession.Driver
	f := startConfiguredRedisFixture(t, gate.Config{Driver: &sessions})
	client := f.dial(f.getAddress())
	f.exchange(client, "SUBSCRIBE a\r\n", "*3\r\n$9\r\nsubscribe\r\n$1\r\na\r\n:1\r\n")
	require.NoError(t, f.drain(testTimeout))
	f.getPrimary().DetachSessions()
	require.NoError(t, f.connect(redis.Options{Addr: f.server.Address}).Publish(t.Context(), "a", "b").Err())
	f.getPrimary().Open(f.epoch)
	f.exchange(client, "", "*3\r\n$7\r\nmessage\r\n$1\r\na\r\n$1\r\nb\r\n")
	sessions.Subscribers.AdmitSubscribers(t.Context(), f.epoch+1, nil)
	f.gates[(f.epoch+1)%2].BeginHandoff(false)
	f.handOff()
	reply, err := io.ReadAll(client)
	require.NoError(t, err)
	require.Empty(t, string(reply))
	require.Contains(t, fmt.Sprint(f.getPrimary().EndHandoff(true)), "messages may have been published")
}

func TestRedisClientGetsAnErrorOnlyAsTheReplyToACommand(t *testing.T) {
	f := startRedisFixture(t)
	idle, held, bystander := f.dial(f.getAddress()), f.dial(f.getAddress()), f.dial(f.getAddress())
	f.exchange(idle, "CLIENT TRACKING on\r\n", "+OK\r\n")
	f.exchange(held, "CLIENT TRACKING on\r\nMULTI\r\n", "+OK\r\n+OK\r\n")
	f.getPrimary().Hold(f.epoch)
	f.exchange(held, "DISCARD\r\nPING\r\n", "+OK\r\n")
	f.handOff()
	f.exchange(held, "", "-TRYAGAIN")
	f.exchange(bystander, "PING\r\n", "+PONG\r\n")
	require.NoError(t, f.proxyListener.Close())
	for _, client := range []net.Conn{idle, bystander} {
		reply, err := io.ReadAll(client)
		require.NoError(t, err)
		require.Empty(t, string(reply))
	}
}

func TestRedisOwnershipCommandsAreRejected(t *testing.T) {
	f := startConfiguredRedisFixture(t, gate.Config{Driver: &redissession.Driver{HoldsData: true}})
	client := f.connect(redis.Options{})
	for _, command := range [][]any{
		{"replicaof", "no", "one"}, {"SLAVEOF", "no", "one"}, {"FAILOVER", "ABORT"}, {"SYNC"}, {"PSYNC", "?", -1},
		{"Client", "Pause", 1}, {"CLIENT", "UNPAUSE"}, {"SHUTDOWN", "ABORT"}, {"CONFIG", "SET", "timeout", 0, "AppendFsync", "no"},
		{"FUNCTION", "FLUSH"}, {"FUNCTION", "RESTORE", "dump"}, {"FUNCTION", "DELETE", redissession.MarkerLibrary},
	} {
		require.ErrorContains(t, client.Do(t.Context(), command...).Err(), "is rejected: siteshift manages this server")
	}
	f.exchange(f.dial(f.getAddress()), `"\x52EPLICAOF" no one`+"\r\n", "-ERR unknown command 'REPLICAOF is rejected")
	require.NoError(t, client.Ping(t.Context()).Err())
}

func TestRedisPipelineLargerThanAllBuffersCompletesAfterAHalfClose(t *testing.T) {
	f := startRedisFixture(t)
	const commandCount = 80
	value := fmt.Sprintf("$%d\r\n%s\r\n", 1<<20, strings.Repeat("v", 1<<20))
	client := f.dial(f.getAddress())
	// Under the race detector, one string of this size would stall the garbage collector for seconds.
	for range commandCount {
		require.NoError(t, client.SetDeadline(time.Now().Add(testTimeout)))
		f.exchange(client, "*2\r\n$4\r\nECHO\r\n"+value, "")
	}
	for index := range commandCount {
		require.NoError(t, client.SetDeadline(time.Now().Add(testTimeout)))
		_, err := io.CopyN(io.Discard, client, int64(len(value)))
		require.NoError(t, err, "reply %d", index)
	}

	// The pipeline has delayed the heartbeats. While they are overdue, the gate cannot tell a half-close from an old close.
	idleAt := time.Now()
	require.Eventually(t, func() bool { return f.getPrimary().HasFreshConfirmationAfter(idleAt) }, testTimeout, time.Millisecond)
	f.getPrimary().ExtendConfirmationAge(testTimeout)
	f.exchange(client, "PING\r\n", "")
	gatewire.CloseWrite(client)
	reply, err := io.ReadAll(client)
	require.NoError(t, err)
	require.Equal(t, "+PONG\r\n", string(reply))
}

func TestMalformedRedisRequestGetsAnErrorThatNamesTheCause(t *testing.T) {
	f := startRedisFixture(t)
	for request, expected := range map[string]string{
		"*1\r\n$x\r\n":               `protocol error: invalid length "$x"`,
		"*1\r\n:1\r\n":               "protocol error: expected '$', got ':'",
		"GET \"key\r\n":              "protocol error: unbalanced quotes",
		strings.Repeat("a", 100<<10): "inline or connection command exceeds the limit of 65536 bytes",
	} {
		f.exchange(f.dial(f.getAddress()), request, "-ERR siteshift: "+expected)
	}
}

// It is not parallel: its margin is 200 ms, and the bulk data of other tests would run on the same event loop thread.
func TestHeldRequestTimesOutAtTheGate(t *testing.T) {
	f := startSerialRedisFixture(t, gate.Config{})
	client := f.dial(f.getAddress())
	f.exchange(client, "PING\r\n", "+PONG\r\n")
	require.NoError(t, f.drain(testTimeout))
	getElapsed := stopwatch.Start(t)
	f.exchange(client, "SET key 1\r\n", "-TRYAGAIN")
	require.Less(t, getElapsed(), 5*time.Second)
	require.Zero(t, f.countKeys())
}

func TestStaleEpochIsRejectedWithTheCurrentRoute(t *testing.T) {
	f := startRedisFixture(t)
	staleRoute := getRoute(f.epoch)
	f.handOff()
	f.handOff()
	frame, redirect, err := f.readRedirect(f.openSession(staleRoute, "SET key 1\r\n"))
	require.NoError(t, err)
	require.Equal(t, getRoute(f.epoch), redirect.Route)
	require.Zero(t, frame.ConsumedCount)
	require.Zero(t, f.countKeys())
}

func TestPausedProxyNeitherDelaysAHandoffNorWritesAfterIt(t *testing.T) {
	f := startRedisFixture(t)
	const ping = "PING\r\n"
	proxy := f.openSession(getRoute(f.epoch), ping)
	frame, err := gatewire.ReadFrame(proxy)
	require.NoError(t, err)
	require.Equal(t, gatewire.FrameReply, frame.Kind)
	f.handOff()
	f.exchange(proxy, "SET key 1\r\n", "+PONG\r\n")
	frame, redirect, err := f.readRedirect(proxy)
	require.NoError(t, err)
	require.Equal(t, getRoute(f.epoch), redirect.Route)
	require.EqualValues(t, len(ping), frame.ConsumedCount)
	require.Zero(t, f.countKeys())
}

func TestGateRefusesAnotherRoleAndAnUnknownResource(t *testing.T) {
	f := startRedisFixture(t)
	_, err := gatewire.ReadFrame(f.dialGate(0, agentCredential))
	require.ErrorContains(t, err, "bad certificate")
	connection := f.dialGate(0, proxyCredential)
	require.NoError(t, gatewire.WriteHello(connection, gatewire.Hello{Resource: "stock"}, nil))
	_, _, err = f.readRedirect(connection)
	require.ErrorContains(t, err, `no replica of resource "stock"`)
}

func TestProxyFindsANewPrimaryWithoutTheControlPlane(t *testing.T) {
	f := startRedisFixture(t)
	unmovedClient := f.dial(f.getAddress())
	f.exchange(unmovedClient, "PING\r\n", "+PONG\r\n")
	// The old gate never learns of the failover, and its barrier never completes.
	f.setBarrier(func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() })
	f.exchange(unmovedClient, "INCR key\r\n", "")
	require.Eventually(t, func() bool { return f.countKeys() == 1 }, testTimeout, time.Millisecond)
	require.ErrorIs(t, f.drain(observationTime), context.DeadlineExceeded)
	require.NoError(t, f.gateListeners[f.epoch%2].Close())
	f.setBarrier(func(context.Context) error { return nil })
	f.epoch++
	f.getPrimary().Open(f.epoch)

	client := f.dial(f.getAddress())
	f.exchange(client, "PING\r\n", "+PONG\r\n")
	_, err := unmovedClient.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	f.exchange(client, "GET key\r\n", "$1\r\n1\r\n")
}
