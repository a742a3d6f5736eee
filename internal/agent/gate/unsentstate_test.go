package gate_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/test/knownbug"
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
	return replicator.HasUnsentState(ctx)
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

func TestKnownBugLessUnansweredStateCrossesTheLinkInTheStall(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "T4", !reportsUnsentState(t, 1, 1<<20), "a cutover goes on although the link has not carried 1 MiB of state within the preparation")
}
