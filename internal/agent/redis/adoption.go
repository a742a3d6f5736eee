package redis

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"

	goredis "github.com/redis/go-redis/v9"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/redis/session"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
)

// defaultSaveRule is that of Redis.
const defaultSaveRule = "3600 1 300 100 60 10000"

const propagationErrorName = "propagation-error-behavior"

var (
	// hostSettingNames stay as an attached server has them.
	hostSettingNames   = []string{"bind", "port", "dir", "pidfile", "daemonize", "save"}
	secretSettingNames = []string{"requirepass", "masterauth"}
	// fileNameDefaults name the files of the stored data. A server that the agent starts has the inventory's values.
	fileNameDefaults = map[string]string{"dbfilename": "dump.rdb", "appenddirname": "appendonlydir", "appendfilename": "appendonly.aof"}
	memoryUnits      = map[string]int64{"k": 1e3, "kb": 1 << 10, "m": 1e6, "mb": 1 << 20, "g": 1e9, "gb": 1 << 30}
)

// DescribeOriginal implements engine.Adopter. No setting needs a restart, which could lose the contents.
func (e *Engine) DescribeOriginal(ctx context.Context, _ []string) (*engine.OriginalServer, error) {
	id, _, err := e.findServer(ctx)
	if err != nil {
		return nil, err
	}
	current, changes, err := e.listChanges(ctx)
	original := &engine.OriginalServer{Process: id, Replaced: map[string]string{}, Locations: map[string]string{"replicaof": current["replicaof"]}}
	// The agent replaces the named settings in any server that it starts later.
	for _, name := range append(slices.Collect(maps.Keys(changes)), "save", "appendonly", propagationErrorName) {
		original.Replaced[name] = current[name]
	}
	return original, err
}

// setConfiguration skips the settings that a running server cannot change.
func (e *Engine) setConfiguration(ctx context.Context, settings map[string]string) error {
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		err := e.client.ConfigSet(ctx, name, settings[name]).Err()
		if err != nil && !goredis.HasErrorPrefix(err, "Unknown option") && !needsStart(err) {
			return fmt.Errorf("CONFIG SET %s: %w", name, err)
		}
	}
	return nil
}

// attachServer takes over the running server if it has role.
func (e *Engine) attachServer(ctx context.Context, role string) error {
	e.replacePassword(ctx)
	id, fields, err := e.findServer(ctx)
	if err != nil || fields["role"] != role {
		return errors.Join(fmt.Errorf("expected a running server with role %s", role), err)
	}
	if err := e.Process.Attach(id); err != nil {
		return err
	}
	e.isStartIncomplete = false
	e.isAdopting.Store(role == "master")
	e.persistence.invalidate()
	_, changes, err := e.listChanges(ctx)
	if count, isChanged := changes["databases"]; isChanged && role != "master" {
		return fmt.Errorf("the standby needs a restart to have %s databases", count)
	}
	e.runtimeDamage.Store(nil)
	if e.isOriginalProcess() {
		err = errors.Join(err, e.removeChecksums(isChecksumStale))
	}
	return errors.Join(err, e.setConfiguration(ctx, changes), e.setConfiguration(ctx, hiddenSettings))
}

// ReattachStandby implements engine.Adopter.
func (e *Engine) ReattachStandby(ctx context.Context) bool {
	host, port := e.getTunnelAddress()
	return e.attachServer(ctx, "slave") == nil && e.client.Do(ctx, "REPLICAOF", host, port).Err() == nil && e.unsealServer(ctx) == nil
}

// AttachPrimary implements engine.Adopter.
func (e *Engine) AttachPrimary(ctx context.Context) error { return e.attachServer(ctx, "master") }

// EnableQuorum implements engine.Adopter. The gate waits for the majority, so this only prepares for an
// election: the primary has its contents on disk, the site's replicas have them, and the next marker ranks them.
func (e *Engine) EnableQuorum(ctx context.Context) error {
	if err := e.awaitLocalReplicas(ctx); err != nil || e.Resource.Cache {
		return err
	}
	if err := e.awaitPersistence(ctx); err != nil {
		return err
	}
	return e.beginMarkers(ctx, adoptionEpoch)
}

func (e *Engine) awaitLocalReplicas(ctx context.Context) error {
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
func (e *Engine) AssumeEpoch(epoch domain.Epoch) {
	e.primaryEpoch = epoch
	e.observeTerm().isPrimary.Store(true)
}

// EnforceSettings implements engine.Adopter. CONFIG SET overrides a command line too, so an attached
// Redis is no different from one that the agent has started. Terminating its clients closes direct access.
// The gate rejects a change of durabilitySettings, but a direct client can make one. As the periodic
// check of every replica, it also updates the checksums and the listeners.
func (e *Engine) EnforceSettings(ctx context.Context, _ bool) error {
	return errors.Join(e.observeTLSPort(ctx), e.enforceDurability(ctx))
}

func (e *Engine) enforceDurability(ctx context.Context) error {
	if e.Resource.Cache || !e.persistence.isConfirmed() {
		return nil
	}
	current, err := e.client.ConfigGet(ctx, "*append*").Result()
	if err != nil || !e.persistence.isConfirmed() {
		return err
	}
	changed := maps.Clone(durabilitySettings)
	maps.DeleteFunc(changed, func(name, value string) bool { return current[name] == value })
	return errors.Join(e.setConfiguration(ctx, changed), e.updateChecksums(maxChecksumStep), e.extendBaseChecksum(maxChecksumStep))
}

// restoreSettings gives a released server its original settings. original is empty for a process that the agent has started.
func (e *Engine) restoreSettings(ctx context.Context, original *engine.OriginalServer) error {
	// An adoption by release d60c6e8 has not recorded this setting.
	settings := map[string]string{propagationErrorName: cmp.Or(e.Resource.Settings[propagationErrorName], "ignore")}
	if original.Process != (engine.ProcessID{}) {
		// An empty requirepass does not show that the default user had no password, and the clients now send one.
		maps.Copy(settings, original.Replaced)
		maps.DeleteFunc(settings, func(name, value string) bool { return value == "" && slices.Contains(secretSettingNames, name) })
		return e.setConfiguration(ctx, settings)
	}
	if !e.Resource.Cache {
		settings["save"] = defaultSaveRule
	}
	maps.Copy(settings, e.carried.get().OriginalSettings)
	if !e.Resource.Cache {
		delete(settings, "appendonly") // its file is the only current one
	}
	err := e.setConfiguration(ctx, settings)
	if err != nil || settings["save"] == "" {
		return err
	}
	// The snapshot is older than this process, and the rule counts only the changes since its start.
	return ignoreRefusal(e.client.Do(ctx, "BGSAVE", "SCHEDULE").Err())
}

// Release implements engine.Adopter. It needs no restart.
func (e *Engine) Release(ctx context.Context, order engine.ReleaseOrder) (string, error) {
	if order.Step == api.DetachConfirm {
		return "", nil
	}
	id, _, err := e.findServer(ctx)
	if errors.Is(err, os.ErrNotExist) && order.Step != api.DetachPlan {
		err = errors.Join(err, e.restoreOwnListeners(ctx, id))
	}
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
		upstream, outcome = []string{"NO", "ONE"}, "runs as a plain primary, with no restart; run CONFIG REWRITE to save its configuration"
	case order.StandbyUpstream != "" && err != nil:
		return "", fmt.Errorf("the standbys' upstream is %q, expected host:port", order.StandbyUpstream)
	case order.StandbyUpstream != "" && order.IsAtOwningSite:
		upstream, outcome = []string{host, port}, "runs as a replica of "+order.StandbyUpstream
	case len(upstream) != 2 || original.Primary != order.Primary:
		upstream, outcome = nil, "is stopped"
	}
	keepsReplicas := order.StandbyUpstream != "" || original.Process == id && original.Primary == order.Primary
	liftsLimit := order.IsPrimary && !keepsReplicas && e.readRequiredReplicaCount(ctx) > 0
	if liftsLimit {
		outcome += "; " + minReplicasName + " is 0, since it may have no replica"
	}
	if order.Step == api.DetachPlan {
		return outcome, nil
	}
	e.persistence.invalidate()
	if err := e.removeChecksums(func(string) bool { return true }); err != nil {
		return "", err
	}
	e.primaryEpoch = 0
	if upstream == nil {
		err := e.Process.Attach(id)
		e.Process.Stop(syscall.SIGTERM, cleanStopTimeout)
		e.Reset()
		return outcome, errors.Join(err, e.restoreOwnListeners(ctx, engine.ProcessID{}), e.forgetConfiguration())
	}
	err = errors.Join(e.restoreOwnListeners(ctx, id), e.unsealServer(ctx), e.endMarkers(ctx))
	if order.IsPrimary {
		err = errors.Join(err, e.rewriteLibraries(ctx, session.CursorPrefix{}))
		for _, library := range ownLibraries {
			deleteErr := e.runWithoutWriteLimits(ctx, func(pipeline goredis.Pipeliner) { pipeline.FunctionDelete(ctx, library) })
			if !goredis.HasErrorPrefix(deleteErr, "Library not found") {
				err = errors.Join(err, deleteErr)
			}
		}
	}
	err = errors.Join(err, e.restoreSettings(ctx, original), e.client.Do(ctx, "REPLICAOF", upstream[0], upstream[1]).Err())
	if liftsLimit {
		err = errors.Join(err, e.client.ConfigSet(ctx, minReplicasName, "0").Err())
	}
	if err != nil {
		return outcome, err
	}
	return outcome, e.forgetConfiguration()
}
