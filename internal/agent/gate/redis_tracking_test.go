package gate_test

import (
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
)

func TestAHandoffClosesAReceiverOfInvalidations(t *testing.T) {
	ctx, f := t.Context(), startRedisFixture(t)
	for _, readID := range []func(*redis.Conn) any{
		func(client *redis.Conn) any { return client.ClientID(ctx).Val() },
		func(client *redis.Conn) any { return client.Hello(ctx, 3, "", "", "").Val()["id"] },
		func(client *redis.Conn) any {
			return strings.TrimPrefix(strings.Fields(client.Do(ctx, "CLIENT", "INFO").Val().(string))[0], "id=")
		},
	} {
		for _, hasMoved := range []bool{false, true} {
			receiver, unrelated := f.connect(redis.Options{Protocol: 3}), f.connect(redis.Options{Protocol: 3})
			require.NoError(t, receiver.Ping(ctx).Err())
			if hasMoved {
				f.handOff()
			}
			require.NotZero(t, readID(unrelated))
			require.NoError(t, f.connect(redis.Options{}).Do(ctx, "CLIENT", "TRACKING", "ON", "REDIRECT", readID(receiver)).Err())
			f.handOff()
			require.Error(t, receiver.ClientID(ctx).Err())
			require.NoError(t, unrelated.Ping(ctx).Err())
		}
	}
}
