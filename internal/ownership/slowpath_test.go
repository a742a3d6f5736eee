package ownership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/test/knownbug"
)

func TestAPrimaryThatLosesMostPacketsIsReplaced(t *testing.T) {
	s := newSimulation(1)
	s.runFor(ownership.LeaseDuration)
	primary, epoch := s.findWritable(), s.stores["north"].record.Epoch
	for end := s.now + 2*ownership.StallLimit; s.now < end; s.runFor(time.Millisecond) {
		primary.isIsolated = s.random.Float64() < 0.6
	}
	require.Empty(t, s.violation)
	knownbug.Expect(t, "H167", s.stores["north"].record.Epoch == epoch, "no election has begun")
}

func TestAPrimaryWhoseGrantsAreLateLosesTheElection(t *testing.T) {
	reelectionCount := 0
	for seed := range uint64(20) {
		s := newSimulation(seed)
		s.runFor(ownership.LeaseDuration)
		primary, store := s.findWritable(), s.stores["north"]
		slowHostFaults["late grants"](primary, true)
		require.True(t, s.runUntil(ownership.StallLimit, store.isElecting), s.violation)
		require.True(t, s.runUntil(ownership.StallLimit, func() bool { return !store.isElecting() }), s.violation)
		if store.record.Primary == primary.name {
			reelectionCount++
		}
	}
	knownbug.Expect(t, "T50", reelectionCount > 0, "the suspected primary was elected again")
}
