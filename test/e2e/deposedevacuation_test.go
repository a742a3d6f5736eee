package e2e

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

func TestAnEvacuationEndsOnceAFailoverHasDeposedItsPrimary(t *testing.T) {
	t.Parallel()
	l := startLabWithTable(t)
	primary := l.WaitForPrimary(t, database)
	direct := labtest.ConnectPostgres(t, primary.DirectURL)
	// The evacuation waits for its checkpoint until both WAL receivers have been suspended, and then for a marker that no standby receives.
	checkpointerPID := queryValue[int](t, direct, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'")
	require.NoError(t, syscall.Kill(checkpointerPID, syscall.SIGSTOP))
	defer func() { _ = syscall.Kill(checkpointerPID, syscall.SIGCONT) }()
	startedAt := queryValue[time.Time](t, direct, "SELECT now()")
	results := make(chan labtest.Result, 1)
	go func() { results <- l.RunCommand(t, "evacuate", primary.Agent) }()
	labtest.WaitUntil(t, func() error {
		return direct.QueryRow(t.Context(), "SELECT FROM pg_stat_activity WHERE wait_event LIKE 'Checkpoint%' AND backend_start > $1", startedAt).Scan()
	})
	var receiverPIDs []int
	for _, server := range listServers(t, l, lab.North) {
		if !server.Primary {
			pid := queryValue[int](t, labtest.ConnectPostgres(t, server.DirectURL), "SELECT pid FROM pg_stat_wal_receiver")
			require.NoError(t, syscall.Kill(pid, syscall.SIGSTOP))
			receiverPIDs = append(receiverPIDs, pid)
		}
	}
	resumedAt := queryValue[time.Time](t, direct, "SELECT now()")
	require.NoError(t, syscall.Kill(checkpointerPID, syscall.SIGCONT))
	// A slow host may depose the primary first, which ends this wait with an error.
	labtest.WaitUntil(t, func() error {
		const markerQuery = `SELECT FROM pg_stat_activity WHERE query LIKE '%''marker''%' AND state = 'idle' AND query_start > $1`
		if err := direct.QueryRow(t.Context(), markerQuery, resumedAt).Scan(); errors.Is(err, pgx.ErrNoRows) && len(results) == 0 {
			return err
		}
		return nil
	})
	runLabCommand(t, l, "kill", primary.Name)
	for _, pid := range receiverPIDs {
		_ = syscall.Kill(pid, syscall.SIGCONT)
	}
	labtest.WaitUntil(t, func() error {
		if len(results) == 0 {
			return errors.New("the evacuation has not ended")
		}
		return nil
	})
	t.Log((<-results).Stdout)
	l.RequireHealthy(t)
}
