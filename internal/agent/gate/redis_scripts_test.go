package gate_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAFailoverClosesAnIdleConnectionThatHasLoadedAScript(t *testing.T) {
	f := startRedisFixture(t)
	scripting := f.dial(f.getAddress())
	f.exchange(scripting, "EVAL 'return 1' 0\r\n", ":1\r\n")
	f.handOff()
	f.exchange(scripting, "PING\r\n", "+PONG\r\n")
	// The gate finishes a reply shortly after its client has read it, and a failover closes a session in flight.
	require.Eventually(t, func() bool { return f.getPrimary().HasAnswered(len("PING\r\n")) }, testTimeout, time.Millisecond)
	f.switchPrimary()
	reply, err := io.ReadAll(scripting)
	require.NoError(t, err)
	require.Empty(t, reply)
}
