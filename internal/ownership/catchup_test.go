package ownership

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/test/knownbug"
)

// followLag returns the first failure of a handoff whose lag of 100 MB changes by step in each window, and its time.
func followLag(order HandoffOrder, step int) (failure string, elapsed time.Duration) {
	node, h := NewNode(Config{Agent: "a", RemotePeers: []string{"b"}}, 0), &handoff{order: order, phaseAt: 1}
	node.remoteRecord.Primary = "b"
	for index := 1; failure == ""; index++ {
		node.now = time.Duration(index) * catchUpWindow
		remote := node.peers["b"]
		remote.Position.LSN = domain.LSN(index * 10_000_000)
		node.peers["b"], node.replica.Position.LSN = remote, remote.Position.LSN+domain.LSN(100_000_000+index*step)
		failure = node.findCatchUpFailure(h)
	}
	return failure, node.now
}

func TestAReturnThatCannotCatchUpOffersAThrottleWhichWaitsWhileTheLagFalls(t *testing.T) {
	for _, step := range []int{-100_000, 100_000} {
		failure, elapsed := followLag(HandoffOrder{IsReturn: true}, step)
		require.Contains(t, failure, "--throttle-writes")
		require.Less(t, elapsed, catchUpTimeout)
		failure, _ = followLag(HandoffOrder{}, step)
		require.NotContains(t, failure, "--throttle-writes")
	}
	throttled := HandoffOrder{IsReturn: true, ThrottlesWrites: true}
	_, elapsed := followLag(throttled, -100_000)
	require.GreaterOrEqual(t, elapsed, MaxPreparationDuration)
	_, elapsed = followLag(throttled, 100_000)
	require.Less(t, elapsed, catchUpTimeout)
}

func TestKnownBugAReturnIsDeclinedWhileTheLogExceedsTheRateOfTheLink(t *testing.T) {
	failure, _ := followLag(HandoffOrder{IsReturn: true}, 100_000)
	knownbug.Expect(t, "T40", strings.Contains(failure, "the lag is not falling"), "the return is declined")
}
