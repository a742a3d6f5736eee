package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// detachDrainTimeout is how long a primary that is being detached waits for the gate's open transactions.
const detachDrainTimeout = 2 * time.Second

func (a *agent) detachReplica(ctx context.Context, request *api.DetachReplicaRequest) (result *api.DetachedReplica, err error) {
	err = a.changeReplica(ctx, request.Resource, func(ctx context.Context, r *replica) (err error) {
		result, err = r.runDetachStep(ctx, request)
		return err
	})
	return result, err
}

func (r *replica) runDetachStep(ctx context.Context, request *api.DetachReplicaRequest) (result *api.DetachedReplica, err error) {
	management := r.management.Get()
	primary, _ := r.agent.inventory.FindAgent(request.Primary)
	order := engine.ReleaseOrder{DetachReplicaRequest: *request, IsPrimary: primary.Name == r.agent.config.Name, IsAtOwningSite: primary.Site == r.agent.config.Site}
	result = &api.DetachedReplica{Address: r.placement.Address, Primary: request.Primary}
	switch {
	case request.Primary == "":
		result.Primary, err = r.findPrimaryToKeep(ctx)
	case !management.IsAdopted && request.Step != api.DetachConfirm:
		result.Outcome = "is " + string(management.GetState()) + " already"
	case request.Step == api.DetachRelease:
		result.Outcome, err = r.releaseServer(ctx, order)
	default:
		result.Outcome, err = r.supervisor.engine.Release(ctx, order)
	}
	return result, err
}

// findPrimaryToKeep returns the agent whose server a detach leaves writable, if this site has it.
func (r *replica) findPrimaryToKeep(ctx context.Context) (string, error) {
	management := r.management.Get()
	if !management.GetState().IsAdopted() {
		return management.DetachedPrimary, nil
	}
	record, err := r.submitUntilAnswered(ctx, ownership.Transition{Kind: ownership.Read})
	if !record.Initialized || record.Detached && record.Primary == "" {
		return management.Adoption.Primary, err
	}
	if record.Role == ownership.RoleOwner && !record.Unverified {
		return record.Primary, nil
	}
	return "", nil
}

// releaseServer makes the detach durable in the store and on this host before it changes the server.
func (r *replica) releaseServer(ctx context.Context, order engine.ReleaseOrder) (string, error) {
	if r.management.Get().DetachedPrimary == "" {
		if err := r.markRecordDetached(ctx, order); err != nil {
			return "", err
		}
		if err := r.management.Update(func(m *engine.Management) { m.DetachedPrimary = order.Primary }); err != nil {
			return "", err
		}
	}
	if status := r.getNodeStatus(); status.Writable {
		r.gate.Hold(status.Record.Epoch)
		drainContext, cancel := context.WithTimeout(ctx, detachDrainTimeout)
		// A transaction that is still open afterwards is closed, with an unknown outcome.
		_ = r.gate.WaitDrained(drainContext)
		cancel()
	}
	r.adoption.stopNode()
	// The stopped node would go on reporting its last status.
	r.mutex.Lock()
	r.node = ownership.NewNode(r.nodeConfig, readClock())
	r.mutex.Unlock()
	r.gate.Redirect(domain.Route{})
	r.gate.DetachSessions()
	r.supervisor.forgetServer()
	r.supervisor.process.SetOwned(true)
	defer r.supervisor.process.SetOwned(false)
	outcome, err := r.supervisor.engine.Release(ctx, order)
	if err != nil {
		return "", err
	}
	r.logger.Info("detached the replica", "outcome", outcome)
	return outcome, r.management.Update(func(m *engine.Management) { m.IsAdopted = false })
}

// markRecordDetached returns nil once this site can neither elect another primary nor hand the resource over.
func (r *replica) markRecordDetached(ctx context.Context, order engine.ReleaseOrder) error {
	record, err := r.submitUntilAnswered(ctx, ownership.Transition{Kind: ownership.Read})
	isAdopting := r.management.Get().Adoption.Primary != ""
	if err == nil && !record.Initialized && (isAdopting || !order.IsAtOwningSite) {
		// This competes with the first record of an adoption that is still running.
		basis := ownership.Record{FormatVersion: ownership.RecordFormatVersion, Role: ownership.RoleFollower, BurnedEpoch: record.BurnedEpoch, Detached: true}
		record, err = r.submitUntilAnswered(ctx, ownership.Transition{Kind: ownership.Verify, Basis: basis})
	}
	if err != nil || record.Detached {
		return err
	}
	isExpected := record.Role == ownership.RoleFollower
	if order.IsAtOwningSite {
		isExpected = order.IsPrimary && record.Role == ownership.RoleOwner && record.Primary == order.Primary && record.Incarnation == r.supervisor.getReport().Incarnation
	}
	if isExpected && record.Initialized {
		record, err = r.submitUntilAnswered(ctx, ownership.Transition{Kind: ownership.Detach, Basis: record})
	}
	if !record.Detached {
		return errors.Join(fmt.Errorf("site %s has role %s and primary %q in epoch %d, expected %s to be the settled primary", r.agent.config.Site, record.Role, record.Primary, record.Epoch, order.Primary), err)
	}
	return nil
}
