package gatewire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheExtendedStateOfAReleasedGateIsDecoded(t *testing.T) {
	type state struct{ Channels []string }
	expected := state{Channels: []string{"orders"}}
	encoded, err := EncodeState(expected)
	require.NoError(t, err)
	encoded[0] = 2
	var decoded state
	require.NoError(t, DecodeState(encoded, &decoded))
	require.Equal(t, expected, decoded)
}
