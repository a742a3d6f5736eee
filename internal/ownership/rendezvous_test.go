package ownership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

var batchOrder = ownership.HandoffOrder{Rendezvous: ownership.Rendezvous{Agent: "any", Count: 2, Timeout: time.Second}}

func TestAHandoffThatItsPredictionDeclinesNeverReachesTheRendezvous(t *testing.T) {
	s := newSimulation(1)
	source := s.findWritable()
	source.clientDelay = ownership.StallLimit
	require.True(t, s.orderHandoff(batchOrder))
	require.Equal(t, ownership.OutcomeDeclined, s.waitForResult(t).Outcome)
	require.NotContains(t, source.startedTasks, ownership.TaskRendezvous)
}

func TestAHandoffHoldsNoWriteUntilItsRendezvousHasEnded(t *testing.T) {
	s := newSimulation(1)
	source := s.findWritable()
	source.hangingTask = ownership.TaskRendezvous
	require.True(t, s.orderHandoff(batchOrder))
	require.False(t, s.runUntil(time.Minute, func() bool { return len(s.results) > 0 || source.output.Gate.Mode != ownership.GateOpen }))
	source.node.ObserveTask(source.now, ownership.TaskResult{ID: source.output.Task.ID})
	result := s.waitForResult(t)
	require.Equal(t, ownership.OutcomeMoved, result.Outcome)
	require.Greater(t, result.GetRendezvousDuration(), time.Minute/2)
}
