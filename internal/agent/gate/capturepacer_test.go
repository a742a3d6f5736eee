package gate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCapturesTakeTheirShareOfABusyServerAndAreNotPacedOtherwise(t *testing.T) {
	const captureCount, coreCount, serverTime = 1000, 8, 3 * time.Millisecond
	for isBusy, expectedDuration := range map[bool]time.Duration{false: 0, true: 25 * time.Second} {
		var pacer capturePacer
		start := time.Unix(1, 0)
		now := start
		for range captureCount {
			now = now.Add(pacer.computePause(isBusy, now))
			pacer.chargeCapture(serverTime, coreCount, now)
		}
		require.InDelta(t, expectedDuration.Seconds(), now.Sub(start).Seconds(), 0.1)
	}
}

func TestTheCostOfUnpacedCapturesDelaysALaterOneOnlyBriefly(t *testing.T) {
	var pacer capturePacer
	now := time.Unix(1, 0)
	pacer.chargeCapture(time.Minute, 1, now)
	require.Equal(t, maxPause, pacer.computePause(true, now))
	now = now.Add(busyDuration)
	pacer.chargeCapture(time.Minute, 1, now)
	require.Zero(t, pacer.computePause(false, now))
}
