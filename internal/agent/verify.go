package agent

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/postgres"
	"siteshift.example/siteshift/internal/agent/postgres/verification"
	"siteshift.example/siteshift/internal/identity"
)

const verifyProgressInterval = time.Second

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

// admitVerifier returns the server of a healthy standby to another agent of its resource.
func (a *agent) admitVerifier(peer identity.Peer, resource string) (*postgres.Engine, error) {
	if !a.findResource(resource).IsReplicaAgent(peer.Subject) {
		return nil, fmt.Errorf("%s holds no replica of resource %q", peer.Subject, resource)
	}
	replica, server, err := a.findPostgres(resource)
	if err == nil && !replica.supervisor.getReport().isStreaming {
		err = errors.New("it is not a streaming standby")
	}
	return server, err
}

// verifyReplicas serves api.VerifyReplicas.
func (a *agent) verifyReplicas(ctx context.Context, request *api.VerifyRequest, send func(*api.Verification) error) error {
	replica, server, err := a.findPostgres(request.Resource)
	if err != nil {
		return err
	}
	if !replica.getNodeStatus().Writable {
		return fmt.Errorf("agent %s is not the writable primary of %s", a.config.Name, request.Resource)
	}
	sentAt, absent := time.Now(), map[string]string{}
	comparison := verification.Comparison{WriteMarker: server.WriteMarker, ReportProgress: func(partial api.Verification) {
		if time.Since(sentAt) >= verifyProgressInterval {
			// A caller that is gone also ends ctx.
			partial.Resource, sentAt = request.Resource, time.Now()
			_ = send(&partial)
		}
	}}
	for _, placement := range a.findResource(request.Resource).Replicas {
		dial := func(ctx context.Context) (net.Conn, error) {
			connection, _, err := a.dialUpstream(ctx, placement.Agent, replicationHello{Resource: request.Resource, IsVerification: true})
			return connection, err
		}
		if placement.Agent == a.config.Name {
			dial = nil
		} else if connection, err := dial(ctx); err != nil {
			absent[placement.Agent] = err.Error()
			continue
		} else {
			_ = connection.Close()
		}
		config, err := server.BuildAdminConfig(dial)
		if err != nil {
			return err
		}
		if found := (verification.Server{Name: placement.Agent, Config: config}); dial == nil {
			comparison.Primary = found
		} else {
			comparison.Standbys = append(comparison.Standbys, found)
		}
	}
	result, err := comparison.CompareDatabases(ctx)
	if err != nil {
		return err
	}
	result.Resource, result.IsFinal, result.AbsentReplicas = request.Resource, true, absent
	return send(&result)
}
