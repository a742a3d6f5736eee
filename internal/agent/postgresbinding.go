package agent

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/gate"
	"siteshift.example/siteshift/internal/agent/lease"
	"siteshift.example/siteshift/internal/agent/postgres"
	"siteshift.example/siteshift/internal/agent/postgres/maintenance"
	"siteshift.example/siteshift/internal/agent/postgres/session"
	"siteshift.example/siteshift/internal/agent/postgres/session/storedcode"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// postgresBinding is the engineBinding of PostgreSQL. Its methods for direct clients are in directaccess.go.
type postgresBinding struct {
	*replica
	server *postgres.Engine
}

func newPostgresBinding(r *replica, config engine.Config) (engineBinding, error) {
	server, err := postgres.New(config)
	return postgresBinding{replica: r, server: server}, err
}

func (b postgresBinding) getEngine() engine.Engine { return b.server }

func (postgresBinding) configureNode(*ownership.Config) {}

func (b postgresBinding) configureGate(config *gate.Config) {
	r, server := b.replica, b.server
	config.ObserveDial = func(local net.Addr) {
		r.supervisor.directClients.ObserveGateDial(local)
		server.Connector.ObserveClientDial()
	}
	config.StartBarrier = func(confirmsCommit bool, finish lease.BarrierCallback) {
		server.StartBarrier(confirmsCommit, r.getPostgresMaintainer().AddSlotDropWait(r.addReplyChecks(finish)))
	}
	config.Loop, config.GetServerAddress = server.GetLoop(), server.GetServerAddress
	driver := newPostgresDriver(server)
	r.connectRelays(server, config.StartBarrier)
	config.StartBarrier = server.Subscriptions.AddChangeWait(config.StartBarrier)
	config.AwaitFlushedLog = r.newChangeBarrier(server)
	driver.HasSharedHost, driver.CheckStreamStart = r.hasSharedHost, server.CheckStreamStart
	config.Driver = driver
	r.readOnly = readOnlyServer{replica: r, requested: make(chan struct{}), newGateConfig: func() gate.Config {
		readerConfig := *config
		readerConfig.Driver = session.ReaderDriver{Driver: newPostgresDriver(server), CheckLag: r.readOnly.checkRequest}
		return readerConfig
	}}
}

func (b postgresBinding) createMaintainer() engine.Maintainer {
	maintainer := maintenance.New(maintenance.Config{
		Resource: b.resource, Server: b.server, Gate: b.gate, Peers: b.agent.peers, Logger: b.logger,
		GetState: b.supervisor.getMaintenanceState, ReleaseReaders: b.readOnly.releaseReaders, AwaitOtherHandoffs: b.supervisor.awaitOtherHandoffs,
		SkipEpochs: b.skipEpochs,
	})
	b.server.SharesHost = maintainer.SharesHost
	return maintainer
}

func (b postgresBinding) watchServer(ctx context.Context) {
	var task sync.WaitGroup
	defer task.Wait()
	task.Go(func() { b.server.Access.WatchRules(ctx) })
	b.yieldDamagedPrimary(ctx, b.getPostgresMaintainer())
}

func (b postgresBinding) queryRole(ctx context.Context) (api.MemberState, error) {
	return b.server.QueryMemberState(ctx)
}

func (b postgresBinding) describeAdopted(inspection *api.Inspection) {
	b.server.DescribeData(inspection)
	inspection.IsManagedPrimary = b.getNodeStatus().Writable || inspection.AdoptedPrimary == b.agent.config.Name
}

func (b postgresBinding) findDivergedLogs(request *api.InspectReplicaRequest) []string {
	return b.server.FindDivergedLogs(request.LogTails)
}

func (b postgresBinding) resetArchive(ctx context.Context, isPrimary bool) (archivedTimeline domain.Timeline, err error) {
	if isPrimary {
		if archivedTimeline, err = b.server.FindArchivedTimeline(ctx, 0); err != nil {
			return 0, err
		}
	}
	return archivedTimeline, b.server.Archive.ResetState(archivedTimeline)
}

func (b postgresBinding) needsRestartForRelease() bool { return b.server.NeedsRestartForRelease() }

func (r *replica) getPostgresMaintainer() *maintenance.Maintainer {
	return r.supervisor.maintenance.(*maintenance.Maintainer)
}

func (a *agent) registerPostgresProcedures(mux *http.ServeMux) {
	maintenance.Service{FindMaintainer: a.findMaintainer}.RegisterProcedures(mux)
}

// hasSharedHost is false for an unmanaged server.
func (r *replica) hasSharedHost() bool {
	return !r.forwarding.isOpen.Load() && r.management.Get().GetState().IsAdopted() && r.getPostgresMaintainer().HasSharedHost()
}

func newPostgresDriver(server *postgres.Engine) *session.Driver {
	return &session.Driver{
		ReadPolicy: server.Access.ReadPolicy, QueryAsAdmin: server.Pool.Query, LogInLocally: server.Access.LogInLocally,
		ObserveSubscriptions: server.Subscriptions.ObserveReply,
		Catalogs: &storedcode.CatalogSet{
			Connect: server.ConnectDatabase, NeedsLog: server.NeedsDefinitionLog, InstallLog: server.InstallDefinitionLog,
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
		if r.forwarding.isOpen.Load() {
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
		IsTracking: s.trackPosition || s.expectsRelease, IsStreaming: s.report.IsStreaming, IsHandingOff: s.outbound.handoffState.Load() != handoffNone,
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
	return r.getPostgresMaintainer(), nil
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
