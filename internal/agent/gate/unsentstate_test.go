package gate_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
)

// reportsUnsentState ends a preparation while the state of sessionCount sessions, each with a statement of statementSize, is unanswered.
func reportsUnsentState(t *testing.T, sessionCount, statementSize int) (isReported bool) {
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	for range sessionCount {
		_, err := f.connect().Prepare(t.Context(), "large", "SELECT 1 -- "+strings.Repeat("x", statementSize))
		require.NoError(t, err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	replicator := f.getPrimary().NewSessionReplicator(func(_ context.Context, request *api.SessionRequest) (*api.SessionResult, error) {
		if len(request.State) > 0 {
			cancel()
		}
		return &api.SessionResult{}, ctx.Err()
	})
	require.Eventually(t, func() bool { return replicator.Synchronize(ctx) != nil && ctx.Err() != nil }, testTimeout, time.Millisecond)
	return replicator.HasUnsentState()
}

func TestAPreparationThatEndsWithMuchUnansweredStateReportsIt(t *testing.T) {
	t.Parallel()
	require.True(t, reportsUnsentState(t, 1, 4<<20))
}

func TestAPreparationCountsTheStateOfSessionsThatItHasNotReached(t *testing.T) {
	t.Parallel()
	require.True(t, reportsUnsentState(t, 20, 256<<10))
	require.False(t, reportsUnsentState(t, 20, 1<<10))
}

func TestAPreparationReportsEveryStateThatWouldStallASlowLink(t *testing.T) {
	t.Parallel()
	require.True(t, reportsUnsentState(t, 1, 1<<20))
	require.True(t, reportsUnsentState(t, 1, 128<<10))
}

func TestARollbackClosesOnlyTheSessionsWhoseStateHasNotArrived(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	small, large := f.connect(), f.connect()
	_, err := large.Prepare(t.Context(), "large", "SELECT 1 -- "+strings.Repeat("x", 1<<20))
	require.NoError(t, err)
	f.getPrimary().BeginHandoff(false)
	replicator := f.getPrimary().NewSessionReplicator(func(_ context.Context, request *api.SessionRequest) (*api.SessionResult, error) {
		return &api.SessionResult{HasFailed: len(request.State) > 1<<20}, nil
	})
	require.False(t, replicator.CloseUnsentSessions(), "before any session has arrived")
	require.Eventually(t, func() bool { return replicator.Update(t.Context()) == nil && replicator.GetSentSize() > 0 }, testTimeout, time.Millisecond)
	// The small session has arrived before this order.
	_, cancel := replicator.LimitPreparation(t.Context(), testTimeout, true, func() {})
	defer cancel()
	require.True(t, replicator.CloseUnsentSessions())
	require.NoError(t, f.execute(small, "SELECT 1"))
	require.Error(t, f.execute(large, "SELECT 1"))
	reports := f.getPrimary().EndHandoff(true)
	require.Len(t, reports, 1)
	require.Equal(t, domain.SessionClosed, reports[0].Effect)
}
