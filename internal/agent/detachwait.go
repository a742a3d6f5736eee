package agent

import (
	"context"
	"fmt"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/gate"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/protocol/gatewire"
)

const (
	// detachDrainTimeout leaves half of ownership.StallLimit for the restart of the server.
	detachDrainTimeout = ownership.StallLimit / 2
	// restartWaitTimeout applies to a transaction that has begun after the detach could still be declined.
	restartWaitTimeout = commandTimeout / 2
	drainRetryDelay    = time.Second
)

// prepareClients runs a step of a detach that precedes every durable change. Its error names the sessions that would be closed.
func (r *replica) prepareClients(ctx context.Context, order engine.ReleaseOrder) error {
	r.readOnly.setDetaching(order.Preparation != api.DetachCancel)
	r.requestStep()
	if order.Preparation != api.DetachAwaitSessions {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, max(order.TransactionTimeout, drainRetryDelay))
	defer cancel()
	switch {
	case !order.IsPrimary:
		return r.readOnly.returnSessions(ctx)
	case r.binding.needsRestartForRelease():
		return r.awaitGap(ctx)
	default:
		return nil
	}
}

// listGates returns the gates of a primary whose epoch is epoch, with the epoch of each.
func (r *replica) listGates(epoch domain.Epoch) map[*gate.Gate]domain.Epoch {
	gates := map[*gate.Gate]domain.Epoch{r.gate: epoch}
	if readerGate := r.readOnly.findGate(); readerGate != nil && r.readOnly.getRole() == rolePrimary {
		gates[readerGate] = gatewire.ReadOnlyEpoch
	}
	return gates
}

// awaitGap returns once no long transaction is open. It may keep further ones from starting until ctx ends.
func (r *replica) awaitGap(ctx context.Context) error {
	if readerGate := r.readOnly.findGate(); readerGate != nil {
		if err := readerGate.AwaitRestartGap(ctx); err != nil {
			return fmt.Errorf("at the read-only address: %w", err)
		}
	}
	return r.gate.AwaitRestartGap(ctx)
}

// drainGates leaves the gates holding. No node may change the epoch meanwhile.
func (r *replica) drainGates(ctx context.Context, epoch domain.Epoch) (isDrained bool) {
	ctx, cancel := context.WithTimeout(ctx, detachDrainTimeout)
	defer cancel()
	gates := r.listGates(epoch)
	for held, heldEpoch := range gates {
		held.Hold(heldEpoch)
	}
	for held := range gates {
		if held.WaitDrained(ctx) != nil {
			return false
		}
	}
	return true
}

// drainForRestart is drainGates, but waits for up to timeout for a time at which that succeeds, with short transactions flowing.
func (r *replica) drainForRestart(ctx context.Context, epoch domain.Epoch, timeout time.Duration) {
	waiting, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for r.awaitGap(waiting) == nil && waiting.Err() == nil {
		if r.drainGates(ctx, epoch) {
			return
		}
		for held, heldEpoch := range r.listGates(epoch) {
			held.Open(heldEpoch)
		}
		_ = clock.Sleep(ctx, drainRetryDelay)
	}
	r.drainGates(ctx, epoch)
}
