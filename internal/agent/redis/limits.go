package redis

import (
	"context"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	goredis "github.com/redis/go-redis/v9"

	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	minReplicasName = "min-replicas-to-write"
	// replicaTimeout allows for a replica that retries once a second.
	replicaTimeout = 1500 * time.Millisecond
)

// writeLimit is a setting that makes a server refuse writes with errorCode, unless it has liftedValue.
type writeLimit struct{ errorCode, name, liftedValue string }

var writeLimits = []writeLimit{
	{"OOM", "maxmemory", strconv.FormatInt(math.MaxInt64, 10)},
	{"NOREPLICAS", minReplicasName, "0"},
	{"MISCONF", "stop-writes-on-bgsave-error", "no"},
}

// runWithoutWriteLimits runs the commands that queue adds. If one of writeLimits refuses them, it runs them again
// with that limit lifted, since reads, deletes and the operator's CONFIG SET wait for the agent's writes too. The
// server handles a short pipeline in one read, so no client gets to use the lifted limit.
func (e *Engine) runWithoutWriteLimits(ctx context.Context, queue func(goredis.Pipeliner)) error {
	pipeline := e.client.Pipeline()
	queue(pipeline)
	_, err := pipeline.Exec(ctx)
	for lifted := map[string]string{}; err != nil; err = e.runWithSettings(ctx, lifted, queue) {
		index := slices.IndexFunc(writeLimits, func(limit writeLimit) bool { return strings.Contains(err.Error(), limit.errorCode) })
		if index < 0 || lifted[writeLimits[index].name] != "" {
			break
		}
		lifted[writeLimits[index].name] = writeLimits[index].liftedValue
	}
	return err
}

// runWithSettings gives the server the temporary settings for the commands that queue adds.
func (e *Engine) runWithSettings(ctx context.Context, temporary map[string]string, queue func(goredis.Pipeliner)) error {
	e.carried.mutex.Lock() // no replica may take over a temporary value
	defer e.carried.mutex.Unlock()
	pipeline, previous := e.client.Pipeline(), map[string]string{}
	replaced := map[string]*goredis.MapStringStringCmd{}
	for name, value := range temporary {
		current, err := e.client.ConfigGet(ctx, name).Result()
		if err != nil {
			return err
		}
		maps.Copy(previous, current)
		replaced[name] = pipeline.ConfigGet(ctx, name)
		pipeline.ConfigSet(ctx, name, value)
	}
	queue(pipeline)
	for name, value := range previous {
		pipeline.ConfigSet(ctx, name, value)
	}
	_, err := pipeline.Exec(ctx)
	// A client may have changed a setting after previous was read.
	for name, reply := range replaced {
		if value, isRead := reply.Val()[name]; isRead && value != previous[name] && value != temporary[name] {
			if err := e.client.ConfigSet(ctx, name, value).Err(); err != nil {
				return err
			}
		}
	}
	return err
}

// awaitRequiredReplicas waits up to replicaTimeout until min-replicas-to-write admits the held writes. A promotion disconnects the replicas.
func (e *Engine) awaitRequiredReplicas(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, replicaTimeout)
	defer cancel()
	requiredCount := e.readRequiredReplicaCount(ctx)
	for requiredCount > 0 {
		// The field is absent if the limit is off.
		count, err := strconv.Atoi(e.client.InfoMap(ctx, "replication").Item("Replication", "min_slaves_good_slaves"))
		if err != nil || count >= requiredCount || clock.Sleep(ctx, startPollDelay) != nil {
			return
		}
	}
}

func (e *Engine) readRequiredReplicaCount(ctx context.Context) int {
	count, _ := strconv.Atoi(e.client.ConfigGet(ctx, minReplicasName).Val()[minReplicasName])
	return count
}
