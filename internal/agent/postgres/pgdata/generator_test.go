package pgdata

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func generateDraws(state GeneratorState) (draws GeneratorDraws, next GeneratorState) {
	for index := range draws {
		draws[index], state = computeDraw(state[0]), state.computeNext()
	}
	return draws, state
}

func TestFourDrawsRevealTheGeneratorState(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		draws, expected := generateDraws(GeneratorState{random.Uint64(), random.Uint64()})
		actual, _ := draws.RecoverState()
		require.Equal(t, expected, actual)
		require.True(t, actual.FollowsDraws(draws))
		require.False(t, zeroSeedState.FollowsDraws(draws))
	}
	_, isFound := GeneratorDraws{0.125, 0.25, 0.5, 0.75}.RecoverState()
	require.False(t, isFound)
}

func TestOnlyDrawsLeadToASuccessorState(t *testing.T) {
	t.Parallel()
	origin := GeneratorState{1, 2}
	for _, drawCount := range []int{0, 1, maxLinearDrawCount - 1, maxLinearDrawCount, maxLinearDrawCount + 1, maxLinearDrawCount + jumpDrawCount, 50_000_001} {
		state := origin
		for range drawCount {
			state = state.computeNext()
		}
		require.True(t, state.IsSuccessorOf(origin), drawCount)
	}
	require.False(t, zeroSeedState.IsSuccessorOf(origin))
}

func BenchmarkGenerator(b *testing.B) {
	b.Run("recovery", func(b *testing.B) {
		for state := zeroSeedState; b.Loop(); {
			draws, _ := generateDraws(state)
			state, _ = draws.RecoverState()
		}
	})
	b.Run("seeded", func(b *testing.B) {
		for b.Loop() {
			zeroSeedState.IsSuccessorOf(GeneratorState{1, 2})
		}
	})
}
