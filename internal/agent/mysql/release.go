package mysql

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
)

const (
	// detachedFileName is the complete option file of a detached primary that an agent had started.
	detachedFileName = "siteshift-detached.cnf"
	// releaseStopTimeout ends a shutdown by a kill, which loses no commit.
	releaseStopTimeout = 5 * time.Minute
	flushPollInterval  = time.Second
	// maxDirtyPageCount pages take a shutdown a fraction of a second.
	maxDirtyPageCount = 2000
)

// detachedNames are the required settings that a detached server keeps.
var detachedNames = []string{"enforce_gtid_consistency", "gtid_mode", "mysqlx", "pid_file", "relay_log", "skip_name_resolve", "skip_replica_start"}

// Release implements engine.Adopter.
func (e *Engine) Release(ctx context.Context, order engine.ReleaseOrder) (string, error) {
	switch {
	case order.StandbyUpstream != "":
		return "", errors.New("a MySQL does not support --standby-upstream; set up the replication of the stopped standbys afterwards")
	case order.Step == api.DetachConfirm:
		return "", nil
	case order.IsPrimary:
		return e.releasePrimary(ctx, order.Step == api.DetachPlan)
	case e.IsEmpty():
		e.direct.closeListener()
		return "has no data", nil
	case order.Step == api.DetachRelease:
		if err := e.stopServer(); err != nil {
			return "", err
		}
	}
	return "is stopped, with its data", nil
}

// stopServer shuts down any server on the data, and frees the replica's address.
func (e *Engine) stopServer() error {
	e.direct.closeListener()
	e.endCapture()
	if running := e.server.Swap(nil); running != nil {
		running.prepareShutdown()
	}
	id, err := e.findProcess()
	if id.PID != 0 && e.Process.Attach(id) == nil {
		e.Process.Stop(syscall.SIGTERM, releaseStopTimeout)
	}
	e.Reset()
	return err
}

func (e *Engine) releasePrimary(ctx context.Context, isPlan bool) (string, error) {
	id, err := e.findProcess()
	if err := errors.Join(err, e.checkReplayed(ctx)); err != nil {
		return "", err
	}
	management := e.Management.Get()
	isPlain := id.PID != 0 && engine.IsListening(id.PID, e.Replica.Address)
	outcome := fmt.Sprintf("restarts as a plain server: %s --defaults-file=%s", e.getServerPath(), e.getPath(detachedFileName))
	if _, missingPaths, _ := e.readKeyOptions(); len(missingPaths) > 0 { // writeDetachedOptions returns the error.
		outcome += "; it has a self-signed certificate and keys of its own, since this host lacks the files of " + strings.Join(missingPaths, ", ")
	}
	switch {
	case isPlain:
		outcome = "keeps running, with its original settings"
	case management.Adoption.Primary != "":
		outcome = "has stopped during its adoption, and is not started"
	}
	original := management.Original
	if isPlain && original != nil && original.Process == id {
		var isLifted bool
		if original, isLifted, err = e.liftOriginalWait(ctx, original); err != nil {
			return "", err
		} else if isLifted {
			outcome += ", except that " + waitSettingName + " is OFF, since too few replicas would acknowledge its commits"
		}
	}
	if isPlan {
		return outcome, nil
	}
	if !isPlain && management.Adoption.Primary != "" {
		return outcome, e.removeLog()
	}
	if !isPlain {
		if err := e.restartAsPlainServer(ctx); err != nil {
			return "", err
		}
	}
	running, err := e.connectUnmanaged(ctx)
	if err != nil {
		return "", err
	}
	if original != nil && original.Process == running.Process {
		err = e.restoreOriginal(ctx, running, original)
	} else {
		err = running.removeChannel(ctx)
	}
	if err != nil {
		return "", err
	}
	return outcome, errors.Join(e.removeLog(), running.endDumps(ctx))
}

// liftOriginalWait returns original without the semi-synchronous wait, if the server lacks the replicas for that. An adoption has made them asynchronous.
func (e *Engine) liftOriginalWait(ctx context.Context, original *engine.OriginalServer) (_ *engine.OriginalServer, isLifted bool, err error) {
	if original.Replaced[waitSettingName] != "ON" {
		return original, false, nil
	}
	running, err := e.connectUnmanaged(ctx)
	if err != nil {
		return nil, false, err
	}
	captures, capturesErr := running.listDumps(ctx)
	clients, err := running.readStatus(ctx, "Rpl_semi_sync_source_clients")
	clientCount, _ := strconv.Atoi(clients)
	requiredCount, _ := strconv.Atoi(original.Replaced["rpl_semi_sync_source_wait_for_replica_count"])
	if err = errors.Join(err, capturesErr); err != nil || clientCount-len(captures) >= requiredCount {
		return original, false, err
	}
	lifted := *original
	lifted.Replaced = maps.Clone(original.Replaced)
	lifted.Replaced[waitSettingName] = "OFF"
	return &lifted, true, nil
}

// checkReplayed returns an error for an elected primary whose server still lacks a part of the log.
func (e *Engine) checkReplayed(ctx context.Context) error {
	running, err := e.getReadyServer()
	if err != nil || running.replay.Load() == nil || e.capture.Load() != nil {
		return nil //nolint:nilerr // A server that has been the primary has its commits in its own files.
	}
	replay := running.replay.Load()
	appliedLSN, err := replay.readAppliedLSN(ctx)
	if end := replay.log.GetProgress().Published; err == nil && appliedLSN < end {
		err = fmt.Errorf("the server has applied its log up to %s, expected %s; wait for its promotion", appliedLSN, end)
	}
	return err
}

// restoreOriginal leaves the plugins installed.
func (e *Engine) restoreOriginal(ctx context.Context, running *server, original *engine.OriginalServer) error {
	globals, err := running.readGlobals(ctx)
	if err != nil {
		return err
	}
	values := maps.Clone(original.Replaced)
	maps.DeleteFunc(values, func(name, value string) bool { current, exists := globals[name]; return !exists || current == value })
	// No standby acknowledges any more. A commit that waits already would not see the original timeout.
	if globals[waitSettingName] == "ON" && values["rpl_semi_sync_source_timeout"] != "" {
		if err := running.setGlobals(ctx, map[string]string{waitSettingName: "OFF"}); err != nil {
			return err
		}
		values[waitSettingName] = original.Replaced[waitSettingName]
	}
	return errors.Join(running.setGlobals(ctx, values), durable.WriteFile(e.getPath(identityFileName), formatIdentity(running.UUID)))
}

// removeChannel removes the replication from the agent.
func (s *server) removeChannel(ctx context.Context) error {
	names, err := s.listNames(ctx, "SELECT CHANNEL_NAME FROM performance_schema.replication_connection_configuration WHERE USER = '"+adminUser+"'")
	if len(names) == 0 {
		return err
	}
	return s.runStatements(ctx, "STOP REPLICA FOR CHANNEL ''", "RESET REPLICA ALL FOR CHANNEL ''")
}

func (e *Engine) restartAsPlainServer(ctx context.Context) error {
	if err := errors.Join(e.persistChangedGlobals(ctx), e.writeDetachedOptions(), e.applyEnvironment(), os.MkdirAll(e.getSocketDirectory(), 0o700)); err != nil {
		return err
	}
	if err := e.stopServer(); err != nil {
		return err
	}
	exited, err := e.Process.StartUntracked(e.getServerPath(), []string{"--defaults-file=" + e.getPath(detachedFileName)}, "")
	for err == nil {
		if _, err = e.connectUnmanaged(ctx); err == nil {
			return nil
		}
		select {
		case <-exited:
			return errors.New("the server has exited; see " + e.Process.GetLogPath())
		case <-ctx.Done():
		case <-time.After(startPollInterval):
			err = nil
		}
	}
	return err
}

func (e *Engine) writeDetachedOptions() error {
	options, err := files.ReadIfPresent(e.getPath(optionFileName))
	if err != nil {
		return err
	}
	keys, _, err := e.readKeyOptions()
	if err != nil {
		return err
	}
	host, port, _ := net.SplitHostPort(e.Replica.Address) // the inventory has validated it
	settings := e.mergeSettings(keys, e.Resource.Settings, selectRequired(detachedNames), e.readBinlogPaths().getSettings(), map[string]string{
		"bind-address": host, "port": port, "datadir": e.Replica.DataDirectory, "socket": e.getSocketPath(),
		"server-id": strconv.FormatUint(uint64(e.newServerID()), 10),
	})
	lines := []string{options, "# The resource's settings, and this replica's own.", "[mysqld]"}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		lines = append(lines, formatOption(name, settings[name]))
	}
	return durable.WriteFile(e.getPath(detachedFileName), []byte(strings.Join(lines, "\n")+"\n"))
}

// FlushBuffers shortens the next shutdown of a private server. It returns once the dirty pages are few, or no longer decrease.
func (e *Engine) FlushBuffers(ctx context.Context) (err error) {
	running, err := e.getReadyServer()
	if err != nil {
		return err
	}
	const setting = "innodb_max_dirty_pages_pct"
	for previousCount, isFlushing := math.MaxInt, false; ; isFlushing = true {
		text, err := running.readStatus(ctx, "Innodb_buffer_pool_pages_dirty")
		count, _ := strconv.Atoi(text)
		if err != nil || count <= maxDirtyPageCount || count >= previousCount {
			return err
		}
		if previousCount = count; !isFlushing {
			// The low-water mark is lowered with it.
			original := map[string]string{setting: running.Defaults[setting], setting + "_lwm": running.Defaults[setting+"_lwm"]}
			defer func() { _ = running.setGlobals(context.WithoutCancel(ctx), original) }() // The server is about to restart.
			if err := running.setGlobals(ctx, map[string]string{setting: "0"}); err != nil {
				return err
			}
		}
		if err := clock.Sleep(ctx, flushPollInterval); err != nil {
			return err
		}
	}
}
