package redis

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	goredis "github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/files"
)

func adoptPrimary(t *testing.T, e *Engine) {
	original, err := e.DescribeOriginal(t.Context(), nil)
	require.NoError(t, err)
	original.Primary = e.Agent.Name
	e.Management, err = engine.OpenManagementFile(e.Resource.Kind, e.Replica)
	require.NoError(t, err)
	require.NoError(t, e.Management.Update(func(m *engine.Management) { m.Original = original }))
	require.NoError(t, e.AttachPrimary(t.Context()))
}

func releasePrimary(t *testing.T, e *Engine) {
	_, err := e.Release(t.Context(), engine.ReleaseOrder{DetachReplicaRequest: api.DetachReplicaRequest{Step: api.DetachRelease}, IsPrimary: true})
	require.NoError(t, err)
}

func TestAttachedPrimaryIsOnDiskAndRankedBeforeItHasARecord(t *testing.T) {
	t.Parallel()
	ctx, server := t.Context(), testserver.StartRedis(t)
	e := createEngine(t, false, inventory.Replica{Address: server.Address, DataDirectory: server.Directory})
	require.NoError(t, e.client.Set(ctx, "key", "old", 0).Err())
	require.NoError(t, e.client.Save(ctx).Err())
	require.NoError(t, e.client.Set(ctx, "key", "new", 0).Err())
	require.NoError(t, e.AttachPrimary(ctx))
	startStandby(t, e, server.Host+":20003")
	require.NoError(t, e.EnableQuorum(ctx))
	_, err := e.WriteMarker(ctx)
	require.NoError(t, err)
	require.Positive(t, restartServer(t, e).Compare(unmarkedPosition))
	require.Equal(t, "new", e.client.Get(ctx, "key").Val())
}

func TestInspectionNamesDeniedCommandsAndOtherVersions(t *testing.T) {
	t.Parallel()
	host := testserver.StartRedis(t).Host
	e := startFromFile(t, host, "user default on nopass ~* &* +@all -@scripting")
	primary := e.Inspect(t.Context(), nil)
	require.Contains(t, fmt.Sprint(primary.Problems), "FUNCTION LOAD")
	empty := createEngine(t, true, inventory.Replica{Address: host + ":20003", DataDirectory: t.TempDir()})
	require.Empty(t, empty.Inspect(t.Context(), &primary).Problems)
	require.Contains(t, fmt.Sprint(empty.Inspect(t.Context(), &api.Inspection{Version: "7.1.0"}).Problems), "the same major and minor version")
	require.NoError(t, e.CheckPeerVersions(t.Context(), "peer", empty.ReadVersions(t.Context())))
	require.ErrorContains(t, e.CheckPeerVersions(t.Context(), "peer", api.RedisVersions{Executable: "7.1.0"}), "the Redis on peer has version 7.1.0")
}

func TestStoppedServerWithOtherFileNamesIsNotEmpty(t *testing.T) {
	t.Parallel()
	server := testserver.StartRedis(t, "--dbfilename", "store.db")
	require.NoError(t, createEngine(t, false, inventory.Replica{Address: server.Address, DataDirectory: t.TempDir()}).client.Save(t.Context()).Err())
	stopped := createEngine(t, false, inventory.Replica{Address: server.Host + ":20003", DataDirectory: server.Directory})
	require.Equal(t, api.ServerStopped, stopped.Inspect(t.Context(), nil).Server)
}

func TestDetachKeepsThePasswordsOfTheDefaultUser(t *testing.T) {
	t.Parallel()
	e := startFromFile(t, testserver.StartRedis(t).Host, "user default on >first >second ~* &* +@all")
	defer e.Process.Forget()
	anonymous := e.client
	defer anonymous.Close()
	e.Resource.Settings = map[string]string{"requirepass": "first"}
	e.client = e.createClient(0)
	adoptPrimary(t, e)
	releasePrimary(t, e)
	require.ErrorContains(t, anonymous.DBSize(t.Context()).Err(), "NOAUTH")
	require.NoError(t, e.client.Do(t.Context(), "AUTH", "second").Err())
}

func TestDetachGivesALaterPrimaryTheOriginalSnapshotRule(t *testing.T) {
	t.Parallel()
	ctx, host := t.Context(), testserver.StartRedis(t).Host
	primary := startFromFile(t, host, "save 900 7")
	defer primary.Process.Forget()
	adoptPrimary(t, primary)
	standby, stop := startStandby(t, primary, host+":20003")
	require.Eventually(t, standby.carried.isApplied.Load, testTimeout, startPollDelay)
	stop()
	require.NoError(t, standby.enableWrites(ctx, ownership.Goal{Epoch: ownership.FirstEpoch, Lossless: true}))
	releasePrimary(t, standby)
	require.Equal(t, "900 7", standby.client.ConfigGet(ctx, "save").Val()["save"])
	require.Eventually(t, func() bool { return files.IsPresent(filepath.Join(standby.Replica.DataDirectory, "dump.rdb")) }, testTimeout, startPollDelay)
}

func TestConnectionThatOnlyPingsIsListed(t *testing.T) {
	t.Parallel()
	e := startFromFile(t, testserver.StartRedis(t).Host, "")
	client := goredis.NewClient(&goredis.Options{Addr: e.Replica.Address, ClientName: "pool"})
	defer client.Close()
	require.NoError(t, client.Ping(t.Context()).Err())
	connections, err := e.ListConnections(t.Context())
	require.NoError(t, err)
	require.Len(t, connections, 1)
	require.Equal(t, "pool", connections[0].Application)
}

func TestScriptsArePublishedAgainAndAReplacedLibraryNeverRuns(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	e := createEngine(t, true, inventory.Replica{Address: testserver.StartRedis(t).Host + ":20002", DataDirectory: t.TempDir()})
	require.NoError(t, e.enableWrites(ctx, ownership.Goal{Epoch: ownership.FirstEpoch}))
	require.NoError(t, e.client.ScriptLoad(ctx, "return 1").Err())
	e.Driver.Scripts.AddScript("return 1")
	for range 2 {
		require.NoError(t, e.client.FunctionFlush(ctx).Err())
		require.NoError(t, e.Preflight(ctx))
		scripts, err := e.loadValues(ctx, scriptLibrary)
		require.NoError(t, err)
		require.Equal(t, []string{"return 1"}, scripts)
	}
	require.NotContains(t, e.client.Info(ctx, "commandstats").Val(), "fcall")
}

func TestSessionWithARemovedPasswordIsNamed(t *testing.T) {
	t.Parallel()
	ctx, e := t.Context(), startFromFile(t, testserver.StartRedis(t).Host, "user shop on >old >new")
	session, err := e.Driver.NewSession(ctx, driver.Endpoints{}, nil)
	require.NoError(t, err)
	_, _, err = session.ScanRequest([]byte("AUTH shop old\r\n"))
	require.NoError(t, err)
	_, err = session.ScanReplies([]byte("+OK\r\n"))
	require.NoError(t, err)
	captureSession := func() error {
		require.NoError(t, e.Preflight(ctx))
		_, err := session.Capture(nil)
		return err
	}
	require.NoError(t, captureSession())
	require.NoError(t, e.client.ACLSetUser(ctx, "shop", "<old").Err())
	require.ErrorContains(t, captureSession(), "no longer valid")
}

func TestInspectionNamesRenamedCommandsThatThePrimaryPropagates(t *testing.T) {
	t.Parallel()
	e := startFromFile(t, testserver.StartRedis(t).Host, "rename-command DEL remove\nrename-command MULTI begin")
	defer e.Process.Forget()
	problems := strings.Join(e.Inspect(t.Context(), nil).Problems, "\n")
	require.Contains(t, problems, "replication needs DEL")
	require.Contains(t, problems, "replication needs MULTI")
}

func TestDetachLeavesAPrimaryWithoutReplicasWritable(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	p.stopFollowing()
	require.NoError(t, p.primary.client.ConfigSet(t.Context(), "min-replicas-to-write", "2").Err())
	releasePrimary(t, p.primary)
	require.NoError(t, p.primary.client.Set(t.Context(), "key", 1, 0).Err())
}

func TestDetachRestoresASettingThatTheFirstReleaseDidNotReplace(t *testing.T) {
	t.Parallel()
	const name = "propagation-error-behavior"
	ctx, e := t.Context(), startFromFile(t, testserver.StartRedis(t).Host, "")
	defer e.Process.Forget()
	adoptPrimary(t, e)
	require.NoError(t, e.client.ConfigSet(ctx, name, "ignore").Err())
	require.NoError(t, e.Management.Update(func(m *engine.Management) { delete(m.Original.Replaced, name) }))
	require.NoError(t, e.AttachPrimary(ctx))
	require.Equal(t, "panic", e.client.ConfigGet(ctx, name).Val()[name])
	releasePrimary(t, e)
	require.Equal(t, "ignore", e.client.ConfigGet(ctx, name).Val()[name])
}
