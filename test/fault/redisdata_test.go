package fault_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

func TestRedisThatHoldsDataLosesNoConfirmedWrite(t *testing.T) {
	buildScenario := func(name string, isShort bool, run func(e *experiment, replicas []lab.Process)) scenario {
		return scenario{name: "redis_data/" + name, isShort: isShort, prepare: placeBatchAtNorth, run: func(e *experiment) {
			run(e, e.listReplicas(cache, lab.North))
		}}
	}
	failOver := func(a action, isWholeHost bool) func(*experiment, []lab.Process) {
		return func(e *experiment, replicas []lab.Process) {
			processes := replicas[:1]
			if isWholeHost {
				processes = e.listHostProcesses(replicas[0])
			}
			e.injectFault(e.buildProcessFault(a, processes...))
			e.waitForWrites()
		}
	}
	scenarios := selectScenarios(t, []scenario{
		buildScenario("unsaved_write", true, runUnsavedRedisWrite),
		buildScenario("kill_primary", false, failOver(actionKill, false)),
		buildScenario("pause_primary", false, failOver(actionPause, false)),
		buildScenario("wipe_primary", false, failOver(actionWipe, false)),
		buildScenario("kill_host", true, failOver(actionKill, true)),
		buildScenario("pause_host", false, failOver(actionPause, true)),
		buildScenario("old_disk_and_restarted_witness", true, runOldDiskAndRestartedWitness),
		buildScenario("kill_host_after_handoff", true, func(e *experiment, _ []lab.Process) {
			e.requireCommand(buildBatchCommand(lab.Ridge))
			failOver(actionKill, true)(e, e.listReplicas(cache, lab.Ridge))
		}),
	})
	if *shardIndex != 0 {
		t.Skip("the first shard runs these scenarios")
	}
	c := startClusterWithRedis(t, "", true)
	for _, s := range scenarios {
		if !t.Run(s.name, func(t *testing.T) { c.requireScenario(t, s) }) {
			return
		}
	}
}

func (e *experiment) connectRedis(url string) *redis.Client {
	options, err := redis.ParseURL(url)
	require.NoError(e.t, err)
	options.MaxRetries = -1
	client := redis.NewClient(options)
	e.t.Cleanup(func() { _ = client.Close() })
	labtest.WaitUntil(e.t, func() error { return client.Ping(e.t.Context()).Err() })
	return client
}

// runUnsavedRedisWrite pauses the servers of both standbys, whose agents keep granting the lease.
func runUnsavedRedisWrite(e *experiment, replicas []lab.Process) {
	const key = "unsaved"
	proxyURL, direct := e.GetURL(cache, lab.North), e.connectRedis(replicas[0].DirectURL)
	writer, reader := e.connectRedis(proxyURL), e.connectRedis(proxyURL)
	write, read, directRead := make(chan error, 1), make(chan error, 1), make(chan error, 1)
	host, _, _ := net.SplitHostPort(replicas[0].Address)
	private := e.connectRedis(strings.Replace(replicas[0].DirectURL, host, direct.ConfigGet(e.t.Context(), "bind").Val()["bind"], 1))
	e.injectFault(e.buildMajorityLossFault(actionPause, replicas[1:]...))
	go func() { write <- writer.Set(context.Background(), key, 1, 0).Err() }()
	labtest.WaitUntil(e.t, func() error { return private.Get(e.t.Context(), key).Err() })
	go func() { directRead <- direct.Get(context.Background(), key).Err() }()
	go func() { read <- reader.Get(context.Background(), key).Err() }()
	e.requireNoSuccess(map[string]<-chan error{"the write": write, "a read": read, "a direct read": directRead})
}

// runOldDiskAndRestartedWitness leaves the last writes only in the append-only file of one standby. The
// primary returns with an old disk, and the other standby was down.
func runOldDiskAndRestartedWitness(e *experiment, _ []lab.Process) {
	e.prepareDiskRestore(func(e *experiment, site domain.Site) []lab.Process { return e.listReplicas(cache, site) }, lab.North)
	replicas := e.listReplicas(cache, lab.North)
	e.makeStale(replicas[2])
	key, proxyURL := fmt.Sprint("last", time.Now().UnixNano()), e.GetURL(cache, lab.North)
	require.NoError(e.t, e.connectRedis(proxyURL).Set(e.t.Context(), key, 1, 0).Err())
	e.injectFault(e.buildMajorityLossFault(actionKill, e.listHostProcesses(replicas[1])...))
	e.injectFault(e.buildMajorityLossFault(actionRestoreDisk, replicas[0]))
	e.waitForRecovery()
	require.NoError(e.t, e.connectRedis(proxyURL).Get(e.t.Context(), key).Err())
}
