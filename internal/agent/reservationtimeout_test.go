package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheReservationTimeoutOfASwitchoverGrowsWithItsSessions(t *testing.T) {
	for sessionCount, expected := range map[int]time.Duration{0: 300 * time.Millisecond, 35: time.Second, 1000: 1500 * time.Millisecond} {
		require.Equal(t, expected, computeReservationTimeout(sessionCount, false))
		require.Equal(t, localReservationTimeout, computeReservationTimeout(sessionCount, true))
	}
}
