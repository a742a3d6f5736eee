package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

func TestANewPrimaryDefersItsBackgroundWorkWhileAnotherResourceMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		other := &replica{supervisor: &supervisor{}}
		s := &supervisor{agent: &agent{replicas: map[string]*replica{"other": other}}}
		s.agent.backgroundStarts = rate.NewLimiter(rate.Every(backgroundSpacing), 1)
		status := ownership.Status{Agent: "owner"}
		status.Request.AttemptID = 1
		other.supervisor.outbound.observeStatus(status)
		startedAt := time.Now()
		time.AfterFunc(time.Second, func() { other.supervisor.outbound.observeStatus(ownership.Status{Agent: status.Agent}) })
		s.awaitOtherHandoffs(t.Context())
		require.InDelta(t, time.Second, time.Since(startedAt), float64(demotionPollInterval))
		s.awaitOtherHandoffs(t.Context())
		require.GreaterOrEqual(t, time.Since(startedAt), time.Second+backgroundSpacing-time.Millisecond)
	})
}

func TestAFormerPrimaryRestartsAfterOtherHoldsUnlessItIsOrderedBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		other := &replica{supervisor: &supervisor{}}
		s := &supervisor{traits: serverTraits{Capabilities: domain.Capabilities{IsHandoffExpensive: true}}, agent: &agent{replicas: map[string]*replica{"other": other}}}
		measureDelay := func() time.Duration {
			s.sealedAt = time.Now()
			s.awaitOtherHolds(t.Context())
			return time.Since(s.sealedAt)
		}
		require.Zero(t, measureDelay())
		other.supervisor.outbound.handoffState.Store(handoffAdmitted)
		require.Equal(t, maxDemotionDelay, measureDelay())
		s.outbound.handoffSource = "owner"
		require.Zero(t, measureDelay())
	})
}

func TestAFormerPrimaryRestartsLaterTheMoreProcessesItHasUnlessItIsOrderedBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s supervisor
		measureDelay := func(processCount int) time.Duration {
			s.sealedAt = time.Now()
			s.awaitBacklog(t.Context(), processCount)
			return time.Since(s.sealedAt)
		}
		require.Zero(t, measureDelay(0))
		require.Equal(t, 1020*time.Millisecond, measureDelay(1020))
		require.Equal(t, maxDemotionDelay, measureDelay(1_000_000))
		s.outbound.handoffSource = "owner"
		require.Zero(t, measureDelay(1020))
	})
}
