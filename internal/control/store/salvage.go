package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"siteshift.example/siteshift/api"
)

// errSalvaging ends an attempt to start that has carried out one step of a salvage.
var errSalvaging = errors.New("the site store is being restored from a remaining disk")

// planSalvage handles a site that has lost a disk while a node had given up its own to rejoin. The
// remaining members cannot form a quorum, so the most advanced disk becomes a backup, which every node
// stages. The agents then verify its records, as after any restore. Each call plans one step.
//
// A node whose admission was interrupted has kept its disk, but its member is removed. That shows only
// in failed attempts.
func planSalvage(statuses []nodeStatus, attemptIndex int) (plan recoveryPlan, isNeeded bool) {
	filterNodes := func(nodes []nodeStatus, keep func(nodeStatus) bool) []nodeStatus {
		return slices.DeleteFunc(slices.Clone(nodes), func(status nodeStatus) bool { return !keep(status) })
	}
	holders := filterNodes(selectLargestCluster(statuses), nodeStatus.mayHoldData)
	voterCount := len(filterNodes(holders, func(status nodeStatus) bool { return !status.IsRejoining }))
	rejoiningCount := len(filterNodes(statuses, func(status nodeStatus) bool { return status.IsRejoining }))
	staged := filterNodes(statuses, func(status nodeStatus) bool { return status.BackupChecksum != "" })
	majority := len(statuses)/2 + 1
	hasInterruptedRejoin := rejoiningCount > 0 && voterCount < majority && (len(staged) > 0 || len(holders) > 0 && voterCount+rejoiningCount >= majority)
	hasRemovedMember := attemptIndex >= len(statuses) && len(holders) >= majority && len(holders) < len(statuses) && countPossibleVoters(holders) < majority
	if !hasInterruptedRejoin && !hasRemovedMember {
		return plan, false
	}
	switch running := filterNodes(statuses, func(status nodeStatus) bool { return status.Phase != phaseWaiting }); {
	case len(running) > 0:
		plan = recoveryPlan{stopsVoters: true, nodes: running}
	case len(staged) > 0:
		plan.order.BackupAddress = staged[0].Address
		plan.nodes = filterNodes(statuses, func(status nodeStatus) bool { return status.BackupChecksum == "" || status.mayHoldData() })
	default:
		plan.order.ExportsBackup = true
		plan.nodes = []nodeStatus{findMostAdvanced(holders)}
	}
	return plan, len(plan.nodes) > 0
}

// countPossibleVoters omits the holders whose member the most advanced one is known to have removed.
func countPossibleVoters(holders []nodeStatus) (count int) {
	voterIDs := findMostAdvanced(holders).Membership.VoterIDs
	for _, holder := range holders {
		if id := holder.Membership.ID; id == 0 || len(voterIDs) == 0 || slices.Contains(voterIDs, id) {
			count++
		}
	}
	return count
}

// stopVoter stops a learner, or a voter that has no leader. Either then starts again.
func (s *Store) stopVoter(context.Context, *api.Empty) (*api.Empty, error) {
	s.mutex.Lock()
	running, current := s.member, s.phase
	s.mutex.Unlock()
	if running != nil && (current == phaseLearning || current == phaseVoting && !running.hasLeader()) {
		running.stop()
	}
	return &api.Empty{}, nil
}

func (s *Store) readStagedBackup(context.Context, *api.Empty) (*api.StoreBackup, error) {
	backup, _, err := readBackupFile(s.disk.getStagedBackupPath())
	return &backup, err
}

// executeSalvageOrder stages this node's own content or another node's backup.
func (s *Store) executeSalvageOrder(ctx context.Context, order startOrder) (err error) {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	var backup *api.StoreBackup
	if order.ExportsBackup {
		slog.Warn("a disk was lost while another control node was rejoining; restoring the site store from this node's disk")
		backup, err = s.exportOwnDisk(ctx)
	} else {
		backup, err = readStagedBackupProcedure.Call(ctx, s.peerClient, order.BackupAddress, &api.Empty{})
	}
	if err == nil {
		err = s.disk.markRejoining()
	}
	if err == nil {
		err = s.stageBackup(*backup)
	}
	return errors.Join(errSalvaging, err)
}

// exportOwnDisk runs the member alone until it has applied its whole log. That log is the most advanced one,
// so an election would commit all of it too.
func (s *Store) exportOwnDisk(ctx context.Context) (*api.StoreBackup, error) {
	if err := s.disk.commitWholeLog(); err != nil {
		return nil, fmt.Errorf("commit the log in %s: %w", s.disk.getMemberDirectory(), err)
	}
	alone, err := s.startMember(memberOrigin{})
	if err != nil {
		return nil, err
	}
	defer alone.stop()
	time.Sleep(electionTimeout)
	var backup *api.StoreBackup
	err = retryWhileRunning(ctx, alone, catchUpTimeout, func(ctx context.Context) error {
		if applied, committed := alone.server.AppliedIndex(), alone.server.CommittedIndex(); applied < committed {
			return fmt.Errorf("the applied index is %d, expected %d", applied, committed)
		}
		backup, err = s.readEntries(ctx, alone, clientv3.WithSerializable())
		return err
	})
	if err != nil {
		return nil, err
	}
	return backup, s.markRecordsUnverified(backup)
}
