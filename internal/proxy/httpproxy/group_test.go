package httpproxy

import (
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/knownbug"
)

func TestTheUpstreamWithTheMostOpenCallsIsNeverTriedFirst(t *testing.T) {
	tier := []*upstream{{}, {}, {}}
	tier[1].openCallCount.Store(10)
	firstCounts := map[*upstream]int{}
	for range 1000 {
		order := slices.Collect(upstreamGroup{tier}.iterateUpstreams(false))
		require.Len(t, order, len(tier))
		firstCounts[order[0]]++
	}
	require.Zero(t, firstCounts[tier[1]])
	require.InDelta(t, 500, firstCounts[tier[0]], 150)
}

func TestTheProxysOwnLackOfDescriptorsEjectsNoUpstream(t *testing.T) {
	for cause, expected := range map[error]upstreamHealth{syscall.EMFILE: healthy, syscall.ENFILE: healthy, syscall.ECONNREFUSED: ejected} {
		instance := &upstream{}
		instance.isProbing.Store(true)
		instance.setEjection(&net.OpError{Op: "dial", Err: os.NewSyscallError("socket", cause)})
		require.Equal(t, expected, instance.getHealth(), cause)
	}
}

func TestASlowUpstreamWithoutOpenCallsLosesItsShare(t *testing.T) {
	const latency = int64(2 * time.Second)
	for name, c := range map[string]struct {
		// callInterval precedes the slow call, and age follows it.
		callInterval, age time.Duration
		otherOpenCount    int32
		expectedCount     int
	}{
		"rarely called":               {callInterval: 5 * time.Second},
		"busy, with one slow call":    {callInterval: 10 * time.Millisecond, expectedCount: 500},
		"slow long ago":               {callInterval: 5 * time.Second, age: time.Minute, expectedCount: 500},
		"the other one has a backlog": {callInterval: 5 * time.Second, otherOpenCount: 100, expectedCount: 1000},
	} {
		tier, endTime := []*upstream{{}, {}}, getUptime()-int64(c.age)
		tier[0].openCallCount.Store(c.otherOpenCount)
		tier[1].latency.recordCall(endTime-int64(c.callInterval), endTime-int64(c.callInterval))
		tier[1].latency.recordCall(endTime-latency, endTime)
		selectedCount := 0
		for range 1000 {
			selectedCount += selectStartIndex(tier)
		}
		require.InDelta(t, c.expectedCount, selectedCount, 150, name)
	}
}

func TestAnUpstreamWhoseCallsDoNotEndIsNotTakenForFast(t *testing.T) {
	const latency = int64(2 * time.Second)
	for name, c := range map[string]struct {
		stuckOpenCount, answeringOpenCount int32
		endedCallCount                     int64
		expectedAnsweringCount             int
	}{
		"more open calls":                       {stuckOpenCount: 10, answeringOpenCount: 1, expectedAnsweringCount: 1000},
		"a single one":                          {stuckOpenCount: 1, expectedAnsweringCount: 1000},
		"a few long polls":                      {stuckOpenCount: 2, answeringOpenCount: 3},
		"some fast calls beside the stuck ones": {stuckOpenCount: 10, answeringOpenCount: 1, endedCallCount: 300, expectedAnsweringCount: 1000},
		"many fast calls beside a long poll":    {stuckOpenCount: 1, endedCallCount: 6000},
	} {
		stuck, answering, now := &upstream{}, &upstream{}, getUptime()
		stuck.openCallCount.Store(c.stuckOpenCount)
		stuck.busySince.Store(now - int64(time.Minute))
		stuck.endedCallCount.Store(c.endedCallCount)
		answering.openCallCount.Store(c.answeringOpenCount)
		answering.busySince.Store(now)
		answering.latency.recordCall(now-int64(time.Minute), now-int64(time.Minute))
		answering.latency.recordCall(now-latency, now)
		answeringCount := 0
		for range 1000 {
			answeringCount += selectStartIndex([]*upstream{stuck, answering})
		}
		require.Equal(t, c.expectedAnsweringCount, answeringCount, name)
	}
}

func TestKnownBugALongPollBesideFewCallsCancelsTheLatencyWeights(t *testing.T) {
	fast, slow, now := &upstream{}, &upstream{}, getUptime()
	fast.openCallCount.Store(1)
	fast.busySince.Store(now - int64(time.Minute))
	fast.endedCallCount.Store(300)
	slow.latency.recordCall(now-int64(time.Minute), now-int64(time.Minute))
	slow.latency.recordCall(now-int64(400*time.Millisecond), now)
	knownbug.Expect(t, "H197", slow.isLessLoadedThan(fast), "an idle instance of 400 ms is preferred to a fast one with a long poll")
}
