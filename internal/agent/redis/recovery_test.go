package redis

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	goredis "github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/files"
	"siteshift.example/siteshift/internal/protocol/resp"
)

// dataPair is a primary that holds data and its standby, whose servers may exit.
type dataPair struct {
	*testing.T
	host             string
	primary, standby *Engine
	stopFollowing    func()
}

func startDataPair(t *testing.T, resourceName string) *dataPair {
	p := &dataPair{T: t, host: testserver.StartRedis(t).Host}
	createReplica := func(port string) *Engine {
		e := createObservedEngine(t, false, inventory.Replica{Address: p.host + port, DataDirectory: t.TempDir()}, func() {})
		e.Resource.Name = resourceName
		return e
	}
	p.primary, p.standby = createReplica(":20002"), createReplica(":20003")
	p.promoteServer(ownership.FirstEpoch)
	p.stopFollowing = followPrimary(t, p.standby, p.primary)
	p.saveValue("first")
	return p
}

// promoteServer leaves none of a primary's periodic work running.
func (p *dataPair) promoteServer(epoch domain.Epoch) {
	ctx, cancel := context.WithTimeout(p.Context(), testTimeout)
	defer cancel()
	require.NoError(p, p.primary.Promote(ctx, ownership.Goal{Epoch: epoch}))
}

func (p *dataPair) saveValue(value string) {
	require.NoError(p, p.primary.client.Set(p.Context(), "key", value, 0).Err())
	p.writeMarker()
}

func (p *dataPair) writeMarker() {
	ctx, cancel := context.WithTimeout(p.Context(), testTimeout)
	defer cancel()
	_, err := p.primary.WriteMarker(ctx)
	require.NoError(p, err)
}

// restartServer returns the rank of the files of e.
func restartServer(t *testing.T, e *Engine) domain.Position {
	e.Reset()
	position, err := e.Freeze(t.Context())
	require.NoError(t, err)
	return position
}

func (p *dataPair) appendToStandbyFile(content string) {
	p.stopFollowing()
	p.standby.Reset()
	paths, err := filepath.Glob(filepath.Join(p.standby.Replica.DataDirectory, "appendonlydir", "*.incr.aof"))
	require.NoError(p, err)
	file, err := os.OpenFile(paths[len(paths)-1], os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(p, err)
	defer file.Close()
	_, err = file.WriteString(content)
	require.NoError(p, err)
}

func TestForeignDataRanksLastAndIsLeftUntouched(t *testing.T) {
	t.Parallel()
	own, other := startDataPair(t, "own"), startDataPair(t, "other")
	for range 5 {
		other.saveValue("foreign")
	}
	other.stopFollowing()
	other.standby.Resource.Name = "own"
	own.stopFollowing()
	require.Negative(t, restartServer(t, other.standby).Compare(restartServer(t, own.standby)))
	require.True(t, other.standby.IsUnproven())
	require.ErrorIs(t, other.standby.Follow(t.Context(), localUpstream{primary: own.primary}), engine.ErrNeedsOperator)
	require.Equal(t, "foreign", other.standby.client.Get(t.Context(), "key").Val())
}

func TestCopiesKeepTheirOrderAndReplicateUnderANewOrigin(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "old")
	p.stopFollowing()
	require.NoError(t, p.primary.client.Set(t.Context(), "key", "later", 0).Err())
	_, err := p.primary.markVisibleWrites(t.Context())
	require.NoError(t, err)
	p.primary.Resource.Name, p.standby.Resource.Name = "new", "new"
	require.Positive(t, restartServer(t, p.primary).Compare(restartServer(t, p.standby)))
	p.promoteServer(ownership.FirstEpoch + 1)
	followPrimary(t, p.standby, p.primary)
	p.saveValue("replicated")
}

func TestDirectWritesAreFollowedByAMarker(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	require.NoError(t, p.primary.Promote(t.Context(), ownership.Goal{Epoch: ownership.FirstEpoch}))
	previous, err := p.primary.readMarker(t.Context())
	require.NoError(t, err)
	require.NoError(t, p.primary.client.Set(t.Context(), "key", "direct", 0).Err())
	require.Eventually(t, func() bool {
		current, _ := p.standby.readMarker(t.Context())
		return current.count > previous.count
	}, testTimeout, startPollDelay)
}

func TestZeroTailOfTheAppendOnlyFileIsRemoved(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	p.appendToStandbyFile("*3\r\n$3\r\nSE" + strings.Repeat("\x00", 100<<10))
	require.NoError(t, p.standby.removeChecksums(func(string) bool { return true }))
	require.EqualValues(t, ownership.FirstEpoch, restartServer(t, p.standby).Timeline)
	require.Equal(t, "first", p.standby.client.Get(t.Context(), "key").Val())
}

func TestDamagedFilesCountAsEmptyAndAreMovedForACopy(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	p.appendToStandbyFile("garbage\r\n")
	require.NoError(t, p.standby.checksumLoadedFiles())
	require.Eventually(t, func() bool {
		_, err := p.standby.Freeze(t.Context())
		return err == nil
	}, testTimeout, startPollDelay)
	require.True(t, p.standby.IsEmpty())
	listMovedFiles := func() []string {
		paths, _ := filepath.Glob(filepath.Join(p.standby.Replica.DataDirectory, "damaged-*", "*.incr.aof"))
		return paths
	}
	require.Empty(t, listMovedFiles())
	followPrimary(t, p.standby, p.primary)
	p.saveValue("second")
	require.NotEmpty(t, listMovedFiles())
}

func TestReplicaNeverPassesACommandThatItRejects(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	p.stopFollowing()
	p.standby.Resource.Settings = map[string]string{"databases": "1"}
	restartServer(t, p.standby)
	var follower sync.WaitGroup
	defer follower.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var hasReplicated atomic.Bool
	follower.Go(func() {
		defer cancel()
		// The first connection can be that of the server before its restart.
		for !hasReplicated.Load() && ctx.Err() == nil {
			_ = p.standby.Follow(ctx, localUpstream{primary: p.primary})
		}
	})
	p.saveValue("second")
	hasReplicated.Store(true)
	require.NoError(t, p.primary.client.Move(t.Context(), "key", 5).Err())
	_, err := p.primary.WriteMarker(ctx)
	require.ErrorIs(t, err, context.Canceled)
}

func TestMarkerIsWrittenAtEveryWriteLimit(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	limits := map[string]string{"maxmemory": "1", "min-replicas-to-write": "5"}
	require.NoError(t, p.primary.setConfiguration(t.Context(), limits))
	p.promoteServer(ownership.FirstEpoch)
	p.writeMarker()
	require.Subset(t, p.primary.client.ConfigGet(t.Context(), "*").Val(), limits)
}

func TestFailedRewriteDoesNotBlockAPromotion(t *testing.T) {
	t.Parallel()
	ctx, p := t.Context(), startDataPair(t, "")
	require.NoError(t, p.primary.client.ConfigSet(ctx, "rdb-key-save-delay", "600000000").Err())
	require.NoError(t, p.primary.client.BgRewriteAOF(ctx).Err())
	require.Eventually(t, func() bool {
		children, _ := engine.ListChildren(p.primary.Process.GetPID())
		for _, pid := range children {
			_ = syscall.Kill(pid, syscall.SIGKILL)
		}
		return p.primary.client.InfoMap(ctx, "persistence").Item("Persistence", "aof_last_bgrewrite_status") == "err"
	}, testTimeout, startPollDelay)
	p.primary.persistence.invalidate() // as in a restarted agent
	p.promoteServer(ownership.FirstEpoch + 1)
}

func TestDurabilitySettingsAreRestored(t *testing.T) {
	t.Parallel()
	ctx, p := t.Context(), startDataPair(t, "")
	require.NoError(t, p.primary.client.ConfigSet(ctx, "appendonly", "no").Err())
	require.NoError(t, p.primary.EnforceSettings(ctx, false))
	require.Equal(t, "yes", p.primary.client.ConfigGet(ctx, "appendonly").Val()["appendonly"])
}

func TestResetKillsAnOrphanOfAnyNameButNoOtherServerOfTheDirectory(t *testing.T) {
	t.Parallel()
	host, directory := testserver.StartRedis(t).Host, t.TempDir()
	own := createEngine(t, true, inventory.Replica{Address: host + ":20002", DataDirectory: directory})
	sibling := createEngine(t, true, inventory.Replica{Address: host + ":20003", DataDirectory: directory})
	restartServer(t, sibling)
	restartServer(t, own)
	require.NoError(t, sibling.Ping(t.Context()))

	longPath := filepath.Join(directory, "redis-server-with-a-long-name")
	require.NoError(t, os.Symlink(own.serverPath, longPath))
	own.serverPath = longPath
	restartServer(t, own)
	id := own.Process.GetID()
	defer func() { _ = own.Process.Attach(id) }()
	own.Process.Forget()
	own.Reset()
	require.Error(t, own.Ping(t.Context()))
}

func TestLoggedTransactionsAreReplayedWhateverTheDefaultUserMayDo(t *testing.T) {
	t.Parallel()
	ctx, p := t.Context(), startDataPair(t, "")
	for range 20 {
		require.NoError(t, p.primary.client.Eval(ctx, "for i = 1, 1000 do redis.call('INCR', 'count') end return 1", nil).Err())
	}
	require.NoError(t, p.primary.client.ACLSetUser(ctx, "default", "-incr").Err())
	require.NoError(t, p.primary.publishConfiguration(ctx))
	p.stopFollowing()
	p.primary.Resource.Settings = map[string]string{"key-load-delay": "50"}
	restartServer(t, p.primary)
	require.Equal(t, "20000", p.primary.client.Get(ctx, "count").Val())
}

// restartAgent returns a new engine for the running server of previous, with settings in its inventory.
func restartAgent(t *testing.T, previous *Engine, settings map[string]string) *Engine {
	config := previous.Config
	config.Resource.Settings = settings
	e, err := New(config)
	require.NoError(t, err)
	t.Cleanup(e.Close)
	return e
}

func TestReplicationContinuesWhileThePasswordIsChanged(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	for _, password := range []string{"old", "new", ""} {
		settings := map[string]string{"requirepass": password}
		p.stopFollowing()
		p.standby = restartAgent(t, p.standby, settings)
		require.True(t, p.standby.ReattachStandby(t.Context()))
		p.stopFollowing = followPrimary(t, p.standby, p.primary)
		p.saveValue(password)
		p.primary = restartAgent(t, p.primary, settings)
		require.NoError(t, p.primary.ResumePrimary(t.Context(), p.primary.Process.GetID()))
		p.primary.AssumeEpoch(ownership.FirstEpoch)
		p.promoteServer(ownership.FirstEpoch)
		require.NoError(t, p.primary.publishConfiguration(t.Context()))
	}
}

func TestStandbyWithAnotherDatabaseCountIsNotReattached(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	p.stopFollowing()
	require.False(t, restartAgent(t, p.standby, map[string]string{"databases": "32"}).ReattachStandby(t.Context()))
}

// pipelineHook is called before each pipeline.
type pipelineHook func()

func (pipelineHook) DialHook(next goredis.DialHook) goredis.DialHook { return next }

func (pipelineHook) ProcessHook(next goredis.ProcessHook) goredis.ProcessHook { return next }

func (h pipelineHook) ProcessPipelineHook(next goredis.ProcessPipelineHook) goredis.ProcessPipelineHook {
	return func(ctx context.Context, commands []goredis.Cmder) error {
		h()
		return next(ctx, commands)
	}
}

func TestConcurrentChangeOfALiftedLimitIsKept(t *testing.T) {
	t.Parallel()
	ctx, e := t.Context(), startFromFile(t, testserver.StartRedis(t).Host, "maxmemory 1")
	operator := e.createClient(0)
	defer operator.Close()
	e.client.AddHook(pipelineHook(func() { operator.ConfigSet(ctx, "maxmemory", "2") }))
	require.NoError(t, e.runWithSettings(ctx, map[string]string{"maxmemory": "0"}, func(goredis.Pipeliner) {}))
	require.Equal(t, "2", operator.ConfigGet(ctx, "maxmemory").Val()["maxmemory"])
}

func TestMajorityNeedsASecondReplica(t *testing.T) {
	t.Parallel()
	progress, err := startDataPair(t, "").standby.ReadProgress(t.Context())
	require.NoError(t, err)
	require.NotZero(t, progress.Position.LSN)
	require.Zero(t, progress.MajorityLSN)
}

func TestInterruptedStartIsContinued(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	require.NoError(t, p.primary.client.ConfigSet(t.Context(), "timeout", "300").Err())
	require.NoError(t, p.primary.publishConfiguration(t.Context()))
	p.stopFollowing()
	p.primary.Reset()
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, p.primary.ensureReplica(ended), context.Canceled)
	pid := p.primary.Process.GetPID()
	require.NoError(t, p.primary.ensureReplica(t.Context()))
	require.Equal(t, pid, p.primary.Process.GetPID())
	require.Equal(t, "300", p.primary.client.ConfigGet(t.Context(), "timeout").Val()["timeout"])
}

// narrowUpstream delivers 4 KiB every 50 ms.
type narrowUpstream struct {
	localUpstream
	net.Conn
	readSize atomic.Int64
}

func (u *narrowUpstream) Dial(ctx context.Context, isCopy bool) (_ net.Conn, description engine.Description, err error) {
	u.Conn, description, err = u.localUpstream.Dial(ctx, isCopy)
	return u, description, err
}

func (u *narrowUpstream) Read(buffer []byte) (int, error) {
	time.Sleep(50 * time.Millisecond)
	size, err := u.Conn.Read(buffer[:min(len(buffer), 4<<10)])
	u.readSize.Add(int64(size))
	return size, err
}

func TestStandbyAnswersWhileASnapshotArrivesSlowly(t *testing.T) {
	t.Parallel()
	t.Run("small values", func(t *testing.T) {
		testSlowSnapshot(t, "for i = 1, 3000 do redis.call('SETRANGE', i, 1000, 'x') end return 1")
	})
	t.Run("one large value", func(t *testing.T) { testSlowSnapshot(t, "return redis.call('SETRANGE', 'key', 3000000, 'x')") })
}

func testSlowSnapshot(t *testing.T, fillScript string) {
	host := testserver.StartRedis(t).Host
	primary := startFromFile(t, host, "rdbcompression no")
	defer primary.Process.Forget()
	require.NoError(t, primary.client.Eval(t.Context(), fillScript, nil).Err())
	require.NoError(t, primary.AttachPrimary(t.Context()))
	require.NoError(t, primary.publishConfiguration(t.Context())) // which would close the stream later
	standby := createEngine(t, true, inventory.Replica{Address: host + ":20003", DataDirectory: t.TempDir()})
	upstream := &narrowUpstream{localUpstream: localUpstream{primary: primary}}
	var follower sync.WaitGroup
	t.Cleanup(follower.Wait)
	follower.Go(func() { _ = standby.Follow(t.Context(), upstream) })
	require.Eventually(t, func() bool { return upstream.readSize.Load() > 32<<10 }, testTimeout, startPollDelay)
	_, err := standby.ReadProgress(t.Context())
	require.NoError(t, err)
	require.Less(t, upstream.readSize.Load(), int64(1<<20))
}

func TestResumedPrimaryDoesNotWaitForARoutineRewrite(t *testing.T) {
	t.Parallel()
	ctx, p := t.Context(), startDataPair(t, "")
	require.NoError(t, p.primary.client.ConfigSet(ctx, "rdb-key-save-delay", "600000000").Err())
	require.NoError(t, p.primary.client.BgRewriteAOF(ctx).Err())
	require.NoError(t, p.primary.ResumePrimary(ctx, p.primary.Process.GetID()))
	p.promoteServer(ownership.FirstEpoch)
}

func TestSealedPrimarySendsNoPing(t *testing.T) {
	t.Parallel()
	ctx, p := t.Context(), startDataPair(t, "")
	require.NoError(t, p.primary.client.ConfigSet(ctx, "repl-ping-replica-period", "1").Err())
	sealed, err := p.primary.Seal(ctx)
	require.NoError(t, err)
	time.Sleep(2 * time.Second)
	progress, err := p.primary.ReadProgress(ctx)
	require.NoError(t, err)
	require.Equal(t, sealed, progress.Position)
	require.NoError(t, p.primary.publishConfiguration(ctx))
	p.promoteServer(ownership.FirstEpoch)
	require.Equal(t, "1", p.primary.client.ConfigGet(ctx, "*").Val()["repl-ping-replica-period"])
}

func TestStandbyIsPersistentAgainAfterAnInterruptedCopy(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	p.stopFollowing()
	restartServer(t, p.standby)
	require.NoError(t, p.primary.client.Eval(t.Context(), "for i = 1, 100000 do redis.call('SET', i, 1) end return 1", nil).Err())
	upstream := &narrowUpstream{localUpstream: localUpstream{primary: p.primary}}
	clock.RunUntil(t.Context(), func() bool { return upstream.readSize.Load() > 32<<10 }, func(ctx context.Context) { followRepeatedly(ctx, p.standby, upstream) })
	require.Eventually(t, func() bool {
		fields := p.standby.client.InfoMap(t.Context(), "persistence").Val()["Persistence"]
		return fields["loading"] == "0" && fields["async_loading"] == "0"
	}, testTimeout, startPollDelay)
	require.NoError(t, p.standby.enablePersistence(t.Context()))
	require.Equal(t, "1", p.standby.client.InfoMap(t.Context(), "persistence").Item("Persistence", "aof_enabled"))
}

func TestReplicaKeepsItsFilesWhenTheInventoryNamesOthers(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	p.stopFollowing()
	e := restartAgent(t, p.standby, map[string]string{"appenddirname": "other", "appendfilename": "other.aof"})
	require.EqualValues(t, ownership.FirstEpoch, restartServer(t, e).Timeline)
}

func TestRulesThatLockOutTheAgentDoNotReachTheReplicas(t *testing.T) {
	t.Parallel()
	ctx, p := t.Context(), startDataPair(t, "")
	require.NoError(t, p.primary.client.ACLSetUser(ctx, "operator", "on", ">pw", "+@all").Err())
	operator := goredis.NewClient(&goredis.Options{Addr: p.primary.Replica.Address, Username: "operator", Password: "pw"})
	defer operator.Close()
	require.NoError(t, operator.ACLSetUser(ctx, "default", "-@scripting", "-acl|setuser").Err())
	require.ErrorContains(t, p.primary.publishConfiguration(ctx), "NOPERM")
	require.NoError(t, operator.ACLSetUser(ctx, "default", "+@all").Err())
	require.NoError(t, p.primary.publishConfiguration(ctx))
	p.saveValue("second")
}

func TestOnlyTheAgentsCommandsAreAllowedAgain(t *testing.T) {
	t.Parallel()
	ctx, p := t.Context(), startDataPair(t, "")
	require.NoError(t, p.primary.client.ACLSetUser(ctx, "default", "-@scripting", "-config", "-info", "-client").Err())
	require.NoError(t, p.primary.publishConfiguration(ctx))
	p.saveValue("second")
	for _, e := range []*Engine{p.primary, p.standby} {
		require.Eventually(t, func() bool { return goredis.HasErrorPrefix(e.client.Eval(ctx, "return 1", nil).Err(), "NOPERM") }, testTimeout, startPollDelay)
	}
}

func TestFailoverEmptiesACacheThatRequiresReplicas(t *testing.T) {
	t.Parallel()
	for _, directive := range []string{"", `rename-command FLUSHALL ""`} {
		ctx, e := t.Context(), startFromFile(t, testserver.StartRedis(t).Host, directive)
		require.NoError(t, e.AttachPrimary(ctx))
		require.NoError(t, e.client.Set(ctx, "key", 1, 0).Err())
		require.NoError(t, e.client.Copy(ctx, "key", "key", 3, false).Err())
		require.NoError(t, e.client.ConfigSet(ctx, "min-replicas-to-write", "1").Err())
		require.NoError(t, e.deleteAllKeys(ctx))
		require.Empty(t, e.client.InfoMap(ctx, "keyspace").Val()["Keyspace"])
		e.Process.Forget()
	}
}

func TestPromotionWaitsForTheReplicasThatWritesRequire(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	require.NoError(t, p.primary.client.ConfigSet(t.Context(), "min-replicas-to-write", "2").Err())
	startedAt := time.Now()
	p.promoteServer(ownership.FirstEpoch)
	require.Greater(t, time.Since(startedAt), time.Second, "a replica retries once a second")
}

func TestStandbyReportsItsSavedRankWithoutALink(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	p.saveValue("second")
	linked, err := p.standby.ReadProgress(t.Context())
	require.NoError(t, err)
	require.NotZero(t, linked.SavedRank)
	p.stopFollowing()
	var unlinked engine.Progress
	require.Eventually(t, func() bool {
		unlinked, err = p.standby.ReadProgress(t.Context())
		return err == nil && !unlinked.IsSynchronized
	}, testTimeout, startPollDelay)
	require.Equal(t, linked.SavedRank, unlinked.SavedRank)
	restartServer(t, p.standby)
	restarted, err := p.standby.ReadProgress(t.Context())
	require.NoError(t, err)
	require.Equal(t, linked.SavedRank, restarted.SavedRank)
}

func TestAHungDiskEndsThePrimary(t *testing.T) {
	t.Parallel()
	e := createEngine(t, false, inventory.Replica{DataDirectory: t.TempDir()})
	// Opening a FIFO blocks until it has a reader.
	path := filepath.Join(e.Replica.DataDirectory, probeFileName)
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.ErrorContains(t, engine.CommitWatcher(e).WatchCommits(ctx, 100*time.Millisecond), "has not completed a write")
	reader, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	require.NoError(t, err)
	require.NoError(t, reader.Close())
}

func TestCacheReplicasRankByTheirConfiguration(t *testing.T) {
	t.Parallel()
	ctx, host := t.Context(), testserver.StartRedis(t).Host
	getVersion := func(e *Engine) uint64 {
		state, _ := e.GetDataState()
		return state.ConfigurationVersion
	}
	primary := createEngine(t, true, inventory.Replica{Address: host + ":20002", DataDirectory: t.TempDir()})
	require.Zero(t, getVersion(primary))
	require.NoError(t, primary.Promote(ctx, ownership.Goal{Epoch: ownership.FirstEpoch}))
	standby, stopFollowing := startStandby(t, primary, host+":20003")
	require.Eventually(t, func() bool { return getVersion(standby) > 0 }, testTimeout, startPollDelay)
	stopFollowing()
	require.NoError(t, primary.publishConfiguration(ctx))
	require.Equal(t, getVersion(standby), getVersion(primary))
	require.NoError(t, primary.client.ACLSetUser(ctx, "shop", "on", ">pw").Err())
	require.NoError(t, primary.publishConfiguration(ctx))
	require.Greater(t, getVersion(primary), getVersion(standby))
}

// damageValue changes value in the append-only files of e, and keeps its length.
func damageValue(t *testing.T, e *Engine, value string) {
	matchCount := 0
	for _, path := range listFiles(t, e, ".*.aof") {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		matchCount += strings.Count(string(content), value)
		require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(content), value, strings.ToUpper(value))), 0o600))
	}
	require.Positive(t, matchCount)
}

func TestDamageInsideAValueCountsAsEmpty(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	p.saveValue("receipt")
	p.saveValue("later")
	p.stopFollowing()
	damageValue(t, p.standby, "receipt")
	require.Zero(t, restartServer(t, p.standby))
	require.NotZero(t, restartServer(t, p.primary))
	damageValue(t, p.primary, "receipt")
	require.Zero(t, restartServer(t, p.primary), "a start must not end the coverage")
}

func TestChecksumsCoverAWriteBeforeItIsConfirmed(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	p.saveValue("receipt")
	p.stopFollowing()
	for _, e := range []*Engine{p.primary, p.standby} {
		damageValue(t, e, "receipt")
		require.Zero(t, restartServer(t, e))
	}
}

func TestDamageInABaseFileWithoutPreambleCountsAsEmpty(t *testing.T) {
	t.Parallel()
	ctx, p := t.Context(), startDataPair(t, "")
	require.NoError(t, p.primary.client.ConfigSet(ctx, "aof-use-rdb-preamble", "no").Err())
	require.NoError(t, p.primary.client.BgRewriteAOF(ctx).Err())
	require.Eventually(t, func() bool {
		return len(listFiles(t, p.primary, ".*.base.aof")) == 1 && len(listFiles(t, p.primary, incrementalPattern)) == 1
	}, testTimeout, startPollDelay)
	require.NoError(t, p.primary.EnforceSettings(ctx, false))
	p.stopFollowing()
	damageValue(t, p.primary, "first")
	require.Zero(t, restartServer(t, p.primary))
}

func TestDamageInAWriteThatTheReplicaHasNotAcknowledged(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	p.appendToStandbyFile(string(resp.EncodeCommand("SET", "key", "receipt")))
	damageValue(t, p.standby, "receipt")
	require.EqualValues(t, ownership.FirstEpoch, restartServer(t, p.standby).Timeline)
	require.Equal(t, "first", p.standby.client.Get(t.Context(), "key").Val())
}

// crashServer ends the server of e without the engine's knowledge.
func crashServer(t *testing.T, e *Engine) {
	require.NoError(t, syscall.Kill(e.Process.GetPID(), syscall.SIGKILL))
	require.Eventually(t, func() bool { return e.Process.GetPID() == 0 }, testTimeout, startPollDelay)
}

func TestUncoveredWritesLoadOnlyWithoutABindingChecksum(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		prepare  func(p *dataPair)
		expected string
	}{
		"file from a rewrite": {func(p *dataPair) {
			previous := listFiles(p.T, p.primary, incrementalPattern)[0]
			require.NoError(p, p.primary.client.BgRewriteAOF(p.Context()).Err())
			require.Eventually(p, func() bool { return !files.IsPresent(previous) }, testTimeout, startPollDelay)
		}, "first"},
		"checksum of cc449ca": {func(p *dataPair) {
			path := listFiles(p.T, p.primary, incrementalPattern)[0]
			checksum, err := readChecksum(path)
			require.NoError(p, err)
			require.NoError(p, os.WriteFile(path+checksumSuffix, fmt.Appendf(nil, "size=%d crc32=%x\n", checksum.size, checksum.value), 0o600))
		}, "direct"},
		"adoption": {func(p *dataPair) {
			require.NoError(p, p.primary.beginMarkers(p.Context(), adoptionEpoch))
			p.writeMarker()
		}, "direct"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startDataPair(t, "")
			test.prepare(p)
			p.stopFollowing()
			require.NoError(t, p.primary.client.Set(t.Context(), "key", "direct", 0).Err())
			crashServer(t, p.primary)
			require.NotZero(t, restartServer(t, p.primary))
			require.Equal(t, test.expected, p.primary.client.Get(t.Context(), "key").Val())
		})
	}
}

func TestRestartedStandbyOutranksItsRestartedPrimary(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	p.stopFollowing()
	p.standby.Agent.Name = "standby"
	require.Positive(t, restartServer(t, p.standby).Compare(restartServer(t, p.primary)))
}
