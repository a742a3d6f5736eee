package agent

import (
	"context"
	"fmt"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/gate"
	"siteshift.example/siteshift/internal/agent/lease"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
)

// bindingConstructors is the agent's only table of kinds. `make lint` limits the files that may import an engine.
var bindingConstructors = map[domain.ResourceKind]func(*replica, engine.Config) (engineBinding, error){
	domain.KindPostgres: newPostgresBinding,
	domain.KindMySQL:    newMySQLBinding,
	domain.KindRedis:    newRedisBinding,
}

// engineBinding connects the engine of one kind to its replica. No method has a default, so a new kind does not
// compile until it has decided each.
type engineBinding interface {
	getEngine() engine.Engine
	// configureNode, configureGate and createMaintainer are called once, in this order. The gate exists for the last.
	configureNode(config *ownership.Config)
	configureGate(config *gate.Config)
	createMaintainer() engine.Maintainer

	// needsWatchdog is the fence for an agent that hangs or dies. It reports whether a deposed primary could then still
	// answer a client that bypasses the gate, and so must be stopped by package fence.
	needsWatchdog() bool
	// isPrivate reports whether the direct clients pass through the agent.
	isPrivate() bool
	// refreshListeners keeps the agent's listeners for direct clients open, and closeListeners closes the server's own.
	refreshListeners()
	closeListeners(ctx context.Context, includesPrimary bool) error
	// updateSubscriptions relays the connections over which the server itself subscribes to another.
	updateSubscriptions(ctx context.Context) error
	// watchServer does the kind's periodic checks until ctx ends.
	watchServer(ctx context.Context)

	// queryRole asks a server with another manager whether it is a primary or a standby.
	queryRole(ctx context.Context) (api.MemberState, error)
	// describeAdopted completes the inspection of an adopted replica.
	describeAdopted(inspection *api.Inspection)
	// findDivergedLogs returns a problem for each replica of request whose log the primary's does not contain.
	findDivergedLogs(request *api.InspectReplicaRequest) []string
	// resetArchive forgets the log archive of an earlier adoption. On a primary, it returns the last timeline of the archive if that is beyond its own.
	resetArchive(ctx context.Context, isPrimary bool) (domain.Timeline, error)
	// needsRestartForRelease reports whether a detach restarts the primary.
	needsRestartForRelease() bool
}

// bindEngine creates the engine, the node, the gate and the maintainer.
func (r *replica) bindEngine(config engine.Config) (err error) {
	if r.binding, err = bindingConstructors[config.Resource.Kind](r, config); err != nil {
		return err
	}
	s, server := r.supervisor, r.binding.getEngine()
	s.engine, s.traits = server, serverTraits{r.nodeConfig.Capabilities, server.GetTraits()}
	r.remoteFlush.majority = &s.downstreams
	if tracker, isTracker := server.(engine.MajorityTracker); isTracker {
		r.remoteFlush.majority = tracker
	}
	r.binding.configureNode(&r.nodeConfig)
	r.node = ownership.NewNode(r.nodeConfig, clock.ReadBootTime())
	gateConfig := gate.Config{
		Resource: r.resource, Agent: r.agent.config.Name, BackendAddress: r.placement.Address,
		RefillRate:     r.config.RefillRate,
		ObserveDial:    s.directClients.ObserveGateDial,
		ObserveRequest: r.observeProxyRequest,
		GetPathDelay:   r.agent.getPathDelay,
		QueueTimeout:   r.config.QueueTimeout,
		StartBarrier: func(confirmsCommit bool, finish lease.BarrierCallback) {
			server.StartBarrier(confirmsCommit, r.addReplyChecks(finish))
		},
	}
	r.binding.configureGate(&gateConfig)
	gateConfig.StartBarrier = r.skipBarrierWhileForwarding(s.outbound.catchUp.addThrottle(gateConfig.StartBarrier, s.traits.HasOrderedLog()))
	r.gate = gate.New(gateConfig)
	s.maintenance = r.binding.createMaintainer()
	if err := engine.CheckInterfaces(s.traits.Capabilities, server, s.maintenance); err != nil {
		return fmt.Errorf("the engine of kind %s: %w", config.Resource.Kind, err)
	}
	return nil
}

func (a *agent) closeListener(ctx context.Context, request *api.CloseListenerRequest) (*api.Empty, error) {
	return &api.Empty{}, a.changeReplica(ctx, request.Resource, func(ctx context.Context, r *replica) error {
		return r.binding.closeListeners(ctx, request.IncludesPrimary)
	})
}

// noMaintenance is the engine.Maintainer that does nothing.
type noMaintenance struct{}

func (noMaintenance) Run(context.Context)                                {}
func (noMaintenance) ObserveWeight(domain.Weight)                        {}
func (noMaintenance) GetFindings() []domain.Finding                      { return nil }
func (noMaintenance) DescribeHandoffLoss(context.Context) (string, bool) { return "", false }
func (noMaintenance) CheckAutoAdoption(context.Context) error            { return nil }
func (noMaintenance) CheckBeforeCopy(context.Context, string) error      { return nil }
func (noMaintenance) CheckSuccessors(context.Context, []string) error    { return nil }
func (noMaintenance) ThrottleRecovery(context.Context, ownership.Goal)   {}
func (noMaintenance) FlushBuffers(context.Context) error                 { return nil }
func (noMaintenance) ReleasePrimary() ([]string, error)                  { return nil, nil }
func (noMaintenance) PrepareDetach(context.Context) (bool, error)        { return false, nil }

func (noMaintenance) StartHandoff(context.Context, ownership.HandoffOrder, func(string)) engine.TaskRunner {
	return func(context.Context, ownership.TaskKind) error { return nil }
}
