package e2e

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/knownbug"
	"siteshift.example/siteshift/test/labtest"
)

func TestADeposedPrimaryIsKilledWhileItsAgentIsPausedOrDead(t *testing.T) {
	t.Parallel()
	l := startLabWithTable(t)
	url := l.GetURL(database, lab.North)
	for _, fault := range []struct{ begin, end string }{{"pause", "resume"}, {"kill", "start"}} {
		oldPrimary := l.WaitForPrimary(t, database)
		reader, writer := labtest.ConnectPostgres(t, oldPrimary.DirectURL), labtest.ConnectPostgres(t, oldPrimary.DirectURL)
		// An election needs both peers, so the primary is not deposed before this one is resumed.
		var peer string
		for _, server := range listServers(t, l, lab.North) {
			if server.Name != oldPrimary.Name {
				peer = server.Agent
			}
		}
		runLabCommand(t, l, "pause", peer)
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
			if reader.Ping(t.Context()) == nil {
				return errors.New("the deposed primary still answers")
			}
			return nil
		})
		runLabCommand(t, l, fault.end, oldPrimary.Agent)
		l.RequireHealthy(t)
		waitForStatement(t, url, "SELECT")
		require.NotEqual(t, oldPrimary.PID, l.WaitForPrimary(t, database).PID)
		knownbug.Expect(t, "W20", commitErr == nil, "a direct client's cancelled commit is confirmed although no standby has it")
		executeSQL(t, labtest.ConnectPostgres(t, url), "DELETE FROM entries")
	}
}
