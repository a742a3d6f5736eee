package fallback

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// noticeDelay is the time from a report to its notice at the last of 1,000 proxies: 7 crossings of the link.
const noticeDelay = 35 * time.Millisecond

// fleetModel spreads Poisson arrivals over 1,000 proxies that have no breakers of their own.
type fleetModel struct {
	detector                   Detector
	random                     *rand.Rand
	counts                     [1000]Counts
	now, nextReportTime        time.Time
	nextReporter               int
	fallbackStart, fallbackEnd time.Time
}

type traffic struct{ callRate, targetErrorShare, sourceErrorShare float64 }

type trafficResult struct {
	callCount, fallbackCount, errorCount int
	firstFallbackDelay                   time.Duration
}

// newFleetModel has a minute of history at callRate and errorShare.
func newFleetModel(seed uint64, callRate, errorShare float64) *fleetModel {
	m := &fleetModel{random: rand.New(rand.NewPCG(seed, 1)), now: time.Unix(1e9, 0), nextReportTime: time.Unix(1e9, 0)}
	m.sendCalls(time.Minute, traffic{callRate, errorShare, errorShare})
	return m
}

func (m *fleetModel) sendReport(proxy int, now time.Time) {
	if m.counts[proxy] == (Counts{}) {
		return
	}
	for _, notice := range m.detector.AddReport(m.counts[proxy:proxy+1], now) {
		m.fallbackStart, m.fallbackEnd = now.Add(noticeDelay), now.Add(noticeDelay+notice.Duration)
	}
	m.counts[proxy] = Counts{}
}

func (m *fleetModel) sendCalls(duration time.Duration, offered traffic) (result trafficResult) {
	_, interval := GetReportIntervals(len(m.counts))
	for start := m.now; m.now.Sub(start) < duration; result.callCount++ {
		m.now = m.now.Add(time.Duration(m.random.ExpFloat64() / offered.callRate * float64(time.Second)))
		for m.nextReportTime.Before(m.now) {
			m.sendReport(m.nextReporter, m.nextReportTime)
			m.nextReporter = (m.nextReporter + 1) % len(m.counts)
			m.nextReportTime = m.nextReportTime.Add(interval / time.Duration(len(m.counts)))
		}
		proxy := m.random.IntN(len(m.counts))
		counts, errorShare := &m.counts[proxy].Target, offered.targetErrorShare
		if m.now.After(m.fallbackStart) && m.now.Before(m.fallbackEnd) {
			counts, errorShare = &m.counts[proxy].Fallback, offered.sourceErrorShare
			if result.fallbackCount == 0 {
				result.firstFallbackDelay = m.now.Sub(start)
			}
			result.fallbackCount++
		}
		if m.random.Float64() >= errorShare {
			counts.RecordCall(NoFailure)
			continue
		}
		result.errorCount++
		counts.RecordCall(ErrorFailure)
		m.sendReport(proxy, m.now)
	}
	return result
}

func TestAFewFailuresAmongAThousandProxiesStartTheFallback(t *testing.T) {
	const runCount = 100
	for callRate, maxErrorCount := range map[float64]int{1: 4, 8: 4, 30: 10, 1000: 260} {
		var delays []time.Duration
		var errorCounts []int
		for seed := range uint64(runCount) {
			result := newFleetModel(seed, callRate, 0).sendCalls(MinDuration+time.Duration(2e9/callRate), traffic{callRate, 1, 0})
			delays, errorCounts = append(delays, result.firstFallbackDelay), append(errorCounts, result.errorCount)
		}
		slices.Sort(delays)
		slices.Sort(errorCounts)
		t.Logf("%g calls/s: median %d errors; first fallback after %s, p90 %s", callRate, errorCounts[runCount/2], delays[runCount/2], delays[runCount*9/10])
		require.LessOrEqual(t, errorCounts[runCount/2], maxErrorCount)
		require.True(t, callRate < 8 || delays[runCount*9/10] < time.Second)
	}
}

func TestNormalErrorsMoveAlmostNoCallsEvenInASurge(t *testing.T) {
	for _, callRate := range []float64{8, 200} {
		for _, errorShare := range []float64{0.001, 0.01, 0.05, 0.1, 0.5} {
			m := newFleetModel(1, callRate, errorShare)
			steady := m.sendCalls(time.Duration(2e5/callRate)*time.Second, traffic{callRate, errorShare, errorShare})
			surge := m.sendCalls(2*SustainedPeriod, traffic{2 * callRate, errorShare, errorShare})
			t.Logf("%g calls/s, error share %g: %d of %d calls fell back, and %d in the surge",
				callRate, errorShare, steady.fallbackCount, steady.callCount, surge.fallbackCount)
			require.Less(t, steady.fallbackCount+surge.fallbackCount, steady.callCount/1000)
			surge = m.sendCalls(SustainedPeriod*3/2, traffic{10 * callRate, errorShare, errorShare})
			t.Logf("%d of %d calls fell back in a tenfold surge", surge.fallbackCount, surge.callCount)
			require.Empty(t, m.detector.ListSustained(m.now))
		}
	}
}

func TestSimultaneousFailuresStartNoFallback(t *testing.T) {
	m := newFleetModel(1, 100, 0)
	m.sendCalls(10*time.Millisecond, traffic{5000, 1, 0})
	require.Zero(t, m.sendCalls(time.Minute, traffic{100, 0, 0}).fallbackCount)
}

func TestOnlyALastingFailureOfTheTargetAloneIsSustained(t *testing.T) {
	for name, test := range map[string]struct {
		duration    time.Duration
		offered     traffic
		isSustained bool
	}{
		"target fails":             {70 * time.Second, traffic{30, 1, 0}, true},
		"target fails 30%":         {70 * time.Second, traffic{30, 0.3, 0}, true},
		"target fails for a while": {30 * time.Second, traffic{30, 1, 0}, false},
		"both sites fail":          {70 * time.Second, traffic{30, 1, 1}, false},
		"both sites fail 15%":      {70 * time.Second, traffic{30, 0.15, 0.15}, false},
	} {
		for seed := range uint64(50) {
			m := newFleetModel(seed, 30, 0)
			result := m.sendCalls(test.duration, test.offered)
			m.sendCalls(70*time.Second-test.duration, traffic{30, 0, 0})
			require.Equal(t, test.isSustained, len(m.detector.ListSustained(m.now)) > 0, "%s, seed %d", name, seed)
			if test.offered.sourceErrorShare == 1 {
				require.Less(t, result.fallbackCount, result.callCount/20, name)
			}
			m.detector.DiscardEvidence(Counts{}.Key)
			require.Empty(t, m.detector.ListSustained(m.now), name)
		}
	}
}

// The source site was switched off during a fallback, so the proxies reported nothing until it returned.
func TestAFallbackBeforeAGapInTheReportsIsNotSustained(t *testing.T) {
	var detector Detector
	now, report := time.Unix(1e9, 0), []Counts{{Fallback: CallCounts{CallCount: 600}}}
	reportFallbacks := func(secondCount int) {
		for range secondCount {
			now = now.Add(time.Second)
			detector.AddReport(report, now)
		}
	}
	reportFallbacks(14)
	now = now.Add(46 * time.Second)
	reportFallbacks(2)
	require.Empty(t, detector.ListSustained(now))
	reportFallbacks(60)
	require.NotEmpty(t, detector.ListSustained(now))
}
