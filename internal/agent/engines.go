package agent

import (
	"context"
	"fmt"
	"net"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/gate"
	"siteshift.example/siteshift/internal/agent/lease"
	"siteshift.example/siteshift/internal/agent/postgres"
	"siteshift.example/siteshift/internal/agent/postgres/maintenance"
	"siteshift.example/siteshift/internal/agent/postgres/session"
	"siteshift.example/siteshift/internal/agent/postgres/session/storedcode"
	"siteshift.example/siteshift/internal/agent/redis"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// This file connects the engines to the agent. The others use them only through the interfaces of package engine.

func newEngine(config engine.Config) (engine.Engine, error) {
	if config.Resource.Kind == domain.KindRedis {
		return redis.New(config)
	}
	return postgres.New(config)
}

func (r *replica) createGateAndMaintainer() {
	server := r.supervisor.engine
	gateConfig := gate.Config{
		Resource: r.resource, Agent: r.agent.config.Name, BackendAddress: r.placement.Address,
		RefillRate:  r.config.RefillRate,
		ObserveDial: r.supervisor.directClients.ObserveGateDial,
		StartBarrier: func(confirmsCommit bool, finish lease.BarrierCallback) {
			server.StartBarrier(confirmsCommit, r.lease.AddCheck(finish))
		},
	}
	switch server := server.(type) {
	case *postgres.Engine:
		gateConfig.ObserveDial = func(local net.Addr) {
			r.supervisor.directClients.ObserveGateDial(local)
			server.Connector.ObserveClientDial()
		}
		gateConfig.StartBarrier = func(confirmsCommit bool, finish lease.BarrierCallback) {
			server.StartBarrier(confirmsCommit, r.supervisor.maintenance.(*maintenance.Maintainer).AddSlotDropWait(r.lease.AddCheck(finish)))
		}
		gateConfig.Loop, gateConfig.GetServerAddress = server.GetLoop(), server.GetServerAddress
		driver := newPostgresDriver(server)
		r.connectRelays(server, driver, gateConfig.StartBarrier)
		gateConfig.StartBarrier = server.Subscriptions.AddChangeWait(gateConfig.StartBarrier)
		gateConfig.AwaitFlushedLog = r.newChangeBarrier(server)
		driver.HasSharedHost = r.hasSharedHost
		gateConfig.Driver = driver
		r.readOnly = readOnlyServer{replica: r, requested: make(chan struct{}), newGateConfig: func() gate.Config {
			config := gateConfig
			config.Driver = session.ReaderDriver{Driver: newPostgresDriver(server), CheckLag: r.readOnly.checkRequest}
			return config
		}}
	case *redis.Engine:
		gateConfig.Driver, gateConfig.GetServerAddress = &server.Driver, server.GetServerAddress
		server.Direct = r.buildRedisHooks(gateConfig.StartBarrier)
		r.lease.GetMajorityLSN = server.GetMajorityOffset
		server.RootCertificate = r.agent.credential.GetTrust().Authorities[0].Certificate
		server.OnEmptied = func() { r.gate.LimitRefill() }
	}
	gateConfig.StartBarrier = r.skipBarrierWhileForwarding(gateConfig.StartBarrier)
	r.gate = gate.New(gateConfig)
	if server, isRedis := server.(*redis.Engine); isRedis {
		r.supervisor.maintenance = redisMaintenance{supervisor: r.supervisor, server: server}
	}
	if server, isPostgres := server.(*postgres.Engine); isPostgres {
		r.supervisor.maintenance = maintenance.New(maintenance.Config{
			Resource: r.resource, Server: server, Gate: r.gate, Peers: r.agent.peers, Logger: r.logger,
			GetState: r.supervisor.getMaintenanceState, ReleaseReaders: r.readOnly.releaseReaders, AwaitOtherHandoffs: r.supervisor.awaitOtherHandoffs,
			SkipEpochs: r.skipEpochs,
		})
	}
}

// hasSharedHost is false after a detach.
func (r *replica) hasSharedHost() bool {
	return !r.adoption.isForwarding.Load() && r.management.Get().GetState().IsAdopted() && r.supervisor.maintenance.(*maintenance.Maintainer).HasSharedHost()
}

func newPostgresDriver(server *postgres.Engine) *session.Driver {
	return &session.Driver{
		ReadPolicy: server.Access.ReadPolicy, QueryAsAdmin: server.Pool.Query, LogInLocally: server.Access.LogInLocally,
		ObserveSubscriptions: server.Subscriptions.ObserveReply,
		Catalogs: &storedcode.CatalogSet{
			Connect: server.ConnectDatabase,
			GetStatelessCode: func() storedcode.StatelessCode {
				resource := server.GetCurrentResource()
				return storedcode.StatelessCode{Functions: resource.StatelessFunctions, Modules: resource.StatelessModules}
			},
		},
	}
}

// newChangeBarrier returns the gate's AwaitFlushedLog. A detached primary has no majority.
func (r *replica) newChangeBarrier(server *postgres.Engine) func(context.Context) error {
	return func(ctx context.Context) error {
		if r.adoption.isForwarding.Load() {
			return nil
		}
		return server.AwaitFlushedLog(ctx)
	}
}

func (s *supervisor) getMaintenanceState() maintenance.State {
	savedPosition := s.getSavedPosition()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maintenance.State{
		Goal: s.goal, ReachedGoalID: s.report.ReachedGoalID, Tunnel: s.tunnelPolicy, Position: s.report.Position, SavedPosition: savedPosition,
		IsTracking: s.trackPosition, IsStreaming: s.report.isStreaming, IsHandingOff: s.outbound.handoffState.Load() != handoffNone,
	}
}

// authorizePeer returns the replica of a PostgreSQL resource to another agent of it.
func (a *agent) authorizePeer(ctx context.Context, resource string) (*replica, error) {
	r, server, err := a.findPostgres(resource)
	if err != nil {
		return nil, err
	}
	if !server.GetCurrentResource().IsServerAgent(rpc.GetCaller(ctx).Subject) {
		return nil, rpc.DenyCaller(ctx, "access resource %q", resource)
	}
	return r, nil
}

func (a *agent) findMaintainer(ctx context.Context, resource string) (*maintenance.Maintainer, error) {
	r, err := a.authorizePeer(ctx, resource)
	if err != nil {
		return nil, err
	}
	return r.supervisor.maintenance.(*maintenance.Maintainer), nil
}

func (a *agent) findPostgres(resource string) (*replica, *postgres.Engine, error) {
	replica, err := a.findReplica(resource)
	if err != nil {
		return nil, nil, err
	}
	server, isPostgres := replica.supervisor.engine.(*postgres.Engine)
	if !isPostgres {
		return nil, nil, fmt.Errorf("resource %s is not a PostgreSQL", resource)
	}
	return replica, server, nil
}

// noMaintenance is the engine.Maintainer that does nothing.
type noMaintenance struct{}

func (noMaintenance) Run(context.Context)                              {}
func (noMaintenance) ObserveWeight(domain.Weight)                      {}
func (noMaintenance) GetFindings() []domain.Finding                    { return nil }
func (noMaintenance) DescribeHandoffLoss(context.Context) string       { return "" }
func (noMaintenance) CheckAutoAdoption(context.Context) error          { return nil }
func (noMaintenance) CheckBeforeCopy(context.Context, string) error    { return nil }
func (noMaintenance) CheckSuccessors(context.Context, []string) error  { return nil }
func (noMaintenance) ThrottleRecovery(context.Context, ownership.Goal) {}
func (noMaintenance) FlushBuffers(context.Context) error               { return nil }
func (noMaintenance) ReleasePrimary() ([]string, error)                { return nil, nil }
func (noMaintenance) PrepareDetach(context.Context) (bool, error)      { return false, nil }

func (noMaintenance) StartHandoff(context.Context, ownership.HandoffOrder, func(string)) engine.TaskRunner {
	return func(context.Context, ownership.TaskKind) error { return nil }
}
