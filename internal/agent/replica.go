package agent

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/gate"
	"siteshift.example/siteshift/internal/agent/postgres"
	"siteshift.example/siteshift/internal/agent/redis"
	"siteshift.example/siteshift/internal/clock"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/pgwire"
)

// redirectGracePeriod lets the gate of an agent that is leaving pass on its sessions.
const redirectGracePeriod = 200 * time.Millisecond

// replica connects one ownership.Node to its gate, its supervisor, the network and the site store.
type replica struct {
	agent      *agent
	resource   string
	logger     *slog.Logger
	gate       *gate.Gate
	supervisor *supervisor
	lease      leaseHolder
	config     inventory.Resource
	placement  inventory.Replica
	nodeConfig ownership.Config
	management *engine.ManagementFile
	adoption   adoptionState
	isLeaving  atomic.Bool
	// wake asks the run loop for a step.
	wake chan struct{}

	mutex         sync.Mutex
	node          *ownership.Node
	resultWaiters []chan ownership.HandoffResult

	// The run loop owns the remaining fields.
	previous    ownership.Output
	cancelDrain context.CancelFunc
}

func newReplica(a *agent, resource inventory.Resource, placement inventory.Replica) (*replica, error) {
	config := ownership.Config{
		Agent: a.config.Name, Site: a.config.Site, RemoteSite: a.inventory.GetOtherSite(a.config.Site),
		IsSourceSite: a.config.Site == a.inventory.SourceSite, Seed: rand.Uint64(), StartTime: time.Now(), NoticeTimeout: gatewire.NoticeTimeout,
	}
	config.IsAsynchronous, config.FirstAgent = resource.IsAsynchronous(), a.inventory.ListReplicaAgents(resource, config.Site)[0].Name
	for _, peer := range a.inventory.ListReplicaAgents(resource, config.Site) {
		if peer.Name != config.Agent {
			config.LocalPeers = append(config.LocalPeers, peer.Name)
		}
	}
	for _, peer := range a.inventory.ListReplicaAgents(resource, config.RemoteSite) {
		config.RemotePeers = append(config.RemotePeers, peer.Name)
	}
	r := &replica{
		agent: a, resource: resource.Name, logger: slog.With("resource", resource.Name),
		wake: make(chan struct{}, 1), node: ownership.NewNode(config, readClock()), cancelDrain: func() {},
		config: resource, placement: placement, nodeConfig: config,
	}
	err := r.openManagement()
	if err != nil {
		return nil, err
	}
	engineConfig := engine.Config{Resource: resource, Replica: placement, Agent: a.config, LocalPeers: config.LocalPeers, Management: r.management, IsLeaving: r.isLeaving.Load}
	r.supervisor, err = newSupervisor(a, engineConfig, r.logger, r.requestStep)
	if err != nil {
		return nil, err
	}
	server := r.supervisor.engine
	gateConfig := gate.Config{
		Resource: resource.Name, Kind: resource.Kind, BackendAddress: placement.Address,
		RefillRate:   resource.RefillRate,
		ObserveDial:  r.supervisor.directClients.observeGateDial,
		StartBarrier: func(finish barrierCallback) { server.StartBarrier(r.lease.addLeaseCheck(finish)) },
	}
	switch server := server.(type) {
	case *postgres.Engine:
		gateConfig.Loop = server.GetLoop()
		gateConfig.StartLogBarrier = func(finish barrierCallback) { r.lease.addLeaseCheck(finish)(server.SaveWholeLog) }
		gateConfig.ReadPolicy = server.ReadPolicy
		gateConfig.Catalogs = &pgwire.CatalogSet{Connect: server.ConnectDatabase, StatelessFunctions: resource.StatelessFunctions, StatelessModules: resource.StatelessModules}
	case *redis.Engine:
		gateConfig.Scripts, server.OnEmptied = &server.Scripts, func() { r.gate.LimitRefill() }
	}
	r.gate = gate.New(gateConfig)
	if m, isPostgres := r.supervisor.maintenance.(*maintenance); isPostgres {
		m.gate = r.gate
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
	update(r.node, readClock())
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
	r.updateNode(func(node *ownership.Node, now time.Duration) { node.ObserveRecord(now, record) })
}

func (r *replica) startHandoff(order ownership.HandoffOrder) <-chan ownership.HandoffResult {
	waiter := make(chan ownership.HandoffResult, 1)
	r.updateNode(func(node *ownership.Node, now time.Duration) {
		if state := r.management.Get().GetState(); state != api.ManagementManaged {
			waiter <- ownership.HandoffResult{Outcome: ownership.OutcomeDeclined, Reason: "the resource is " + string(state)}
			return
		}
		r.resultWaiters = append(r.resultWaiters, waiter)
		node.StartHandoff(now, order)
	})
	return waiter
}

func (r *replica) getNodeStatus() ownership.Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.node.GetStatus()
}

func (r *replica) getReplicaStatus() api.ReplicaStatus {
	state := r.management.Get().GetState()
	if !state.IsAdopted() {
		return r.describeUnadopted(state)
	}
	r.mutex.Lock()
	status, blocker := r.node.GetStatus(), r.node.GetBlocker()
	r.mutex.Unlock()
	report := r.supervisor.getReport()
	var replication *api.ReplicationStatus
	if status.Writable {
		replication = r.supervisor.getReplicationStatus()
	}
	return api.ReplicaStatus{
		Resource: r.resource, Agent: r.agent.config.Name, Site: r.agent.config.Site, Management: state, PID: r.supervisor.process.GetPID(),
		Writable: status.Writable, Healthy: status.Writable || status.Ready && report.isStreaming,
		Position: report.Position, KeyCount: report.keyCount, Blocker: strings.Trim(blocker+"; "+report.blocker, "; "),
		Replication: replication, Copies: r.supervisor.outbound.listCopyStatuses(),
	}
}

// runNode steps the node until ctx ends, or until leave is closed and the node has passed on its duties.
func (r *replica) runNode(ctx context.Context, leave <-chan struct{}) {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	defer r.lease.publishLease(ownership.Lease{})
	tasks.Go(func() { r.supervisor.run(ctx) })
	tasks.Go(func() { r.monitorClients(ctx) })
	ticker := time.NewTicker(ownership.TickInterval)
	defer ticker.Stop()
	var exit <-chan time.Time
	for {
		output := r.runStep(ctx, &tasks)
		ticker.Reset(clock.UntilTick(output.StepInterval))
		if output.CanExit && exit == nil {
			exit = time.After(redirectGracePeriod)
		}
		select {
		case <-r.wake:
		case <-ticker.C:
		case <-leave:
			leave = nil
			r.isLeaving.Store(true)
			r.updateNode((*ownership.Node).Leave)
		case <-exit:
			return
		case <-ctx.Done():
			return
		}
	}
}

// runStep steps the node, and carries out its output in the order that package ownership requires.
func (r *replica) runStep(ctx context.Context, tasks *sync.WaitGroup) ownership.Output {
	r.mutex.Lock()
	r.node.ObserveReplica(r.supervisor.getReport().ReplicaState)
	output := r.node.Step(readClock())
	r.lease.publishLease(output.Lease)
	var waiters []chan ownership.HandoffResult
	if output.Result != nil {
		waiters, r.resultWaiters = r.resultWaiters, nil
	}
	var handoffTarget string
	if output.Phase != "" {
		handoffTarget = output.Tunnel.RemotePrimary
	}
	r.mutex.Unlock()

	r.storeAdoption(ctx, output.Adoption)
	r.gate.SetHandoffTarget(handoffTarget)
	if output.Phase != r.previous.Phase && output.Phase != "" {
		r.logger.Info("handoff phase", "phase", output.Phase)
	}
	if r.supervisor.outbound.observePhase(output.Phase) {
		sendSignal(r.agent.scheduler.changed)
	}
	if output.Gate != r.previous.Gate {
		r.applyGateGoal(ctx, tasks, output.Gate)
	}
	r.supervisor.applyOutput(output)
	r.agent.datagrams.sendMessages(r.resource, output.Messages)
	if output.Transition != nil {
		tasks.Go(func() {
			record := r.agent.store.submitTransition(ctx, r.resource, *output.Transition)
			r.updateNode(func(node *ownership.Node, now time.Duration) { node.ObserveTransition(now, record) })
		})
	}
	if output.Sample.ID != 0 && output.Sample != r.previous.Sample {
		tasks.Go(func() {
			sample := r.supervisor.takeSample(ctx, output.Sample)
			r.updateNode(func(node *ownership.Node, now time.Duration) { node.ObserveSample(now, sample) })
		})
	}
	if len(waiters) > 0 {
		r.logger.Info("handoff ended", "outcome", output.Result.Outcome, "reason", output.Result.Reason, "hold_duration", output.Result.HoldDuration, "phases", output.Result.Phases)
	}
	for _, waiter := range waiters {
		waiter <- *output.Result
	}
	r.previous = output
	return output
}

func (r *replica) applyGateGoal(ctx context.Context, tasks *sync.WaitGroup, goal ownership.GateGoal) {
	previous := r.previous.Gate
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
				if r.gate.WaitDrained(drainContext) == nil {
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
