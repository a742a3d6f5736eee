package redis

import (
	"context"
	"errors"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
)

var errUpstreamBehind = errors.New("the upstream is behind this replica, which keeps its data until the upstream has caught up")

// copyProgress is how far one copy of a Redis that holds data has got.
type copyProgress struct {
	// position is zero after a restart, which rank outlasts. rank is that of the marker alone, and zero without one of this resource.
	position, rank domain.Position
}

func (e *Engine) readCopyProgress(ctx context.Context) (copyProgress, error) {
	found, err := e.readMarker(ctx)
	if err != nil {
		return copyProgress{}, err
	}
	progress, err := e.ReadProgress(ctx)
	own := copyProgress{position: progress.Position}
	if found.origin == e.getOrigin() {
		own.rank = marker{epoch: found.epoch, count: found.count, isSynchronous: true}.getPosition("", 0)
	}
	return own, err
}

// readLaggingRank returns the rank of a standby that may lack writes of the owner from before its present stream, and otherwise nil.
func (e *Engine) readLaggingRank(ctx context.Context, progress engine.Progress) (*domain.Position, error) {
	target := e.streamTarget.Load()
	// The offsets of a stream continue when the owner's replication ID changes.
	if e.Resource.Cache || !progress.IsStandby || progress.IsSynchronized && target != nil && progress.Position.LSN >= target.LSN {
		return nil, nil
	}
	own, err := e.readCopyProgress(ctx)
	return &own.rank, err
}

// checkUpstream refuses an upstream that is behind this copy, which its full synchronization would erase. This may be the site's last
// copy of a write that the owner has confirmed for wait_for_both_sites. laggingRank is the upstream's result of readLaggingRank.
// A higher rank than that of a primary, or of a standby that has caught up, stems from writes that the owner has discarded.
func (own copyProgress) checkUpstream(position domain.Position, laggingRank *domain.Position) error {
	isAhead := own.position.Timeline == position.Timeline && own.position.LSN > position.LSN
	if isAhead || laggingRank != nil && own.rank.Compare(*laggingRank) > 0 {
		return errUpstreamBehind
	}
	return nil
}
