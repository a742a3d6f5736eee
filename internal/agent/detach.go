package agent

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
)

func (a *agent) detachReplica(ctx context.Context, request *api.DetachReplicaRequest) (result *api.DetachedReplica, err error) {
	err = a.changeReplica(ctx, request.Resource, func(ctx context.Context, r *replica) (err error) {
		result, err = r.runDetachStep(ctx, request)
		return err
	})
	return result, err
}

func (r *replica) runDetachStep(ctx context.Context, request *api.DetachReplicaRequest) (result *api.DetachedReplica, err error) {
	management := r.management.Get()
	primary, _ := r.agent.inventory.Get().FindAgent(request.Primary)
	order := engine.ReleaseOrder{
		DetachReplicaRequest: *request, IsPrimary: primary.Name == r.agent.config.Name, IsAtOwningSite: primary.Site == r.agent.config.Site,
	}
	result = &api.DetachedReplica{Address: r.placement.Address, Primary: request.Primary}
	switch {
	case request.Primary == "":
		result.Primary, err = r.findPrimaryToKeep(ctx)
		record := r.getNodeStatus().Record
		result.Epoch, result.WaitsForBothSites = max(record.Epoch, r.readDetachedEpoch()), record.WaitsForBothSites && !record.Detached
	case request.MarksRecord:
		err = r.markRecordDetached(ctx, order)
		result.IsRecordDetached = err == nil && !r.nodeConfig.IsReadReplica
	case request.Step == api.DetachConfirm:
		result.Outcome, err = r.confirmRelease(ctx, order)
	case !management.IsAdopted:
		result.Outcome = "is " + string(management.GetState()) + " already"
	case request.Preparation != "":
		if blocker := r.prepareClients(ctx, order); blocker != nil {
			result.Blocker = blocker.Error()
		}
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
	if !record.Initialized || record.Detached && record.Role == ownership.RoleFollower {
		return management.Adoption.Primary, err
	}
	if record.Role == ownership.RoleOwner && !record.Unverified && !management.Takeovers.IsDeposed() {
		return record.Primary, nil
	}
	return "", nil
}

// releaseServer makes the detach durable in the store and on this host before it changes the server.
func (r *replica) releaseServer(ctx context.Context, order engine.ReleaseOrder) (outcome string, err error) {
	var needsRestart bool
	if r.getNodeStatus().Writable {
		needsRestart, err = r.supervisor.maintenance.PrepareDetach(ctx)
		if err != nil {
			return "", err
		}
	}
	if r.management.Get().DetachedPrimary == "" {
		if err := r.markRecordDetached(ctx, order); err != nil {
			return "", err
		}
		if err := r.management.Update(func(m *engine.Management) { m.DetachedPrimary = order.Primary }); err != nil {
			return "", err
		}
	}
	var recordedEpoch domain.Epoch
	if order.IsPrimary && !r.isOwnerPrimary() {
		// An earlier attempt has stopped the node.
		record, err := r.submitUntilAnswered(ctx, ownership.Transition{Kind: ownership.Read})
		if err != nil {
			return "", err
		}
		if record.Primary == order.Primary {
			recordedEpoch = record.Epoch
		}
	}
	defer r.updateForwarding()
	epoch := cmp.Or(r.stopDetachedNode(ctx, needsRestart, order.TerminateSessions), recordedEpoch)
	r.supervisor.process.SetOwned(true)
	defer r.supervisor.process.SetOwned(false)
	var notes []string
	if order.IsPrimary {
		if notes, err = r.supervisor.maintenance.ReleasePrimary(); err != nil {
			notes = append(notes, err.Error())
		}
	}
	outcome, err = r.supervisor.engine.Release(ctx, order)
	if err != nil {
		return "", err
	}
	outcome = strings.Join(append([]string{outcome}, notes...), "; ")
	r.logger.Info("detached the replica", "outcome", outcome)
	return outcome, r.management.Update(func(m *engine.Management) { recordRelease(m, epoch, order.IsPrimary) })
}

// recordRelease ends the adoption in m. After an adoption that never had a record, the proxies still use the epoch of the previous detach.
func recordRelease(m *engine.Management, epoch domain.Epoch, isPrimary bool) {
	if isPrimary && epoch == 0 && m.Adoption.Primary != "" {
		epoch = m.PreviousForwardedEpoch
	}
	m.IsAdopted, m.ForwardedEpoch, m.NeedsConfirmation = false, epoch, isPrimary
}

// confirmRelease succeeds once, so that a repeated detach does not change a server that has another manager by then.
func (r *replica) confirmRelease(ctx context.Context, order engine.ReleaseOrder) (outcome string, err error) {
	if !r.management.Get().NeedsConfirmation {
		return "", nil
	}
	if outcome, err = r.supervisor.engine.Release(ctx, order); err != nil {
		return "", err
	}
	return outcome, r.management.Update(func(m *engine.Management) { m.NeedsConfirmation = false })
}

// stopDetachedNode returns the epoch in which a primary's gate now holds its sessions, or 0.
func (r *replica) stopDetachedNode(ctx context.Context, needsRestart, terminatesSessions bool) (epoch domain.Epoch) {
	if r.isOwnerPrimary() {
		epoch = r.getNodeStatus().Record.Epoch
		if needsRestart {
			timeout := restartWaitTimeout
			if terminatesSessions {
				timeout = 0
			}
			r.drainForRestart(ctx, epoch, timeout)
			for held := range r.listGates(epoch) {
				held.DetachSessions()
			}
		} else {
			// A reply that still waited for its barrier would fail with the node.
			r.drainGates(ctx, epoch)
		}
		r.beginDetachedForwarding()
	}
	r.adoption.stopNode()
	// The stopped node would go on reporting its last status.
	r.mutex.Lock()
	r.node = ownership.NewNode(r.nodeConfig, clock.ReadBootTime())
	r.mutex.Unlock()
	r.supervisor.forgetServer()
	return epoch
}

// markRecordDetached returns nil once this site can neither elect another primary nor hand the resource over.
func (r *replica) markRecordDetached(ctx context.Context, order engine.ReleaseOrder) error {
	if r.nodeConfig.IsReadReplica {
		return nil
	}
	detach := ownership.DetachOrder{Primary: order.Primary, IsPrimary: order.IsPrimary, IsAtOwningSite: order.IsAtOwningSite}
	detach.PrecedesOwner, detach.FollowsOtherSite = order.MarksRecord, order.IsFollowerRecordDetached
	transition := &ownership.Transition{Kind: ownership.Read}
	for range storeAttemptCount {
		record, err := r.submitUntilAnswered(ctx, *transition)
		if err != nil {
			return err
		}
		detach.IsAdopting, detach.Incarnation = r.management.Get().Adoption.Primary != "", r.supervisor.getReport().Incarnation
		transition, err = detach.ChooseTransition(record)
		if transition == nil {
			return err
		}
	}
	return fmt.Errorf("the store of site %s has rejected the detach %d times", r.agent.config.Site, storeAttemptCount-1)
}
