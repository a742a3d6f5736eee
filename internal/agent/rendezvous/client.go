package rendezvous

import (
	"context"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	retryDelay = 100 * time.Millisecond
	// failureTimeout is how long a cutover waits for a rendezvous's agent that does not answer. That agent has the primary of a
	// resource of the batch, so its failover may end the cutover.
	failureTimeout = ownership.StallLimit
)

// AwaitAdmission repeats sendRequest until the handoff of order is admitted, the rendezvous's agent has failed, or ctx ends.
func AwaitAdmission(ctx context.Context, order ownership.HandoffOrder, sendRequest func() (*api.RendezvousResponse, error)) error {
	for answeredAt := time.Now(); ctx.Err() == nil; {
		switch response, err := sendRequest(); {
		case err == nil && response.IsQueued:
			answeredAt = time.Now()
		case err != nil && order.AwaitsBatch() && time.Since(answeredAt) < failureTimeout:
			_ = clock.Sleep(ctx, retryDelay)
		default:
			return err
		}
	}
	return ctx.Err()
}
