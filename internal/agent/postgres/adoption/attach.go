// Package adoption takes over a running PostgreSQL server and gives it back. It inspects the server, applies the
// required settings without a restart where it can, and records what it has replaced, so that a detach can restore it.
package adoption

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/access"
	"siteshift.example/siteshift/internal/agent/postgres/direct"
	"siteshift.example/siteshift/internal/agent/postgres/eventtrigger"
	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/agent/postgres/serverconfig"
	"siteshift.example/siteshift/internal/agent/postgres/slots"
	"siteshift.example/siteshift/internal/agent/postgres/subscriptions"
	"siteshift.example/siteshift/internal/platform/files"
)

const (
	quorumSettingName = "synchronous_standby_names"
	// maxQuorumLag is the longest time that a standby may take to flush a marker for commits to wait for it.
	maxQuorumLag       = 250 * time.Millisecond
	attachPollInterval = 20 * time.Millisecond
	// reattachTimeout tells a standby that hangs from one that is worth keeping.
	reattachTimeout = time.Second
	// UnloggedHintsTimeline is the MinRewindTimeline of a server that still changes pages without WAL.
	UnloggedHintsTimeline = math.MaxUint32
	originRefreshInterval = 5 * time.Second
)

// Adopter implements engine.Adopter, except for the engine's epoch.
type Adopter struct {
	*instance.Instance
	Configuration *serverconfig.Configuration
	Access        *access.Control
	Direct        *direct.Server
	Subscriptions *subscriptions.Relay
	Triggers      *eventtrigger.Installer
	Slots         *slots.Server
	ReadProgress  func(context.Context) (engine.Progress, error)
	// ListenForReceiver opens the socket that a standby's WAL receiver connects to.
	ListenForReceiver func() error
	// OnRelease is called when the server stops being the primary of any epoch.
	OnRelease func()

	// restoreCount numbers the output files of restore_command.
	restoreCount atomic.Uint64

	mutex sync.Mutex
	// settings are those of a server that runs without the agent's command line.
	settings          map[string]string
	originPublishedAt time.Time
}

// DescribeOriginal implements engine.Adopter.
func (a *Adopter) DescribeOriginal(ctx context.Context, restartNames []string) (*engine.OriginalServer, error) {
	id, err := a.FindServer()
	if err != nil {
		return nil, err
	}
	settings, err := a.readServerSettings(ctx)
	if err != nil {
		return nil, err
	}
	original := &engine.OriginalServer{Process: id, CommandLine: map[string]string{}, Locations: map[string]string{}}
	for name, setting := range settings {
		if setting.isOnCommandLine() {
			original.CommandLine[name] = setting.Value
		}
	}
	for _, name := range slices.Concat(serverconfig.FileSettingNames, serverconfig.AddressSettingNames) {
		original.Locations[name] = settings[name].Value
	}
	if path, err := os.Readlink(fmt.Sprintf("/proc/%d/fd/2", id.PID)); err == nil {
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
			original.LogPath = path
		}
	}
	if len(restartNames) > 0 {
		if original.Process, err = a.restartOriginal(ctx, original, settings, restartNames); err != nil {
			return nil, err
		}
	}
	if settings["wal_log_hints"].Value != "on" && settings["data_checksums"].Value != "on" {
		original.MinRewindTimeline = UnloggedHintsTimeline
	}
	if files.IsPresent(a.GetStandbySignalPath()) {
		return original, a.RecordStandby(original.Process)
	}
	return original, nil
}

// restartOriginal restarts the server in its own role, without the settings called names on its
// command line. Those that need a restart are written to postgresql.auto.conf for good, since the
// server's copies and its later starts need them too.
func (a *Adopter) restartOriginal(
	ctx context.Context, original *engine.OriginalServer, current map[string]serverSetting, names []string,
) (engine.ProcessID, error) {
	previous := maps.Clone(original.CommandLine)
	maps.Copy(previous, original.Locations)
	required, next, permanent := a.buildRequiredSettings(current), maps.Clone(previous), map[string]string{}
	for _, name := range names {
		delete(next, name)
		if current[name].Context == "postmaster" {
			permanent[name] = required[name]
			delete(original.CommandLine, name)
		} else if name == quorumSettingName {
			// The restart must not lower the quorum.
			permanent[name] = current[name].Value
		}
	}
	autoPath := filepath.Join(a.DataDirectory, serverconfig.AutoFileName)
	previousAuto, err := files.ReadIfPresent(autoPath)
	if err == nil {
		_, err = a.Configuration.EditSettingLines(serverconfig.AutoFileName, serverconfig.FormatSettingLines(permanent))
	}
	if err == nil {
		slog.Info("restarting the server for its adoption", "resource", a.Resource.Name, "settings", names)
		err = a.StopGracefully(ctx)
	}
	if err != nil {
		return engine.ProcessID{}, err
	}
	if err := a.startUntracked(ctx, next, original.LogPath); err != nil {
		_, editErr := serverconfig.EditFile(autoPath, func(string) string { return previousAuto })
		err = fmt.Errorf("the server did not start with the new %v, and gets its previous settings: %w", names, err)
		return engine.ProcessID{}, errors.Join(err, editErr, a.startUntracked(ctx, previous, original.LogPath))
	}
	return a.FindServer()
}

// ReattachStandby implements engine.Adopter.
func (a *Adopter) ReattachStandby(ctx context.Context) bool {
	id, err := a.FindServer()
	if record, _ := files.ReadIfPresent(a.GetStandbyRecordPath()); err != nil || record != fmt.Sprint(id) || a.IsEmpty() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, reattachTimeout)
	defer cancel()
	if progress, err := a.ReadProgress(ctx); err != nil || !progress.IsStandby {
		return false
	}
	if !a.isOriginalProcess(id) && !a.hasCurrentArguments(id) {
		return false
	}
	a.StandbyPID.Store(int64(id.PID))
	// The previous run may have ended while ThrottleRecovery had suspended the replay.
	err = errors.Join(a.Process.Attach(id), id.Resume(), a.ListenForReceiver())
	if err == nil && a.isOriginalProcess(id) {
		err = a.applySettings(context.WithoutCancel(ctx), true)
	}
	if err != nil {
		slog.Warn("cannot attach to the running standby", "resource", a.Resource.Name, "error", err)
	}
	return err == nil
}

// SuspendPrimary implements engine.Adopter.
func (*Adopter) SuspendPrimary(context.Context) error { return nil }

// ResumePrimary implements engine.Adopter. It sends no query to a server that the agent has started, since
// a busy one must not be taken for a failed one.
func (a *Adopter) ResumePrimary(ctx context.Context, id engine.ProcessID) error {
	if _, err := a.FindServer(); err != nil {
		return err
	}
	if err := a.Process.Attach(id); err != nil {
		return err
	}
	if _, err := os.Stat(a.GetStandbySignalPath()); !errors.Is(err, os.ErrNotExist) {
		return errors.Join(errors.New("the server is sealed"), err)
	}
	if a.isOriginalProcess(id) {
		return a.applySettings(ctx, true)
	}
	if !a.hasCurrentArguments(id) {
		slog.Warn("the primary keeps its previous settings until `siteshift evacuate` or a handoff moves it", "resource", a.Resource.Name)
	}
	return nil
}

// hasCurrentArguments reports whether a restart would leave the command line of process id unchanged.
func (a *Adopter) hasCurrentArguments(id engine.ProcessID) bool {
	process, err := procfs.NewProc(id.PID)
	if err != nil {
		return false
	}
	arguments, _ := process.CmdLine()
	arguments = omitOptionalSetting(arguments)
	// The arguments that raise limits follow the expected ones.
	expected := omitOptionalSetting(a.Configuration.BuildServerArguments())
	return len(arguments) > len(expected) && slices.Equal(arguments[1:len(expected)+1], expected)
}

// omitOptionalSetting removes the setting that release 8fd8432b does not pass, and that no standby which streams needs a restart for.
func omitOptionalSetting(arguments []string) []string {
	if index := slices.Index(arguments, "wal_receiver_create_temp_slot=off"); index > 0 {
		return slices.Delete(arguments, index-1, index+1)
	}
	return arguments
}

func (a *Adopter) isOriginalProcess(id engine.ProcessID) bool {
	original := a.Management.Get().Original
	return original != nil && original.Process == id
}

// AttachPrimary implements engine.Adopter. The operator may have restarted the server since the order.
func (a *Adopter) AttachPrimary(ctx context.Context) error {
	id, err := a.FindServer()
	if err != nil {
		return fmt.Errorf("the primary must be running: %w", err)
	}
	if progress, err := a.ReadProgress(ctx); err != nil || progress.IsStandby {
		return errors.Join(errors.New("the server must be a running primary"), err)
	}
	if err := errors.Join(a.Process.Attach(id), a.Management.Update(func(m *engine.Management) { m.Original.Process = id })); err != nil {
		return err
	}
	return a.applySettings(ctx, false)
}
