package agent

import (
	"context"
	"fmt"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
)

// skipEpochs returns once the owner's next epoch has a timeline above last.
func (r *replica) skipEpochs(ctx context.Context, last domain.Epoch) error {
	return clock.WaitUntil(ctx, storeRetryDelay, func() error {
		record := r.getNodeStatus().Record
		epoch := record.Epoch.WithTimeline(domain.Timeline(last))
		if max(record.Epoch, record.HighestUsedEpoch) >= epoch {
			return nil
		}
		record = r.agent.store.submitTransition(ctx, r, ownership.Transition{Kind: ownership.AbortRelease, Basis: record, Epoch: epoch})
		if record != (ownership.Record{}) {
			r.updateNode(func(node *ownership.Node, now time.Duration) { node.ObserveRecord(now, record) })
		}
		return fmt.Errorf("the WAL archive has timeline %d, and the store of site %s has not recorded that", last, r.agent.config.Site)
	})
}
