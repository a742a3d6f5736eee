package history

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/redis/go-redis/v9"
)

const appendScript = "redis.call('RPUSH', KEYS[1], ARGV[1]) return redis.call('LRANGE', KEYS[1], 0, -1)"

// redisListConnection runs the list workload on one connection to a Redis that holds data.
type redisListConnection struct{ cacheConnection }

func (*redisListConnection) chooseKind(random *rand.Rand) (kind, readKind Kind) {
	if random.IntN(2) == 0 {
		return KindAppend, KindReadList
	}
	return KindReadList, ""
}

func (c *redisListConnection) execute(ctx context.Context, operation *Operation) error {
	return c.recordOutcome(ctx, operation, c.runListCommand)
}

// runListCommand appends even values in a transaction, and odd values in a script.
func (c *redisListConnection) runListCommand(ctx context.Context, operation *Operation) (err error) {
	key := c.formatKey(operation.Key)
	switch {
	case operation.Kind == KindReadList:
		list := c.session.LRange(ctx, key, 0, -1)
		// ScanSlice ignores the command's error.
		return cmp.Or(list.Err(), list.ScanSlice(&operation.List))
	case operation.Value%2 == 1:
		operation.List, err = c.session.Eval(ctx, appendScript, []string{key}, operation.Value).Int64Slice()
		return err
	}
	transaction := c.session.TxPipeline()
	transaction.RPush(ctx, key, operation.Value)
	list := transaction.LRange(ctx, key, 0, -1)
	if _, err := transaction.Exec(ctx); err != nil {
		return err
	}
	return list.ScanSlice(&operation.List)
}

// readRedisLists reads the lists of all keys below keyLimit through the proxy at url.
func readRedisLists(ctx context.Context, url, keyPrefix string, keyLimit int64) (FinalState, error) {
	c := &cacheConnection{url: url, keyPrefix: keyPrefix}
	defer c.close()
	if err := c.connect(ctx); err != nil {
		return FinalState{}, err
	}
	pipeline := c.session.Pipeline()
	replies := map[int64]*redis.StringSliceCmd{}
	for key := range keyLimit {
		replies[key] = pipeline.LRange(ctx, c.formatKey(key), 0, -1)
	}
	if _, err := pipeline.Exec(ctx); err != nil {
		return FinalState{}, err
	}
	state := FinalState{IsRedis: true, Lists: map[int64][]int64{}}
	for key, reply := range replies {
		var list []int64
		if err := reply.ScanSlice(&list); err != nil {
			return FinalState{}, fmt.Errorf("list %s: %w", c.formatKey(key), err)
		}
		state.Lists[key] = list
	}
	return state, nil
}
