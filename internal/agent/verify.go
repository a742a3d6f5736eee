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
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	verifyProgressInterval = time.Second
	// standbyWaitTimeout outlasts a standby's change of its upstream.
	standbyWaitTimeout  = 5 * time.Second
	standbyWaitInterval = 100 * time.Millisecond
)

// admitVerifier returns the server of a healthy standby to another agent of its resource.
func (a *agent) admitVerifier(peer identity.Peer, resource string) (*postgres.Engine, error) {
	if !a.findResource(resource).IsReplicaAgent(peer.Subject) {
		return nil, fmt.Errorf("%s holds no replica of resource %q", peer.Subject, resource)
	}
	replica, server, err := a.findPostgres(resource)
	if err == nil && !replica.supervisor.getReport().IsStreaming {
		err = errors.New("it is not a streaming standby")
	}
	return server, err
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
	replica, server, err := a.findPostgres(request.Resource)
	if err != nil {
		return err
	}
	if !replica.getNodeStatus().Writable {
		return fmt.Errorf("agent %s is not the writable primary of %s", a.config.Name, request.Resource)
	}
	sentAt, absent := time.Now(), map[string]string{}
	comparison := verification.Comparison{Budget: a.budget, WriteMarker: server.WriteMarker, ReportProgress: func(partial api.Verification) {
		if time.Since(sentAt) >= verifyProgressInterval {
			// A caller that is gone also ends ctx.
			partial.Resource, sentAt = request.Resource, time.Now()
			_ = send(&partial)
		}
	}}
	for _, placement := range a.findResource(request.Resource).ListServers() {
		if peer, _ := a.inventory.Get().FindAgent(placement.Agent); peer.Site != a.config.Site && replica.management.Get().IsFinal() {
			continue
		}
		dial := func(ctx context.Context) (net.Conn, error) {
			connection, _, err := a.dialUpstream(ctx, placement.Agent, replicationHello{Resource: request.Resource, IsVerification: true})
			return connection, err
		}
		if placement.Agent == a.config.Name {
			dial = nil
		} else if err := waitForStandby(ctx, dial); err != nil {
			absent[placement.Agent] = err.Error()
			continue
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
