package gate_test

import (
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
)

func TestRedisLostWatchNeedsNoPermissionForDiscard(t *testing.T) {
	f := startRedisFixture(t)
	admin, client := f.connect(redis.Options{Addr: f.server.Address}), f.dial(f.getAddress())
	require.NoError(t, admin.ACLSetUser(t.Context(), "shop", "on", ">pw", "~*", "+@all", "-discard").Err())
	f.exchange(client, "AUTH shop pw\r\nSET key before\r\nWATCH key\r\n", "+OK\r\n+OK\r\n+OK\r\n")
	f.handOff()
	f.exchange(client, "MULTI\r\nSET key after\r\nEXEC\r\nGET key\r\n", "+OK\r\n+QUEUED\r\n*-1\r\n$6\r\nbefore\r\n")
	f.exchange(client, "MULTI\r\nSET key after\r\nEXEC\r\n", "+OK\r\n+QUEUED\r\n*1\r\n+OK\r\n")
}
