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
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/transport/link"
	"siteshift.example/siteshift/internal/transport/pacing"
)

const (
	handshakeTimeout = 2 * time.Second
	// redisStreamTimeout equals wal_receiver_timeout. A Redis replica sends an acknowledgement every second.
	redisStreamTimeout = 5 * time.Second
)

// replicationHello opens a connection to an upstream's server.
type replicationHello struct {
	Resource string       `json:"resource"`
	Epoch    domain.Epoch `json:"epoch"`
	IsCopy   bool         `json:"is_copy,omitempty"`
	// CopyPart asks for a part of a copy instead of a connection to the server.
	CopyPart engine.CopyPart `json:"copy_part,omitempty"`
	// AcceptsZstd offers zstd instead of S2 for the upstream's side of a stream between the sites. Release cc449ca ignores it.
	AcceptsZstd bool `json:"accepts_zstd,omitempty"`
	// IsProbe asks the agent to echo what it receives. It needs no other field.
	IsProbe bool `json:"is_probe,omitempty"`
	// IsVerification asks a standby for a connection to its server. It needs no epoch.
	IsVerification bool `json:"is_verification,omitempty"`
}

type replicationReply struct {
	Error       string             `json:"error,omitempty"`
	Description engine.Description `json:"description"`
	UsesZstd    bool               `json:"uses_zstd,omitempty"`
}

// dialUpstream tries each path to the agent called upstreamName.
func (a *agent) dialUpstream(ctx context.Context, upstreamName string, hello replicationHello) (net.Conn, engine.Description, error) {
	upstream, found := a.inventory.Get().FindAgent(upstreamName)
	if !found {
		return nil, engine.Description{}, errors.New("no primary is known to replicate from")
	}
	var failures error
	hello.AcceptsZstd = true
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
			if a.findResource(hello.Resource).Kind.GetDescriptor().NeedsStreamTimeout {
				// After a failure the kernel's longer timeout applies.
				_ = connection.(*link.Connection).SetDeliveryTimeout(redisStreamTimeout)
			}
			if reply.UsesZstd {
				connection = link.ReceiveZstd(connection)
			} else {
				connection = link.CompressConnection(connection)
			}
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
	err = link.WriteFrame(connection, hello)
	if err == nil {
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
	peer := link.GetPeer(connection)
	supervisor, release, err := a.admitMember(peer, hello.Resource, cancel)
	if err != nil {
		sendReply(err)
		return
	}
	defer release()
	downstream, err := supervisor.admitDownstream(peer, hello, cancel)
	if err == nil {
		defer downstream.Unregister()
		downstream.Agent = peer.Name
		if !a.findResource(hello.Resource).HasMember(peer.Name) {
			downstream.MarkReadReplica()
		}
		reply.Description, err = supervisor.describeServer(ctx)
		reply.UsesZstd = hello.AcceptsZstd && downstream.IsRemote && hello.CopyPart == "" && !hello.IsCopy
	}
	if !sendReply(err) {
		return
	}
	// The downstream reports why its connection ended.
	switch {
	case hello.CopyPart != "":
		_ = supervisor.serveCopy(ctx, connection, downstream, hello.CopyPart)
	case downstream.IsRemote:
		downstream.IsUrgent = supervisor.isRemoteStreamUrgent
		_ = supervisor.engine.ServeDownstream(ctx, supervisor.wrapRemoteStream(ctx, connection, reply.UsesZstd), downstream)
	default:
		_ = supervisor.engine.ServeDownstream(ctx, connection, downstream)
	}
}

func (s *supervisor) describeServer(ctx context.Context) (engine.Description, error) {
	description, err := s.engine.Describe(ctx)
	description.MajorityLSN = s.downstreams.GetMajorityLSN()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	description.IsOpening = s.goal.Mode == ownership.ModeLead && s.report.ReachedGoalID != s.goal.ID
	return description, err
}

// admitMember lets cancel end a connection of peer when that loses its replica of resource, until release is called.
func (a *agent) admitMember(peer identity.Peer, resource string, cancel context.CancelFunc) (_ *supervisor, release func(), err error) {
	replica, err := a.findReplica(resource)
	if err == nil && peer.Role == identity.RoleAgent {
		release = replica.membership.admitConnection(peer.Name, cancel)
	}
	if release == nil {
		return nil, nil, fmt.Errorf("%s holds no replica of resource %q", peer.Subject, resource)
	}
	return replica.supervisor, release, nil
}

func (s *supervisor) admitDownstream(peer identity.Peer, hello replicationHello, cancel context.CancelFunc) (*engine.Downstream, error) {
	if policy := s.getTunnelPolicy(); !policy.Accepts || policy.AcceptEpoch != hello.Epoch {
		return nil, fmt.Errorf("it is not the primary of epoch %d", hello.Epoch)
	}
	if peer.Site != s.agent.config.Site && s.getTunnelPolicy().Takeovers.IsOtherSiteDeposed() {
		return nil, fmt.Errorf("site %s has not rejoined since the takeover", peer.Site)
	}
	downstream := s.downstreams.Register(peer.Site != s.agent.config.Site, hello.IsCopy, cancel)
	if downstream == nil {
		return nil, fmt.Errorf("it has not opened epoch %d yet", hello.Epoch)
	}
	return downstream, nil
}

// isRemoteStreamUrgent reports whether a handoff, a dry run or a reply depends on the latency of the stream to the other site.
func (s *supervisor) isRemoteStreamUrgent() bool {
	return s.outbound.handoffState.Load() != handoffNone || s.outbound.isCatchingUp.Load() || s.getTunnelPolicy().WaitsForBothSites
}
