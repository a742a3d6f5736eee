package compat

import (
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/cacheload"
	"siteshift.example/siteshift/test/labtest"
)

func connectRedis(t *testing.T, url string) *redis.Client {
	options, err := redis.ParseURL(url)
	require.NoError(t, err)
	options.MaxRetries, options.ReadTimeout = -1, labtest.Timeout
	client := redis.NewClient(options)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func testWarmCache(t *testing.T, cluster *labtest.Lab) {
	options := cacheload.Options{
		DatabaseURL: cluster.GetURL(databaseName, north), CacheURLs: []string{cluster.GetURL(cacheName, north), cluster.GetURL(cacheName, ridge)},
		KeyCount: 20000, Rate: 1000, Tail: time.Second,
	}
	runLoad := func(event func(*redis.Client) error) cacheload.Report {
		cluster.RequireHealthy(t)
		report, err := cacheload.Run(t.Context(), options, event)
		require.NoError(t, err)
		require.InDelta(t, 0.975, report.HitRate, 0.002)
		require.Zero(t, report.RetryCount)
		return report
	}
	for _, site := range []domain.Site{ridge, north} {
		report := runLoad(func(*redis.Client) error {
			result := cluster.RunCommand(t, "resource", "handoff", cacheName, "--to", string(site))
			t.Log(result.Stdout, result.Stderr)
			return nil
		})
		require.Equal(t, site, cluster.WaitForPrimary(t, cacheName).Site)
		require.LessOrEqual(t, report.PeakReadRatio, 1.2)
		require.Zero(t, report.StaleCount)
	}
	// Both checks can fail: an unreplicated cache is cold, and one that missed an invalidation is stale.
	report := runLoad(func(cache *redis.Client) error {
		return cache.Eval(t.Context(), "redis.call('FLUSHDB') for key = 0, 99 do redis.call('SET', 'item:' .. key, -1) end return 0", nil).Err()
	})
	require.Greater(t, report.PeakReadRatio, 25.0)
	require.Positive(t, report.StaleCount)
}

// testScripts uses a new connection for each call, so that no session carries a script.
func testScripts(t *testing.T, cluster *labtest.Lab) {
	connect := func() *redis.Client { return connectRedis(t, cluster.GetURL(cacheName, north)) }
	flushed, loaded, evaluated := redis.NewScript("return 'flushed'"), redis.NewScript("return 'loaded]]\\''"), redis.NewScript("return 'evaluated'")
	require.NoError(t, flushed.Load(t.Context(), connect()).Err())
	require.NoError(t, connect().ScriptFlush(t.Context()).Err())
	require.NoError(t, loaded.Load(t.Context(), connect()).Err())
	require.NoError(t, evaluated.Eval(t.Context(), connect(), nil).Err())
	handOffAndBack(t, cluster, cacheName, func() {
		require.Equal(t, "loaded]]'", loaded.EvalSha(t.Context(), connect(), nil).Val())
		require.Equal(t, "evaluated", evaluated.EvalSha(t.Context(), connect(), nil).Val())
		require.ErrorContains(t, flushed.EvalSha(t.Context(), connect(), nil).Err(), "NOSCRIPT")
	})
}

// testRefillAfterFailover relies on refillRate.
func testRefillAfterFailover(t *testing.T, cluster *labtest.Lab) {
	cluster.RequireHealthy(t)
	cache := connectRedis(t, cluster.GetURL(cacheName, north))
	require.NoError(t, cache.Set(t.Context(), "lost", 1, 0).Err())
	require.NoError(t, cluster.KillProcess(t.Context(), cluster.WaitForPrimary(t, cacheName).Name))
	labtest.WaitUntil(t, func() error { return cache.Ping(t.Context()).Err() })
	startedAt := time.Now()
	for _, key := range []string{"lost", "a", "b", "c", "d", "e"} {
		require.ErrorIs(t, cache.Get(t.Context(), key).Err(), redis.Nil)
	}
	require.Greater(t, time.Since(startedAt), 4*time.Second/refillRate)
}
