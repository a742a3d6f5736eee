package compat

import (
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

func TestRedisSessionsGetTheAnswersOfOneServer(t *testing.T) {
	cluster := labtest.StartLab(t, lab.Options{Size: lab.SizeMinimal})
	t.Run("generated sessions", func(t *testing.T) { testGeneratedRedisSessions(t, cluster) })
	t.Run("scans", func(t *testing.T) { testScans(t, cluster) })
	t.Run("scan in a script", func(t *testing.T) { testScanInAScript(t, cluster) })
	t.Run("subscribers", func(t *testing.T) { testSubscribers(t, cluster) })
	t.Run("slow script", func(t *testing.T) { testSlowScript(t, cluster) })
}

func handOffToOtherSite(t *testing.T, cluster *labtest.Lab) {
	cluster.RequireHealthy(t)
	target := lab.North
	if cluster.WaitForPrimary(t, cacheName).Site == target {
		target = lab.Ridge
	}
	cluster.MustRunCommand(t, "resource", "handoff", cacheName, "--to", string(target))
}

// testScans continues each cursor at the other proxy, and at times inside MULTI.
func testScans(t *testing.T, cluster *labtest.Lab) {
	const elementCount = 5000
	ctx := t.Context()
	clients := []*redis.Client{connectRedis(t, cluster.GetURL(cacheName, lab.North)), connectRedis(t, cluster.GetURL(cacheName, lab.Ridge))}
	require.NoError(t, clients[0].Eval(ctx, `for i = 1, tonumber(ARGV[1]) do local e = 'element' .. i
		redis.call('SET', e, 1) redis.call('SADD', 'set', e) redis.call('HSET', 'hash', e, 1)
		redis.call('ZADD', 'sorted', 1, e) end return 1`, nil, elementCount).Err())
	for name, scan := range map[string]func(redis.Cmdable, uint64) *redis.ScanCmd{
		"SCAN":  func(c redis.Cmdable, cursor uint64) *redis.ScanCmd { return c.Scan(ctx, cursor, "element*", 100) },
		"SSCAN": func(c redis.Cmdable, cursor uint64) *redis.ScanCmd { return c.SScan(ctx, "set", cursor, "", 100) },
		"HSCAN": func(c redis.Cmdable, cursor uint64) *redis.ScanCmd { return c.HScan(ctx, "hash", cursor, "", 100) },
		"ZSCAN": func(c redis.Cmdable, cursor uint64) *redis.ScanCmd { return c.ZScan(ctx, "sorted", cursor, "", 100) },
	} {
		found := map[string]bool{}
		for step, cursor := 0, uint64(0); step == 0 || cursor != 0; step++ {
			require.Less(t, step, 150, "%s does not end", name)
			if step == 25 {
				handOffToOtherSite(t, cluster)
			}
			pipeline := clients[step%2].Pipeline()
			if step%3 == 0 {
				pipeline = clients[step%2].TxPipeline()
			}
			pipeline.Ping(ctx)
			command := scan(pipeline, cursor)
			_, err := pipeline.Exec(ctx)
			require.NoError(t, err)
			var elements []string
			elements, cursor = command.Val()
			require.Less(t, cursor, uint64(1)<<53)
			for _, element := range elements {
				found[element] = true
			}
		}
		delete(found, "1") // the value or score of every element
		require.Equal(t, elementCount, len(found), name)
	}
}

func testScanInAScript(t *testing.T, cluster *labtest.Lab) {
	const elementCount = 5000
	ctx, client, found := t.Context(), connectRedis(t, cluster.GetURL(cacheName, lab.North)), map[any]bool{}
	require.NoError(t, client.Eval(ctx, "for i = 1, tonumber(ARGV[1]) do redis.call('SADD', 'scripted', 'e' .. i) end return 1", nil, elementCount).Err())
	for step, cursor := 0, any("0"); step == 0 || cursor != "0"; step++ {
		if step == 25 {
			handOffToOtherSite(t, cluster)
		}
		reply, err := client.Eval(ctx, "return redis.call('SSCAN', 'scripted', ARGV[1], 'COUNT', 100)", nil, cursor).Slice()
		require.NoError(t, err)
		cursor = reply[0]
		for _, element := range reply[1].([]any) {
			found[element] = true
		}
	}
	require.Equal(t, elementCount, len(found))
}

func testSubscribers(t *testing.T, cluster *labtest.Lab) {
	ctx := t.Context()
	if cluster.WaitForPrimary(t, cacheName).Site != lab.North {
		handOffToOtherSite(t, cluster)
	}
	var subscribers []*redis.PubSub
	for _, site := range []domain.Site{lab.North, lab.Ridge} {
		subscriber := connectRedis(t, cluster.GetURL(cacheName, site)).Subscribe(ctx, "events")
		defer subscriber.Close()
		_, err := subscriber.Receive(ctx)
		require.NoError(t, err)
		subscribers = append(subscribers, subscriber)
	}
	publisher := connectRedis(t, cluster.GetURL(cacheName, lab.Ridge))
	messageCount := handOffUnderLoad(t, cluster, cacheName, func(int) error {
		return publisher.Eval(ctx, "return redis.call('PUBLISH', 'events', redis.call('INCR', 'event-count'))", nil).Err()
	})
	for _, subscriber := range subscribers {
		for index := range messageCount {
			message, err := subscriber.ReceiveTimeout(ctx, labtest.Timeout)
			require.NoError(t, err)
			require.Equal(t, &redis.Message{Channel: "events", Payload: fmt.Sprint(index + 1)}, message)
		}
	}
}

// testSlowScript runs for longer than busy-reply-threshold, after which the server answers others with BUSY.
func testSlowScript(t *testing.T, cluster *labtest.Lab) {
	const script = "local start = redis.call('TIME')[1] while redis.call('TIME')[1] - start < 7 do end return redis.call('INCR', 'slow')"
	client := connectRedis(t, cluster.GetURL(cacheName, lab.North)).WithTimeout(labtest.Timeout)
	require.NoError(t, client.Eval(t.Context(), script, nil).Err())
	require.Equal(t, "1", client.Get(t.Context(), "slow").Val())
}
