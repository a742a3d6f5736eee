package engine

import (
	"context"

	"siteshift.example/siteshift/internal/domain"
)

// CutStreams keeps every connection from receiving the log beyond end. It fails unless the other site
// has been given the log up to end, and nobody more than that.
func (d *Downstreams) CutStreams(end domain.LSN) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for downstream := range d.open {
		if downstream.IsRemote && !downstream.IsCopy && downstream.forwardedLSN == end && d.forwardedLSN == end {
			d.restored = make(chan struct{})
			return true
		}
	}
	return false
}

// CutStreamsAtVoters is CutStreams for a switchover. A voter takes the place of the other site, and every voter that has
// acknowledged currentLSN must have been given the log up to end too.
func (d *Downstreams) CutStreamsAtVoters(end, currentLSN domain.LSN) (isCut bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for downstream := range d.open {
		switch {
		case !downstream.IsVoter() || downstream.IsCopy:
		case downstream.forwardedLSN == end:
			isCut = d.forwardedLSN == end
		case downstream.acknowledgedLSN >= currentLSN:
			return false
		}
	}
	if isCut {
		d.restored = make(chan struct{})
	}
	return isCut
}

// RestoreStreams undoes CutStreams.
func (d *Downstreams) RestoreStreams() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.restored != nil {
		close(d.restored)
		d.restored = nil
	}
}

// TryForward is WaitToForward without the wait.
func (d *Downstream) TryForward(end domain.LSN) bool {
	isAllowed, _ := d.requestForward(end)
	return isAllowed
}

func (d *Downstream) requestForward(end domain.LSN) (isAllowed bool, restored <-chan struct{}) {
	registry := d.registry
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	_, isOpen := registry.open[d]
	isAllowed = isOpen && (registry.restored == nil || end <= registry.forwardedLSN)
	if isAllowed {
		d.forwardedLSN, registry.forwardedLSN = end, max(registry.forwardedLSN, end)
	}
	return isAllowed, registry.restored
}

// WaitToForward returns once the downstream may be given the log up to end.
func (d *Downstream) WaitToForward(ctx context.Context, end domain.LSN) error {
	for {
		isAllowed, restored := d.requestForward(end)
		if isAllowed {
			return nil
		}
		select {
		case <-restored:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
