// Package postgres is the engine for stock PostgreSQL 15 to 18. The agent starts a server as a
// standby, and makes it a primary by a promotion onto the timeline whose number is the epoch. An adopted
// primary keeps running, on its own timeline. All replication passes through the agents, which read the acknowledgements in it.
package postgres

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/durable"
	"siteshift.example/siteshift/internal/protocol/hba"
)

const (
	defaultAdminUser = "postgres"
	// The sockets of the two tunnels are named like those of servers on these ports.
	streamTunnelPort = "1"
	copyTunnelPort   = "2"

	cleanStopTimeout = 10 * time.Second
	// sealedStopTimeout is how long a sealed server may take to exit before it is killed.
	sealedStopTimeout = 300 * time.Millisecond
)

// Engine drives one PostgreSQL server.
type Engine struct {
	engine.Config
	host, port                  string
	dataDirectory, walDirectory string
	socketDirectory             string
	pool                        *pgxpool.Pool
	histories                   historyCache
	policies                    hba.Reader
	barrier                     barrier
	logBarrier                  logBarrier
	// streams is the set of each *outboundStream that may omit padding.
	streams    sync.Map
	attachment attachment
	// lastMarkerLSN tells lagging standbys from current ones at the seal.
	lastMarkerLSN atomic.Uint64
	// isRewound is set from the end of a rewind until the server is consistent.
	isRewound atomic.Bool
	// failedStartCount counts the starts since the server last answered a query.
	failedStartCount atomic.Int32
	// isCopyUntested is set from a copy that failed starts have caused until the server answers a query.
	isCopyUntested atomic.Bool
	// sealMethod holds a sealMethod.
	sealMethod atomic.Int32
	// preparedAt is the time of the last Preflight.
	preparedAt      atomic.Pointer[time.Time]
	archiveProgress archiveProgress
	hasOwnLog       atomic.Pointer[bool]

	// The mode-changing methods own the remaining fields.
	streamListener *net.UnixListener
	// primaryEpoch is set from the promotion signal until the server is demoted.
	primaryEpoch    domain.Epoch
	primaryTimeline domain.Timeline
	// highestPosition is the furthest that this incarnation has seen the log reach.
	highestPosition  domain.Position
	missingWALCount  int
	upstreamSystemID uint64
	// copyReason is set until the copy that it explains is complete.
	copyReason     string
	limitOverrides limitOverrides
}

// New returns the engine of one replica. It does not start the server.
func New(config engine.Config) (*Engine, error) {
	if config.Resource.AdminUser == "" {
		config.Resource.AdminUser = defaultAdminUser
	}
	e := &Engine{
		Config:          config,
		dataDirectory:   config.Replica.DataDirectory,
		walDirectory:    filepath.Join(config.Replica.DataDirectory, "pg_wal"),
		socketDirectory: filepath.Join(config.Agent.SocketDirectory, config.Resource.Name),
	}
	var err error
	if e.host, e.port, err = net.SplitHostPort(config.Replica.Address); err != nil {
		return nil, err
	}
	if maxLength := len(syscall.RawSockaddrUnix{}.Path) - 1; len(e.getSocketPath(e.port)) > maxLength {
		return nil, fmt.Errorf("socket path %s is longer than %d bytes; set a shorter socket_directory", e.getSocketPath(e.port), maxLength)
	}
	if e.pool, err = e.createAdminPool(); err != nil {
		return nil, err
	}
	return e, nil
}

func (e *Engine) getSocketPath(port string) string {
	return filepath.Join(e.socketDirectory, ".s.PGSQL."+port)
}

func (e *Engine) getToolPath(name string) string {
	return filepath.Join(e.Agent.PostgresBinDirectory, name)
}

// buildConnectionString returns the connection string of the server's own socket or a tunnel's.
func (e *Engine) buildConnectionString(port, database string) string {
	quote := strings.NewReplacer(`\`, `\\`, `'`, `\'`).Replace
	return fmt.Sprintf("host='%s' port=%s user='%s' dbname='%s' sslmode=disable", quote(e.socketDirectory), port, quote(e.Resource.AdminUser), quote(database))
}

// buildSettings returns the settings that every server of the resource runs with.
func (e *Engine) buildSettings() map[string]string {
	standbyNames := make([]string, len(e.LocalPeers))
	for index, peer := range e.LocalPeers {
		standbyNames[index] = pgx.Identifier{peer}.Sanitize()
	}
	settings := map[string]string{"wal_keep_size": "16GB"}
	for name, value := range e.Resource.Settings {
		settings[strings.ReplaceAll(strings.ToLower(name), "-", "_")] = value
	}
	maps.Copy(settings, map[string]string{
		"listen_addresses":          e.host,
		"port":                      e.port,
		"unix_socket_directories":   pgx.Identifier{e.socketDirectory}.Sanitize(),
		"cluster_name":              e.Agent.Name,
		"fsync":                     "on",
		"full_page_writes":          "on",
		"wal_log_hints":             "on",
		"synchronous_commit":        "on",
		"synchronous_standby_names": "ANY 1 (" + strings.Join(standbyNames, ", ") + ")",
		// A crash must end the incarnation, since commits that were still waiting become visible.
		"restart_after_crash":          "off",
		"hot_standby":                  "on",
		"primary_conninfo":             e.buildConnectionString(streamTunnelPort, "replication") + " application_name=" + e.Agent.Name,
		"primary_slot_name":            "",
		"restore_command":              "",
		"recovery_min_apply_delay":     "0",
		"recovery_target_timeline":     "latest",
		"wal_retrieve_retry_interval":  "5ms",
		"wal_receiver_status_interval": "1s",
		"wal_receiver_timeout":         "5s",
		"wal_sender_timeout":           "10s",
	})
	return settings
}

// buildServerArguments passes every setting on the command line, which ALTER SYSTEM cannot override.
func (e *Engine) buildServerArguments() []string {
	settings := e.buildSettings()
	e.addOriginalSettings(settings)
	e.addLogSettings(settings)
	return e.formatArguments(settings)
}

func (e *Engine) formatArguments(settings map[string]string) []string {
	arguments := []string{"-D", e.dataDirectory}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		arguments = append(arguments, "-c", name+"="+settings[name])
	}
	return arguments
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
	if !e.isRewound.Load() {
		if err := removeHistoriesAfter(e.walDirectory, position.Timeline); err != nil {
			return err
		}
	}
	if err := errors.Join(e.writeStandbySignal(), e.noteHintLogging(position.Timeline)); err != nil {
		return err
	}
	e.releaseArchive()
	if err := e.startServer(); err != nil {
		return err
	}
	// Without the record, the next run of the agent restarts this standby.
	_ = e.recordStandby(e.Process.GetID())
	return nil
}

func (e *Engine) listenForReceiver() (err error) {
	if e.streamListener != nil {
		_ = e.streamListener.Close()
	}
	e.streamListener, err = e.listenOnSocket(streamTunnelPort)
	return err
}

func (e *Engine) startServer() error {
	if err := errors.Join(e.listenForReceiver(), e.installConfiguration(), e.removeLockFiles()); err != nil {
		return err
	}
	e.pool.Reset()
	if e.failedStartCount.Add(1); durable.CheckFreeSpace(e.dataDirectory) != nil {
		// A start on a full disk says nothing about the data, even if space is freed a moment later.
		e.failedStartCount.Store(0)
	}
	return e.Process.Start(e.getToolPath("postgres"), append(e.buildServerArguments(), e.getLimitArguments()...))
}

// removeLockFiles removes the lock files of a killed server. It may linger as a zombie, which
// PostgreSQL takes for a running server.
func (e *Engine) removeLockFiles() error {
	err := errors.Join(removeIfPresent(filepath.Join(e.dataDirectory, "postmaster.pid")), removeIfPresent(e.getSocketPath(e.port)+".lock"))
	if original := e.Management.Get().Original; original != nil {
		for directory := range strings.SplitSeq(original.Locations["unix_socket_directories"], ",") {
			path := filepath.Join(strings.Trim(directory, `" `), ".s.PGSQL."+e.port+".lock")
			if content, _ := readOptionalFile(path); strings.Contains(content, "\n"+e.dataDirectory+"\n") {
				err = errors.Join(err, removeIfPresent(path))
			}
		}
	}
	return err
}

func (e *Engine) listenOnSocket(port string) (*net.UnixListener, error) {
	if err := errors.Join(os.MkdirAll(e.socketDirectory, 0o700), removeIfPresent(e.getSocketPath(port))); err != nil {
		return nil, err
	}
	return net.ListenUnix("unix", &net.UnixAddr{Name: e.getSocketPath(port), Net: "unix"})
}

func (e *Engine) getStandbySignalPath() string {
	return filepath.Join(e.dataDirectory, "standby.signal")
}

func (e *Engine) writeStandbySignal() error {
	if isPresent(e.getStandbySignalPath()) {
		return nil
	}
	return durable.WriteFile(e.getStandbySignalPath(), nil)
}

// measureLog returns the end of the log on disk, and notices a disk that was replaced while the
// server was stopped.
func (e *Engine) measureLog() (domain.Position, error) {
	position, err := findLogEnd(e.walDirectory)
	if position.Compare(e.highestPosition) < 0 {
		return position, fmt.Errorf("%w: it ends at %s, expected at least %s", engine.ErrDiskChanged, position, e.highestPosition)
	}
	e.highestPosition = position
	return position, err
}

// demoteServer stops the server if it may be a primary.
func (e *Engine) demoteServer() error {
	if e.primaryEpoch == 0 {
		return nil
	}
	e.stopSealedServer()
	e.primaryEpoch = 0
	return e.writeStandbySignal()
}

func (e *Engine) killServer() { e.Process.Kill("postgres", "postmaster", "pg_rewind") }

// Freeze implements engine.Engine. A standby keeps running, so that it can be promoted at once.
func (e *Engine) Freeze(context.Context) (domain.Position, error) {
	if err := e.demoteServer(); err != nil {
		return domain.Position{}, err
	}
	if e.IsEmpty() && e.highestPosition == (domain.Position{}) || e.isRewound.Load() {
		return domain.Position{}, nil
	}
	position, err := e.measureLog()
	if err != nil {
		return position, err
	}
	// A standby that recovers toward a timeline which it has not reached would fork from that one.
	target, _, err := readNewestHistory(e.walDirectory)
	if target > position.Timeline {
		e.killServer()
	}
	return position, err
}

// Reset implements engine.Engine.
func (e *Engine) Reset() {
	e.killServer()
	if e.primaryEpoch != 0 {
		// This fails on a full or missing disk, and the next start repeats it.
		_ = e.writeStandbySignal()
	}
	e.primaryEpoch, e.highestPosition = 0, domain.Position{}
	e.setSealMethod(notSealed)
	e.isRewound.Store(false)
}

// Close implements engine.Engine.
func (e *Engine) Close() {
	if e.getSealMethod() != sealedByPause {
		e.Process.Stop(syscall.SIGINT, cleanStopTimeout)
	}
	e.Reset()
	e.pool.Close()
	if e.streamListener != nil {
		_ = e.streamListener.Close()
	}
}

func removeIfPresent(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
