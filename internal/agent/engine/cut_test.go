package engine_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
)

func TestStreamsAreCutOnlyWhereTheOtherSiteHasEverythingThatAnyoneHas(t *testing.T) {
	var downstreams engine.Downstreams
	downstreams.Admit(true, true)
	ahead, behind, remote := downstreams.Register(false, false, func() {}),
		downstreams.Register(false, false, func() {}), downstreams.Register(true, false, func() {})
	// With an ended context, WaitToForward fails exactly where it would wait.
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, ahead.WaitToForward(ended, 200))
	require.NoError(t, remote.WaitToForward(ended, 100))
	require.False(t, downstreams.CutStreams(100))
	require.False(t, downstreams.CutStreams(200))

	require.NoError(t, remote.WaitToForward(ended, 200))
	require.True(t, downstreams.CutStreams(200))
	require.NoError(t, behind.WaitToForward(ended, 200))
	require.Error(t, ahead.WaitToForward(ended, 201))

	go downstreams.RestoreStreams()
	require.NoError(t, ahead.WaitToForward(t.Context(), 201))
	downstreams.Reset()
	require.Error(t, remote.WaitToForward(ended, 201), "a connection of the sealed primary after its demotion")
}

func TestASwitchoverCutsTheStreamsOnceEachCurrentVoterHasEverything(t *testing.T) {
	var downstreams engine.Downstreams
	downstreams.Admit(true, true)
	ahead, behind := downstreams.Register(false, false, func() {}), downstreams.Register(false, false, func() {})
	require.False(t, downstreams.CutStreamsAtVoters(200, 101))
	require.True(t, ahead.TryForward(200) && behind.TryForward(100))
	behind.Acknowledge(100)
	require.False(t, downstreams.CutStreamsAtVoters(100, 101))
	require.False(t, downstreams.CutStreamsAtVoters(200, 100))
	require.True(t, downstreams.CutStreamsAtVoters(200, 101))
	require.False(t, ahead.TryForward(201))
}
