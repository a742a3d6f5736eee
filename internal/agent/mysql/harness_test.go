package mysql

import (
	"context"
	"database/sql"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	mysqldriver "github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/test/loopback"
)

const (
	testTimeout  = 3 * time.Minute
	testPassword = "secret"
	// refusalTimeout is how long a request that must not succeed is given to do so.
	refusalTimeout = 500 * time.Millisecond
)

var (
	// templateDirectory has the data of a stopped replica with a log, once createTemplate has run.
	templateDirectory string
	templateOnce      sync.Once
	serverPath        string
)

func TestMain(m *testing.M) {
	m.Run()
	_ = os.RemoveAll(templateDirectory)
}

func createTemplate(t *testing.T) {
	path, err := toolchain.FindMySQL()
	if err != nil && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	require.NoError(t, err)
	templateOnce.Do(func() {
		serverPath = path
		templateDirectory, err = os.MkdirTemp("", "mysql-")
		require.NoError(t, err)
		data := filepath.Join(templateDirectory, "data")
		require.NoError(t, toolchain.InitializeMySQL(t.Context(), toolchain.AccountCurrent, data, "shop", testPassword))
		first := newTestReplica(t, data)
		_, defect := first.freeze()
		require.NoError(t, defect)
		first.Close()
	})
}

// testReplica has the part of a supervisor that the engine needs.
type testReplica struct {
	*Engine
	t *testing.T
	// stopFollowing returns once Follow has.
	stopFollowing    func()
	isRebuildBlocked atomic.Bool

	mutex     sync.Mutex
	lastError error
	copyCount int
}

// startReplicas returns replicas with the same data.
func startReplicas(t *testing.T, count int) (replicas []*testReplica) {
	createTemplate(t)
	for range count {
		data := filepath.Join(t.TempDir(), "data")
		require.NoError(t, toolchain.CopyDirectory(t.Context(), filepath.Join(templateDirectory, "data"), data))
		replicas = append(replicas, newTestReplica(t, data))
	}
	return replicas
}

// restartAgent returns the replica as the next run of its agent finds it. The server keeps running.
func (r *testReplica) restartAgent() *testReplica {
	r.stopFollowing()
	r.Downstreams.Reset()
	r.Process.SetOwned(false)
	r.Process.Forget()
	r.Close()
	config := r.Config
	config.Process, config.Downstreams = engine.NewProcess(config.Replica.DataDirectory, r.Process.GetLogPath(), func() {}), new(engine.Downstreams)
	return startTestAgent(r.t, config)
}

func newTestReplica(t *testing.T, data string) *testReplica {
	stateDirectory, err := os.MkdirTemp("", "mysql-")
	require.NoError(t, err)
	reservation, err := loopback.Listen()
	require.NoError(t, err)
	require.NoError(t, reservation.Close())
	config := engine.Config{
		Resource: inventory.Resource{Name: "db", Settings: toolchain.BuildSmallMySQLSettings()},
		Replica:  inventory.Replica{Address: reservation.Addr().String(), DataDirectory: data},
		Process:  engine.NewProcess(data, filepath.Join(stateDirectory, "server.log"), func() {}), Downstreams: new(engine.Downstreams),
	}
	config.Agent.Name, config.Agent.StateDirectory, config.Agent.MySQLServerPath = "agent", stateDirectory, serverPath
	t.Cleanup(func() {
		if content, _ := os.ReadFile(config.Process.GetLogPath()); t.Failed() {
			t.Logf("%s", content[max(0, len(content)-3000):])
		}
		require.NoError(t, os.RemoveAll(stateDirectory))
	})
	config.Management, err = engine.OpenManagementFile(domain.KindMySQL, config.Replica)
	require.NoError(t, err)
	return startTestAgent(t, config)
}

func startTestAgent(t *testing.T, config engine.Config) *testReplica {
	config.Process.SetOwned(true)
	server, err := New(config)
	require.NoError(t, err)
	r := &testReplica{Engine: server, t: t, stopFollowing: func() {}}
	r.AwaitRelease = r.awaitBarrier
	// A server with its own listeners has the address.
	if id, _ := r.findProcess(); !engine.IsListening(id.PID, config.Replica.Address) {
		require.NoError(t, r.RefreshListener())
	}
	t.Cleanup(func() {
		r.stopFollowing()
		r.Downstreams.Reset()
		r.Reset()
		r.Close()
	})
	return r
}

func (r *testReplica) getContext() context.Context {
	ctx, cancel := context.WithTimeout(r.t.Context(), testTimeout)
	r.t.Cleanup(cancel)
	return ctx
}

func (r *testReplica) awaitBarrier(ctx context.Context) (err error) {
	r.StartBarrier(true, func(wait func(context.Context) error) {
		if wait != nil {
			err = wait(ctx)
		}
	})
	return err
}

func (r *testReplica) waitUntil(check func() error) {
	r.t.Helper()
	require.NoError(r.t, clock.WaitUntil(r.getContext(), 10*time.Millisecond, check))
}

// freeze returns the replica's promise.
func (r *testReplica) freeze() (position domain.Position, defect error) {
	r.stopFollowing()
	r.Downstreams.Reset()
	position, err := r.Freeze(r.getContext())
	require.NoError(r.t, err)
	_, defect = r.GetDataState()
	return position, defect
}

// lead returns once standby has saved the epoch's marker.
func (r *testReplica) lead(epoch domain.Epoch, standby *testReplica) {
	r.stopFollowing()
	standby.follow(r)
	require.NoError(r.t, r.Promote(r.getContext(), ownership.Goal{Epoch: epoch}))
	r.Downstreams.Admit(true, true)
	_, err := r.WriteMarker(r.getContext())
	require.NoError(r.t, err, standby.getLastError())
}

func (r *testReplica) follow(upstream *testReplica) {
	r.stopFollowing()
	r.Downstreams.Reset()
	ctx, cancel := context.WithCancel(r.t.Context())
	var follower sync.WaitGroup
	r.stopFollowing = func() { cancel(); follower.Wait() }
	follower.Go(func() {
		for ; ctx.Err() == nil; _ = clock.Sleep(ctx, 10*time.Millisecond) {
			err := r.Follow(ctx, testUpstream{source: upstream, receiver: r})
			r.mutex.Lock()
			r.lastError = err
			r.mutex.Unlock()
		}
	})
}

func (r *testReplica) getLastError() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.lastError
}

func (r *testReplica) getCopyCount() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.copyCount
}

// awaitReplay returns once the replica has applied all that primary has now.
func (r *testReplica) awaitReplay(primary *testReplica) {
	r.t.Helper()
	expected, err := primary.ReadProgress(r.getContext())
	require.NoError(r.t, err)
	r.waitUntil(func() error {
		if progress, err := r.ReadProgress(r.t.Context()); err != nil || !progress.Position.Covers(expected.Position) {
			return errors.Join(errors.New("the replay is at "+progress.Position.String()), err, r.getLastError())
		}
		return nil
	})
}

// connect returns one connection through the agent's listener for direct clients.
func (r *testReplica) connect(user string) *sql.Conn { return r.connectTo(r.Replica.Address, user) }

func (r *testReplica) connectTo(address, user string) *sql.Conn {
	config := mysqldriver.NewConfig()
	config.Net, config.Addr, config.User, config.Passwd, config.DBName = "tcp", address, user, testPassword, "shop"
	config.MultiStatements, config.Logger = true, &mysqldriver.NopLogger{}
	connector, err := mysqldriver.NewConnector(config)
	require.NoError(r.t, err)
	pool := sql.OpenDB(connector)
	connection, err := pool.Conn(r.getContext())
	require.NoError(r.t, err)
	r.t.Cleanup(func() { _, _ = connection.Close(), pool.Close() })
	return connection
}

func (r *testReplica) runStatements(connection *sql.Conn, statements string) {
	r.t.Helper()
	_, err := connection.ExecContext(r.getContext(), statements)
	require.NoError(r.t, err)
}

// readValue asks the server itself, and so can show unsaved data.
func (r *testReplica) readValue(query string) (value string) {
	r.t.Helper()
	require.NoError(r.t, r.server.Load().admin.QueryRowContext(r.getContext(), query).Scan(&value))
	return value
}

// testUpstream connects two engines over loopback sockets.
type testUpstream struct {
	engine.Upstream
	source, receiver *testReplica
}

func (testUpstream) IsRemote() bool                                           { return false }
func (testUpstream) ReportStreaming(domain.Position)                          {}
func (testUpstream) ReportRebuild()                                           {}
func (testUpstream) WaitForAdmission(context.Context, engine.CopyOrder) error { return nil }
func (testUpstream) ReportProgress(int)                                       {}

func (u testUpstream) AwaitRebuild(ctx context.Context, _ engine.RebuildRequest) error {
	if u.receiver.isRebuildBlocked.Load() {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (u testUpstream) Dial(ctx context.Context, _ bool) (net.Conn, engine.Description, error) {
	return u.DialCopy(ctx, "")
}

func (u testUpstream) DialCopy(ctx context.Context, part engine.CopyPart) (net.Conn, engine.Description, error) {
	serving, cancel := context.WithCancel(u.source.t.Context())
	downstream := u.source.Downstreams.Register(false, part != "", cancel)
	description, err := u.source.Describe(ctx)
	if downstream == nil || err != nil {
		cancel()
		return nil, description, errors.Join(errors.New("the upstream is not open"), err)
	}
	if part == engine.CopyFiles {
		u.receiver.mutex.Lock()
		u.receiver.copyCount++
		u.receiver.mutex.Unlock()
	}
	listener, err := loopback.Listen()
	if err != nil {
		return nil, description, err
	}
	go func() {
		defer downstream.Unregister()
		defer listener.Close()
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		defer connection.Close()
		if part == "" {
			_ = u.source.ServeDownstream(serving, connection, downstream)
		} else {
			_ = u.source.ServeCopy(serving, connection, downstream, part, u)
		}
	}()
	connection, err := net.Dial("tcp", listener.Addr().String())
	return connection, description, err
}
