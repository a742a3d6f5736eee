package maintenance

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/test/knownbug"
)

// slotPeer refuses connections until startDelay, and then answers after replyDelay.
type slotPeer struct {
	isLocal                bool
	startDelay, replyDelay time.Duration
}

func runSlotOfferRound(t *testing.T, peers ...slotPeer) (isAnswered []bool, duration time.Duration) {
	isAnswered = make([]bool, len(peers))
	synctest.Test(t, func(t *testing.T) {
		round := startSlotOfferRound(t.Context())
		defer round.cancel()
		var calls sync.WaitGroup
		for index, peer := range peers {
			calls.Go(func() {
				round.askPeer(peer.isLocal, func(ctx context.Context) bool {
					isAnswered[index] = time.Since(round.startedAt) >= peer.startDelay && clock.Sleep(ctx, peer.replyDelay) == nil
					return isAnswered[index]
				})
			})
		}
		calls.Wait()
		duration = time.Since(round.startedAt)
	})
	return isAnswered, duration
}

func TestAPromotionWaitsForTheSlotsOfOneReplicaOfItsSite(t *testing.T) {
	const delay = 10 * time.Second
	prompt, silent, stopped := slotPeer{isLocal: true}, slotPeer{isLocal: true, replyDelay: time.Hour}, slotPeer{isLocal: true, startDelay: time.Hour}
	for name, test := range map[string]struct {
		peers            []slotPeer
		expectedAnswers  []bool
		expectedDuration time.Duration
	}{
		"slow":              {[]slotPeer{{isLocal: true, replyDelay: delay}, silent, {}}, []bool{true, false, true}, delay},
		"restarting":        {[]slotPeer{{isLocal: true, startDelay: delay}, silent}, []bool{true, false}, delay},
		"dead host":         {[]slotPeer{prompt, silent, {replyDelay: time.Hour}}, []bool{true, false, false}, slotOfferTimeout},
		"stopped elsewhere": {[]slotPeer{prompt, {startDelay: time.Hour}}, []bool{true, false}, 0},
		"no answer":         {[]slotPeer{stopped, silent}, []bool{false, false}, firstSlotOfferTimeout},
	} {
		answers, duration := runSlotOfferRound(t, test.peers...)
		require.Equal(t, test.expectedAnswers, answers, name)
		require.Equal(t, test.expectedDuration, duration, name)
	}
}

func TestASlotThatOnlyTheSlowestReplicaHas(t *testing.T) {
	answers, _ := runSlotOfferRound(t, slotPeer{isLocal: true}, slotPeer{isLocal: true, replyDelay: 2 * slotOfferTimeout})
	knownbug.Expect(t, "L98", !answers[1], "the promotion continues without the offer of the third replica")
}
