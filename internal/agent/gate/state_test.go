package gate

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAParkedSessionStartsToForward(t *testing.T) {
	type transition struct {
		state sessionState
		event sessionEvent
	}
	actual := map[transition]sessionState{}
	for state := range stateStreaming + 1 {
		for event := range eventStreamAccepted + 1 {
			if next, isValid := applyEvent(state, event); isValid {
				actual[transition{state, event}] = next
			}
		}
	}
	require.Equal(t, map[transition]sessionState{
		{stateParked, eventServerReady}: stateActive, {stateParked, eventStreamAccepted}: stateStreaming,
		{stateParked, eventIdle}: stateParked, {stateActive, eventIdle}: stateParked,
	}, actual)
}

func TestADemandIsServedOnlyBetweenTransactionsAndPreventsTheNextOne(t *testing.T) {
	for bits := range 8 {
		demands := sessionDemands{isClosing: bits&1 != 0, hasTask: bits&2 != 0, isAdmitted: bits&4 != 0}
		require.Equal(t, stepForward, selectStep(stateActive, demands))
		require.Equal(t, demands.needsParking(), selectStep(stateParked, demands) != stepActivate, "%+v", demands)
	}
}
