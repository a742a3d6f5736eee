package postgres

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/ownership"
)

func TestAwaitFlushedLogNeedsAMajorityAndSurvivesATerminatedConnection(t *testing.T) {
	e := newTestEngine(t, testserver.StartPostgres(t))
	execute := instancetest.OpenSession(t, e.Instance)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, e.AwaitFlushedLog(ctx), context.DeadlineExceeded)

	e.Downstreams.Admit(true, false)
	e.Downstreams.Register(false, false, func() {}).Acknowledge(pgdata.NoLimit)
	execute("SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()")
	require.NoError(t, e.AwaitFlushedLog(t.Context()))
}

func TestAConsumerIsCheckedAgainstTheTakeoversOfBothSites(t *testing.T) {
	const firstFork, failoverFork, secondFork = 0x1000, 0x2000, 0x3000
	ancestors := pgdata.History{{Timeline: 2, LSN: firstFork}, {Timeline: 11, LSN: failoverFork}, {Timeline: 12, LSN: secondFork}}
	first, second := ownership.TakeoverMark{Epoch: domain.EraSize + 11}, ownership.TakeoverMark{Epoch: 2*domain.EraSize + 21}
	for _, test := range []struct{ confirmed, start, expectedFork domain.LSN }{
		{firstFork - 8, firstFork, 0}, {firstFork, firstFork + 8, firstFork}, {firstFork, secondFork + 8, firstFork},
		{firstFork + 8, failoverFork + 8, 0}, {failoverFork, secondFork + 8, secondFork}, {secondFork + 8, secondFork + 16, 0},
	} {
		require.Equal(t, test.expectedFork, findCrossedFork(ancestors, ownership.Takeovers{Won: second, Lost: first}, test.confirmed, test.start), test)
	}
	require.Zero(t, findCrossedFork(ancestors[1:], ownership.Takeovers{Won: second}, firstFork, secondFork), "epoch 0 has no fork")
}

func TestAConsumerIsCheckedAgainstAnEarlierTakeoverOfTheSameSite(t *testing.T) {
	const failoverFork, firstFork, handoffFork, secondFork = 0x1000, 0x2000, 0x3000, 0x4000
	const firstTimeline = 3 + ownership.TakeoverTimelineGap
	ancestors := pgdata.History{
		{Timeline: 1, LSN: failoverFork}, {Timeline: 2, LSN: firstFork}, {Timeline: firstTimeline, LSN: handoffFork}, {Timeline: firstTimeline + 1, LSN: secondFork},
	}
	takeovers := ownership.Takeovers{Won: ownership.TakeoverMark{Epoch: 3*domain.EraSize + firstTimeline + 2 + ownership.TakeoverTimelineGap}}
	for _, test := range []struct{ confirmed, start, expectedFork domain.LSN }{
		{failoverFork, firstFork, 0}, {failoverFork, firstFork + 8, firstFork}, {firstFork, secondFork + 8, firstFork},
		{firstFork + 8, secondFork, 0}, {firstFork + 8, secondFork + 8, secondFork},
	} {
		require.Equal(t, test.expectedFork, findCrossedFork(ancestors, takeovers, test.confirmed, test.start), test)
	}
}

func TestAConsumerThatHasStartedBeforeTheForkMayReconnectBeyondIt(t *testing.T) {
	const fork = domain.LSN(0x1000)
	var consumers admittedConsumers
	ancestors, takeovers := pgdata.History{{Timeline: 2, LSN: fork}}, ownership.Takeovers{Won: ownership.TakeoverMark{Epoch: domain.EraSize + 11}}
	admitStart := func(slot string, start domain.LSN) domain.LSN {
		return consumers.admitStart(slot, ancestors, takeovers, fork-8, start)
	}
	require.Equal(t, []domain.LSN{fork, fork, 0, 0, fork},
		[]domain.LSN{admitStart("feed", fork+8), admitStart("feed", fork+8), admitStart("feed", fork), admitStart("feed", fork+8), admitStart("other", fork+8)})
	ancestors, takeovers.Won.Epoch = append(ancestors, domain.Position{Timeline: 11, LSN: 2 * fork}), 3*domain.EraSize+21
	require.NotZero(t, admitStart("feed", 2*fork+8), "a further takeover is checked")
}

func TestAStreamOfAMissingSlotIsLeftToTheServerAfterATakeover(t *testing.T) {
	e := newTestEngine(t, testserver.StartPostgres(t))
	require.NoError(t, e.Management.Update(func(m *engine.Management) { m.Takeovers.Won.Epoch = domain.EraSize + 11 }))
	instancetest.OpenSession(t, e.Instance)("SELECT pg_create_physical_replication_slot('placeholder')")
	require.NoError(t, errors.Join(e.CheckStreamStart(t.Context(), "missing", 0x1000), e.CheckStreamStart(t.Context(), "placeholder", 0x1000)))
}
