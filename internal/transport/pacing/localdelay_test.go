package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

// reportDelays sends one report of each of the agents a, b and c per second, and returns the last grant of a, which has a copy.
func (s *testSite) reportDelays(secondCount int, a, b, c time.Duration) (grant api.LinkGrant) {
	for range secondCount {
		s.now = s.now.Add(time.Second)
		s.sendReport(api.LinkReport{Agent: "b", QueueDelay: &b})
		s.sendReport(api.LinkReport{Agent: "c", QueueDelay: &c})
		grant = s.sendReport(api.LinkReport{Agent: "a", QueueDelay: &a, Copies: []api.CopyDemand{{Resource: "first"}}})
	}
	return grant
}

func TestADelayIsLocalOnlyWhileTwoOtherAgentsLackIt(t *testing.T) {
	const ms = time.Millisecond
	site := newTestSite(t)
	require.False(t, site.reportDelays(10, 20*ms, 20*ms, 20*ms).IsDelayLocal, "a queue on the link")
	require.False(t, site.reportDelays(10, 20*ms, 0, 20*ms).IsDelayLocal, "one witness, since agent d has no probe")
	require.False(t, site.reportDelays(10, 40*ms, 8*ms, 8*ms).IsDelayLocal, "a slow host behind a queue")
	require.False(t, site.reportDelays(10, 2*ms, ms, ms).IsDelayLocal, "jitter")
	require.False(t, site.reportDelays(2, 20*ms, 0, ms).IsDelayLocal, "the others may not have probed a new queue yet")
	require.True(t, site.reportDelays(2, 20*ms, 0, ms).IsDelayLocal)
	require.False(t, site.reportDelays(1, 20*ms, 20*ms, 20*ms).IsDelayLocal, "the first reports of a queue end it")
}

func TestSeedingKeepsHalfOfItsLimitUnderALocalDelay(t *testing.T) {
	const limit, rtt = 100 * domain.Mbit, 9 * time.Millisecond
	pacer, now := NewPacer(inventory.Link{}), time.Now()
	pacer.SetSeedingLimit(limit)
	pacer.observeRTT(now, rtt)
	sendUnderDelay := func() domain.Bandwidth {
		for range 2000 {
			now = now.Add(activeProbeInterval)
			for !pacer.seeding.nextSendTime.After(now) {
				pacer.seeding.reserveBytes(now, maxChunkSize)
			}
			pacer.seeding.hasWaited = true
			pacer.observeRTT(now, rtt+2*severeDelay)
		}
		return pacer.seeding.getRate()
	}
	require.Equal(t, domain.Mbit, sendUnderDelay())
	pacer.SetLocalDelay(true)
	require.GreaterOrEqual(t, sendUnderDelay(), limit/2)
	pacer.SetLocalDelay(false)
	require.Equal(t, domain.Mbit, sendUnderDelay())
}
