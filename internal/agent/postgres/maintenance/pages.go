package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/peers"
	"siteshift.example/siteshift/internal/agent/postgres/pagecheck"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	// pageCheckByteRate limits the passes of all replicas of an agent together. Their peers read as much again.
	pageCheckByteRate = 16 << 20
	// After a pass, a replica pauses for passPauseFactor times its duration, between minPassPause and maxPassPause.
	passPauseFactor  = 100
	minPassPause     = 20 * time.Second
	maxPassPause     = 12 * time.Hour
	fileEndInterval  = 30 * time.Second
	goalPollInterval = 2 * time.Second
	// emptyReplicaPause precedes the first pass of a new copy, whose source has just checked every page.
	emptyReplicaPause = 3 * time.Minute
	// pageDigestTimeout is how long a peer that does not answer delays a check, once in peerRetryDelay.
	pageDigestTimeout = 5 * time.Second
	peerRetryDelay    = time.Minute
)

var pageCheckLimiter = rate.NewLimiter(pageCheckByteRate, pageCheckByteRate)

// checkPages runs one pass after another until ctx ends.
func (m *Maintainer) checkPages(ctx context.Context) {
	pause := minPassPause
	if m.Server.IsEmpty() {
		pause = emptyReplicaPause
	}
	for clock.Sleep(ctx, pause) == nil {
		if _, err := (pageReplica{m}).GetPosition(); err != nil || m.Server.HasDamagedPage() {
			pause = minPassPause
			continue
		}
		startedAt := time.Now()
		err := m.Server.Pages.RunPass(ctx, func(byteCount int) error {
			err := pageCheckLimiter.WaitN(ctx, byteCount)
			for err == nil && m.GetState().isHandoffRunning() {
				err = clock.Sleep(ctx, time.Second)
			}
			return err
		})
		pause = min(max(passPauseFactor*time.Since(startedAt), minPassPause), maxPassPause)
		if err = m.Server.NoteDamage(err); err != nil {
			pause = minPassPause
			m.Logger.Debug("the check of the pages is interrupted", "error", err)
		}
	}
}

// checkFileEnds runs every fileEndInterval, and after each change of the goal, until ctx ends.
func (m *Maintainer) checkFileEnds(ctx context.Context) {
	var pageCounts map[string]int64
	var checkedAt time.Time
	for goalID := uint64(0); clock.Sleep(ctx, clock.UntilTick(goalPollInterval)) == nil; {
		state := m.GetState()
		_, err := (pageReplica{m}).GetPosition()
		if err != nil || state.isHandoffRunning() || state.Goal.ID == goalID && time.Since(checkedAt) < fileEndInterval || m.Server.HasDamagedPage() {
			continue
		}
		pageCounts, err = m.Server.Pages.CheckFileEnds(ctx, pageCounts)
		goalID, checkedAt = state.Goal.ID, time.Now()
		if err = m.Server.NoteDamage(err); err != nil {
			m.Logger.Debug("the check of the files' ends is interrupted", "error", err)
		}
	}
}

func (s State) isHandoffRunning() bool { return s.IsHandingOff || s.IsTracking }

func (m *Maintainer) newPageChecker() *pagecheck.Checker {
	return &pagecheck.Checker{Replica: pageReplica{m}, DataDirectory: m.Server.DataDirectory, Budget: m.Server.Budget}
}

func (s Service) readPageDigests(ctx context.Context, request *api.PageRequest) (*api.PageDigests, error) {
	m, err := s.FindMaintainer(ctx, request.Resource)
	if err != nil {
		return nil, err
	}
	if err := m.Server.CheckCompleteness(); err != nil {
		return nil, err
	}
	if request.Transactions != nil {
		commits, err := m.Server.Pages.CountCommits(ctx, *request.Transactions)
		return &api.PageDigests{Commits: commits}, err
	}
	if request.Sectors != nil {
		sectors, err := m.Server.Pages.CountSectors(ctx, *request.Sectors)
		return &api.PageDigests{Sectors: sectors}, err
	}
	return m.Server.Pages.ReadDigests(ctx, request.Ranges)
}

// IsDamagedBesideIntactPeer reports whether the replica has a damaged page, and another of its site streams and knows of no defect.
func (m *Maintainer) IsDamagedBesideIntactPeer(ctx context.Context) bool {
	return m.Server.HasDamagedPage() && slices.ContainsFunc(m.Server.Pages.ListPeers(), func(peer string) bool {
		_, err := m.Server.Pages.ReadPeerDigests(ctx, peer, nil)
		return err == nil
	})
}

// pageReplica implements pagecheck.Replica.
type pageReplica struct{ *Maintainer }

func (r pageReplica) GetPosition() (domain.Position, error) {
	switch state := r.GetState(); {
	case state.Goal.Mode == ownership.ModeLead && state.ReachedGoalID == state.Goal.ID:
		return state.SavedPosition, nil
	case state.Goal.Mode == ownership.ModeFollow && state.IsStreaming:
		return state.Position, nil
	default:
		return domain.Position{}, errors.New("the replica is neither an open primary nor a streaming standby")
	}
}

func (r pageReplica) ReadLogEnd(ctx context.Context) (lsn domain.LSN, err error) {
	const query = "SELECT (CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_insert_lsn() END - '0/0')::int8"
	err = r.Server.Pool.QueryRow(ctx, query).Scan(&lsn)
	return lsn, err
}

func (r pageReplica) IsInCatalog(ctx context.Context, path string) (bool, error) {
	return r.Server.IsInCatalog(ctx, path)
}

// RunCheckpoint begins at the owner's primary, since a restartpoint only adopts a checkpoint that the standby has replayed.
func (r pageReplica) RunCheckpoint(ctx context.Context) error {
	const replayDelay = time.Second
	if state := r.GetState(); state.Goal.Mode == ownership.ModeFollow {
		primary := cmp.Or(state.Tunnel.OwnerPrimary, state.Goal.Upstream)
		if _, err := peers.Call(ctx, r.Peers, primary, rpc.RunCheckpoint, &api.CheckpointRequest{Resource: r.Resource}); err != nil {
			return err
		}
		if err := clock.Sleep(ctx, replayDelay); err != nil {
			return err
		}
	}
	return r.Server.GetCheckpoints().RunCheckpoint(ctx)
}

// ListPeers begins with the agent that follows this one, so that each replica answers for one other.
func (r pageReplica) ListPeers() (names []string) {
	for _, peer := range r.Peers.Inventory.Get().ListReplicaAgents(*r.Server.GetCurrentResource(), r.Server.Agent.Site) {
		names = append(names, peer.Name)
	}
	index := slices.Index(names, r.Server.Agent.Name)
	return slices.Concat(names[index+1:], names[:max(index, 0)])
}

func (r pageReplica) ReadPeerDigests(ctx context.Context, peer string, ranges []api.PageRange) (*api.PageDigests, error) {
	return r.callPeer(ctx, peer, &api.PageRequest{Resource: r.Resource, Ranges: ranges})
}

func (r pageReplica) ReadPeerCommitCount(ctx context.Context, peer string, transactions api.TransactionRange) (*api.CommitCount, error) {
	reply, err := r.callPeer(ctx, peer, &api.PageRequest{Resource: r.Resource, Transactions: &transactions})
	if err != nil || reply.Commits == nil {
		return nil, cmp.Or(err, fmt.Errorf("the release of agent %s does not count commits", peer))
	}
	return reply.Commits, nil
}

func (r pageReplica) ReadPeerSectorCount(ctx context.Context, peer string, sectors api.SectorRange) (*api.SectorCount, error) {
	reply, err := r.callPeer(ctx, peer, &api.PageRequest{Resource: r.Resource, Sectors: &sectors})
	if err != nil || reply.Sectors == nil {
		return nil, cmp.Or(err, fmt.Errorf("the release of agent %s does not count sectors", peer))
	}
	return reply.Sectors, nil
}

func (r pageReplica) callPeer(ctx context.Context, peer string, request *api.PageRequest) (*api.PageDigests, error) {
	if retryAt, isFound := r.digestRetryTimes.Load(peer); isFound && time.Now().Before(retryAt.(time.Time)) {
		return nil, fmt.Errorf("agent %s has not answered the last request", peer)
	}
	ctx, cancel := context.WithTimeout(ctx, pageDigestTimeout)
	defer cancel()
	startedAt := time.Now()
	reply, err := peers.Call(ctx, r.Peers, peer, rpc.ReadPageDigests, request)
	if err != nil {
		r.digestRetryTimes.Store(peer, time.Now().Add(time.Since(startedAt)*(peerRetryDelay/pageDigestTimeout)))
	}
	return reply, err
}
