package maintenance

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/peers"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// CheckAutoAdoption returns an error unless the log of this replica, which is not adopted yet, agrees with those of
// the others. Until the resource has a primary, each of them must answer, since any may hold the real data.
func (m *Maintainer) CheckAutoAdoption(ctx context.Context) error {
	request := &api.LogComparison{Resource: m.Resource, Tail: m.Server.ReadLogTail()}
	if request.Tail == (api.LogTail{}) || m.Server.IsEmpty() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, targetTimeout)
	defer cancel()
	var mutex sync.Mutex
	var diverged, silent []string
	hasPrimary := false
	m.runForEachPeer(func(peer inventory.Agent) {
		reply, err := peers.Call(ctx, m.Peers, peer.Name, rpc.CompareLogs, request)
		if err == nil && !reply.HasDiverged && reply.Tail.End.Compare(request.Tail.End) < 0 {
			reply.HasDiverged, err = m.Server.HasDivergedFrom(reply.Tail, reply.HasPrimary)
		}
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case connect.CodeOf(err) == connect.CodeUnimplemented: // The peer runs an earlier release.
		case err != nil:
			silent = append(silent, peer.Name)
		case reply.HasDiverged:
			diverged = append(diverged, peer.Name)
		default:
			hasPrimary = hasPrimary || reply.HasPrimary
		}
	})
	slices.Sort(diverged)
	slices.Sort(silent)
	if len(diverged) > 0 {
		return fmt.Errorf("its log has diverged from that of %v; save what you need of the outdated data directories, and empty them", diverged)
	} else if len(silent) > 0 && !hasPrimary {
		return fmt.Errorf("auto_adopt needs an answer from %v", silent)
	}
	return nil
}

func (s Service) compareLogs(ctx context.Context, request *api.LogComparison) (*api.LogComparison, error) {
	m, err := s.FindMaintainer(ctx, request.Resource)
	if err != nil {
		return nil, err
	}
	mode := m.GetState().Goal.Mode
	reply := &api.LogComparison{Resource: m.Resource, HasPrimary: mode == ownership.ModeLead || mode == ownership.ModeFollow}
	if m.Server.IsEmpty() {
		return reply, nil
	}
	reply.Tail, reply.IsUnmatched = m.Server.ReadLogTail(), mode != ownership.ModeAttach && !m.Server.IsLogMatched()
	// Only the longer log can tell, and no log may be longer than the primary's.
	if reply.Tail != request.Tail && (request.Tail.End.Compare(reply.Tail.End) <= 0 || mode == ownership.ModeLead) {
		reply.HasDiverged, err = m.Server.HasDivergedFrom(request.Tail, reply.HasPrimary)
	}
	return reply, err
}
