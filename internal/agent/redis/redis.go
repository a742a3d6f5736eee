// Package redis is the engine for Redis and Valkey. The server always starts as a replica, and a
// planned handoff keeps its contents and scripts. A cache keeps nothing on disk, and any other
// promotion empties it, since it may have missed an invalidation. A Redis that holds data keeps an
// append-only file, is never emptied, and ranks its copy for an election by a marker in the data.
package redis

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	goredis "github.com/redis/go-redis/v9"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/protocol/resp"
)

const (
	commandTimeout   = 3 * time.Second
	startPollDelay   = 5 * time.Millisecond
	cleanStopTimeout = 2 * time.Second
	// sealDuration outlasts any wait for a verdict. The agent ends the pause explicitly.
	sealDuration = 365 * 24 * time.Hour
)

var pauseCommand = []any{"CLIENT", "PAUSE", sealDuration.Milliseconds(), "WRITE"}

// Engine drives one Redis or Valkey server.
type Engine struct {
	engine.Config
	// Scripts is filled by the gate.
	Scripts resp.ScriptCache
	// OnEmptied is called when a promotion has emptied a cache that had been in use.
	OnEmptied func()

	serverPath string
	client     *goredis.Client
	// tunnelListener is the address that the server replicates from.
	tunnelListener *engine.ServerListener
	// primaryEpoch is owned by the mode-changing methods.
	primaryEpoch domain.Epoch
	// isEmpty is the result of the last Freeze.
	isEmpty atomic.Bool
	// isPersisted is set once the append-only file is known to hold what the current stream brought.
	isPersisted atomic.Bool

	scriptMutex      sync.Mutex
	publishedScripts []string
	markerMutex      sync.Mutex
	// marker is the last one that this primary has written. It stays zero for a cache.
	marker marker
}

// New returns the engine of one replica. It does not start the server.
func New(config engine.Config) (*Engine, error) {
	listener, err := engine.ListenForServer(config.Process.GetPID)
	if err != nil {
		return nil, err
	}
	return &Engine{
		Config:         config,
		serverPath:     cmp.Or(config.Agent.RedisServerPath, "redis-server"),
		tunnelListener: listener,
		OnEmptied:      func() {},
		client: goredis.NewClient(&goredis.Options{
			Addr: config.Replica.Address, Password: config.Resource.Settings["requirepass"], Protocol: 2, DisableIdentity: true, ClientName: agentClientName,
			ReadTimeout: commandTimeout, ContextTimeoutEnabled: true, MaxRetries: 1,
		}),
	}, nil
}

func (e *Engine) getTunnelAddress() (host, port string) {
	address := e.tunnelListener.Addr().(*net.TCPAddr)
	return address.IP.String(), strconv.Itoa(address.Port)
}

// ensureReplica starts the server, or demotes it if it is a primary.
func (e *Engine) ensureReplica(ctx context.Context) error {
	if e.Process.GetPID() == 0 {
		return e.startServer(ctx)
	}
	if e.primaryEpoch == 0 {
		return nil
	}
	host, port := e.getTunnelAddress()
	if err := e.client.Do(ctx, "REPLICAOF", host, port).Err(); err != nil {
		return err
	}
	if err := e.client.ClientUnpause(ctx).Err(); err != nil {
		return err
	}
	e.primaryEpoch = 0
	return nil
}

// Follow implements engine.Engine.
func (e *Engine) Follow(ctx context.Context, upstream engine.Upstream) error {
	if err := e.ensureReplica(ctx); err != nil {
		return err
	}
	if !e.Resource.Cache {
		if err := errors.Join(e.checkReplaceable(ctx), e.enablePersistence(ctx)); err != nil {
			return err
		}
	}
	connection, description, err := upstream.Dial(ctx, false)
	if err != nil {
		return err
	}
	defer connection.Close()
	replica, err := e.tunnelListener.AwaitConnection(ctx)
	if err != nil {
		return err
	}
	e.isPersisted.Store(false)
	upstream.ReportStreaming(description.Position)
	return engine.Relay(ctx, replica, connection, engine.CopyBytes, engine.CopyBytes)
}

// Freeze implements engine.Engine. All replicas of a cache rank the same, since an election empties it.
func (e *Engine) Freeze(ctx context.Context) (domain.Position, error) {
	if err := e.ensureReplica(ctx); err != nil {
		return domain.Position{}, err
	}
	if e.Resource.Cache {
		_, err := e.ReadProgress(ctx)
		return domain.Position{}, err
	}
	position, err := e.measureData(ctx)
	e.isEmpty.Store(position == domain.Position{})
	return position, err
}

// Promote implements engine.Engine.
func (e *Engine) Promote(ctx context.Context, goal ownership.Goal) error {
	if err := e.enableWrites(ctx, goal); err != nil || e.Resource.Cache {
		return err
	}
	if !e.isPersisted.Load() {
		if err := e.awaitPersistence(ctx); err != nil {
			return err
		}
		e.isPersisted.Store(true)
	}
	return e.beginMarkers(ctx, goal.Epoch)
}

func (e *Engine) enableWrites(ctx context.Context, goal ownership.Goal) error {
	if e.primaryEpoch == goal.Epoch {
		return e.client.ClientUnpause(ctx).Err()
	}
	if err := e.ensureReplica(ctx); err != nil {
		return err
	}
	e.restoreScripts(ctx)
	e.primaryEpoch = goal.Epoch
	if err := e.client.Do(ctx, "REPLICAOF", "NO", "ONE").Err(); err != nil || goal.Lossless || !e.Resource.Cache {
		return err
	}
	if goal.Epoch > ownership.FirstEpoch {
		e.OnEmptied()
	}
	return e.client.FlushAllAsync(ctx).Err()
}

// Seal implements engine.Engine. The pause also stops expiry, eviction and direct clients.
func (e *Engine) Seal(ctx context.Context) (domain.Position, error) {
	err := e.publishScripts(ctx)
	if err == nil && e.Resource.Cache {
		err = e.client.Do(ctx, pauseCommand...).Err()
	} else if err == nil {
		err = e.appendMarker(ctx, true)
	}
	if err != nil {
		return domain.Position{}, err
	}
	return e.WriteMarker(ctx)
}

// Reset implements engine.Engine.
func (e *Engine) Reset() {
	e.Process.Kill(filepath.Base(e.serverPath))
	e.primaryEpoch = 0
	e.isPersisted.Store(false)
}

// Close implements engine.Engine.
func (e *Engine) Close() {
	e.Process.Stop(syscall.SIGTERM, cleanStopTimeout)
	e.Reset()
	_ = e.client.Close()
	_ = e.tunnelListener.Close()
}

// IsEmpty implements engine.Engine. A cache without contents is still usable.
func (e *Engine) IsEmpty() bool { return e.isEmpty.Load() }

// WriteMarker implements engine.Engine. Redis replicates asynchronously, so it waits for no majority.
func (e *Engine) WriteMarker(ctx context.Context) (domain.Position, error) {
	if err := e.appendMarker(ctx, false); err != nil {
		return domain.Position{}, err
	}
	progress, err := e.ReadProgress(ctx)
	return progress.Position, err
}

// Preflight implements engine.Engine. It sends the scripts ahead, so that Seal seldom has to.
func (e *Engine) Preflight(ctx context.Context) error { return e.publishScripts(ctx) }

// StartBarrier implements engine.Engine. The server logs a write before it replies, and a failover either
// empties a cache or is ordered by the operator.
func (*Engine) StartBarrier(finish func(wait func(context.Context) error)) { finish(nil) }

// ReadProgress implements engine.Engine. The timeline is the start of the replication ID.
func (e *Engine) ReadProgress(ctx context.Context) (engine.Progress, error) {
	sections, err := e.client.InfoMap(ctx, "replication", "keyspace").Result()
	if err != nil {
		return engine.Progress{}, err
	}
	fields := sections["Replication"]
	progress := engine.Progress{IsStandby: fields["role"] != "master", IsSynchronized: fields["master_link_status"] == "up"}
	for _, database := range sections["Keyspace"] {
		var keyCount uint64
		if _, err := fmt.Sscanf(database, "keys=%d", &keyCount); err != nil {
			return progress, fmt.Errorf("INFO keyspace has %q: %w", database, err)
		}
		progress.KeyCount += keyCount
	}
	if fields["master_link_down_since_seconds"] == "-1" {
		// The replica has never been synchronized.
		return progress, nil
	}
	position := strings.Join([]string{fields["master_repl_offset"], fields["master_replid"]}, " ")
	if _, err := fmt.Sscanf(position, "%d %12x", &progress.Position.LSN, &progress.Position.Timeline); err != nil {
		return progress, fmt.Errorf("INFO replication has offset and ID %q: %w", position, err)
	}
	if !e.Resource.Cache && progress.IsStandby && !e.isPersisted.Load() {
		// A copy that exists only in memory must not confirm a handoff.
		progress.IsSynchronized = progress.IsSynchronized && e.checkPersistence(ctx) == nil
		if e.isPersisted.Store(progress.IsSynchronized); !progress.IsSynchronized {
			return progress, nil
		}
	}
	progress.MajorityLSN = progress.Position.LSN
	return progress, nil
}

// Ping implements engine.Engine. An error reply is an answer too.
func (e *Engine) Ping(ctx context.Context) error {
	// The client logs each dial that fails, so a plain dial finds out first whether the port is open.
	connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", e.Replica.Address)
	if err != nil {
		return err
	}
	_ = connection.Close()
	err = e.client.Ping(ctx).Err()
	if _, isAnswer := errors.AsType[goredis.Error](err); isAnswer {
		return nil
	}
	return err
}

// Describe implements engine.Engine.
func (e *Engine) Describe(ctx context.Context) (engine.Description, error) {
	progress, err := e.ReadProgress(ctx)
	if err == nil && progress.Position == (domain.Position{}) {
		err = errors.New("the upstream has not been synchronized yet")
	}
	return engine.Description{Position: progress.Position}, err
}

// ServeDownstream implements engine.Engine.
func (e *Engine) ServeDownstream(ctx context.Context, connection net.Conn, _ *engine.Downstream) error {
	server, err := (&net.Dialer{}).DialContext(ctx, "tcp", e.Replica.Address)
	if err != nil {
		return err
	}
	return engine.Relay(ctx, connection, server, engine.CopyBytes, engine.CopyBytes)
}
