package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/fence"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/knownbug"
	"siteshift.example/siteshift/test/labtest"
)

func TestADeposedPrimaryIsStoppedWhileItsAgentIsPausedOrDead(t *testing.T) {
	t.Parallel()
	l := startLabWithTable(t)
	url := l.GetURL(database, lab.North)
	// An election needs both peers, so the primary is not deposed before this one is resumed.
	pausePeer := func(primary lab.Process) (agent string) {
		for _, server := range listServers(t, l, lab.North) {
			if server.Name != primary.Name {
				agent = server.Agent
			}
		}
		runLabCommand(t, l, "pause", agent)
		return agent
	}
	for _, fault := range []struct{ begin, end string }{{"pause", "resume"}, {"kill", "start"}} {
		oldPrimary := l.WaitForPrimary(t, database)
		reader, writer := labtest.ConnectPostgres(t, oldPrimary.DirectURL), labtest.ConnectPostgres(t, oldPrimary.DirectURL)
		peer := pausePeer(oldPrimary)
		runLabCommand(t, l, fault.begin, oldPrimary.Agent)
		commitResult := make(chan error, 1)
		go func() {
			_, err := writer.Exec(t.Context(), insertSQL, 1)
			commitResult <- err
		}()
		waitForStatement(t, oldPrimary.DirectURL, "SELECT 1 / count(pg_cancel_backend(pid)) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query LIKE 'INSERT%'")
		commitErr := <-commitResult
		runLabCommand(t, l, "resume", peer)
		labtest.WaitUntil(t, func() error {
			if fault.begin == "pause" && !engine.ReadActivity(int(reader.PgConn().PID())).IsStopped || fault.begin == "kill" && reader.Ping(t.Context()) == nil {
				return errors.New("the deposed primary still answers")
			}
			return nil
		})
		runLabCommand(t, l, fault.end, oldPrimary.Agent)
		require.Error(t, reader.Ping(t.Context()), "the deposed primary answers again")
		l.RequireHealthy(t)
		waitForStatement(t, url, "SELECT")
		require.NotEqual(t, oldPrimary.PID, l.WaitForPrimary(t, database).PID)
		if fault.begin == "pause" {
			log, err := os.ReadFile(oldPrimary.Log)
			require.NoError(t, err)
			require.NotContains(t, string(log), database+` error="the server exited`, "a crash would cost the replica its vote")
		}
		knownbug.Expect(t, "W20", commitErr == nil, "a direct client's cancelled commit is confirmed although no standby has it")
		executeSQL(t, labtest.ConnectPostgres(t, url), "DELETE FROM entries")
	}

	t.Log("a suspended watchdog stands for one that is late, or cut off from the site store")
	oldPrimary := l.WaitForPrimary(t, database)
	reader := labtest.ConnectPostgres(t, oldPrimary.DirectURL)
	agentPID, peer := l.GetProcess(t, oldPrimary.Agent).PID, pausePeer(oldPrimary)
	runLabCommand(t, l, "pause", oldPrimary.Agent)
	defer runLabCommand(t, l, "resume", oldPrimary.Agent)
	labtest.WaitUntil(t, func() error {
		children, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", agentPID))
		for _, path := range children {
			pids, _ := os.ReadFile(path)
			for field := range strings.FieldsSeq(string(pids)) {
				if pid, _ := strconv.Atoi(field); strings.Contains(engine.ReadCommandLine(pid), "serve "+fence.CommandName) {
					return syscall.Kill(pid, syscall.SIGSTOP)
				}
			}
		}
		return errors.New("the agent has no watchdog")
	})
	runLabCommand(t, l, "resume", peer)
	waitForStatement(t, url, "INSERT INTO entries VALUES (1)")
	var rowCount int
	err := reader.QueryRow(t.Context(), "SELECT count(*) FROM entries").Scan(&rowCount)
	knownbug.Expect(t, "W20", err == nil && rowCount == 0, "the deposed primary answers without a saved row")
}
