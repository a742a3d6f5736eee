package postgres

import (
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/access"
	"siteshift.example/siteshift/internal/agent/postgres/adoption"
	"siteshift.example/siteshift/internal/agent/postgres/archive"
	"siteshift.example/siteshift/internal/agent/postgres/barrier"
	"siteshift.example/siteshift/internal/agent/postgres/direct"
	"siteshift.example/siteshift/internal/agent/postgres/eventtrigger"
	"siteshift.example/siteshift/internal/agent/postgres/handoffcheck"
	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/agent/postgres/pagecheck"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/agent/postgres/repair"
	"siteshift.example/siteshift/internal/agent/postgres/replication"
	"siteshift.example/siteshift/internal/agent/postgres/retention"
	"siteshift.example/siteshift/internal/agent/postgres/serverconfig"
	"siteshift.example/siteshift/internal/agent/postgres/slots"
	"siteshift.example/siteshift/internal/agent/postgres/subscriptions"
	"siteshift.example/siteshift/internal/agent/postgres/unlogged"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/files"
)

const cleanStopTimeout = 10 * time.Second

// Engine moves one PostgreSQL server between the modes of engine.Engine. Its parts know nothing of those.
type Engine struct {
	*instance.Instance
	*adoption.Adopter
	Configuration *serverconfig.Configuration
	Access        *access.Control
	Direct        *direct.Server
	Checker       *handoffcheck.Checker
	Archive       *archive.Tracker
	Slots         *slots.Server
	Unlogged      *unlogged.Server
	// Pages is set by the agent before the first change of mode, since it needs the peers.
	Pages     *pagecheck.Checker
	histories pgdata.HistoryCache
	consumers admittedConsumers
	barrier   *barrier.Barrier
	streams   *replication.Streams
	Retention *retention.Manager
	// FetchSegment, if set, is tried before a copy for missing WAL.
	FetchSegment SegmentFetcher
	// RequestSlots, if set, supplies the logical slots that this replica lacks at its promotion.
	RequestSlots SlotRequester
	// SharesHost, if set, reports whether another server of the resource has this one's paths.
	SharesHost func() bool
	// lastMarkerLSN tells lagging standbys from current ones at the seal.
	lastMarkerLSN atomic.Uint64
	// isRewound is set from the end of a rewind until the server is consistent.
	isRewound atomic.Bool
	// rewindRange is set before isRewound.
	rewindRange atomic.Pointer[lsnRange]
	// restartableRange is known to hold no record that checkRestartable rejects.
	restartableRange atomic.Pointer[lsnRange]
	// savedLogPID is the server of the last noteSavedLog.
	savedLogPID atomic.Int64
	// failedStartCount counts the starts since the server last answered a query.
	failedStartCount atomic.Int32
	// isCopyUntested is set from a copy that failed starts have caused until the server answers a query.
	isCopyUntested atomic.Bool
	// stallCount counts the stalls of the replay since it last completed a promotion or asked for WAL.
	stallCount atomic.Int32
	// isFreeingSender is set while terminateNewestConsumer runs.
	isFreeingSender atomic.Bool
	// sealMethod holds a sealMethod.
	sealMethod atomic.Int32
	// preparedAt is the time of the last Preflight.
	preparedAt atomic.Pointer[time.Time]
	// isLogMatched and isForked are the results of matchUpstreamLog. A promotion sets the first too.
	isLogMatched, isForked atomic.Bool

	// The mode-changing methods own the remaining fields.
	streamListener *net.UnixListener
	// receiver is the WAL receiver of the last stream, until it is known to have exited.
	receiver *os.Process
	// primaryEpoch is set from the promotion signal until the server is demoted.
	primaryEpoch    domain.Epoch
	primaryTimeline domain.Timeline
	// highestPosition is the furthest that this incarnation has seen the log reach.
	highestPosition  domain.Position
	missingWALCount  int
	upstreamSystemID uint64
	// outdatedPID is a server that has paused its replay for a raised limit, and would exit at a promotion.
	outdatedPID int
	conversion  checksumConversion
	// databases is the last result of listDatabases that a restartpoint covers.
	databases string
	// lastReplayedLSN is where the replay stood at the end of the last stream.
	lastReplayedLSN uint64
	// isReplayStalled is set if the last stream has ended for that reason.
	isReplayStalled bool
	// isReceiverOverdue is set from a timeout of acceptReceiver until a WAL receiver connects.
	isReceiverOverdue bool
	// source and isRebuildAllowed belong to one call of Follow.
	source           repair.Upstream
	isRebuildAllowed bool
	// dataState and defect are the findings of the last Freeze.
	dataState ownership.DataState
	defect    error
	// copyReason is set until the copy that it explains is complete.
	copyReason string
	// pendingRewind is set between two attempts of a rewind.
	pendingRewind *pendingRewind
}

// New returns the engine of one replica. It does not start the server.
func New(config engine.Config) (*Engine, error) {
	server, err := instance.New(config)
	if err != nil {
		return nil, err
	}
	e := &Engine{Instance: server, Configuration: &serverconfig.Configuration{Instance: server}}
	e.Access = &access.Control{Instance: server, Configuration: e.Configuration}
	e.Direct = &direct.Server{Instance: server, Access: e.Access}
	e.barrier = e.createBarrier()
	server.OnFindServer, server.OnDisconnect = e.Configuration.InvalidateCache, e.barrier.Disconnect
	if e.Retention, err = retention.NewManager(server, e.readProgressWithHistory); err != nil {
		slog.Warn("no WAL is retained for the replicas that are absent now", "resource", e.Resource.Name, "error", err)
	}
	e.Retention.RemoveSegments = e.removeReleasedSegments
	e.streams = &replication.Streams{
		ObserveReadReplica: e.Retention.ObserveReader,
		Downstreams:        e.Downstreams, OpenLog: e.OpenLog, ReadProgress: e.ReadProgress, CheckTimeline: e.checkTimeline,
		OnStart: func() {
			e.confirmTimeline()
			e.summarizeForks()
		},
	}
	e.Slots = e.createSlotServer()
	e.Unlogged = &unlogged.Server{
		DataDirectory: e.DataDirectory, ConnectDatabase: e.ConnectDatabase, ListWaivers: e.ListWaivers, WriteMarker: e.barrier.WriteMarker,
		IsNearConnectionLimit: e.Connector.IsNearLimit,
	}
	e.Unlogged.ScheduleDiscard()
	// The timer that would have removed them has ended with the previous agent.
	_ = pgdata.Log{Directory: e.WALDirectory}.RemoveSpareSegments(time.Now())
	e.Archive = &archive.Tracker{
		Resource: e.Resource.Name, StatePath: filepath.Join(e.Agent.StateDirectory, e.Resource.Name+".archived"), WALDirectory: e.WALDirectory,
		OpenLog: e.OpenLog, QueryRow: e.Pool.QueryRow, ReadProgress: e.readProgressWithHistory,
	}
	e.Checker = &handoffcheck.Checker{Instance: server, Configuration: e.Configuration, Archive: e.Archive, Slots: e.Slots, Unlogged: e.Unlogged}
	e.Adopter = &adoption.Adopter{
		Instance: server, Configuration: e.Configuration, Access: e.Access, Direct: e.Direct, Slots: e.Slots,
		Subscriptions: &subscriptions.Relay{Resource: e.Resource.Name, Pool: e.Pool},
		Triggers:      &eventtrigger.Installer{Pool: e.Pool, ConnectDatabase: e.ConnectDatabase, Condition: adoption.ManagedServerCondition},
		ReadProgress:  e.ReadProgress, ListenForReceiver: e.listenForReceiver,
		OnRelease: func() {
			e.clearPrimaryState()
			e.Unlogged.DiscardStaged()
			e.removeStamps()
		},
	}
	return e, nil
}

// GetTraits implements engine.Engine. The log may have a disk of its own.
func (e *Engine) GetTraits() engine.Traits {
	return engine.Traits{StorageDirectories: []string{e.DataDirectory, e.WALDirectory}, CommitDirectory: e.WALDirectory}
}

func (e *Engine) clearPrimaryState() {
	e.primaryEpoch = 0
	e.Slots.TrackDrops(false)
	e.setSealMethod(notSealed)
}

// startStandby starts the server as a standby, unless it is running.
func (e *Engine) startStandby() error {
	if e.Process.GetPID() != 0 {
		return nil
	}
	position, err := e.measureLog()
	if err != nil {
		return err
	}
	if err := e.checkLineage(); err != nil {
		return err
	}
	if !e.isRewound.Load() {
		if err := e.checkRestartable(position.Timeline); err != nil {
			return err
		}
		if err := pgdata.RemoveHistoriesAfter(e.WALDirectory, position.Timeline); err != nil {
			return err
		}
	}
	if err := errors.Join(e.WriteStandbySignal(), e.noteHintLogging(position.Timeline), e.repairLastSegment(position)); err != nil {
		return err
	}
	e.RestoreForeignFiles()
	if err := e.noteRemovedFiles(); pgdata.IsTransient(err) {
		return err
	} else if err != nil {
		slog.Warn("the replica starts without a check for lost files", "resource", e.Resource.Name, "error", err)
	}
	e.recordStandby(0, position.Timeline)
	if err := e.Archive.RestoreUntrackedBacklog(position); err != nil {
		slog.Error("unarchived WAL from before the repair is not offered to the archiver until the next start", "resource", e.Resource.Name, "error", err)
	}
	if err := e.Archive.ReleaseBacklog(); err != nil {
		return err
	}
	if err := e.startServer(); err != nil {
		return err
	}
	e.StandbyPID.Store(int64(e.Process.GetPID()))
	// Without the record, the next run of the agent restarts this standby.
	_ = e.RecordStandby(e.Process.GetID())
	return nil
}

func (e *Engine) listenForReceiver() (err error) {
	if e.streamListener != nil {
		_ = e.streamListener.Close()
	}
	e.streamListener, err = e.listenOnSocket(instance.StreamTunnelPort)
	return err
}

func (e *Engine) startServer() error {
	e.barrier.Disconnect()
	if err := errors.Join(e.listenForReceiver(), e.Configuration.InstallFiles(), e.Configuration.RemoveLockFiles(), e.Direct.PrepareStart()); err != nil {
		return err
	}
	e.Pool.Reset()
	e.streams.ReplayLSN.Store(0)
	e.streams.VerifiedLSN.Store(0)
	e.failedStartCount.Add(1)
	if e.checkFreeSpace() != nil {
		// A start on a full disk says nothing about the data, even if space is freed a moment later.
		e.failedStartCount.Store(0)
	}
	arguments := e.Configuration.BuildServerArguments()
	return e.Process.Start(e.GetToolPath("postgres"), slices.Concat(arguments, e.Configuration.GetLimitArguments(), e.getSlotArguments(arguments)))
}

func (e *Engine) listenOnSocket(port string) (*net.UnixListener, error) {
	if err := errors.Join(os.MkdirAll(e.SocketDirectory, 0o700), files.RemoveIfPresent(e.GetSocketPath(port))); err != nil {
		return nil, err
	}
	return net.ListenUnix("unix", &net.UnixAddr{Name: e.GetSocketPath(port), Net: "unix"})
}

// demoteServer stops the server if it may be a primary.
func (e *Engine) demoteServer() error {
	if e.primaryEpoch == 0 {
		return nil
	}
	e.stopSealedServer()
	if saved := e.Downstreams.GetLastSavedPosition(); saved.Timeline == e.primaryTimeline {
		// The replica keeps its vote, so measureLog must notice if its last records are damaged.
		e.streams.SwapFlushedPosition(saved)
	}
	e.primaryEpoch = 0
	e.Slots.TrackDrops(false)
	return e.WriteStandbySignal()
}

// Reset implements engine.Engine.
func (e *Engine) Reset() {
	e.KillServer()
	e.stampTablespaces(false)
	// A primary that is left running for the next run of the agent must not look sealed.
	if e.primaryEpoch != 0 && e.Process.GetPID() == 0 {
		// This fails on a full or missing disk, and the next start repeats it.
		_ = e.WriteStandbySignal()
	}
	e.clearPrimaryState()
	e.forgetLog()
	e.isRewound.Store(false)
}

// Close implements engine.Engine.
func (e *Engine) Close() {
	if e.getSealMethod() != sealedByPause {
		e.Process.Stop(syscall.SIGINT, cleanStopTimeout)
		e.noteSupervisedPosition()
	}
	e.Reset()
	e.Direct.Close()
	e.Subscriptions.Close()
	e.Pool.Close()
	if e.streamListener != nil {
		_ = e.streamListener.Close()
	}
}
