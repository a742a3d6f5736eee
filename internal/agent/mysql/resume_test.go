package mysql

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/toolchain"
)

func TestARestartedAgentKeepsItsServerAndConfirmsNoUnsavedCommit(t *testing.T) {
	first, second := startPair(t)
	primaryID, standbyPID := first.Process.GetID(), second.Process.GetPID()
	private := first.connectTo(first.GetServerAddress(), toolchain.MySQLSuperuser)
	startUnsavedInsert(first, second)
	first, second = first.restartAgent(), second.restartAgent()
	require.False(t, first.ReattachStandby(first.getContext()))
	require.True(t, second.ReattachStandby(second.getContext()))

	// The log has the row 2 already. The row 3 is only in the binary log, and an administrator makes both visible.
	go func() { _, _ = private.ExecContext(t.Context(), "INSERT INTO items (id) VALUES (3)") }()
	require.NoError(t, first.server.Load().runStatements(t.Context(), "SET GLOBAL rpl_semi_sync_source_enabled = OFF"))
	first.waitUntil(func() error {
		if first.readValue(listItems) != "1,2,3" {
			return errors.New("the server has not committed the inserts")
		}
		return nil
	})
	require.NoError(t, first.server.Load().runStatements(t.Context(), "SET GLOBAL rpl_semi_sync_source_enabled = ON"))
	require.NoError(t, first.ResumePrimary(first.getContext(), primaryID))
	first.AssumeEpoch(1)
	ctx, cancel := context.WithTimeout(t.Context(), refusalTimeout)
	defer cancel()
	require.ErrorIs(t, first.awaitBarrier(ctx), context.DeadlineExceeded)

	first.lead(1, second)
	first.runStatements(first.connect("shop"), "INSERT INTO items (id) VALUES (4)")
	second.awaitReplay(first)
	require.Equal(t, "1,2,3,4", second.readValue(listItems))
	require.Len(t, first.log.Load().GetState().Epochs, 1)

	_, err := first.Seal(first.getContext())
	require.NoError(t, err)
	second.lead(2, first)
	second.runStatements(second.connect("shop"), "INSERT INTO items (id) VALUES (5)")
	first.awaitReplay(second)
	require.Equal(t, "1,2,3,4,5", first.readValue(listItems))
	require.Equal(t, []int{primaryID.PID, standbyPID}, []int{first.Process.GetPID(), second.Process.GetPID()})

	first = first.restartAgent()
	first.Resource.Settings = map[string]string{"max_connections": "77"}
	require.False(t, first.ReattachStandby(first.getContext()), "new settings need a restart")
}

func TestAResumedPrimaryAcknowledgesNoCommitThatOnlyItsLogHas(t *testing.T) {
	first, second := startPair(t)
	id := first.Process.GetID()
	startUnsavedInsert(first, second)
	first = first.restartAgent()
	require.NoError(t, first.ResumePrimary(first.getContext(), id))

	// The next run follows a crash of the agent, and kills the server.
	first = first.restartAgent()
	first.Reset()
	second.lead(2, first)
	first.awaitReplay(second)
	require.Equal(t, "1", first.readValue(listItems))
	require.Zero(t, first.getCopyCount())
}
