package domain

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBandwidthAcceptsOnlyBitRates(t *testing.T) {
	var actual Bandwidth
	for text, expected := range map[string]Bandwidth{"1Gbit": Gbit, "2.5mbit": 2500 * Kbit, "100 Mbit/s": 100 * Mbit, "64kbps": 64 * Kbit} {
		require.NoError(t, actual.Set(text))
		require.Equal(t, expected, actual)
	}
	for _, text := range []string{"", "100", "1GB", "10MBps", "0Mbit", "-1Mbit", "1.2.3Mbit"} {
		require.Error(t, actual.Set(text), text)
	}
}
