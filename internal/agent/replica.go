package agent

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/gate"
	"siteshift.example/siteshift/internal/agent/health"
	"siteshift.example/siteshift/internal/agent/lease"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// replica connects one ownership.Node to its gate, its supervisor, the network and the site store.
type replica struct {
	agent       *agent
	resource    string
	logger      *slog.Logger
	gate        *gate.Gate
	readOnly    readOnlyServer
	supervisor  *supervisor
	binding     engineBinding
	lease       lease.Holder
	remoteFlush remoteFlush
	config      inventory.Resource
	placement   inventory.Replica
	// The peers in nodeConfig are guarded by mutex.
	nodeConfig ownership.Config
	membership membership
	stop       func()
	management *engine.ManagementFile
	adoption   adoptionState
	patroni    patroniState
	forwarding forwardingState
	isLeaving  atomic.Bool
	lastRoute  routeFile
	// unleasedSampleCount counts the samples of the clients since the owner's primary last had a lease.
	unleasedSampleCount atomic.Int64
	// probation is set during startProbation, which sets divergedAt.
	probation   atomic.Pointer[api.DrainWatch]
	divergedAt  atomic.Pointer[time.Time]
	batchWeight atomic.Int64
	// recentDelay belongs to watchHost.
	recentDelay health.PeakDelay
	// wake asks the run loop for a step.
	wake chan struct{}

	mutex  sync.Mutex
	node   *ownership.Node
	orders orderQueue

	// The run loop owns the remaining fields.
	previous      ownership.Output
	handoffTarget string
	// loggedElection is the epoch that the last logged election was to end.
	loggedElection domain.Epoch
	// moveCooldown is guarded by mutex.
	moveCooldown health.Cooldown
	cancelDrain  context.CancelFunc
	handoff      *handoffRun
}

func newReplica(a *agent, resource inventory.Resource, placement inventory.Replica) (*replica, error) {
	inv := a.inventory.Get()
	config := ownership.Config{
		Agent: a.config.Name, Site: a.config.Site, RemoteSite: inv.GetOtherSite(a.config.Site),
		IsSourceSite: a.config.Site == inv.SourceSite, Seed: rand.Uint64(), StartTime: time.Now(), NoticeTimeout: gatewire.NoticeTimeout,
	}
	config.Capabilities, config.FirstAgent = resource.GetCapabilities(), inv.ListReplicaAgents(resource, config.Site)[0].Name
	config.IsReadReplica = resource.HasReadReplica(a.config.Name)
	config.LocalPeers, config.RemotePeers = listPeers(inv, resource, a.config)
	r := &replica{
		agent: a, resource: resource.Name, logger: slog.With("resource", resource.Name),
		wake: make(chan struct{}, 1), cancelDrain: func() {},
		config: resource, placement: placement, nodeConfig: config,
	}
	r.membership.setResource(resource)
	err := r.openManagement()
	if err != nil {
		return nil, err
	}
	engineConfig := engine.Config{
		Resource: resource, CurrentResource: &r.membership.resource, Replica: placement, Agent: a.config,
		LocalPeers: listStandbyNames(resource, config.LocalPeers), Management: r.management, IsLeaving: r.isLeaving.Load,
	}
	r.supervisor = newSupervisor(a, &engineConfig, r.logger, r.requestStep)
	r.lease.GetMajorityLSN = r.supervisor.downstreams.GetMajorityLSN
	if err := r.bindEngine(engineConfig); err != nil {
		return nil, err
	}
	return r, nil
}

func (r *replica) requestStep() { sendSignal(r.wake) }

func sendSignal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// updateNode passes one input to the node and schedules a step.
func (r *replica) updateNode(update func(node *ownership.Node, now time.Duration)) {
	r.mutex.Lock()
	update(r.node, clock.ReadBootTime())
	r.mutex.Unlock()
	r.requestStep()
}

func (r *replica) observeStatus(status ownership.Status) {
	if status.IsManaged() {
		sendSignal(r.adoption.hasManagedPeer)
	}
	r.updateNode(func(node *ownership.Node, now time.Duration) { node.ObserveStatus(now, status) })
	if r.supervisor.outbound.observeStatus(status) {
		sendSignal(r.agent.scheduler.changed)
	}
}

func (r *replica) observeRecord(record ownership.Record) {
	r.forwarding.record.Store(&record)
	if r.nodeConfig.IsReadReplica {
		sendSignal(r.adoption.changed)
	}
	r.updateNode(func(node *ownership.Node, now time.Duration) { node.ObserveRecord(now, record) })
}

func (r *replica) getNodeStatus() ownership.Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.node.GetStatus()
}

func (r *replica) getReplicaStatus() api.ReplicaStatus {
	state := r.management.Get().GetState()
	if !state.IsAdopted() {
		status := r.describeUnadopted(state)
		status.IsFinalized = r.management.Get().IsFinalized
		return status
	}
	r.mutex.Lock()
	status, blocker, arrival := r.node.GetStatus(), r.node.GetBlocker(), r.describeArrival()
	r.mutex.Unlock()
	if r.nodeConfig.IsReadReplica {
		blocker = ""
	}
	report := r.supervisor.getReport()
	var replication *api.ReplicationStatus
	if status.Writable {
		replication = r.supervisor.getReplicationStatus()
	}
	clients, _ := r.supervisor.directClients.ListClients(time.Now())
	return api.ReplicaStatus{
		Resource: r.resource, Agent: r.agent.config.Name, Site: r.agent.config.Site, Management: state, PID: r.supervisor.process.GetPID(),
		Writable: status.Writable, Healthy: status.Writable || status.Ready && report.IsStreaming,
		Position: report.Position, KeyCount: report.KeyCount, Blocker: strings.Trim(blocker+"; "+report.Blocker, "; "),
		IsReadReplica: r.nodeConfig.IsReadReplica, Replication: replication, Copies: r.supervisor.outbound.listCopyStatuses(),
		SlowHost:           r.agent.getSlowness(),
		IsStoreUnreachable: r.agent.store.isUnreachable(), Load: r.describeLoad(status.Writable),
		Arrival:           arrival,
		WALRetention:      r.supervisor.getWALRetention(),
		IsDiskFull:        r.supervisor.isDiskFull(),
		HasBlockingClient: slices.ContainsFunc(clients, func(client api.DirectClient) bool { return client.IsBlocking }),
	}
}

// runNode steps the node until ctx ends, or until leave is closed and the node can exit.
func (r *replica) runNode(ctx context.Context, leave <-chan struct{}) {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	defer r.lease.Publish(ownership.Lease{})
	r.openRouteFile(ctx, &tasks)
	tasks.Go(func() { r.supervisor.run(ctx) })
	tasks.Go(func() { r.monitorClients(ctx) })
	tasks.Go(func() { r.binding.watchServer(ctx) })
	tasks.Go(func() { r.readOnly.trackLag(ctx) })
	defer r.readOnly.stopServing(ctx)
	ticker := time.NewTicker(ownership.TickInterval)
	defer ticker.Stop()
	for {
		output := r.runStep(ctx, &tasks)
		ticker.Reset(clock.UntilTick(output.StepInterval))
		if output.CanExit {
			return
		}
		select {
		case <-r.wake:
		case <-ticker.C:
		case <-leave:
			leave = nil
			r.updateNode((*ownership.Node).Leave)
		case <-ctx.Done():
			return
		}
	}
}

// runStep steps the node, and carries out its output in the order that package ownership requires.
func (r *replica) runStep(ctx context.Context, tasks *sync.WaitGroup) ownership.Output {
	r.mutex.Lock()
	report := r.supervisor.getReport()
	// The step is dated before the position is read, so its status never claims a later time for that.
	now := clock.ReadBootTime()
	report.ExpectsWait, report.IsWaiting = r.membership.resource.Load().WaitsForBothSites, r.remoteFlush.isRequired.Load()
	report.MajorityPosition, report.SetAsideEpoch = r.remoteFlush.majority.GetMajorityPosition(), domain.Epoch(r.supervisor.setAsideEpoch.Load())
	r.node.ObserveReplica(report.ReplicaState)
	r.node.ObservePartialRecord(now, report.PartialLSN)
	output := r.node.Step(now)
	r.applyWaitPolicy(ctx, tasks, output)
	r.lease.Publish(output.Lease)
	r.lastRoute.queueWrite(r.node.GetLastRoute())
	var waiters []chan ownership.HandoffResult
	if output.Result != nil {
		waiters = r.orders.takeWaiters()
		r.orders.startOrders(r.node, now, r.management.Get().GetState())
		if len(r.orders.waiters) > 0 {
			r.requestStep()
		}
	}
	var handoffTarget string
	if output.Phase != "" && !output.Task.Order.DryRun {
		handoffTarget = output.Tunnel.RemotePrimary
	}
	r.moveCooldown.ObserveRoute(now, output.Gate.Route)
	if output.Result != nil && output.Result.HoldDuration > 0 {
		r.moveCooldown.ObserveHold(now)
	}
	r.supervisor.lacksMajority.Store(r.node.LacksMajority())
	electionCause := r.node.DescribeElectionCause(output.Transition)
	r.mutex.Unlock()

	r.logElection(output.Transition, electionCause)
	r.storeAdoption(ctx, output.Adoption)
	// A step without a change waits for no lock of the gate, so that busy sessions delay no status.
	if handoffTarget != r.handoffTarget {
		r.handoffTarget = handoffTarget
		r.gate.SetHandoffTarget(handoffTarget)
	}
	if output.Phase != r.previous.Phase && output.Phase != "" {
		r.logger.Info("handoff phase", "phase", output.Phase)
	}
	if r.supervisor.outbound.observePhase(output.Phase, output.Task.Order) {
		sendSignal(r.agent.scheduler.changed)
	}
	r.supervisor.observeCatchUp(ctx, tasks, output)
	if output.Tunnel.Takeovers.IsOtherSiteDeposed() && !r.previous.Tunnel.Takeovers.IsOtherSiteDeposed() {
		r.gate.DiscardPreparedServers()
	}
	if r.endAttachedForwarding(output) {
		if output.Gate != r.previous.Gate {
			r.applyGateGoal(ctx, tasks, output.Gate)
		}
		r.readOnly.observeOutput(output)
	}
	r.supervisor.applyOutput(output)
	r.agent.datagrams.SendMessages(r.resource, output.Messages)
	if output.Transition != nil {
		tasks.Go(func() {
			record := r.agent.store.submitTransition(ctx, r, *output.Transition)
			r.updateNode(func(node *ownership.Node, now time.Duration) { node.ObserveTransition(now, record) })
		})
	}
	if output.Task != r.previous.Task {
		r.applyTask(ctx, tasks, output.Task)
	}
	if len(waiters) > 0 {
		r.logger.Info("handoff ended", "outcome", output.Result.Outcome, "reason", output.Result.Reason,
			"hold_duration", output.Result.HoldDuration, "phases", output.Result.Phases)
	}
	for _, waiter := range waiters {
		waiter <- *output.Result
	}
	if output.Result != nil || output.Goal != r.previous.Goal {
		sendSignal(r.agent.placementChanged)
	}
	r.previous = output
	return output
}

// logElection logs one line for each epoch, since a transition is repeated until the site store answers.
func (r *replica) logElection(transition *ownership.Transition, cause string) {
	if cause != "" && transition.Basis.Epoch != r.loggedElection {
		r.loggedElection = transition.Basis.Epoch
		r.logger.Warn("starting an election", "epoch", transition.Basis.Epoch, "primary", transition.Basis.Primary, "cause", cause)
	}
}

func (r *replica) applyGateGoal(ctx context.Context, tasks *sync.WaitGroup, goal ownership.GateGoal) {
	previous := r.previous.Gate
	if previous.Mode == ownership.GateRedirect && goal.Mode != ownership.GateRedirect {
		r.stopAfterBacklog(r.gate.MeasureWaits())
	}
	if goal.Mode != previous.Mode || goal.Route != previous.Route {
		r.logger.Info("gate changed", "mode", goal.Mode, "epoch", goal.Route.Epoch, "primary", goal.Route.Agent)
		switch goal.Mode {
		case ownership.GateOpen:
			r.gate.Open(goal.Route.Epoch)
		case ownership.GateHold:
			if goal.NoticeTimeout > 0 && !goal.Terminate {
				r.gate.HoldAfterNotice(goal.Route.Epoch, goal.NoticeTimeout)
			} else {
				r.gate.Hold(goal.Route.Epoch)
			}
		case ownership.GateRedirect:
			r.gate.Redirect(goal.Route)
		}
	}
	if goal.DrainID != previous.DrainID {
		r.cancelDrain()
		if goal.DrainID != 0 {
			drainContext, cancel := context.WithCancel(ctx)
			r.cancelDrain = cancel
			tasks.Go(func() {
				if goal.NoticeTimeout > 0 && r.gate.WaitHolding(drainContext) == nil {
					r.updateNode(func(node *ownership.Node, now time.Duration) { node.ObserveHolding(now, goal.DrainID) })
				}
				if r.gate.WaitDrained(drainContext) == nil && r.sendReservations(drainContext, r.gate.GetHandoffTarget()) == nil {
					r.updateNode(func(node *ownership.Node, _ time.Duration) { node.ObserveDrained(goal.DrainID) })
				}
			})
		}
	}
	if goal.Terminate && !previous.Terminate {
		r.gate.TerminateTransactions()
	}
	if goal.Detach && !previous.Detach {
		r.gate.DetachSessions()
	}
}
