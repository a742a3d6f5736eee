package gate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnInheritedSessionKeepsItsTransactionAndFollowsTheNextHandoff(t *testing.T) {
	f := startRedisFixture(t)
	client := f.dial(f.getAddress())
	f.exchange(client, "MULTI\r\nINCR key\r\n", "+OK\r\n+QUEUED\r\n")
	f.epoch += 2
	f.getPrimary().InheritSessions(f.epoch)
	f.getPrimary().Open(f.epoch)
	f.table.ObserveRoute(resourceName, getRoute(f.epoch))
	// A proxy abandons the silent session of a superseded gate after 10 s.
	time.Sleep(12 * time.Second)
	f.exchange(client, "EXEC\r\n", "*1\r\n:1\r\n")
	f.handOff()
	f.exchange(client, "INCR key\r\n", ":2\r\n")
	require.Equal(t, 1, f.getPrimary().CountSessions())
}
