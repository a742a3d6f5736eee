package redis

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	goredis "github.com/redis/go-redis/v9"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/clock"
	"siteshift.example/siteshift/internal/domain"
)

var (
	// hostSettingNames stay as an attached server has them.
	hostSettingNames   = []string{"bind", "port", "dir", "pidfile", "daemonize", "save"}
	secretSettingNames = []string{"requirepass", "masterauth"}
	// portableDefaults are the settings that clients or the stored data depend on. A server that the agent starts has only
	// the inventory's values.
	portableDefaults = map[string]string{
		"maxmemory": "0", "maxmemory-policy": "noeviction", "databases": "16", "notify-keyspace-events": "", "aclfile": "",
		"dbfilename": "dump.rdb", "appenddirname": "appendonlydir", "appendfilename": "appendonly.aof",
	}
	memoryUnits = map[string]int64{"k": 1e3, "kb": 1 << 10, "m": 1e6, "mb": 1 << 20, "g": 1e9, "gb": 1 << 30}
)

// findServer returns the server at the replica's address and its INFO fields, or an error that wraps
// os.ErrNotExist if there is none.
func (e *Engine) findServer(ctx context.Context) (engine.ProcessID, map[string]string, error) {
	if err := e.Ping(ctx); errors.Is(err, syscall.ECONNREFUSED) {
		return engine.ProcessID{}, nil, os.ErrNotExist
	}
	sections, err := e.client.InfoMap(ctx, "server", "replication", "cluster").Result()
	if err != nil {
		return engine.ProcessID{}, nil, fmt.Errorf("INFO at %s has failed: %w; the server's password belongs under settings as requirepass, and the agents need a restart to read it", e.Replica.Address, err)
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
	return id, fields, nil
}

// listChanges returns the running server's configuration, and the settings that differ from it.
func (e *Engine) listChanges(ctx context.Context) (current, changes map[string]string, err error) {
	if current, err = e.client.ConfigGet(ctx, "*").Result(); err != nil {
		return nil, nil, fmt.Errorf("CONFIG GET has failed: %w; the default user needs the CONFIG command", err)
	}
	changes = e.buildSettings()
	if _, isSupported := current["repl-rdb-channel"]; isSupported {
		changes["repl-rdb-channel"] = "no"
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
func (e *Engine) Inspect(ctx context.Context, _ *api.Inspection) api.Inspection {
	inspection := api.Inspection{Server: api.ServerUnknown}
	if _, err := exec.LookPath(e.serverPath); err != nil {
		inspection.Problems = append(inspection.Problems, fmt.Sprintf("%v; set redis_server_path", err))
	}
	id, fields, err := e.findServer(ctx)
	if errors.Is(err, os.ErrNotExist) {
		inspection.Server = api.ServerEmpty
		for _, pattern := range []string{"*.rdb", "appendonly*"} {
			if paths, _ := filepath.Glob(filepath.Join(e.Replica.DataDirectory, pattern)); len(paths) > 0 {
				inspection.Server = api.ServerStopped
			}
		}
		return inspection
	}
	if err == nil {
		inspection.PID, inspection.Version, inspection.Server = id.PID, fields["redis_version"], api.ServerStandby
		if fields["role"] == "master" {
			inspection.Server = api.ServerPrimary
		}
		if version := fields["valkey_version"]; version != "" {
			inspection.Version = "Valkey " + version
		}
		err = e.inspectServer(ctx, &inspection, fields)
	}
	if err != nil {
		inspection.Problems = append(inspection.Problems, err.Error())
	}
	return inspection
}

func (e *Engine) inspectServer(ctx context.Context, inspection *api.Inspection, fields map[string]string) error {
	addProblem := func(format string, values ...any) {
		inspection.Problems = append(inspection.Problems, fmt.Sprintf(format, values...))
	}
	if fields["cluster_enabled"] == "1" {
		return errors.New("the server is part of a Redis Cluster, which is not supported")
	}
	inspection.Problems = append(inspection.Problems, engine.FindManagers(ctx, inspection.PID)...)
	clients, err := e.listClients(ctx)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(clients, func(client map[string]string) bool { return strings.HasPrefix(client["name"], "sentinel-") }) {
		addProblem("Sentinel manages the server; run `SENTINEL REMOVE NAME` on every sentinel")
	}
	current, changes, err := e.listChanges(ctx)
	if err != nil {
		return err
	}
	if users, err := e.client.Do(ctx, "ACL", "USERS").StringSlice(); err == nil && len(users) > 1 && current["aclfile"] == "" {
		addProblem("the server has the users %v, which replication does not carry; move them to an aclfile that every data host has", users)
	}
	for _, name := range slices.Sorted(maps.Keys(portableDefaults)) {
		if _, isSet := e.Resource.Settings[name]; !isSet && current[name] != portableDefaults[name] {
			addProblem("the server has %[1]s %[2]q; add that to the resource's settings, so that every replica has it", name, current[name])
		}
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
		inspection.Changes = append(inspection.Changes, api.SettingChange{Name: "replicaof", Current: current["replicaof"], Required: "(the agent)", Effect: api.EffectReload})
	}
	return nil
}

// DescribeOriginal implements engine.Adopter. No setting needs a restart, which could lose the contents.
func (e *Engine) DescribeOriginal(ctx context.Context, _ []string) (*engine.OriginalServer, error) {
	id, _, err := e.findServer(ctx)
	if err != nil {
		return nil, err
	}
	current, changes, err := e.listChanges(ctx)
	original := &engine.OriginalServer{Process: id, Replaced: map[string]string{}, Locations: map[string]string{"replicaof": current["replicaof"]}}
	for name := range changes {
		original.Replaced[name] = current[name]
	}
	return original, err
}

// setConfiguration skips the settings that a running server cannot change.
func (e *Engine) setConfiguration(ctx context.Context, settings map[string]string) error {
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		err := e.client.ConfigSet(ctx, name, settings[name]).Err()
		if err != nil && !goredis.HasErrorPrefix(err, "Unknown option") && !strings.Contains(err.Error(), "immutable") {
			return fmt.Errorf("CONFIG SET %s: %w", name, err)
		}
	}
	return nil
}

// attachServer takes over the running server if it has role.
func (e *Engine) attachServer(ctx context.Context, role string) error {
	id, fields, err := e.findServer(ctx)
	if err != nil || fields["role"] != role {
		return errors.Join(fmt.Errorf("expected a running server with role %s", role), err)
	}
	if err := e.Process.Attach(id); err != nil {
		return err
	}
	_, changes, err := e.listChanges(ctx)
	return errors.Join(err, e.setConfiguration(ctx, changes))
}

// ReattachStandby implements engine.Adopter.
func (e *Engine) ReattachStandby(ctx context.Context) bool {
	host, port := e.getTunnelAddress()
	return e.attachServer(ctx, "slave") == nil && e.client.Do(ctx, "REPLICAOF", host, port).Err() == nil && e.client.ClientUnpause(ctx).Err() == nil
}

// AttachPrimary implements engine.Adopter.
func (e *Engine) AttachPrimary(ctx context.Context) error { return e.attachServer(ctx, "master") }

// EnableQuorum implements engine.Adopter. Redis never waits for its replicas, so this only waits until
// those of the site have the contents.
func (e *Engine) EnableQuorum(ctx context.Context) error {
	for {
		_, fields, err := e.findServer(ctx)
		onlineCount := 0
		for name, value := range fields {
			if strings.HasPrefix(name, "slave") && strings.Contains(value, "state=online") {
				onlineCount++
			}
		}
		if err != nil || onlineCount >= len(e.LocalPeers) {
			return err
		}
		if err := clock.Sleep(ctx, 10*startPollDelay); err != nil {
			return err
		}
	}
}

// AssumeEpoch implements engine.Adopter.
func (e *Engine) AssumeEpoch(epoch domain.Epoch) { e.primaryEpoch = epoch }

// EnforceSettings implements engine.Adopter. CONFIG SET overrides a command line too, so an attached
// Redis is no different from one that the agent has started. Terminating its clients closes direct access.
func (*Engine) EnforceSettings(context.Context, bool) error { return nil }

// Release implements engine.Adopter. It needs no restart.
func (e *Engine) Release(ctx context.Context, order engine.ReleaseOrder) (string, error) {
	if order.Step == api.DetachConfirm {
		return "", nil
	}
	id, _, err := e.findServer(ctx)
	if errors.Is(err, os.ErrNotExist) && !order.IsPrimary {
		return "is stopped", nil
	}
	if err != nil {
		return "", fmt.Errorf("the server does not answer: %w", err)
	}
	original := e.Management.Get().Original
	if original == nil || original.Process != id {
		original = &engine.OriginalServer{}
	}
	upstream, outcome := strings.Fields(original.Locations["replicaof"]), "runs as a replica of its original primary"
	switch host, port, err := net.SplitHostPort(order.StandbyUpstream); {
	case order.IsPrimary && original.Process == id:
		upstream, outcome = []string{"NO", "ONE"}, "runs as a plain primary, with no restart"
	case order.IsPrimary:
		upstream, outcome = []string{"NO", "ONE"}, "runs as a plain primary, with no restart, the inventory's settings and no configuration file"
	case order.StandbyUpstream != "" && err != nil:
		return "", fmt.Errorf("the standbys' upstream is %q, expected host:port", order.StandbyUpstream)
	case order.StandbyUpstream != "" && order.IsAtOwningSite:
		upstream, outcome = []string{host, port}, "runs as a replica of "+order.StandbyUpstream
	case len(upstream) != 2 || original.Primary != order.Primary:
		upstream, outcome = nil, "is stopped"
	}
	if order.Step == api.DetachPlan {
		return outcome, nil
	}
	e.primaryEpoch = 0
	if upstream == nil {
		err := e.Process.Attach(id)
		e.Process.Stop(syscall.SIGTERM, cleanStopTimeout)
		e.Reset()
		return outcome, err
	}
	err = e.client.ClientUnpause(ctx).Err()
	if order.IsPrimary {
		for _, library := range []string{scriptLibrary, markerLibrary} {
			if deleteErr := e.client.FunctionDelete(ctx, library).Err(); !goredis.HasErrorPrefix(deleteErr, "Library not found") {
				err = errors.Join(err, deleteErr)
			}
		}
	}
	return outcome, errors.Join(err, e.setConfiguration(ctx, original.Replaced), e.client.Do(ctx, "REPLICAOF", upstream[0], upstream[1]).Err())
}
