package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
)

func TestLagProofAppliesToOneStreamingProcess(t *testing.T) {
	var proof lagProof
	for index, step := range []struct {
		name                               string
		pid                                int
		replayLSN                          domain.LSN
		isPrimary, isStreaming, isProvable bool
	}{
		{name: "first answer", pid: 1, replayLSN: 100, isStreaming: true},
		{name: "caught up", pid: 1, replayLSN: 100, isStreaming: true, isProvable: true},
		{name: "restarted at an earlier position", pid: 2, replayLSN: 50, isStreaming: true},
		{name: "still behind", pid: 2, replayLSN: 60, isStreaming: true},
		{name: "promoted", pid: 2, replayLSN: 100, isPrimary: true},
		{name: "restarted on unsaved WAL", pid: 3, replayLSN: 200},
		{name: "still not streaming", pid: 3, replayLSN: 200},
		{name: "rewound", pid: 4, replayLSN: 100, isStreaming: true},
		{name: "caught up again", pid: 4, replayLSN: 100, isStreaming: true, isProvable: true},
	} {
		proof.pending = append(proof.pending, lagSample{askedAt: time.Duration(index + 1), position: domain.Position{LSN: 100}})
		proof.observeProgress(step.pid, engine.Progress{IsStandby: !step.isPrimary, Position: domain.Position{LSN: step.replayLSN}}, step.isStreaming)
		require.Equal(t, step.isProvable, proof.provedAt.Load() != 0, step.name)
	}
}

func TestALaterTimelineProvesNoLag(t *testing.T) {
	var proof lagProof
	for range 2 {
		proof.pending = []lagSample{{askedAt: 1, position: domain.Position{Timeline: 1, LSN: 100}}}
		proof.observeProgress(1, engine.Progress{IsStandby: true, Position: domain.Position{Timeline: 3, LSN: 200}}, true)
	}
	require.Zero(t, proof.provedAt.Load())
}
