package redis

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/internal/ownership"
)

const testTimeout = time.Minute

// startFromFile returns the engine of a cache whose server was started by hand, with included in an included file.
func startFromFile(t *testing.T, host, included string, arguments ...string) *Engine {
	directory := t.TempDir()
	path := filepath.Join(directory, "redis.conf")
	content := fmt.Sprintf("# it's a comment\r\nbind %s\r\nport 20002\r\ndir %s\r\nprotected-mode no\r\nINCLUDE extra-*.conf\r\n", host, directory)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "extra-1.conf"), []byte(included), 0o600))
	serverPath, err := toolchain.FindRedis()
	require.NoError(t, err)
	server := exec.CommandContext(t.Context(), serverPath, append([]string{path}, arguments...)...)
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	e := createEngine(t, true, inventory.Replica{Address: host + ":20002", DataDirectory: directory, ConfigFile: path})
	require.NoError(t, e.discoverConfiguration(path))
	require.Eventually(t, func() bool { return e.Ping(t.Context()) == nil }, testTimeout, startPollDelay)
	return e
}

func TestReplicaHasTheWholeConfigurationOfItsPrimary(t *testing.T) {
	t.Parallel()
	ctx, host := t.Context(), testserver.StartRedis(t).Host
	primary := startFromFile(t, host, `rename-command FLUSHALL ""
		rename-command CONFIG "the config"
		rename-command INFO i
		rename-command CLIENT c
		rename-command REPLICAOF r
		rename-command FUNCTION f
		databases 32
		timeout 300
		enable-debug-command yes
		user worker on >secret ~job:* +get (~log:* +set)
		user former on nopass`)
	defer primary.Process.Forget()
	require.Empty(t, primary.Inspect(ctx, nil).Problems)
	require.NoError(t, primary.AttachPrimary(ctx))
	require.NoError(t, primary.client.Eval(ctx, "redis.call('SELECT', 31) return redis.call('SET', 'key', 1)", nil).Err())
	standby, stop := startStandby(t, primary, host+":20003")
	requireEqualServers := func() {
		t.Helper()
		expected, err := primary.readConfiguration(ctx)
		require.NoError(t, err)
		actual, err := standby.readConfiguration(ctx)
		require.NoError(t, err)
		require.Equal(t, expected.Settings, actual.Settings)
		require.ElementsMatch(t, primary.client.ACLUsers(ctx).Val(), standby.client.ACLUsers(ctx).Val())
		require.Equal(t, "OK", standby.client.ACLDryRun(ctx, "worker", "SET", "log:1", 1).Val())
		require.NotEqual(t, "OK", standby.client.ACLDryRun(ctx, "worker", "SET", "job:1", 1).Val())
		require.Equal(t, []any{nil, nil}, standby.client.Do(ctx, "COMMAND", "INFO", "FLUSHALL", "CONFIG").Val())
	}
	waitForWrite := func() {
		expected := fmt.Sprint(primary.client.Incr(ctx, "count").Val())
		require.Eventually(t, func() bool { return standby.client.Get(ctx, "count").Val() == expected }, testTimeout, startPollDelay)
	}
	waitForWrite()
	requireEqualServers()

	require.NoError(t, primary.client.ConfigSet(ctx, "maxmemory-policy", "allkeys-lfu").Err())
	require.NoError(t, primary.client.ACLDelUser(ctx, "former").Err())
	require.NoError(t, primary.Preflight(ctx))
	require.Eventually(t, func() bool { return len(standby.carried.get().Users) == 2 }, testTimeout, startPollDelay)
	requireEqualServers()

	stop()
	require.NoError(t, standby.Promote(ctx, ownership.Goal{Epoch: ownership.FirstEpoch + 1}))
	progress, err := standby.ReadProgress(ctx)
	require.NoError(t, err)
	require.Zero(t, progress.KeyCount, "a failover empties a cache without FLUSHALL too")

	standby.Reset()
	_, err = standby.Freeze(ctx)
	require.NoError(t, err)
	requireEqualServers()
}

func TestInspectionNamesCommandsThatAreDisabledOrRenamedElsewhere(t *testing.T) {
	t.Parallel()
	e := startFromFile(t, testserver.StartRedis(t).Host, `rename-command FUNCTION ""`, "--rename-command", "TTL", "LIFE", "--rename-command", "KEYS", "")
	problems := fmt.Sprint(e.Inspect(t.Context(), nil).Problems)
	require.Contains(t, problems, "the agent needs FUNCTION")
	require.Contains(t, problems, "the current name of keys")
	require.Contains(t, problems, "the current name of ttl")
}

func TestReplicaLoadsTheModulesOfItsPrimary(t *testing.T) {
	t.Parallel()
	compiler, err := exec.LookPath("cc")
	if err != nil {
		t.Skip(err)
	}
	path := filepath.Join(t.TempDir(), "empty.so")
	build := exec.Command(compiler, "-shared", "-fPIC", "-xc", "-o", path, "-")
	// The first field of a module's context is the function that resolves the API.
	build.Stdin = strings.NewReader(`int RedisModule_OnLoad(int (**context)(const char *, void *)) {
		void (*set_attributes)(void *, const char *, int, int);
		(*context)("RedisModule_SetModuleAttribs", &set_attributes);
		set_attributes(context, "empty", 1, 1);
		return 0;
	}`)
	require.NoError(t, build.Run())
	ctx, host := t.Context(), testserver.StartRedis(t).Host
	primary := startFromFile(t, host, "loadmodule "+path+` first "second argument"`)
	defer primary.Process.Forget()
	require.Equal(t, []string{path}, primary.Inspect(ctx, nil).RequiredFiles)
	require.NoError(t, primary.AttachPrimary(ctx))
	standby, _ := startStandby(t, primary, host+":20003")
	require.Eventually(t, func() bool {
		return strings.Contains(fmt.Sprintf("%q", standby.client.Do(ctx, "MODULE", "LIST").Val()), `["first" "second argument"]`)
	}, testTimeout, startPollDelay)
}
