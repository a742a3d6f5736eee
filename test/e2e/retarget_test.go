package e2e

import (
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

func TestARollbackPromotesAnotherReplicaIfItsTargetDoesNotAnswer(t *testing.T) {
	t.Parallel()
	l := startLabWithTable(t)
	client := labtest.ConnectPostgres(t, l.GetURL(database, lab.North))
	executeSQL(t, client, "SET work_mem = '7MB'")
	l.MustRunCommand(t, "batch", "advance", "orders", "--to", "100", "--skip-analysis")
	l.RequireHealthy(t)
	var target lab.Process
	labtest.WaitUntil(t, func() error {
		for _, target = range listServers(t, l, lab.North) {
			if queryValue[int](t, labtest.ConnectPostgres(t, target.DirectURL), "SELECT count(*) FROM pg_stat_replication") == 2 {
				return nil
			}
		}
		return errors.New("no server of north has two standbys")
	})
	// Its WAL receiver and its agent go on, so nothing else replaces it.
	require.NoError(t, syscall.Kill(target.PID, syscall.SIGSTOP))
	defer func() { require.NoError(t, syscall.Kill(target.PID, syscall.SIGCONT)) }()

	l.RunCommand(t, "batch", "rollback", "orders") // It goes on after its timeout.
	labtest.WaitUntil(t, func() error {
		if primary := l.WaitForPrimary(t, database); primary.Site != lab.North || primary.PID == target.PID {
			return errors.New("the primary is " + primary.Name)
		}
		return nil
	})
	require.Equal(t, "7MB", queryValue[string](t, client, "SHOW work_mem"))
}
