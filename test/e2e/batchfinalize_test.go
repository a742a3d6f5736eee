package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/load"
	"siteshift.example/siteshift/test/labtest"
)

func TestOneBatchIsFinalizedAndTheOthersStayReversible(t *testing.T) {
	t.Parallel()
	l := labtest.StartLab(t, lab.Options{})
	batch := findBatch(t, l, "checkout")
	require.Contains(t, l.RunCommand(t, "batch", "finalize", batch.Name, "--yes").RequireExitCode(t, exitDeclined).Stderr, "is at weight 0")
	l.MustRunCommand(t, "migrate", "--skip-analysis")
	status := waitForStatus(t, l, func(status api.Status) bool {
		return !slices.ContainsFunc(status.Batches, func(batch api.BatchStatus) bool { return !batch.IsReversible })
	})
	index := slices.IndexFunc(status.Batches, func(other api.BatchStatus) bool { return other.Name == batch.Name })
	resources := status.Batches[index].Resources
	require.Contains(t, resources, database)
	connection := labtest.ConnectPostgres(t, l.GetURL(database, lab.North))
	executeSQL(t, connection, createTableSQL)

	require.Contains(t, l.RunCommand(t, "batch", "finalize", batch.Name).RequireExitCode(t, exitDeclined).Stderr, "not confirmed")
	finalize := l.BuildCommand(t.Context(), "batch", "finalize", batch.Name)
	finalize.Stdin = strings.NewReader(batch.Name + "\r\n")
	output, err := finalize.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, l.RunCommand(t, "batch", "rollback", batch.Name).RequireExitCode(t, exitDeclined).Stderr, "is finalized")
	executeSQL(t, connection, insertSQL, 1)

	t.Log("north stops the servers of that batch and no others, and nothing counts as a problem")
	labtest.WaitUntil(t, func() error {
		for _, process := range l.MustGetStatus(t).Processes {
			if isClosed := process.Site == lab.North && slices.Contains(resources, process.Resource); process.Resource != "" && isClosed != (process.PID == 0) {
				return fmt.Errorf("%s has the PID %d", process.Name, process.PID)
			}
		}
		return nil
	})
	require.NoError(t, l.KillProcess(t.Context(), "north-checkout"))
	status = waitForStatus(t, l, func(status api.Status) bool { return len(status.Problems) == 0 })
	require.False(t, status.IsFinalized)
	require.Equal(t, api.BatchFinalized, status.Batches[index].State)
	require.Contains(t, l.MustRunCommand(t, "verify", database).Stdout, "with 2 standbys")

	t.Log("the batch fails over at ridge, and the others return to north")
	require.NoError(t, l.KillProcess(t.Context(), l.WaitForPrimary(t, database).Name))
	waitForStatus(t, l, func(status api.Status) bool { return len(status.Problems) == 0 })
	for _, other := range slices.Delete(status.Batches, index, index+1) {
		l.MustRunCommand(t, "batch", "rollback", other.Name)
	}
	require.NoError(t, load.SendBurst(t.Context(), l.MustGetStatus(t).Ingress[lab.North], 50))
	require.Equal(t, []int{1}, listEntries(t, labtest.ConnectPostgres(t, l.GetURL(database, lab.North))))
}
