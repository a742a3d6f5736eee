package access

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/agent/postgres/serverconfig"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
)

const openRules = "local all all trust\nhost all all all trust\n"

type ruleFixture struct {
	*testing.T
	control *Control
	path    string
}

func (f ruleFixture) writeRules(content string) {
	require.NoError(f, os.WriteFile(f.path, []byte(content), 0o644))
	require.NoError(f, os.Chmod(f.path, 0o644))
}

func (f ruleFixture) readRules() string {
	content, err := files.ReadIfPresent(f.path)
	require.NoError(f, err)
	return content
}

func (f ruleFixture) closeAccess() {
	f.control.refreshRules(f.Context(), ruleVersion{})
	_, err := f.control.UpdateRules(f.Context(), true)
	require.NoError(f, err)
}

func (f ruleFixture) readMethod() string {
	policy, err := f.control.ReadPolicy(f.Context(), "alice", "postgres")
	require.NoError(f, err)
	return policy.FindRule(f.Context(), netip.MustParseAddr("127.0.0.2"), false).Method
}

func (f ruleFixture) reloadServer() {
	var startedAt time.Time
	require.NoError(f, f.control.Pool.QueryRow(f.Context(), "SELECT now() FROM pg_reload_conf()").Scan(&startedAt))
	require.Eventually(f, func() (hasReloaded bool) {
		return f.control.Pool.QueryRow(f.Context(), "SELECT pg_conf_load_time() > $1", startedAt).Scan(&hasReloaded) == nil && hasReloaded
	}, time.Minute, time.Millisecond)
	// The postmaster signals its children first, and accepts no connection until it has read every file.
	probe, err := pgx.ConnectConfig(f.Context(), f.control.Pool.Config().ConnConfig)
	require.NoError(f, err)
	require.NoError(f, probe.Close(f.Context()))
}

func TestEditsOfTheRuleFile(t *testing.T) {
	server := testserver.StartPostgres(t)
	pool, err := pgxpool.New(t.Context(), server.SocketURL)
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	runCase := func(name string, run func(f ruleFixture)) {
		t.Run(name, func(t *testing.T) {
			config := engine.Config{Management: new(engine.ManagementFile), Replica: inventory.Replica{Address: server.Address}}
			local := &instance.Instance{Config: config, DataDirectory: filepath.Join(server.Directory, "data"), Pool: pool}
			f := ruleFixture{t, &Control{Instance: local, Configuration: &serverconfig.Configuration{Instance: local}}, filepath.Join(local.DataDirectory, "pg_hba.conf")}
			f.writeRules(openRules)
			require.Equal(t, "trust", f.readMethod())
			run(f)
		})
	}

	runCase("an error keeps rules that no login has used", func(f ruleFixture) {
		f.writeRules("host all alice all reject\n" + openRules)
		f.closeAccess()
		f.writeRules("mistake\n" + f.readRules())
		require.Equal(f, "reject", f.readMethod())
	})

	runCase("an error revives no rule after a version that only the server has read", func(f ruleFixture) {
		f.closeAccess()
		f.writeRules("# edited\n" + openRules)
		f.writeRules("mistake\n" + openRules)
		f.reloadServer()
		f.closeAccess()
		require.Equal(f, "trust", f.readMethod(), "the reload has followed both edits")

		f.writeRules("host all alice all reject\n" + openRules)
		f.reloadServer()
		f.writeRules("mistake\n" + openRules)
		f.reloadServer()
		_, err := f.control.ReadPolicy(f.Context(), "alice", "postgres")
		require.ErrorContains(f, err, "error in line 1")
		f.writeRules(openRules)
		require.Equal(f, "trust", f.readMethod())
	})

	runCase("a version of an included file that only the server has read", func(f ruleFixture) {
		included := filepath.Join(filepath.Dir(f.path), "rejected")
		require.NoError(f, os.WriteFile(included, []byte("bob"), 0o644))
		f.writeRules("host all @rejected all reject\n" + openRules)
		f.closeAccess()
		require.NoError(f, os.WriteFile(included, []byte("alice"), 0o644))
		f.reloadServer()
		require.NoError(f, os.Remove(included))
		_, err := f.control.ReadPolicy(f.Context(), "alice", "postgres")
		require.ErrorContains(f, err, "error in line 1")
	})

	runCase("each version of an included file is read without a login", func(f ruleFixture) {
		included := filepath.Join(f.TempDir(), "rejected")
		require.NoError(f, errors.Join(os.Chmod(filepath.Join(included, "../.."), 0o755), os.WriteFile(included, []byte("bob"), 0o644)))
		f.writeRules(`host all @"` + included + "\" all reject\n" + openRules)
		f.control.Process = engine.NewProcess(server.GetDataDirectory(), os.DevNull, func() {})
		id, err := f.control.Process.Identify(server.PID)
		require.NoError(f, errors.Join(err, f.control.Process.Attach(id)))
		var readCount atomic.Int64
		f.control.getReader().PrepareFiles = func() { readCount.Add(1) }
		ctx, cancel := context.WithCancel(f.Context())
		var watcher sync.WaitGroup
		defer watcher.Wait()
		defer cancel()
		watcher.Go(func() { f.control.WatchRules(ctx) })
		// The start of a read shows that the previous one has ended.
		for range 3 {
			previousCount := readCount.Load()
			require.NoError(f, errors.Join(os.WriteFile(included+".new", []byte("alice"), 0o644), os.Rename(included+".new", included)))
			require.Eventually(f, func() bool { return readCount.Load() > previousCount && pool.Stat().AcquiredConns() == 0 }, time.Minute, 20*time.Millisecond)
		}
		require.NoError(f, os.Remove(included))
		require.Equal(f, "reject", f.readMethod())
	})

	runCase("a file without entries is neither edited nor applied", func(f ruleFixture) {
		for _, content := range []string{"", "# generated\n\n"} {
			f.writeRules(content)
			f.closeAccess()
			require.Equal(f, content, f.readRules())
			require.Equal(f, "trust", f.readMethod())
		}
		require.NoError(f, os.Remove(f.path))
		f.closeAccess()
		require.NoFileExists(f, f.path)
		require.Equal(f, "trust", f.readMethod())
	})

	runCase("a slow writer loses no output", func(f ruleFixture) {
		f.control.peerLogins.rules = "local all alice peer" + peerRuleSuffix
		writer, err := os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(f, err)
		ctx, cancel := context.WithTimeout(f.Context(), 100*time.Millisecond)
		defer cancel()
		_, err = f.control.UpdateRules(ctx, true)
		require.Error(f, err)
		_, err = writer.WriteString("# end\n")
		require.NoError(f, err)
		require.NoError(f, writer.Close())
		f.closeAccess()
		require.Contains(f, f.readRules(), peerRuleSuffix+openRules+"# end\n")
	})

	runCase("the rule of a running peer login stays", func(f ruleFixture) {
		f.control.peerLogins.roles = []string{"alice"}
		require.NoError(f, f.control.writePeerRulesLocked(f.Context()))
		f.closeAccess()
		require.Contains(f, f.readRules(), `local all "alice" peer`)
	})
}

func TestAWriterThatArrivesDuringAReplacementLosesNoOutput(t *testing.T) {
	path, written := filepath.Join(t.TempDir(), "pg_hba.conf"), make(chan error, 1)
	for name, startWriter := range map[string]func(){
		"in place": func() {
			// This breaks the lease, and the descriptor keeps the file that the writer has looked up.
			_, err := os.OpenFile(path, os.O_WRONLY|unix.O_NONBLOCK, 0)
			require.ErrorIs(t, err, unix.EWOULDBLOCK)
			found, err := os.Open(path)
			require.NoError(t, err)
			go func() {
				defer found.Close()
				written <- os.WriteFile(fmt.Sprint("/proc/self/fd/", found.Fd()), []byte("operator"), 0o600)
			}()
		},
		"by a rename": func() { written <- durable.WriteFile(path, []byte("operator")) },
	} {
		require.NoError(t, os.WriteFile(path, []byte("old"), 0o600))
		isReplaced, err := tryReplaceFile(path, "old", "agent", func(first, second string) error {
			startWriter()
			return exchangeFiles(first, second)
		})
		require.NoError(t, errors.Join(err, <-written))
		require.False(t, isReplaced, name)
		require.Equal(t, "operator", ruleFixture{T: t, path: path}.readRules(), name)
	}
}

func TestAWriterThatNoLeaseShows(t *testing.T) {
	f := ruleFixture{T: t, path: filepath.Join(t.TempDir(), "pg_hba.conf")}
	f.writeRules("old")
	// The writer has looked the name up, but has not opened the file for writing yet.
	found, err := os.Open(f.path)
	require.NoError(t, err)
	defer found.Close()
	_, err = editRuleFile(t.Context(), f.path, func(string) string { return "agent" })
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(fmt.Sprint("/proc/self/fd/", found.Fd()), []byte("operator"), 0o600))
	isRestored, err := restoreLateWrites(f.path, time.Now())
	require.NoError(t, err)
	require.True(t, isRestored)
	require.Equal(t, "operator", f.readRules())

	_, err = editRuleFile(t.Context(), f.path, func(string) string { return "agent" })
	require.NoError(t, err)
	isRestored, err = restoreLateWrites(f.path, time.Now().Add(2*replacedFileLifetime))
	require.NoError(t, err)
	require.False(t, isRestored)
	entries, err := os.ReadDir(filepath.Dir(f.path))
	require.NoError(t, err)
	require.Len(t, entries, 1, "an unchanged file expires")
}
