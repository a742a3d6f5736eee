package redis

import (
	"cmp"
	"context"
)

// A primary's periodic PING advances its offset during a pause too. A sealed primary would then be ahead of its
// successor's fork, and its site would need a full copy.
const (
	pingPeriodName    = "repl-ping-replica-period"
	sealedPingPeriod  = "2147483647"
	defaultPingPeriod = "10"
)

func (e *Engine) getPingPeriod() string {
	return cmp.Or(e.Resource.Settings[pingPeriodName], e.carried.get().Settings[pingPeriodName], defaultPingPeriod)
}

// unsealServer undoes Seal, if the server is sealed.
func (e *Engine) unsealServer(ctx context.Context) error {
	// A slow server may not have read a seal that has timed out, and reads its connections in any order. It has
	// read all of them before the command that follows this round trip.
	if err := ignoreRefusal(e.client.Ping(ctx).Err()); err != nil {
		return err
	}
	if err := e.client.ClientUnpause(ctx).Err(); err != nil {
		return err
	}
	current, err := e.client.ConfigGet(ctx, pingPeriodName).Result()
	if current[pingPeriodName] != sealedPingPeriod {
		return err
	}
	return e.client.ConfigSet(ctx, pingPeriodName, e.getPingPeriod()).Err()
}
