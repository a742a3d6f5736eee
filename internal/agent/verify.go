package agent

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/verification"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	verifyProgressInterval = time.Second
	// standbyWaitTimeout outlasts a standby's change of its upstream.
	standbyWaitTimeout  = 5 * time.Second
	standbyWaitInterval = 100 * time.Millisecond
)

// admitVerifier returns the server of a healthy standby to another agent of its resource.
func (a *agent) admitVerifier(peer identity.Peer, resource string) (engine.QueryServer, error) {
	if !a.findResource(resource).IsReplicaAgent(peer.Subject) {
		return nil, fmt.Errorf("%s holds no replica of resource %q", peer.Subject, resource)
	}
	replica, err := a.findReplica(resource)
	if err != nil {
		return nil, err
	}
	server, canServe := replica.supervisor.engine.(engine.QueryServer)
	if !canServe || !replica.supervisor.getReport().IsStreaming {
		return nil, errors.New("it is not a streaming standby of a database")
	}
	return server, nil
}

// waitForStandby returns once dial has succeeded.
func waitForStandby(ctx context.Context, dial func(context.Context) (net.Conn, error)) error {
	ctx, cancel := context.WithTimeoutCause(ctx, standbyWaitTimeout, fmt.Errorf("unavailable for %s", standbyWaitTimeout))
	defer cancel()
	return clock.WaitUntil(ctx, standbyWaitInterval, func() error {
		connection, err := dial(ctx)
		if err == nil {
			_ = connection.Close()
		}
		return err
	})
}

// verifyReplicas serves rpc.VerifyReplicas.
func (a *agent) verifyReplicas(ctx context.Context, request *api.VerifyRequest, send func(*api.Verification) error) error {
	replica, err := a.findReplica(request.Resource)
	if err != nil {
		return err
	}
	if !replica.getNodeStatus().Writable {
		return fmt.Errorf("agent %s is not the writable primary of %s", a.config.Name, request.Resource)
	}
	compareReplicas := replica.comparePostgresReplicas
	if verifier, isVerifier := replica.supervisor.engine.(engine.Verifier); isVerifier {
		compareReplicas = verifier.CompareReplicas
	}
	standbys, absent := replica.findVerifiableStandbys(ctx)
	sentAt := time.Now()
	result, err := compareReplicas(ctx, standbys, func(partial api.Verification) {
		if time.Since(sentAt) >= verifyProgressInterval {
			// A caller that is gone also ends ctx.
			partial.Resource, sentAt = request.Resource, time.Now()
			_ = send(&partial)
		}
	})
	if err != nil {
		return err
	}
	result.Resource, result.IsFinal, result.AbsentReplicas = request.Resource, true, absent
	return send(&result)
}

// findVerifiableStandbys also returns the reason for each agent whose standby is unavailable.
func (r *replica) findVerifiableStandbys(ctx context.Context) (standbys engine.StandbyDialers, absent map[string]string) {
	a := r.agent
	standbys, absent = engine.StandbyDialers{}, map[string]string{}
	for _, placement := range a.findResource(r.resource).ListServers() {
		if peer, _ := a.inventory.Get().FindAgent(placement.Agent); placement.Agent == a.config.Name || peer.Site != a.config.Site && r.management.Get().IsFinal() {
			continue
		}
		dial := func(ctx context.Context) (net.Conn, error) {
			connection, _, err := a.dialUpstream(ctx, placement.Agent, replicationHello{Resource: r.resource, IsVerification: true})
			return connection, err
		}
		if err := waitForStandby(ctx, dial); err != nil {
			absent[placement.Agent] = err.Error()
		} else {
			standbys[placement.Agent] = dial
		}
	}
	return standbys, absent
}

func (r *replica) comparePostgresReplicas(ctx context.Context, standbys engine.StandbyDialers, reportProgress func(api.Verification)) (api.Verification, error) {
	_, server, err := r.agent.findPostgres(r.resource)
	if err != nil {
		return api.Verification{}, err
	}
	comparison := verification.Comparison{Budget: r.agent.budget, WriteMarker: server.WriteMarker, ReportProgress: reportProgress}
	for _, placement := range r.agent.findResource(r.resource).ListServers() {
		dial := standbys[placement.Agent]
		if dial == nil && placement.Agent != r.agent.config.Name {
			continue
		}
		config, err := server.BuildAdminConfig(dial)
		if err != nil {
			return api.Verification{}, err
		}
		if found := (verification.Server{Name: placement.Agent, Config: config}); dial == nil {
			comparison.Primary = found
		} else {
			comparison.Standbys = append(comparison.Standbys, found)
		}
	}
	return comparison.CompareDatabases(ctx)
}
