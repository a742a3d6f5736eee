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

func FuzzAcceptedBandwidthSurvivesFormatting(f *testing.F) {
	for _, text := range []string{"1Gbit", "2.5 mbit/s", "1001bps", "4.1Mbit"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var expected, actual Bandwidth
		if expected.Set(text) == nil {
			require.NoError(t, actual.Set(expected.String()))
			require.Equal(t, expected, actual)
		}
	})
}
