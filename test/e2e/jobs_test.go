package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/linkemulator"
	"siteshift.example/siteshift/internal/rollout"
	"siteshift.example/siteshift/test/labtest"
)

var moveOrders = []string{"batch", "advance", "orders", "--to", "100", "--skip-analysis", "--json"}

// createSharedFile returns the path of an empty file that the lab's account can append to.
func createSharedFile(t *testing.T) string {
	file, err := os.CreateTemp("", "siteshift-log-")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.Remove(file.Name()) })
	require.NoError(t, file.Chmod(0o666))
	require.NoError(t, file.Close())
	return file.Name()
}

func readLines(t *testing.T, path string) []string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return strings.FieldsFunc(string(content), func(character rune) bool { return character == '\n' })
}

// waitForLine waits until path gains a line that starts with prefix, and returns that line.
func waitForLine(t *testing.T, path, prefix string) (line string) {
	t.Helper()
	skippedCount := len(readLines(t, path))
	labtest.WaitUntil(t, func() error {
		for _, line = range readLines(t, path)[skippedCount:] {
			if strings.HasPrefix(line, prefix) {
				return nil
			}
		}
		return fmt.Errorf("no new line starts with %q; the last is %q", prefix, line)
	})
	return line
}

func TestJobRunsAtOneSiteThroughACutoverAndACutLink(t *testing.T) {
	t.Parallel()
	var inv *inventory.Inventory
	l := startLabWithInventory(t, func(edited *inventory.Inventory) {
		inv, edited.Jobs = edited, []inventory.Job{{Name: "billing", Follows: database}}
	})
	buildArguments := func(site domain.Site, arguments ...string) []string {
		proxy, _ := inv.FindProxy(string(site) + "-proxy-2")
		return append([]string{"job", "run", "billing", "--proxy", proxy.EgressAddress}, arguments...)
	}
	runCronJob := func(site domain.Site) labtest.Result {
		psql := filepath.Join(inv.Agents[0].PostgresBinDirectory, "psql")
		return l.RunCommand(t,
			buildArguments(site, "--", "sh", "-c", `"$0" "$1" -c "INSERT INTO entries VALUES ($SITESHIFT_EPOCH)"`, psql, l.GetURL(database, site))...)
	}
	// The consumer ignores SIGTERM and works in a child process, so only killing its group stops it.
	log := createSharedFile(t)
	const consumer = `trap '' TERM; while echo "$SITESHIFT_SITE $SITESHIFT_EPOCH" >> "$0"; do sleep 0.05; done & wait`
	for _, site := range []domain.Site{lab.North, lab.Ridge} {
		wrapper := l.BuildCommand(t.Context(), buildArguments(site, "--wait", "--", "sh", "-c", consumer, log)...)
		require.NoError(t, wrapper.Start())
		t.Cleanup(func() { _ = wrapper.Wait() })
	}
	waitForLine(t, log, "north 1")
	runCronJob(lab.North).RequireExitCode(t, exitDone)
	runCronJob(lab.Ridge).RequireExitCode(t, exitDeclined)
	l.RunCommand(t, buildArguments(lab.North, "--", "sh", "-c", "exit 17")...).RequireExitCode(t, 17)

	l.MustRunCommand(t, moveOrders...)
	waitForLine(t, log, "ridge 2")
	require.NoError(t, l.CutLink(t.Context(), linkemulator.Selector{}))
	l.RunCommand(t, "batch", "rollback", "orders").RequireExitCode(t, exitIncomplete)
	// The job outlasts the lease that it had at the cut.
	for deadline := time.Now().Add(2 * inv.Jobs[0].GetLease()); time.Now().Before(deadline); {
		waitForLine(t, log, "ridge 2")
	}
	runCronJob(lab.North).RequireExitCode(t, exitDeclined)
	runCronJob(lab.Ridge).RequireExitCode(t, exitDone)

	// With its proxy paused, the consumer at ridge never hears of the revocation.
	require.NoError(t, l.PauseProcess(t.Context(), "ridge-proxy-2"))
	require.NoError(t, l.HealLink(t.Context()))
	waitForLine(t, log, "north 3")
	waitForLine(t, log, "north 3")
	require.Equal(t, []string{"north 1", "ridge 2", "north 3"}, slices.Compact(readLines(t, log)))
	require.Equal(t, []int{1, 2}, listEntries(t, labtest.ConnectPostgres(t, l.GetURL(database, lab.North))))
}

func TestHooksSurviveALeaderCrashAndDoNotDelayARollback(t *testing.T) {
	t.Parallel()
	log, calls := createSharedFile(t), make(chan rollout.HookCall, 10)
	webhook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var call rollout.HookCall
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&call))
		calls <- call
	}))
	defer webhook.Close()
	// The first call of drain hangs, and so does its undo. The control node is the parent of its supervisor.
	const script = `echo "$SITESHIFT_UNDO $SITESHIFT_IDEMPOTENCY_KEY $(cut -d " " -f 4 /proc/$PPID/stat) $$" >> "$0"; test "$(wc -l < "$0")" = 2 || exec sleep 600`
	drain := inventory.Action{Command: []string{"sh", "-c", script, log}}
	l := startLabWithInventory(t, func(inv *inventory.Inventory) {
		inv.Hooks = []inventory.Hook{
			{Name: "notify", Stage: "after_100", Run: inventory.Action{URL: webhook.URL}, Undo: &inventory.Action{URL: webhook.URL}},
			{Name: "drain", Stage: "before_100", Member: database, Run: drain, Undo: &drain, Timeout: 5 * time.Second},
		}
	})
	results := make(chan labtest.Result)
	go func() { results <- l.RunCommand(t, moveOrders...) }()
	var key string
	var leaderID, hookID int
	_, err := fmt.Sscanf(waitForLine(t, log, "false"), "false %s %d %d", &key, &leaderID, &hookID)
	require.NoError(t, err)
	processes := l.MustGetStatus(t).Processes
	require.NoError(t, l.KillProcess(t.Context(), processes[slices.IndexFunc(processes, func(process lab.Process) bool { return process.PID == leaderID })].Name))
	(<-results).RequireExitCode(t, exitDone)
	require.Contains(t, readLines(t, log)[1], "false "+key+" ")
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", hookID))
	require.True(t, syscall.Kill(hookID, 0) != nil || strings.Contains(string(stat), ") Z "), "the hook outlived its leader")
	require.Equal(t, rollout.HookCall{Hook: "notify", Batch: "orders", Stage: "after_100", Weight: 100, Sequence: 3, IdempotencyKey: "notify-1-3"}, <-calls)

	var result api.CommandResult
	startedAt := time.Now()
	l.MustRunCommand(t, "batch", "rollback", "orders", "--json").DecodeJSON(t, &result)
	require.Less(t, time.Since(startedAt), 30*time.Second)
	require.Contains(t, fmt.Sprint(result.Warnings), "the undo of hook drain failed and is being retried: no result within the timeout of 5s")
	require.True(t, (<-calls).IsUndo)
	connectToPrimary(t, l, lab.North)
}
