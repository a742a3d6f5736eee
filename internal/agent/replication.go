package agent

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/link"
	"siteshift.example/siteshift/internal/link/pacing"
)

const handshakeTimeout = 2 * time.Second

// replicationHello opens a connection to an upstream's server.
type replicationHello struct {
	Resource string       `json:"resource"`
	Epoch    domain.Epoch `json:"epoch"`
	IsCopy   bool         `json:"is_copy,omitempty"`
	// CopyPart asks for a part of a copy instead of a connection to the server.
	CopyPart engine.CopyPart `json:"copy_part,omitempty"`
	// IsProbe asks the agent to echo what it receives. It needs no other field.
	IsProbe bool `json:"is_probe,omitempty"`
	// IsVerification asks a standby for a connection to its server. It needs no epoch.
	IsVerification bool `json:"is_verification,omitempty"`
}

type replicationReply struct {
	Error       string             `json:"error,omitempty"`
	Description engine.Description `json:"description"`
}

// dialUpstream tries each path to the agent called upstreamName.
func (a *agent) dialUpstream(ctx context.Context, upstreamName string, hello replicationHello) (net.Conn, engine.Description, error) {
	upstream, found := a.inventory.FindAgent(upstreamName)
	if !found {
		return nil, engine.Description{}, errors.New("no primary is known to replicate from")
	}
	var failures error
	for _, address := range upstream.Replication.GetAddresses(a.config.Site, upstream.Site) {
		connection, reply, err := a.exchangeHello(ctx, address, hello)
		if err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		if reply.Error != "" {
			_ = connection.Close()
			return nil, engine.Description{}, fmt.Errorf("upstream %s refused: %s", upstreamName, reply.Error)
		}
		if upstream.Site != a.config.Site && hello.CopyPart == "" && !hello.IsProbe && !hello.IsVerification {
			connection = link.CompressConnection(connection)
		}
		return connection, reply.Description, nil
	}
	return nil, engine.Description{}, fmt.Errorf("upstream %s is unreachable: %w", upstreamName, failures)
}

func (a *agent) exchangeHello(ctx context.Context, address string, hello replicationHello) (connection net.Conn, reply replicationReply, err error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if connection, err = link.DialNode(ctx, a.credential, identity.RoleAgent, []string{address}); err != nil {
		return nil, reply, err
	}
	closeConnection := connection.Close
	stop := context.AfterFunc(ctx, func() { _ = closeConnection() })
	if err = link.WriteFrame(connection, hello); err == nil {
		err = link.ReadFrame(connection, &reply)
	}
	if !stop() {
		err = fmt.Errorf("%s has not answered: %w", address, ctx.Err())
	}
	if err != nil {
		_ = closeConnection()
	}
	return connection, reply, err
}

// serveReplication serves one downstream connection.
func (a *agent) serveReplication(ctx context.Context, connection net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var hello replicationHello
	handshakeTimer := time.AfterFunc(handshakeTimeout, func() { _ = connection.Close(); cancel() })
	defer handshakeTimer.Stop()
	if link.ReadFrame(connection, &hello) != nil {
		return
	}
	var reply replicationReply
	sendReply := func(err error) (isAccepted bool) {
		if err != nil {
			reply.Error = err.Error()
		}
		return link.WriteFrame(connection, reply) == nil && err == nil && handshakeTimer.Stop()
	}
	if hello.IsProbe {
		if sendReply(nil) {
			_ = pacing.EchoProbes(connection)
		}
		return
	}
	if hello.IsVerification {
		if server, err := a.admitVerifier(link.GetPeer(connection), hello.Resource); sendReply(err) {
			_ = server.ServeQueries(ctx, connection)
		}
		return
	}
	supervisor, downstream, err := a.admitDownstream(link.GetPeer(connection), hello, cancel)
	if err == nil {
		defer downstream.Unregister()
		reply.Description, err = supervisor.engine.Describe(ctx)
	}
	if !sendReply(err) {
		return
	}
	// The downstream reports why its connection ended.
	switch {
	case hello.CopyPart != "":
		_ = supervisor.serveCopy(ctx, connection, downstream, hello.CopyPart)
	case downstream.IsRemote:
		_ = supervisor.engine.ServeDownstream(ctx, supervisor.wrapRemoteStream(ctx, connection), downstream)
	default:
		_ = supervisor.engine.ServeDownstream(ctx, connection, downstream)
	}
}

func (a *agent) admitDownstream(peer identity.Peer, hello replicationHello, cancel context.CancelFunc) (*supervisor, *engine.Downstream, error) {
	if resource := a.findResource(hello.Resource); !resource.IsReplicaAgent(peer.Subject) {
		return nil, nil, fmt.Errorf("%s holds no replica of resource %q", peer.Subject, hello.Resource)
	}
	replica, err := a.findReplica(hello.Resource)
	if err != nil {
		return nil, nil, err
	}
	supervisor := replica.supervisor
	if policy := supervisor.getTunnelPolicy(); !policy.Accepts || policy.AcceptEpoch != hello.Epoch {
		return nil, nil, fmt.Errorf("it is not the primary of epoch %d", hello.Epoch)
	}
	downstream := supervisor.downstreams.Register(peer.Site != a.config.Site, hello.IsCopy, cancel)
	if downstream == nil {
		return nil, nil, fmt.Errorf("it has not opened epoch %d yet", hello.Epoch)
	}
	return supervisor, downstream, nil
}
