package ownership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

func TestAWaitingHandoffSeldomRepeatsItsStatus(t *testing.T) {
	const durationSeconds, maxStatusRate = 3, 11
	s := newSimulation(1)
	require.True(t, s.runUntil(10*time.Second, s.isHealthy))
	s.findWritable().hangingTask = ownership.TaskWarm
	require.True(t, s.orderHandoff(ownership.HandoffOrder{}))
	s.runFor(2 * time.Second)

	sentSequences := map[string]map[uint64]bool{}
	s.runUntil(durationSeconds*time.Second, func() bool {
		for _, sender := range s.machines {
			for _, message := range sender.output.Messages {
				if s.findMachine(message.To).site == sender.site {
					continue
				}
				if sentSequences[message.To] == nil {
					sentSequences[message.To] = map[uint64]bool{}
				}
				sentSequences[message.To][message.Status.Sequence] = true
			}
		}
		return false
	})
	require.Empty(t, s.results)
	require.Len(t, sentSequences, len(s.machines))
	statusRate := 0
	for _, sequences := range sentSequences {
		statusRate = max(statusRate, len(sequences)/durationSeconds)
	}
	require.LessOrEqual(t, statusRate, maxStatusRate)
}
