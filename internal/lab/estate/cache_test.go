package estate

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/trace/noop"

	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestCacheKeepsAValueUnlessAWriteOverlappedItsLoad(t *testing.T) {
	cache, err := OpenCache("redis://" + testserver.StartRedis(t).Address)
	require.NoError(t, err)
	defer cache.Close()
	s := &server{cache: cache, tracer: noop.Tracer{}}
	readVersion := func(key string, databaseVersion int64, afterLoad func()) int64 {
		answer, err := s.readThroughCache(t.Context(), key, func() (Answer, error) {
			afterLoad()
			return Answer{Version: databaseVersion}, nil
		})
		require.NoError(t, err)
		s.backgroundCalls.Wait()
		return answer.Version
	}

	readVersion("unchanged", 1, func() {})
	assert.EqualValues(t, 1, readVersion("unchanged", 2, func() {}), "the second read is a hit")

	readVersion("changed", 1, func() { require.NoError(t, cache.Del(t.Context(), "changed").Err()) })
	assert.EqualValues(t, 2, readVersion("changed", 2, func() {}), "version 1 was loaded before the invalidation")
}
