package mysql

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	mysqldriver "github.com/go-sql-driver/mysql"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/mysql/session"
	"siteshift.example/siteshift/internal/agent/mysql/txlog"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

const (
	// InnoDB's own directories have such names too, which no schema's directory can have.
	logDirectoryName = "#siteshift_log"
	processName      = "mysqld"
	cleanStopTimeout = 5 * time.Second
)

var (
	errNotRunning = errors.New("the server is not running")
	errNotPrimary = errors.New("the server is not the primary")
)

// Engine drives one MySQL server.
type Engine struct {
	engine.Config
	// Driver is shared with the gate.
	Driver session.Driver
	// AwaitRelease returns nil once the barrier and the lease check of a direct client's reply have passed.
	AwaitRelease func(context.Context) error
	// IsDeposed, if set, reports whether the replica belongs to a site that was taken over. Its standby then serves direct clients.
	IsDeposed func() bool

	// sourceListener is the address that the server replicates from.
	sourceListener *engine.ServerListener
	direct         directListener
	// Only the mode-changing methods store these. log is nil while the data has none, and capture unless the server is a primary.
	log     atomic.Pointer[txlog.Log]
	server  atomic.Pointer[server]
	capture atomic.Pointer[capture]
	// connectMutex serializes connectUnmanaged, which also stores server.
	connectMutex sync.Mutex
	// voterCount is the number of standbys of this site that stream.
	voterCount atomic.Int32
	// hasRecipient, which the mode-changing methods own, is set while the data of a copy's temporary server is usable.
	hasRecipient bool
	failedStarts failedStarts
	donor        donorSlot

	mutex sync.Mutex
	// dataState and defect are results of the last Freeze.
	dataState ownership.DataState
	defect    error
}

// New returns the engine of one replica. It does not start the server.
func New(config engine.Config) (*Engine, error) {
	listener, err := engine.ListenForServer(config.Process.GetPID)
	if err != nil {
		return nil, err
	}
	e := &Engine{Config: config, sourceListener: listener}
	e.Driver.GetServer, e.Driver.RewriteRequest = e.describeForSessions, e.rewriteRequest
	return e, nil
}

func (e *Engine) getPath(elements ...string) string {
	return filepath.Join(e.Replica.DataDirectory, filepath.Join(elements...))
}

// getReadyServer returns a server whose start is complete.
func (e *Engine) getReadyServer() (*server, error) {
	if running := e.server.Load(); running != nil && running.isReady.Load() {
		return running, nil
	}
	return nil, errNotRunning
}

// GetServerAddress returns the address of the server to which the gate connects.
func (e *Engine) GetServerAddress() string {
	if running, err := e.getReadyServer(); err == nil {
		return running.Address
	}
	return ""
}

func (e *Engine) describeForSessions() (*session.Server, error) {
	running, err := e.getReadyServer()
	if err != nil {
		return nil, err
	}
	return &running.Server, nil
}

// openLog leaves e.log nil if the data has no log.
func (e *Engine) openLog() error {
	if e.log.Load() != nil {
		return nil
	}
	log, err := txlog.Open(e.getPath(logDirectoryName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	e.log.Store(log)
	return err
}

// Reset implements engine.Engine.
func (e *Engine) Reset() {
	e.Process.Kill(processName)
	e.endCapture()
	if running := e.server.Swap(nil); running != nil {
		running.close()
	}
	e.closeLog()
}

func (e *Engine) closeLog() {
	if log := e.log.Swap(nil); log != nil {
		log.Close()
	}
}

// Close implements engine.Engine. A shutdown commits what waits for an acknowledgement, so a primary with such a transaction is killed.
func (e *Engine) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), cleanStopTimeout)
	defer cancel()
	e.direct.close()
	if e.Process.IsOwned() {
		e.demoteServer(ctx)
		if running := e.server.Load(); running != nil {
			running.prepareShutdown()
		}
		e.Process.Stop(syscall.SIGTERM, cleanStopTimeout)
	}
	e.Reset()
	_ = e.sourceListener.Close()
}

// GetTraits implements engine.Engine. The agent writes a probe to the commit directory, which would be a foreign file in an empty replica.
func (e *Engine) GetTraits() engine.Traits {
	return engine.Traits{StorageDirectories: []string{e.Replica.DataDirectory}, CommitDirectory: e.getPath(logDirectoryName)}
}

// Ping implements engine.Engine. A server that is still recovering after a crash does not answer.
func (e *Engine) Ping(ctx context.Context) error {
	running := e.server.Load()
	if running == nil {
		return errNotRunning
	}
	err := running.admin.PingContext(ctx)
	if _, hasAnswered := errors.AsType[*mysqldriver.MySQLError](err); hasAnswered { // such as "Too many connections"
		return nil
	}
	return err
}

// ReadProgress implements engine.Engine.
func (e *Engine) ReadProgress(ctx context.Context) (engine.Progress, error) {
	progress := engine.Progress{MajorityLSN: e.Downstreams.GetMajorityLSN()}
	if primary := e.capture.Load(); primary != nil {
		progress.Position = primary.log.GetPosition(primary.log.GetProgress().Published)
		return progress, nil
	}
	running, err := e.getReadyServer()
	if err != nil {
		return engine.Progress{}, err
	}
	progress.IsStandby = true
	replay := running.replay.Load()
	if replay == nil {
		return progress, nil
	}
	appliedLSN, err := replay.readAppliedLSN(ctx)
	progress.Position = replay.log.GetPosition(appliedLSN)
	if received := replay.log.GetProgress(); appliedLSN == received.Published {
		progress.PartialLSN = received.Written
	}
	return progress, err
}

// Describe implements engine.Engine.
func (e *Engine) Describe(context.Context) (engine.Description, error) {
	log := e.log.Load()
	if log == nil {
		return engine.Description{}, errors.New("it has no data yet")
	}
	return encodeDescription(log.GetState())
}

// checkMinPosition returns an error unless the log includes minimum.
func checkMinPosition(state txlog.State, minimum domain.Position) error {
	if end := state.GetEnd(); end.Compare(minimum) < 0 {
		return fmt.Errorf("%w: it ends at %s, expected %s or later", engine.ErrDiskChanged, end, minimum)
	}
	return nil
}
