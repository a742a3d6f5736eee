package redis

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	goredis "github.com/redis/go-redis/v9"
	"golang.org/x/sync/semaphore"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/redis/session"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	commandTimeout   = 3 * time.Second
	startPollDelay   = 5 * time.Millisecond
	cleanStopTimeout = 2 * time.Second
	// sealDuration outlasts any wait for a verdict. The agent ends the pause explicitly.
	sealDuration = 365 * 24 * time.Hour
)

// Engine drives one Redis or Valkey server.
type Engine struct {
	engine.Config
	// Driver is shared with the gate.
	Driver session.Driver
	// OnEmptied is called when a promotion has emptied a cache that had been in use.
	OnEmptied func()
	// RootCertificate is that of the cluster's first CA. With the resource's name, it identifies the data.
	RootCertificate []byte
	// Direct, if set, makes each server that the engine starts private.
	Direct *DirectHooks

	serverPath string
	client     *goredis.Client
	// tunnelListener is the address that the server replicates from.
	tunnelListener *engine.ServerListener
	// primaryEpoch is owned by the mode-changing methods.
	primaryEpoch domain.Epoch
	// isStartIncomplete, which they own too, is set until a new process has its whole configuration.
	isStartIncomplete bool
	// isLoadUnconfirmed is set until a new process is seen to have loaded its files.
	isLoadUnconfirmed atomic.Bool
	// ownAddresses has a key for the local address of each recent connection from dialServer.
	ownAddresses sync.Map
	// defect, markerHistory, isEmpty and isUnproven are results of the last Freeze.
	defect        atomic.Pointer[error]
	markerHistory atomic.Pointer[ownership.MarkerHistory]
	isUnproven    atomic.Bool
	isEmpty       atomic.Bool
	// runtimeDamage is set once the files of the running server are found not to hold its data.
	runtimeDamage atomic.Pointer[error]
	// streamTarget is the upstream's position at the start of the present stream, or nil without one.
	streamTarget atomic.Pointer[domain.Position]
	// streamStartedAt is the clock.ReadBootTime of that start, and lastPolledOffset the offset at the last ReadProgress.
	streamStartedAt, lastPolledOffset atomic.Int64
	// isAdopting is set while an attached primary confirms writes without a majority.
	isAdopting  atomic.Bool
	covered     atomic.Pointer[coveredPosition]
	persistence persistenceState
	majority    majorityTracker
	markers     markerWriter
	copies      copySet
	dataClock   dataClock
	fork        atomic.Pointer[streamFork]
	carried     carriedState
	public      publicListeners
	term        atomic.Pointer[serverTerm]

	scriptMutex, checksumMutex sync.Mutex
}

// New returns the engine of one replica. It does not start the server.
func New(config engine.Config) (*Engine, error) {
	listener, err := engine.ListenForServer(config.Process.GetPID)
	if err != nil {
		return nil, err
	}
	e := &Engine{
		Config:         config,
		serverPath:     cmp.Or(config.Agent.RedisServerPath, "redis-server"),
		tunnelListener: listener,
		copies:         copySet{isOutdated: map[*engine.Downstream]bool{}},
		OnEmptied:      func() {},
		markers:        markerWriter{lock: semaphore.NewWeighted(1)},
	}
	if err := errors.Join(e.loadConfiguration(), e.observeListeners(), e.restoreClock()); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	e.client, e.Driver.HoldsData = e.createClient(0), !config.Resource.Cache
	e.Driver.AdminClient = e.client
	return e, nil
}

func (e *Engine) getTunnelAddress() (host, port string) {
	address := e.tunnelListener.Addr().(*net.TCPAddr)
	return address.IP.String(), strconv.Itoa(address.Port)
}

// ensureReplica starts the server, or demotes it if it is a primary.
func (e *Engine) ensureReplica(ctx context.Context) error {
	e.isAdopting.Store(false)
	if e.Process.GetPID() == 0 || e.isStartIncomplete {
		return e.startServer(ctx)
	}
	if e.primaryEpoch == 0 {
		return nil
	}
	e.beginTerm()
	host, port := e.getTunnelAddress()
	if err := e.client.Do(ctx, "REPLICAOF", host, port).Err(); err != nil {
		return err
	}
	if err := e.unsealServer(ctx); err != nil {
		return err
	}
	e.primaryEpoch = 0
	return nil
}

// Follow implements engine.Engine.
func (e *Engine) Follow(ctx context.Context, upstream engine.Upstream) error {
	err := e.ensureReplica(ctx)
	if errors.Is(err, errOtherRelease) {
		err = e.updateRelease(ctx, upstream, err)
	}
	if errors.Is(err, errDamagedFiles) {
		err = e.replaceDamagedFiles(ctx, upstream, err)
	}
	if err == nil {
		err = e.checkRuntimeDamage()
	}
	var foreignOrigin uint64
	var own copyProgress
	if err == nil && !e.Resource.Cache {
		if foreignOrigin, err = e.findForeignOrigin(ctx); err == nil {
			own, err = e.readCopyProgress(ctx)
		}
	}
	if err != nil {
		return err
	}
	requestedAt := clock.ReadBootTime()
	connection, description, err := upstream.Dial(ctx, false)
	if err != nil {
		return err
	}
	defer connection.Close()
	expected, err := decodeConfiguration(description.Configuration)
	if err != nil {
		return err
	}
	if foreignOrigin != 0 && !slices.Contains(expected.InheritedOrigins, foreignOrigin) {
		return e.buildOriginError("the data of another resource")
	}
	if err := own.checkUpstream(description.Position, expected.LaggingRank); err != nil {
		return err
	}
	e.recordDataTime(ctx, expected.DataTime, requestedAt)
	if err := e.takeOverConfiguration(ctx, upstream, expected.configuration); err != nil {
		return err
	}
	if err := e.client.ConfigSet(ctx, "masterauth", *cmp.Or(expected.Password, new(e.getPassword()))).Err(); err != nil {
		return err
	}
	if !e.Resource.Cache {
		if err := e.enablePersistence(ctx); err != nil {
			return err
		}
	}
	replica, err := e.tunnelListener.AwaitConnection(ctx)
	if err != nil {
		return err
	}
	upstream.ReportStreaming(description.Position)
	e.streamStartedAt.Store(int64(clock.ReadBootTime()))
	e.streamTarget.Store(&description.Position)
	defer e.streamTarget.Store(nil)
	return e.relayUpstream(ctx, upstream, replica, connection)
}

func (e *Engine) relayUpstream(ctx context.Context, upstream engine.Upstream, replica, connection net.Conn) error {
	var tracker sync.WaitGroup
	defer tracker.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tracker.Go(func() { e.trackDataTime(ctx, upstream) })
	if e.Resource.Cache {
		return engine.Relay(ctx, replica, connection, engine.CopyBytes, engine.CopyBytes)
	}
	stream := &acknowledger{engine: e, forwarded: make(chan struct{}, 1)}
	return engine.Relay(ctx, replica, connection, stream.forwardAcknowledgements, stream.forwardStream)
}

// Freeze implements engine.Engine. All replicas of a cache rank the same, since an election empties it.
func (e *Engine) Freeze(ctx context.Context) (domain.Position, error) {
	e.defect.Store(nil)
	e.isEmpty.Store(false)
	e.markerHistory.Store(nil)
	// Files without a stored configuration may be a seed, and the resource must not open empty in their place.
	if err := e.ensureReplica(ctx); errors.Is(err, errDamagedFiles) && e.carried.get().FormatVersion != 0 || errors.Is(err, errOtherRelease) {
		e.defect.Store(&err)
		e.isUnproven.Store(true)
		e.isEmpty.Store(true)
		return domain.Position{}, nil
	} else if err != nil {
		return domain.Position{}, err
	}
	if e.Resource.Cache {
		e.isUnproven.Store(false)
		_, err := e.ReadProgress(ctx)
		return domain.Position{}, err
	}
	found, position, err := e.measureData(ctx)
	e.isUnproven.Store(!found.isSynchronous || e.isForeign(found))
	e.isEmpty.Store(position == domain.Position{})
	e.markerHistory.Store(new(e.readMarkerHistory(found)))
	return position, err
}

// Promote implements engine.Engine.
func (e *Engine) Promote(ctx context.Context, goal ownership.Goal) error {
	isResuming := e.primaryEpoch == goal.Epoch
	if err := e.enableWrites(ctx, goal); err != nil {
		return err
	}
	e.tagScriptCursors(ctx, goal.Epoch)
	if isResuming {
		e.importScripts(ctx)
	}
	e.awaitRequiredReplicas(ctx)
	if goal.Lossless || isResuming {
		e.expectSessions(ctx)
	}
	go e.watchConfiguration(ctx)
	go e.watchScripts(ctx)
	go e.trackOwnTime(ctx)
	if e.Resource.Cache {
		return nil
	}
	if err := e.awaitPersistence(ctx); err != nil {
		return err
	}
	if err := e.beginMarkers(ctx, goal.Epoch); err != nil {
		return err
	}
	go e.markDirectWrites(ctx)
	return nil
}

func (e *Engine) enableWrites(ctx context.Context, goal ownership.Goal) error {
	if e.primaryEpoch == goal.Epoch {
		e.Driver.Subscribers.AdmitSubscribers(ctx, goal.Epoch, nil)
		return e.unsealServer(ctx)
	}
	if err := e.ensureReplica(ctx); err != nil {
		return err
	}
	if err := e.translateExpiryTimes(ctx, goal.Lossless || !e.Resource.Cache); err != nil {
		return err
	}
	e.restoreScripts(ctx)
	if err := e.admitSubscribers(ctx, goal); err != nil {
		return err
	}
	e.AssumeEpoch(goal.Epoch)
	if err := e.client.Do(ctx, "REPLICAOF", "NO", "ONE").Err(); err != nil || goal.Lossless || !e.Resource.Cache {
		return err
	}
	if goal.Epoch > ownership.FirstEpoch {
		e.OnEmptied()
	}
	return e.deleteAllKeys(ctx)
}

// Seal implements engine.Engine. The pause also stops expiry, eviction and direct clients.
func (e *Engine) Seal(ctx context.Context) (domain.Position, error) {
	err := errors.Join(e.Preflight(ctx), e.publishSubscribers(ctx), e.publishSessionCount(ctx), e.client.ConfigSet(ctx, pingPeriodName, sealedPingPeriod).Err())
	if err == nil && e.Resource.Cache {
		err = e.client.Do(ctx, "CLIENT", "PAUSE", sealDuration.Milliseconds(), "WRITE").Err()
	} else if err == nil {
		err = e.sealMarkers(ctx)
	}
	if err != nil {
		return domain.Position{}, err
	}
	return e.WriteMarker(ctx)
}

// Reset implements engine.Engine.
func (e *Engine) Reset() {
	wasRunning := e.Process.GetPID() != 0
	e.beginTerm()
	e.Process.KillSelected(e.isOwnProcess)
	if wasRunning {
		e.checksumStoppedServer()
	}
	e.primaryEpoch = 0
	e.persistence.invalidate()
}

// Close implements engine.Engine.
func (e *Engine) Close() {
	if e.Process.GetPID() != 0 {
		e.Process.Stop(syscall.SIGTERM, cleanStopTimeout)
		e.checksumStoppedServer()
	}
	e.Reset()
	e.public.closeAll()
	_ = e.client.Close()
	_ = e.tunnelListener.Close()
}

// GetTraits implements engine.Engine. A cache keeps nothing on disk.
func (e *Engine) GetTraits() engine.Traits {
	if e.Resource.Cache {
		return engine.Traits{}
	}
	return engine.Traits{StorageDirectories: []string{e.Replica.DataDirectory}}
}

// IsEmpty implements engine.Engine. A cache without contents is still usable.
func (e *Engine) IsEmpty() bool { return e.isEmpty.Load() }

// GetDataState implements engine.Inspector. Any stored configuration outranks none.
func (e *Engine) GetDataState() (state ownership.DataState, defect error) {
	if stored := e.carried.get(); e.Resource.Cache && stored.FormatVersion != 0 {
		state.ConfigurationVersion = stored.Version + 1
	}
	if history := e.markerHistory.Load(); history != nil {
		state.MarkerHistory = *history
	}
	if found := e.defect.Load(); found != nil {
		defect = *found
	}
	return state, defect
}

// IsUnproven implements engine.Unproven. That is so if the data has no marker of this resource, or one whose
// author waited for no replica: during an adoption, or in release d60c6e8.
func (e *Engine) IsUnproven() bool { return e.isUnproven.Load() }

// Preflight implements engine.Engine. It sends the scripts and the configuration ahead, so that Seal seldom has to.
func (e *Engine) Preflight(ctx context.Context) error {
	return errors.Join(e.Driver.ImportScripts(ctx, e.Process.GetPID()), e.publishScripts(ctx), e.publishConfiguration(ctx))
}
