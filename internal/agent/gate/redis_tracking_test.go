package gate_test

import (
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/knownbug"
)

func TestKnownBugAReceiverOfInvalidationsMovesWithAnotherID(t *testing.T) {
	f := startRedisFixture(t)
	receiver := f.connect(redis.Options{Protocol: 3})
	id, err := receiver.ClientID(t.Context()).Result()
	require.NoError(t, err)
	require.NoError(t, f.connect(redis.Options{}).Do(t.Context(), "CLIENT", "TRACKING", "ON", "REDIRECT", id).Err())
	f.handOff()
	movedID, err := receiver.ClientID(t.Context()).Result()
	knownbug.Expect(t, "D60", err == nil && movedID != id, "the receiver stays open, and its ID has changed")
}
