package redis

import (
	"context"
	"time"

	"siteshift.example/siteshift/internal/ownership"
)

// subscriberTimeout bounds how long a promotion waits for subscribers, whose proxy may be paused or dead.
const subscriberTimeout = 500 * time.Millisecond

// publishSubscribers tells the next primary which subscribers to wait for. If the server refuses that,
// they are only closed, while a failed seal or promotion would end the server.
func (e *Engine) publishSubscribers(ctx context.Context) error {
	return ignoreRefusal(e.storeOptionalValues(ctx, subscriberLibrary, e.Driver.Subscribers.ListIDs()))
}

// admitSubscribers waits for the subscribers of a sealed primary. After a failover it admits none.
func (e *Engine) admitSubscribers(ctx context.Context, goal ownership.Goal) (err error) {
	var ids []string
	if goal.Lossless {
		ids, err = e.loadValues(ctx, subscriberLibrary)
	}
	ctx, cancel := context.WithTimeout(ctx, subscriberTimeout)
	defer cancel()
	e.Driver.Subscribers.AdmitSubscribers(ctx, goal.Epoch, ids)
	return ignoreRefusal(err)
}
