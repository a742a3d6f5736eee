package control

import (
	"context"
	"log/slog"
	"maps"
	"reflect"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/view"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/wakeup"
	"siteshift.example/siteshift/internal/rollout"
)

const (
	// stepInterval is the resolution of the state machine's timeouts.
	stepInterval = 50 * time.Millisecond
	// probeTimeout limits the search for a path to an agent.
	probeTimeout = rollout.ProbeTimeout
	// handoffTimeout exceeds the time within which rpc.Handoff returns.
	handoffTimeout = ownership.MaxPreparationDuration + 150*time.Second
)

// callTable holds the leader's calls to agents.
type callTable struct {
	mutex   sync.Mutex
	results map[rollout.OrderID]*rollout.CallResult
	cancels map[rollout.OrderID]context.CancelFunc
}

// updateState stores the result of modify by compare-and-swap, starting from the latest view. It
// calls modify again after a conflict.
func (n *node) updateState(ctx context.Context, modify func(*view.View) (rollout.SiteState, error)) error {
	for {
		current := n.views.GetLatest()
		next, err := modify(current)
		if err != nil || reflect.DeepEqual(next, current.State) {
			return err
		}
		writes, err := current.StateParts.ListWrites(view.SplitState(next))
		if err != nil {
			return err
		}
		isUnchanged := clientv3.Compare(clientv3.ModRevision(view.StateKey), "=", current.StateRevision)
		isCommitted, err := n.views.CommitWrites(ctx, []clientv3.Cmp{isUnchanged}, writes...)
		if err != nil || isCommitted {
			return err
		}
	}
}

// driveRollout steps the state machine after every event, until ctx ends.
func (l *leader) driveRollout(ctx context.Context) {
	if current := l.views.GetLatest(); !current.State.IsVerified(current.RestoreID) {
		// The first step may send the backup's weights to the proxies.
		l.pollFinalization(ctx)
	}
	for {
		changes := []<-chan struct{}{l.views.GetLatest().Superseded, l.peerChanged.GetChannel(), l.reports.Acknowledged.GetChannel(), l.callEnded.GetChannel()}
		if err := l.stepRollout(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("storing the migration state failed", "error", err)
		}
		if !wakeup.WaitForChange(ctx, stepInterval, changes...) {
			return
		}
	}
}

func (l *leader) stepRollout(ctx context.Context) error {
	var previous, next rollout.SiteState
	var orders []rollout.Order
	err := l.updateState(ctx, func(current *view.View) (rollout.SiteState, error) {
		observation := l.buildObservation(current)
		observation.LeaderSince, observation.Calls, observation.Drift = l.startedAt, l.calls.copyResults(), *l.drift.Load()
		observation.Queries, observation.Health = *l.queries.Load(), *l.health.Load()
		observation.TermID, observation.HookResults = l.termID, l.hooks.copyResults()
		observation.HasFinalizedReplica = l.hasFinalizedReplica.Load()
		// The peer's state is loaded after its report, so it is at least as new.
		if peer := l.peer.Load(); peer != nil && len(observation.Reports) > 1 {
			observation.Peer = &peer.state
		}
		previous = current.State
		next, orders = l.getMachine().Step(previous, observation)
		return next, nil
	})
	if err != nil {
		return err
	}
	if next.Migration.Version != previous.Migration.Version {
		for _, event := range rollout.DiffState(previous.Migration, next.Migration).AuditLog {
			slog.Info(event.Message, "operation", event.OperationID)
		}
	}
	l.calls.retainCalls(next.Migration.ListPendingOrders())
	for _, order := range orders {
		// After a pause, another leader may have declared the order lost and reassigned its stall budget.
		if l.clock.readTime().Sub(order.OrderedAt) > view.StoreTimeout {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, handoffTimeout)
		l.calls.addCall(order.ID, cancel)
		l.tasks.Go(func() {
			l.calls.storeResult(order.ID, l.sendOrder(callContext, order))
			l.callEnded.NotifyAll()
		})
	}
	return nil
}

// sendOrder first finds a path on which the agent answers, and then sends the order once, because a
// repeated order could hold writes a second time.
func (l *leader) sendOrder(ctx context.Context, order rollout.Order) *rollout.CallResult {
	path, err := l.findAgentPath(ctx, order.Agent)
	if err != nil {
		return &rollout.CallResult{Error: err.Error(), IsUndelivered: true}
	}
	result, err := l.callHandoff(ctx, path, api.HandoffRequest{Resource: order.ID.Resource, Order: order.Handoff})
	if err != nil {
		return &rollout.CallResult{Error: err.Error()}
	}
	return &rollout.CallResult{Result: *result}
}

// raiseFences keeps this site's records at the generations of the running operations, and finalizes
// them with the migration, until ctx ends.
func (l *leader) raiseFences(ctx context.Context) {
	for {
		current := l.views.GetLatest()
		var updates sync.WaitGroup
		for resource, generation := range current.State.ListFences() {
			if record := current.Records[l.self.Site][resource]; record.Generation < generation && !record.Unverified {
				updates.Go(func() {
					l.updateRecord(ctx, resource, ownership.Transition{Kind: ownership.RaiseGeneration, Generation: generation})
				})
			}
		}
		for resource, kind := range l.getMachine().ListFinalizations(current.State.Migration, current.Records[l.self.Site]) {
			updates.Go(func() { l.updateRecord(ctx, resource, ownership.Transition{Kind: kind}) })
		}
		updates.Wait()
		if !wakeup.WaitForChange(ctx, stepInterval, current.Superseded) {
			return
		}
	}
}

func (l *leader) updateRecord(ctx context.Context, resource string, transition ownership.Transition) {
	ctx, cancel := context.WithTimeout(ctx, view.StoreTimeout)
	defer cancel()
	if _, err := l.store.UpdateRecord(ctx, resource, transition); err != nil {
		slog.Warn("updating a record failed", "resource", resource, "transition", transition.Kind, "error", err)
	}
}

func newCallTable() *callTable {
	return &callTable{results: map[rollout.OrderID]*rollout.CallResult{}, cancels: map[rollout.OrderID]context.CancelFunc{}}
}

func (t *callTable) addCall(id rollout.OrderID, cancel context.CancelFunc) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.results[id], t.cancels[id] = nil, cancel
}

func (t *callTable) storeResult(id rollout.OrderID, result *rollout.CallResult) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, found := t.results[id]; found {
		t.results[id] = result
	}
}

func (t *callTable) copyResults() map[rollout.OrderID]*rollout.CallResult {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Clone(t.results)
}

// retainCalls cancels and removes every call that is not pending.
func (t *callTable) retainCalls(pending map[rollout.OrderID]bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id, cancel := range t.cancels {
		if !pending[id] {
			cancel()
			delete(t.cancels, id)
			delete(t.results, id)
		}
	}
}
