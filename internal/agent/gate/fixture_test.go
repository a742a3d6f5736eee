package gate_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/gate"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/agent/postgres/session"
	"siteshift.example/siteshift/internal/agent/postgres/session/storedcode"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/hba"
	"siteshift.example/siteshift/internal/proxy/clienttls"
	"siteshift.example/siteshift/internal/proxy/pgproxy"
	"siteshift.example/siteshift/internal/proxy/redisproxy"
	"siteshift.example/siteshift/internal/proxy/relay"
	"siteshift.example/siteshift/internal/proxy/routing"
	"siteshift.example/siteshift/test/loopback"
)

const (
	resourceName = "orders"
	testTimeout  = 30 * time.Second
	// observationTime is how long a test watches for something that must not happen.
	observationTime = 100 * time.Millisecond
)

var (
	agentCredential = identitytest.NewNode(identity.RoleAgent, "agent", "north")
	proxyCredential = identitytest.NewNode(identity.RoleProxy, "proxy", "north")
)

// fixture is a proxy and two gates in front of one real server. A handoff between the gates replaces
// every server connection, which is all that a session sees of a new primary.
type fixture struct {
	hasConfirmedCommit atomic.Bool

	testing.TB
	gates         [2]*gate.Gate
	gateListeners [2]*recordingListener
	// replyCut blocks what the gates send while it is locked, and requestCut what they receive.
	replyCut, requestCut sync.RWMutex
	path                 atomic.Pointer[networkPath]
	proxyListener        net.Listener
	proxyStopped         chan struct{}
	table                *routing.Table
	epoch                domain.Epoch
	barrier              atomic.Pointer[func(context.Context) error]
}

func startFixture(t testing.TB, config gate.Config) *fixture { return startTLSFixture(t, config, nil) }

func startTLSFixture(t testing.TB, config gate.Config, clientTLS *clienttls.Server) *fixture {
	return startGates(t, [2]gate.Config{config, config}, clientTLS)
}

func startGates(t testing.TB, configs [2]gate.Config, clientTLS *clienttls.Server) *fixture {
	return startRelayFixture(t, configs, relay.Config{TLS: clientTLS})
}

// startLatencyTolerantFixture returns a fixture whose proxy opens no connection because the host is slow.
func startLatencyTolerantFixture(t testing.TB, config gate.Config) *fixture {
	return startRelayFixture(t, [2]gate.Config{config, config}, relay.Config{LatencyAllowance: testTimeout})
}

func startRelayFixture(t testing.TB, configs [2]gate.Config, relayConfig relay.Config) *fixture {
	f := &fixture{TB: t, epoch: 1, proxyListener: listen(t), proxyStopped: make(chan struct{})}
	f.setBarrier(nil)
	f.path.Store(new(networkPath))
	var barrierCount atomic.Int64
	startBarrier := func(confirmsCommit bool, finish func(func(context.Context) error)) {
		f.hasConfirmedCommit.CompareAndSwap(false, confirmsCommit)
		if wait := *f.barrier.Load(); barrierCount.Add(1)%2 == 0 {
			finish(wait)
		} else {
			go finish(wait)
		}
	}
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	inv := &inventory.Inventory{SourceSite: "north", TargetSite: "ridge", Resources: []inventory.Resource{{Name: resourceName}}}
	for index, config := range configs {
		config.Resource, config.StartBarrier = resourceName, startBarrier
		if config.SilenceTimeout == 0 && hasRaceDetector() {
			// A heartbeat queues behind a stream's window of 2 MiB, which takes seconds under the detector on a busy host.
			config.SilenceTimeout = 10 * gatewire.SilenceTimeout
		}
		f.gates[index], f.gateListeners[index] = gate.New(config), &recordingListener{Listener: listen(t)}
		route := getRoute(domain.Epoch(index))
		inv.Agents = append(inv.Agents, inventory.Agent{
			Node: inventory.Node{Name: route.Agent, Site: route.Site},
			Gate: inventory.Endpoint{Address: f.gateListeners[index].Addr().String()},
		})
		inv.Resources[0].Replicas = append(inv.Resources[0].Replicas, inventory.Replica{Agent: route.Agent})
		servers.Go(func() {
			gate.Serve(t.Context(), cuttableListener{f.gateListeners[index], t, &f.replyCut, &f.requestCut, &f.path}, agentCredential, func(name string) *gate.Gate {
				return map[string]*gate.Gate{resourceName: f.gates[index]}[name]
			})
		})
	}
	f.table = routing.NewTable(inv, "north")
	f.table.ObserveRoute(resourceName, getRoute(f.epoch))
	f.getPrimary().Open(f.epoch)
	serveProxy := pgproxy.Serve
	if configs[0].Driver != nil && !configs[0].Driver.GetTraits().HasProcessPerSession {
		serveProxy = redisproxy.Serve
	}
	relayConfig.HoldTimeout = configs[0].HoldTimeout
	relayConfig.Resource, relayConfig.Table, relayConfig.Credential = resourceName, f.table, proxyCredential
	servers.Go(func() {
		serveProxy(t.Context(), f.proxyListener, relayConfig)
		close(f.proxyStopped)
	})
	return f
}

func hasRaceDetector() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func listen(t testing.TB) net.Listener {
	listener, err := loopback.Listen()
	require.NoError(t, err)
	return listener
}

// getRoute assigns even epochs to gate 0 and odd epochs to gate 1.
func getRoute(epoch domain.Epoch) domain.Route {
	return domain.Route{Epoch: epoch, Site: []domain.Site{"north", "ridge"}[epoch%2], Agent: fmt.Sprint("agent-", epoch%2)}
}

func (f *fixture) getPrimary() *gate.Gate { return f.gates[f.epoch%2] }

func (f *fixture) getAddress() string { return f.proxyListener.Addr().String() }

func (f *fixture) setBarrier(barrier func(context.Context) error) { f.barrier.Store(&barrier) }

// drain holds the primary and waits for at most timeout.
func (f *fixture) drain(timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(f.Context(), timeout)
	defer cancel()
	f.getPrimary().Hold(f.epoch)
	if err := f.getPrimary().WaitDrained(ctx); err != nil {
		return err
	}
	target := f.gates[(f.epoch+1)%2]
	return f.getPrimary().SendReservations(ctx, false, func(_ context.Context, sent api.Reservations) error { return target.ReserveServers(sent) })
}

func (f *fixture) handOff() {
	f.Helper()
	require.NoError(f, f.drain(testTimeout))
	f.getPrimary().DetachSessions()
	f.switchPrimary()
}

func (f *fixture) switchPrimary() {
	f.beginPromotion()
	f.getPrimary().Open(f.epoch)
}

func (f *fixture) beginPromotion() {
	source := f.getPrimary()
	f.epoch++
	f.getPrimary().Hold(f.epoch)
	source.Redirect(getRoute(f.epoch))
}

// handOffDuring runs workerCount copies of step in a loop, and performs handoffCount handoffs with
// progress between each two. It returns the number of completed steps.
func (f *fixture) handOffDuring(handoffCount, workerCount int, step func(worker int) error) int64 {
	var stepCount atomic.Int64
	var workers sync.WaitGroup
	ctx, stop := context.WithCancelCause(f.Context())
	for worker := range workerCount {
		workers.Go(func() {
			for ctx.Err() == nil {
				if err := step(worker); err != nil {
					f.Error(err)
					stop(err)
				}
				stepCount.Add(1)
			}
		})
	}
	for range handoffCount {
		expected := stepCount.Load() + int64(workerCount)
		require.Eventually(f, func() bool { return stepCount.Load() >= expected || ctx.Err() != nil }, testTimeout, time.Millisecond)
		f.handOff()
	}
	stop(nil)
	workers.Wait()
	return stepCount.Load()
}

// runAsync starts action and returns a channel with its result.
func runAsync(action func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- action() }()
	return result
}

func requirePending(t testing.TB, result <-chan error) {
	t.Helper()
	select {
	case err := <-result:
		require.Fail(t, "the request finished early", "result: %v", err)
	case <-time.After(observationTime):
	}
}

type postgresFixture struct {
	*fixture
	server *testserver.Postgres
}

func startPostgresFixture(t testing.TB, server *testserver.Postgres, statelessModules ...string) postgresFixture {
	config := buildPostgresConfig(t, server)
	config.Driver.(*session.Driver).Catalogs.GetStatelessCode = func() storedcode.StatelessCode { return storedcode.StatelessCode{Modules: statelessModules} }
	return postgresFixture{server: server, fixture: startFixture(t, config)}
}

// buildPostgresConfig waits for the probe of the memory layout, as the preparation of a handoff does. handOff has no preparation.
func buildPostgresConfig(t testing.TB, server *testserver.Postgres) gate.Config {
	config := buildUnprobedConfig(t, server)
	driver := config.Driver.(*session.Driver)
	rows, err := driver.QueryAsAdmin(t.Context(), "SELECT pg_backend_pid()")
	require.NoError(t, err)
	pid, err := pgx.CollectOneRow(rows, pgx.RowTo[int])
	require.NoError(t, err)
	_, err = driver.FindLayout(t.Context(), pid, "postgres")
	if !errors.Is(err, pgdata.ErrUnreadableMemory) {
		require.NoError(t, err)
	}
	return config
}

func buildUnprobedConfig(t testing.TB, server *testserver.Postgres) gate.Config {
	admin, err := pgxpool.New(t.Context(), server.SocketURL)
	require.NoError(t, err)
	t.Cleanup(admin.Close)
	var policies hba.Reader
	return gate.Config{BackendAddress: server.Address, Driver: &session.Driver{
		QueryAsAdmin: admin.Query,
		ReadPolicy: func(ctx context.Context, user, database string) (hba.Policy, error) {
			return policies.ReadPolicy(ctx, admin, user, database)
		},
		Catalogs: &storedcode.CatalogSet{Connect: func(ctx context.Context, database string) (*pgx.Conn, error) {
			config := admin.Config().ConnConfig
			config.Database = database
			return pgx.ConnectConfig(ctx, config)
		}},
	}}
}

func (f postgresFixture) getURL(user, password string) string {
	return fmt.Sprintf("postgres://%s:%s@%s/postgres?application_name=client", user, password, f.getAddress())
}

// connect connects the superuser through the proxy and runs statements.
func (f postgresFixture) connect(statements ...string) *pgx.Conn {
	return f.connectTo(f.getURL(f.server.User, f.server.Password), statements...)
}

func (f postgresFixture) connectDirectly(statements ...string) *pgx.Conn {
	return f.connectTo(f.server.SocketURL, statements...)
}

func (f postgresFixture) connectTo(url string, statements ...string) *pgx.Conn {
	f.Helper()
	connection, err := pgx.Connect(f.Context(), url)
	require.NoError(f, err)
	f.Cleanup(func() { _ = connection.Close(context.Background()) })
	for _, statement := range statements {
		require.NoError(f, f.execute(connection, statement), statement)
	}
	return connection
}

func (f postgresFixture) execute(connection *pgx.Conn, statement string, arguments ...any) error {
	_, err := connection.Exec(f.Context(), statement, arguments...)
	return err
}

func (f postgresFixture) queryText(connection *pgx.Conn, query string, arguments ...any) (value string) {
	f.Helper()
	require.NoError(f, connection.QueryRow(f.Context(), query, arguments...).Scan(&value), query)
	return value
}

// waitUntilSleeping returns once the server runs a pg_sleep call.
func (f postgresFixture) waitUntilSleeping() {
	admin := f.connectDirectly()
	require.Eventually(f, func() bool {
		return f.queryText(admin, "SELECT count(*)::text FROM pg_stat_activity WHERE wait_event = 'PgSleep'") != "0"
	}, testTimeout, time.Millisecond)
}
