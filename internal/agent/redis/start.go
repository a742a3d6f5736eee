package redis

import (
	"context"
	"errors"
	"maps"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/platform/clock"
)

// secondChannelSettingNames make Redis 8 and Valkey 8 take the snapshot over a second connection, but the
// tunnel carries only one. Other versions reject them.
var secondChannelSettingNames = []string{"repl-rdb-channel", "dual-channel-replication-enabled"}

// durabilitySettings put each write of a Redis that holds data on its disk before any reply.
var durabilitySettings = map[string]string{"appendonly": "yes", "appendfsync": "always", "no-appendfsync-on-rewrite": "no"}

// hiddenSettings are absent from CONFIG GET *. By default, a server that receives a snapshot answers only after
// each 2 MB, which a narrow link makes look like a failure.
var hiddenSettings = map[string]string{"loading-process-events-interval-bytes": "16384"}

// childTitlePattern matches the title of a process that a server has forked, and captures the server's address.
var childTitlePattern = regexp.MustCompile(`^(?:redis|valkey)-(?:aof|rdb)-\S+ (\S+)`)

// isOwnProcess reports whether process pid of the data directory is this replica's server, or a child of one.
func (e *Engine) isOwnProcess(pid int) bool {
	host, port, _ := net.SplitHostPort(e.GetServerAddress())
	title := childTitlePattern.FindStringSubmatch(engine.ReadCommandLine(pid))
	return title != nil && (title[1] == host+":"+port || title[1] == "*:"+port || title[1] == engine.DerivePrivateHost(e.Replica, 0)+":"+port) ||
		engine.IsListening(pid, e.GetServerAddress()) || engine.IsListening(pid, e.Replica.Address)
}

// buildSettings returns the settings that every server of the resource runs with.
func (e *Engine) buildSettings() map[string]string {
	host, port, _ := net.SplitHostPort(e.GetServerAddress()) // the inventory has validated it
	settings := map[string]string{}
	maps.Copy(settings, e.Resource.Settings)
	maps.Copy(settings, e.getFileNames())
	maps.Copy(settings, map[string]string{
		"bind": host, "port": port, "dir": e.Replica.DataDirectory, "pidfile": "redis.pid", "daemonize": "no",
		"save": "", "appendonly": "no", "repl-backlog-ttl": "0", "masterauth": settings["requirepass"], "replica-read-only": "yes",
		"repl-diskless-sync": "yes", "repl-diskless-sync-delay": "0", "repl-diskless-load": "swapdb", "replica-serve-stale-data": "yes",
		// A server that skipped a command of its stream or its file would still reach the later markers.
		"propagation-error-behavior": "panic", "masteruser": "",
	})
	if !e.Resource.Cache {
		maps.Copy(settings, durabilitySettings)
		// prepareFiles can cut the log inside a command. The checksums find a truncation of saved writes.
		settings["aof-load-truncated"] = "yes"
	}
	if stored := e.carried.stored.Load(); stored != nil && e.IsPrivate() {
		for _, name := range slices.Concat(e.listLocalPrivileges(settings), e.listLocalPrivileges(stored.Settings), e.listLocalPrivileges(stored.StartSettings)) {
			settings[name] = "no"
		}
	}
	return settings
}

// startServer starts a standby with the stored configuration, or continues a start whose context has ended. It
// has no timeout, since a server that loads its files may not answer. Replication reports a refused setting.
func (e *Engine) startServer(ctx context.Context) error {
	stored := e.carried.get()
	err := e.startProcess(ctx)
	if err == nil && stored.FormatVersion != 0 {
		if err := e.writeConfiguration(stored); err != nil { // the disk may have been replaced
			return err
		}
		if err = e.configureServer(ctx, stored.configuration, func() {}); errors.Is(err, errRefusedSetting) {
			err = ctx.Err()
		}
	}
	e.isStartIncomplete = err != nil
	return err
}

// startProcess returns once the server has loaded its files. Until then it must keep its initial users, since it
// replays a transaction with the permissions of the default user.
func (e *Engine) startProcess(ctx context.Context) error {
	if e.Process.GetPID() == 0 {
		if err := e.launchProcess(ctx); err != nil {
			return err
		}
	}
	for !e.hasLoadedFiles(ctx) {
		if e.Process.GetPID() == 0 {
			return errors.New("the server has exited; see " + e.Process.GetLogPath())
		}
		if err := clock.Sleep(ctx, startPollDelay); err != nil {
			return err
		}
	}
	settings := maps.Clone(hiddenSettings)
	for _, name := range secondChannelSettingNames {
		settings[name] = "no"
	}
	return errors.Join(e.checksumLoadedFiles(), e.setConfiguration(ctx, settings))
}

func (e *Engine) hasLoadedFiles(ctx context.Context) bool {
	if !engine.IsListening(e.Process.GetPID(), e.GetServerAddress()) {
		return false
	}
	_, err := e.ReadProgress(ctx)
	return err == nil && !e.isLoadUnconfirmed.Load()
}

func (e *Engine) launchProcess(ctx context.Context) error {
	if err := e.checkExecutableRelease(context.WithoutCancel(ctx)); err != nil {
		return err
	}
	e.persistence.invalidate()
	err := e.checkLastLoad()
	if err != nil && e.Resource.Cache {
		err = e.quarantineFiles()
	}
	if err == nil {
		err = e.prepareFiles()
	}
	if err != nil {
		return err
	}
	hasFile, err := e.hasAppendOnlyFile()
	if err := errors.Join(err, e.prepareListeners()); err != nil {
		return err
	}
	e.runtimeDamage.Store(nil)
	e.carried.isApplied.Store(false)
	e.Driver.Scripts.ClearScripts()
	settings := e.buildSettings()
	settings[backlogSizeName] = e.chooseBacklogSize(e.carried.get().Settings)
	if !e.Resource.Cache && !hasFile {
		settings["appendonly"] = "no" // until enablePersistence
	}
	tunnelHost, tunnelPort := e.getTunnelAddress()
	path := filepath.Join(e.Replica.DataDirectory, generatedFileName)
	arguments := []string{path, "--replicaof", tunnelHost, tunnelPort}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		arguments = append(arguments, "--"+name, settings[name])
	}
	if err := os.MkdirAll(e.Replica.DataDirectory, 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(path, encodeStartFile(e.carried.get()), 0o600); err != nil {
		return err
	}
	if err := e.Process.Start(e.serverPath, arguments); err != nil {
		return err
	}
	e.Process.ResetOOMScore()
	e.isStartIncomplete = true
	e.isLoadUnconfirmed.Store(true)
	return nil
}
