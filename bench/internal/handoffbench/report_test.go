package handoffbench

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/ownership"
)

func TestTheFirstAcknowledgementIgnoresEarlierAndFailedWrites(t *testing.T) {
	abortedAt := time.Now()
	intendedStart := abortedAt.Add(-time.Second)
	writes := []write{
		{intendedStart: intendedStart, latency: time.Millisecond},
		{intendedStart: intendedStart, latency: 1010 * time.Millisecond, err: errors.New("failed")},
		{intendedStart: intendedStart, latency: 1090 * time.Millisecond},
		{intendedStart: intendedStart, latency: 1050 * time.Millisecond},
	}
	delay, isFound := findFirstAcknowledgement(writes, abortedAt)
	require.True(t, isFound)
	require.Equal(t, 50*time.Millisecond, delay)
	_, isFound = findFirstAcknowledgement(writes[:2], abortedAt)
	require.False(t, isFound)
}

func TestAPhaseSumsAttemptsAndTakesTheSlowestResource(t *testing.T) {
	buildReport := func(resource string, duration time.Duration) api.HandoffReport {
		return api.HandoffReport{Resource: resource, HandoffResult: ownership.HandoffResult{Phases: []ownership.PhaseDuration{{Phase: "hold", Duration: duration}}}}
	}
	phases := collectPhases([]api.HandoffReport{buildReport("a", 3), buildReport("b", 5), buildReport("a", 4)})
	require.Equal(t, map[string]time.Duration{"hold": 7}, phases)
}
