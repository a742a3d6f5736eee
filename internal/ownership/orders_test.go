package ownership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

func TestOnlyARepeatedOrderJoinsTheRunningHandoff(t *testing.T) {
	s := newSimulation(1)
	source := s.findWritable()
	require.True(t, source.node.StartHandoff(s.now, ownership.HandoffOrder{DryRun: true}))
	require.True(t, source.node.StartHandoff(s.now, ownership.HandoffOrder{DryRun: true}))
	require.False(t, source.node.StartHandoff(s.now, ownership.HandoffOrder{}))
	require.False(t, source.node.StartHandoff(s.now, ownership.HandoffOrder{DryRun: true, Generation: 1}))
	require.Equal(t, ownership.OutcomeReady, s.waitForResult(t).Outcome)
	require.True(t, source.node.StartHandoff(s.now, ownership.HandoffOrder{}))
}

func TestAHandoffIsDeclinedFromTheStartOfASwitchover(t *testing.T) {
	s := newSimulation(1)
	source := s.findWritable()
	require.NoError(t, source.node.StartSwitchover(s.now, false))
	require.True(t, source.node.StartHandoff(s.now, ownership.HandoffOrder{}))
	require.Equal(t, ownership.OutcomeDeclined, s.waitForResult(t).Outcome)
}
