package redis

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	goredis "github.com/redis/go-redis/v9"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
)

// findServer returns the server at the replica's address and its INFO fields, or an error that wraps
// os.ErrNotExist if there is none.
func (e *Engine) findServer(ctx context.Context) (engine.ProcessID, map[string]string, error) {
	_ = e.discoverConfiguration(e.Replica.ConfigFile) // inspectServer reports a failure
	if err := e.Ping(ctx); errors.Is(err, syscall.ECONNREFUSED) {
		return engine.ProcessID{}, nil, os.ErrNotExist
	}
	sections, err := e.client.InfoMap(ctx, "server", "replication", "cluster").Result()
	if goredis.HasErrorPrefix(err, "unknown command") {
		return engine.ProcessID{}, nil, fmt.Errorf("the server at %s has renamed INFO or CLIENT; set the replica's config_file", e.Replica.Address)
	}
	if err != nil {
		return engine.ProcessID{}, nil, fmt.Errorf("INFO at %s has failed: %w; "+
			"the server's password belongs under settings as requirepass, and the agents need a restart to read it", e.Replica.Address, err)
	}
	fields := map[string]string{}
	for _, section := range sections {
		maps.Copy(fields, section)
	}
	pid, _ := strconv.Atoi(fields["process_id"])
	id, err := e.Process.Identify(pid)
	if err != nil {
		return id, nil, fmt.Errorf("the server at %s is not this replica: %s; data_directory must be its dir", e.Replica.Address, err.Error())
	}
	fields["config_file"] = cmp.Or(e.Replica.ConfigFile, fields["config_file"])
	_ = e.discoverConfiguration(fields["config_file"])
	return id, fields, nil
}

// QueryMemberState asks the server for its role. It changes no state of the engine, so it works on a server with another manager.
func (e *Engine) QueryMemberState(ctx context.Context) (api.MemberState, error) {
	sections, err := e.client.InfoMap(ctx, "replication", "keyspace").Result()
	replication := sections["Replication"]
	state := api.MemberState{IsPrimary: replication["role"] == "master", IsStandby: replication["role"] == "slave", LogID: replication["master_replid"]}
	// A server that has restarted from a standby's snapshot has a second id too, but no backlog from before it.
	firstOffset, _ := strconv.ParseInt(replication["repl_backlog_first_byte_offset"], 10, 64)
	if secondOffset, _ := strconv.ParseInt(replication["second_repl_offset"], 10, 64); firstOffset > 0 && firstOffset < secondOffset {
		state.ParentLogID = replication["master_replid2"]
	}
	state.HasReplicationHistory = state.ParentLogID != "" || replication["connected_slaves"] != "0"
	state.IsUnused = !state.HasReplicationHistory && len(sections["Keyspace"]) == 0
	return state, err
}

// listChanges returns the running server's configuration, and the settings that differ from it.
func (e *Engine) listChanges(ctx context.Context) (current, changes map[string]string, err error) {
	if current, err = e.client.ConfigGet(ctx, "*").Result(); err != nil {
		return nil, nil, fmt.Errorf("CONFIG GET has failed: %w; the default user needs the CONFIG command", err)
	}
	changes = e.buildSettings()
	changes[backlogSizeName] = e.chooseBacklogSize(current)
	// The agent has logged in with one of the default user's passwords, and CONFIG SET would remove the others.
	hasPassword := func(line string) bool {
		return strings.HasPrefix(line, "user default ") && !strings.Contains(line, " nopass")
	}
	users, err := e.client.ACLList(ctx).Result()
	if err := ignoreRefusal(err); err != nil {
		return nil, nil, fmt.Errorf("ACL LIST has failed: %w", err)
	}
	if slices.ContainsFunc(users, hasPassword) {
		delete(changes, "requirepass")
	}
	for _, name := range secondChannelSettingNames {
		if _, isSupported := current[name]; isSupported {
			changes[name] = "no"
		}
	}
	maps.DeleteFunc(changes, func(name, value string) bool {
		return slices.Contains(hostSettingNames, name) || e.Resource.Cache && name == "appendonly" || normalizeValue(value) == normalizeValue(current[name])
	})
	return current, changes, nil
}

// normalizeValue converts a memory size to bytes, as CONFIG GET does.
func normalizeValue(value string) string {
	unit := strings.ToLower(strings.TrimLeft(value, "0123456789"))
	if count, err := strconv.ParseInt(value[:len(value)-len(unit)], 10, 64); err == nil && memoryUnits[unit] != 0 {
		return strconv.FormatInt(count*memoryUnits[unit], 10)
	}
	return value
}

// Inspect implements engine.Adopter.
func (e *Engine) Inspect(ctx context.Context, primary *api.Inspection) api.Inspection {
	inspection := api.Inspection{Server: api.ServerUnknown}
	primary = cmp.Or(primary, &api.Inspection{})
	for _, path := range primary.RequiredFiles {
		if _, err := os.Stat(path); err != nil {
			inspection.Problems = append(inspection.Problems, fmt.Sprintf("%v; install the primary's module at that path", err))
		}
	}
	id, fields, err := e.findServer(ctx)
	if errors.Is(err, os.ErrNotExist) {
		var hasData bool
		if hasData, err = e.hasStoredData(); hasData {
			inspection.Server = api.ServerStopped
		} else if err == nil {
			inspection.Server = api.ServerEmpty
		}
	} else if err == nil {
		inspection.PID, inspection.Version, inspection.Server = id.PID, getServerVersion(fields), api.ServerStandby
		if fields["role"] == "master" {
			inspection.Server = api.ServerPrimary
		}
		if err = e.checkSameRelease("the server", inspection.Version, primary.Version); err == nil {
			err = e.inspectServer(ctx, &inspection, fields)
		}
	}
	for _, err := range []error{err, e.checkExecutable(ctx, cmp.Or(primary.Version, inspection.Version))} {
		if err != nil {
			inspection.Problems = append(inspection.Problems, err.Error())
		}
	}
	return inspection
}

// hasStoredData reports whether the data directory holds a snapshot or an append-only file, under any name.
func (e *Engine) hasStoredData() (bool, error) {
	entries, err := callWithFaults(os.ReadDir, e.Replica.DataDirectory)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	isManifest := func(entry os.DirEntry) bool { return strings.HasSuffix(entry.Name(), manifestSuffix) }
	for _, entry := range entries {
		name, path := entry.Name(), filepath.Join(e.Replica.DataDirectory, entry.Name())
		if strings.HasSuffix(name, ".rdb") || strings.HasSuffix(name, ".aof") || strings.HasPrefix(name, "appendonly") || isSnapshot(path) {
			return true, nil
		}
		children, readErr := callWithFaults(os.ReadDir, path)
		if slices.ContainsFunc(children, isManifest) {
			return true, nil
		}
		// The server could not use a directory that its user may not read either, such as lost+found.
		if entry.IsDir() && !errors.Is(readErr, os.ErrPermission) && !errors.Is(readErr, os.ErrNotExist) {
			err = errors.Join(err, readErr)
		}
	}
	return false, err
}

func isSnapshot(path string) bool {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	magic, _ := io.ReadAll(io.NewSectionReader(file, 0, int64(len("REDIS0"))))
	return string(magic) == "REDIS0" || string(magic) == "VALKEY"
}

// findMissingSettings returns a problem for each of the server's current settings that a new replica needs at its start.
func (e *Engine) findMissingSettings(current map[string]string) (problems []string) {
	expected := e.getFileNames()
	if address, err := net.ResolveTCPAddr("tcp", e.Replica.Address); err == nil && !address.IP.IsLoopback() && e.getPassword() == "" {
		expected["protected-mode"] = cmp.Or(e.Resource.Settings["protected-mode"], "yes") // the default refuses the agent
	}
	for _, name := range slices.Sorted(maps.Keys(expected)) {
		if current[name] != expected[name] {
			problems = append(problems, fmt.Sprintf("the server has %s %q; add that to the resource's settings, so that every replica has it", name, current[name]))
		}
	}
	return problems
}

func (e *Engine) inspectServer(ctx context.Context, inspection *api.Inspection, fields map[string]string) error {
	addProblem := func(format string, values ...any) {
		inspection.Problems = append(inspection.Problems, fmt.Sprintf(format, values...))
	}
	if fields["cluster_enabled"] == "1" {
		return errors.New("the server is part of a Redis Cluster, which is not supported")
	}
	inspection.Problems = append(inspection.Problems, engine.FindManagers(ctx, inspection.PID)...)
	if err := e.discoverConfiguration(fields["config_file"]); err != nil {
		addProblem("%v; the agent needs the server's configuration file, to find its rename-command directives", err)
	}
	inspection.Problems = append(inspection.Problems, e.checkCommands(ctx)...)
	if err := e.checkPermissions(ctx); err != nil {
		addProblem("%v", err)
	}
	clients, err := e.listClients(ctx)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(clients, func(client map[string]string) bool { return strings.HasPrefix(client["name"], "sentinel-") }) {
		addProblem("Sentinel manages the server; first give the resource a sentinel_name, then replace the Sentinels one at a time: " +
			"stop one, and apply its address as the sentinel_address of a proxy; see docs/operations/adoption.md")
	}
	current, changes, err := e.listChanges(ctx)
	if err != nil {
		return err
	}
	carried, err := e.readConfiguration(ctx)
	if err != nil {
		return err
	}
	for _, module := range carried.Modules {
		inspection.RequiredFiles = append(inspection.RequiredFiles, module[0])
	}
	inspection.Problems = append(inspection.Problems, e.findMissingSettings(current)...)
	hasFile, err := e.hasAppendOnlyFile()
	if siblings := engine.ListSiblings(inspection.PID); len(siblings) > 0 && changes["appendonly"] == "yes" && (hasFile || err != nil) {
		addProblem("process %d shares the directory, and may use its append-only file; give one of the servers another appendfilename", siblings[0])
	}
	for _, name := range slices.Sorted(maps.Keys(changes)) {
		change := api.SettingChange{Name: name, Current: current[name], Required: changes[name], Effect: api.EffectReload}
		if slices.Contains(secretSettingNames, name) {
			change.Current, change.Required = "(hidden)", "(hidden)"
		}
		if slices.Contains([]string{"databases", "aclfile", "io-threads", "unixsocket", "logfile", "loadmodule"}, name) {
			change.Effect = api.EffectNextStart
		}
		inspection.Changes = append(inspection.Changes, change)
	}
	if inspection.Server == api.ServerStandby {
		inspection.Changes = append(inspection.Changes,
			api.SettingChange{Name: "replicaof", Current: current["replicaof"], Required: "(the agent)", Effect: api.EffectReload})
	}
	return nil
}
