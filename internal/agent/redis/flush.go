package redis

import (
	"context"
	"strconv"
	"strings"

	goredis "github.com/redis/go-redis/v9"
)

const deleteBatchSize = 10000

// deleteAllKeys empties a cache, key by key if FLUSHALL is disabled.
func (e *Engine) deleteAllKeys(ctx context.Context) error {
	if e.Driver.Renames.Load().GetCurrentName("FLUSHALL") != "" {
		return e.runWithoutWriteLimits(ctx, func(pipeline goredis.Pipeliner) { pipeline.FlushAllAsync(ctx) })
	}
	sections, err := e.client.InfoMap(ctx, "keyspace").Result()
	for name := range sections["Keyspace"] {
		index, _ := strconv.Atoi(strings.TrimPrefix(name, "db"))
		if err := e.deleteDatabaseKeys(ctx, index); err != nil {
			return err
		}
	}
	return err
}

func (e *Engine) deleteDatabaseKeys(ctx context.Context, databaseIndex int) error {
	client := e.createClient(databaseIndex)
	defer client.Close()
	for cursor := uint64(0); ; {
		keys, next, err := client.Scan(ctx, cursor, "", deleteBatchSize).Result()
		if len(keys) > 0 {
			err = e.runWithoutWriteLimits(ctx, func(pipeline goredis.Pipeliner) {
				pipeline.Select(ctx, databaseIndex)
				pipeline.Unlink(ctx, keys...)
				pipeline.Select(ctx, 0)
			})
		}
		if err != nil || next == 0 {
			return err
		}
		cursor = next
	}
}
