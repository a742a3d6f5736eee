package redis

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/redis/session"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/durable"
)

const (
	carriedFileName           = "siteshift-configuration.json"
	carriedFormatVersion      = 1
	configurationPollInterval = time.Second
	// duplicateSuffix names a second copy. A replica without either would win an election without the ACL users.
	duplicateSuffix = ".duplicate"
)

// storedConfiguration is the content of carriedFileName. A replica's server starts with it.
type storedConfiguration struct {
	FormatVersion int `json:"format_version"`
	configuration
	// StartSettings are those of the settings that this replica's server cannot change while it runs.
	StartSettings map[string]string `json:"start_settings,omitempty"`
	// AgentPassword is the one with which the agent has last logged in to this replica's server.
	AgentPassword string `json:"agent_password,omitempty"`
	// FileNames are the settings that name this replica's files.
	FileNames map[string]string `json:"file_names,omitempty"`
}

// carriedState is a replica's copy of the primary's configuration. Each replication connection begins with the
// upstream's copy, and a change closes those connections. A replica that has received a write from after a
// change therefore has the change too.
type carriedState struct {
	// mutex serializes the changes of stored.
	mutex  sync.Mutex
	stored atomic.Pointer[storedConfiguration]
	// isApplied is set if the running server is known to have the stored configuration.
	isApplied atomic.Bool
	// savedChangeCount is the driver's ConfigurationChangeCount at the last saveConfiguration.
	savedChangeCount atomic.Uint64
}

func (c *carriedState) get() storedConfiguration { return *c.stored.Load() }

func (e *Engine) getCarriedPath() string {
	return filepath.Join(e.Replica.DataDirectory, carriedFileName)
}

func (e *Engine) useConfiguration(stored storedConfiguration) {
	e.carried.stored.Store(&stored)
	maxClients, _ := strconv.Atoi(cmp.Or(stored.Settings["maxclients"], e.Resource.Settings["maxclients"]))
	e.Driver.Slots.SetMaxClients(maxClients)
	e.Driver.Users.Store(&stored.Users)
	e.Driver.Renames.Store(session.NewRenames(stored.Renames))
}

// loadConfiguration reads the stored configuration. Without one, FormatVersion stays zero.
func (e *Engine) loadConfiguration() error {
	stored, err := readConfigurationFile(e.getCarriedPath())
	duplicate, duplicateErr := readConfigurationFile(e.getCarriedPath() + duplicateSuffix)
	_, isMalformed := errors.AsType[*json.SyntaxError](err)
	needsRepair := err != nil || !reflect.DeepEqual(stored, duplicate)
	if (isMalformed || errors.Is(err, fs.ErrNotExist)) && !errors.Is(duplicateErr, fs.ErrNotExist) {
		stored, err = duplicate, duplicateErr
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	e.useConfiguration(stored)
	if err == nil && needsRepair {
		if err := e.writeConfiguration(stored); err != nil {
			slog.Warn("the stored configuration has only one intact file", "resource", e.Resource.Name, "error", err)
		}
	}
	return nil
}

func readConfigurationFile(path string) (stored storedConfiguration, err error) {
	content, err := callWithFaults(os.ReadFile, path)
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	if err == nil && stored.FormatVersion != carriedFormatVersion {
		err = fmt.Errorf("format_version is %d, but this build reads version %d", stored.FormatVersion, carriedFormatVersion)
	}
	if err != nil {
		return storedConfiguration{}, fmt.Errorf("%s: %w", path, err)
	}
	return stored, nil
}

// storeConfigurationLocked makes a changed configuration durable, and has the downstream replicas fetch it.
func (e *Engine) storeConfigurationLocked(next storedConfiguration) error {
	next.FormatVersion, next.AgentPassword, next.FileNames = carriedFormatVersion, e.getPassword(), e.getFileNames()
	previous := e.carried.get()
	if reflect.DeepEqual(next, previous) {
		return nil
	}
	if err := e.writeConfiguration(next); err != nil {
		return err
	}
	e.useConfiguration(next)
	e.closeOutdatedStreams()
	return nil
}

func (e *Engine) writeConfiguration(stored storedConfiguration) error {
	content, err := json.MarshalIndent(stored, "", "  ")
	if err != nil {
		return err
	}
	if err := durable.WriteFile(e.getCarriedPath(), content); err != nil {
		return err
	}
	return durable.WriteFile(e.getCarriedPath()+duplicateSuffix, content)
}

// forgetConfiguration lets a later adoption find the server as it is then.
func (e *Engine) forgetConfiguration() error {
	e.carried.mutex.Lock()
	defer e.carried.mutex.Unlock()
	e.useConfiguration(storedConfiguration{})
	e.dataClock.clearSamples()
	return errors.Join(os.RemoveAll(e.getClockOffsetPath()), os.RemoveAll(e.getCarriedPath()+duplicateSuffix), os.RemoveAll(e.getCarriedPath()))
}

// publishConfiguration stores the configuration of a primary.
func (e *Engine) publishConfiguration(ctx context.Context) error {
	return e.publishAmendedConfiguration(ctx, func(*configuration) {})
}

func (e *Engine) publishAmendedConfiguration(ctx context.Context, amend func(*configuration)) error {
	e.carried.mutex.Lock()
	defer e.carried.mutex.Unlock()
	current, err := e.readConfiguration(ctx)
	if previous := e.carried.get().Users["default"]; previous != "" && ignoreRefusal(err) == nil && current.Users["default"] != previous && e.restorePermissions(ctx) {
		current, err = e.readConfiguration(ctx)
	}
	if err != nil {
		return err
	}
	// A standby with such rules could not even fetch their correction.
	if !e.Resource.Cache && current.Users["default"] != e.carried.get().Users["default"] {
		if _, _, err := e.measureData(ctx); err != nil {
			return fmt.Errorf("the default user needs INFO and FUNCTION: %w", err)
		}
	}
	if current.Settings[pingPeriodName] == sealedPingPeriod {
		current.Settings[pingPeriodName] = e.getPingPeriod()
	}
	amend(&current)
	if !reflect.DeepEqual(current, e.carried.get().configuration) {
		// The clock orders a change after one that a deposed primary has not passed on.
		current.Version = max(current.Version+1, uint64(time.Now().UnixMilli()))
	}
	return e.storeConfigurationLocked(storedConfiguration{configuration: current, StartSettings: e.carried.get().StartSettings})
}

// watchConfiguration publishes what clients change on a primary, until ctx ends.
func (e *Engine) watchConfiguration(ctx context.Context) {
	for clock.Sleep(ctx, clock.UntilTick(configurationPollInterval)) == nil {
		if err := e.publishConfiguration(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("cannot pass the configuration to the replicas", "resource", e.Resource.Name, "error", err)
		}
	}
}

// takeOverConfiguration gives a standby the expected configuration of upstream. A standby of the primary's own
// site replicates even if it refuses a setting, since writes depend on it.
func (e *Engine) takeOverConfiguration(ctx context.Context, upstream engine.Upstream, expected configuration) error {
	if len(expected.Settings) == 0 || e.carried.isApplied.Load() && reflect.DeepEqual(expected, e.carried.get().configuration) {
		return nil
	}
	err := e.configureServer(ctx, expected, upstream.ReportRebuild)
	if errors.Is(err, errRefusedSetting) && !upstream.IsRemote() {
		slog.Warn("the replica differs from its primary", "resource", e.Resource.Name, "error", err)
		return nil
	}
	return err
}

var errRefusedSetting = errors.New("the server refuses a part of the primary's configuration")

// configureServer gives a running standby the expected configuration, with a restart if it needs one.
func (e *Engine) configureServer(ctx context.Context, expected configuration, announceRestart func()) error {
	for _, module := range expected.Modules {
		if _, err := os.Stat(resolvePath(e.Replica.DataDirectory, module[0])); err != nil {
			return fmt.Errorf("%w: %w", errRefusedSetting, err)
		}
	}
	e.carried.mutex.Lock()
	defer e.carried.mutex.Unlock()
	previous := e.carried.get()
	next := storedConfiguration{configuration: expected, StartSettings: previous.StartSettings}
	startSettings, refusal := e.applyConfiguration(ctx, expected)
	if len(startSettings) > 0 {
		next.StartSettings = map[string]string{}
		maps.Copy(next.StartSettings, previous.StartSettings)
		maps.Copy(next.StartSettings, startSettings)
	}
	// An adopted standby keeps its process unless clients would notice the difference.
	needsRestart := !reflect.DeepEqual(expected.Renames, previous.Renames) || !reflect.DeepEqual(expected.Modules, previous.Modules) ||
		startSettings["databases"] != "" || len(startSettings) > 0 && !e.isOriginalProcess() || e.hasOtherRelease(ctx, expected.Release)
	if needsRestart {
		announceRestart()
		e.Process.Stop(syscall.SIGTERM, cleanStopTimeout)
		e.Reset()
	}
	if err := e.storeConfigurationLocked(next); err != nil {
		return err
	}
	if needsRestart {
		if err := e.startProcess(ctx); err != nil {
			return err
		}
		_, refusal = e.applyConfiguration(ctx, expected)
	}
	e.carried.isApplied.Store(refusal == nil)
	if refusal != nil {
		return fmt.Errorf("%w: %w", errRefusedSetting, refusal)
	}
	return nil
}

func (e *Engine) isOriginalProcess() bool {
	original := e.Management.Get().Original
	return original != nil && original.Process == e.Process.GetID()
}
