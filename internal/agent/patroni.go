package agent

import (
	"context"
	"iter"
	"path/filepath"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/patroni"
	"siteshift.example/siteshift/internal/agent/peers"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/files"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	// memberSampleLifetime limits the queries and calls that health checks can cause.
	memberSampleLifetime = 250 * time.Millisecond
	memberQueryTimeout   = 2 * time.Second
	// patroniConfigInterval is how often a replica without patroni_api looks for that key.
	patroniConfigInterval = 500 * time.Millisecond
)

// patroniState is a replica's state for Patroni's health checks.
type patroniState struct {
	listener            patroni.Listener
	server, peerPrimary memberSample
}

// memberSample caches a state for memberSampleLifetime.
type memberSample struct {
	mutex     sync.Mutex
	state     api.MemberState
	sampledAt time.Time
}

func (s *memberSample) getOrRefresh(timeout time.Duration, refresh func(context.Context, *api.MemberState)) api.MemberState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.sampledAt) >= memberSampleLifetime {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		refresh(ctx, &s.state)
		s.sampledAt = time.Now()
	}
	return s.state
}

// patroniMember implements patroni.Member.
type patroniMember struct{ *replica }

// ReadState denies that a server without a lease is the primary while another one is, as after a `patronictl resume` without this member.
func (m patroniMember) ReadState() api.MemberState {
	state := m.readOwnState()
	if state.IsPrimary && !m.management.Get().GetState().IsAdopted() && m.readPeerPrimary().IsPrimary {
		return api.MemberState{}
	}
	return state
}

func (m patroniMember) ReadPrimaryLSN() domain.LSN { return m.readPeerPrimary().LSN }

func (m patroniMember) readOwnState() api.MemberState {
	if m.management.Get().GetState() != api.ManagementManaged {
		return m.patroni.server.getOrRefresh(memberQueryTimeout, func(ctx context.Context, state *api.MemberState) {
			*state, _ = m.binding.queryRole(ctx) // The dry run of adopt reports a refused login.
			state.IsInQuorum = state.IsStandby && !m.nodeConfig.IsReadReplica
		})
	}
	switch status, report := m.getNodeStatus(), m.supervisor.getReport(); {
	case status.Writable && m.lease.IsValid(status.Record.Epoch):
		return api.MemberState{IsPrimary: true, LSN: m.supervisor.getSavedPosition().LSN}
	case status.Ready && report.CaughtUp && m.readOnly.isFollowing.Load():
		return api.MemberState{IsStandby: true, IsInQuorum: status.Record.Role == ownership.RoleOwner && !m.nodeConfig.IsReadReplica, LSN: report.Position.LSN}
	default:
		return api.MemberState{}
	}
}

// readPeerPrimary returns the state of another replica that is a primary. If none answers, only the last LSN is set.
func (m patroniMember) readPeerPrimary() api.MemberState {
	return m.patroni.peerPrimary.getOrRefresh(peers.OptionalCallTimeout, func(ctx context.Context, state *api.MemberState) {
		state.IsPrimary = false
		for *state = range m.askForPrimaries(ctx, m.listPossiblePrimaries()) {
			break
		}
	})
}

// askForPrimaries yields the state of each of the agents whose server is a primary, as their answers arrive.
func (m patroniMember) askForPrimaries(ctx context.Context, agents []string) iter.Seq[api.MemberState] {
	answers := make(chan *api.MemberState, len(agents))
	for _, name := range agents {
		go func() {
			answer, _ := callPeer(ctx, m.agent, name, rpc.ReadMemberState, &api.MemberStateRequest{Resource: m.resource})
			answers <- answer
		}()
	}
	return func(yield func(api.MemberState) bool) {
		for range agents {
			if answer := <-answers; answer != nil && answer.IsPrimary && !yield(*answer) {
				return
			}
		}
	}
}

func (m patroniMember) listPossiblePrimaries() []string {
	if remotePrimary := m.supervisor.getTunnelPolicy().RemotePrimary; remotePrimary != "" && m.getNodeStatus().Record.Role == ownership.RoleFollower {
		return []string{remotePrimary}
	}
	local, remote := listPeers(m.agent.inventory.Get(), m.membership.getResource(), m.agent.config)
	if m.getNodeStatus().Record.Role == ownership.RoleFollower {
		return remote
	}
	return local
}

func (a *agent) readMemberState(ctx context.Context, request *api.MemberStateRequest) (*api.MemberState, error) {
	r, err := a.findReplica(request.Resource)
	if err != nil {
		return nil, err
	}
	if !r.membership.getResource().IsServerAgent(rpc.GetCaller(ctx).Subject) {
		return nil, rpc.DenyCaller(ctx, "access resource %q", request.Resource)
	}
	return new(patroniMember{r}.readOwnState()), nil
}

func (r *replica) getPatroniConfig() patroni.Config {
	return patroni.BuildConfig(r.membership.getResource().PatroniAPI, r.placement)
}

// servePatroniAPI holds the address of patroni_api whenever no Patroni needs it, until ctx ends.
func (r *replica) servePatroniAPI(ctx context.Context) {
	var lastFailure string
	for interval := time.Duration(0); clock.Sleep(ctx, interval) == nil; {
		config := r.getPatroniConfig()
		interval = clock.UntilTick(patroni.ScanInterval)
		if config.Address == "" {
			interval = clock.UntilTick(patroniConfigInterval)
		} else if !r.replacesPatroni() {
			config = patroni.Config{}
		}
		if err := r.patroni.listener.ApplyConfig(config, patroniMember{r}); err == nil {
			lastFailure = ""
		} else if err.Error() != lastFailure {
			lastFailure = err.Error()
			r.logger.Warn("cannot answer Patroni's health checks", "error", err)
		}
	}
	_ = r.patroni.listener.ApplyConfig(patroni.Config{}, nil) // Closing cannot fail.
}

func (r *replica) replacesPatroni() bool {
	directory := r.placement.DataDirectory
	return r.management.Get().GetState().IsAdopted() ||
		files.IsPresent(filepath.Join(directory, "postmaster.pid")) && r.agent.patroniProcesses.IsReleased(directory)
}

// findPatroniProblems scans the processes only for a resource with patroni_api, or a directory that Patroni has used.
func (r *replica) findPatroniProblems() []string {
	config, directory := r.getPatroniConfig(), r.placement.DataDirectory
	if config.Address == "" && !files.IsPresent(filepath.Join(directory, patroni.StateFileName)) {
		return nil
	}
	return patroni.FindProblems(config, directory, &r.patroni.listener)
}
