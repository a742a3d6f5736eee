package ownership_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// restartedSite is what a site has on its disks when all its agents start.
type restartedSite struct {
	record      ownership.Record
	storedRoute domain.Route
}

// recoverCache runs the six nodes of a cache, whose log positions are always equal, and returns both sites' records.
func recoverCache(north, ridge restartedSite) [2]ownership.Record {
	return recoverAtPositions(north, ridge, [2]domain.Position{}, nil)
}

// recoverAtPositions is recoverCache for replicas that promise their site's entry in positions.
func recoverAtPositions(north, ridge restartedSite, positions [2]domain.Position, getDurableRank func(domain.Position) domain.Position) [2]ownership.Record {
	records := [2]ownership.Record{north.record, ridge.record}
	var names []string
	for index := range 6 {
		names = append(names, fmt.Sprintf("%s-%d", sites[index/3], index%3))
	}
	nodes := map[string]*ownership.Node{}
	for index, name := range names {
		siteIndex := index / 3
		nodes[name] = ownership.NewNode(ownership.Config{
			Agent: name, Site: sites[siteIndex], RemoteSite: sites[1-siteIndex], IsSourceSite: siteIndex == 0, Seed: uint64(index), StartTime: time.Unix(1, 0),
			LocalPeers: []string{names[3*siteIndex+(index+1)%3], names[3*siteIndex+(index+2)%3]}, RemotePeers: names[3-3*siteIndex:][:3],
			GetDurableRank: getDurableRank,
		}, 0)
		nodes[name].ObserveStoredRoute([]restartedSite{north, ridge}[siteIndex].storedRoute)
	}
	var goalIDs [6]uint64
	for now := time.Duration(0); now < 10*time.Second; now += ownership.TickInterval {
		var messages []ownership.Message
		for index, name := range names {
			nodes[name].ObserveReplica(ownership.ReplicaState{
				Incarnation: ownership.Incarnation(index + 1), CaughtUp: true, ReachedGoalID: goalIDs[index], Position: positions[index/3],
			})
			output := nodes[name].Step(now)
			goalIDs[index], messages = output.Goal.ID, append(messages, output.Messages...)
			if output.Transition == nil {
				continue
			}
			// The target site's store commits late, so that the source site hears its survey.
			if index < 3 || now > 3*time.Second {
				records[index/3], _ = records[index/3].Apply(*output.Transition)
			}
			nodes[name].ObserveTransition(now, records[index/3])
		}
		for _, message := range messages {
			nodes[message.To].ObserveStatus(now, message.Status)
		}
	}
	return records
}

func TestRecoveredRecordsKeepTheOwnerAndRaiseTheEpoch(t *testing.T) {
	const lastEpoch = 9
	buildRestored := func(role ownership.Role, epoch domain.Epoch) ownership.Record {
		return ownership.Record{FormatVersion: ownership.RecordFormatVersion, Version: 20, Role: role, Epoch: epoch, Initialized: true, Unverified: true}
	}
	oldOwner, oldFollower := buildRestored(ownership.RoleOwner, 2), buildRestored(ownership.RoleFollower, 2)
	owner, follower := buildRestored(ownership.RoleOwner, lastEpoch), buildRestored(ownership.RoleFollower, lastEpoch)
	finalized, released, currentFollower := owner, oldOwner, oldFollower
	finalized.Finalized, currentFollower.Unverified = true, false
	released.Unverified, released.Role, released.Release = false, ownership.RoleReleased, ownership.Release{Epoch: lastEpoch}
	released.Primary, released.Incarnation = "north-0", 1
	lastRoute := domain.Route{Epoch: lastEpoch, Site: "ridge"}
	for name, test := range map[string]struct{ north, ridge restartedSite }{
		"two backups after finalize":                   {restartedSite{record: follower}, restartedSite{record: finalized}},
		"an empty source store after finalize":         {restartedSite{record: ownership.NewRecord(true)}, restartedSite{record: finalized}},
		"two current backups":                          {restartedSite{record: follower}, restartedSite{record: owner}},
		"two backups from before the handoff":          {restartedSite{oldOwner, lastRoute}, restartedSite{oldFollower, lastRoute}},
		"a current backup after failovers":             {restartedSite{record: currentFollower}, restartedSite{record: owner}},
		"an empty store after failovers":               {restartedSite{record: currentFollower}, restartedSite{ownership.NewRecord(false), lastRoute}},
		"a current backup after an unheard acceptance": {restartedSite{record: released}, restartedSite{record: owner}},
		"an old backup after an unheard acceptance":    {restartedSite{record: released}, restartedSite{oldFollower, lastRoute}},
	} {
		t.Run(name, func(t *testing.T) {
			records := recoverCache(test.north, test.ridge)
			require.Equal(t, []any{ownership.RoleFollower, ownership.RoleOwner}, []any{records[0].Role, records[1].Role})
			require.False(t, records[0].Unverified || records[1].Unverified)
			require.Greater(t, records[1].Epoch, domain.Epoch(lastEpoch))
		})
	}
}

func TestRecoveredFollowerKeepsItsSealedPosition(t *testing.T) {
	owner := ownership.Record{FormatVersion: ownership.RecordFormatVersion, Version: 20, Role: ownership.RoleOwner, Epoch: 3, Initialized: true}
	follower := owner
	follower.Role, follower.Unverified, follower.SealedPosition = ownership.RoleFollower, true, domain.Position{Timeline: 2, LSN: 4096}
	recovered := recoverCache(restartedSite{record: follower}, restartedSite{record: owner})[0]
	require.False(t, recovered.Unverified)
	require.Equal(t, follower.SealedPosition, recovered.SealedPosition)
}

func TestOnlyADurableLeadGivesTheFollowerAResourceAfterTheLossOfBothStores(t *testing.T) {
	getDurableRank := func(rank domain.Position) domain.Position {
		return domain.Position{Timeline: rank.Timeline, LSN: rank.LSN / 100 * 100}
	}
	route := domain.Route{Epoch: 2, Site: "north"}
	for followerLSN, ownerIndex := range map[domain.LSN]int{150: 0, 200: 1} {
		records := recoverAtPositions(restartedSite{ownership.NewRecord(true), route}, restartedSite{ownership.NewRecord(false), route},
			[2]domain.Position{{Timeline: 2, LSN: 100}, {Timeline: 2, LSN: followerLSN}}, getDurableRank)
		require.True(t, records[0].Initialized && records[1].Initialized)
		require.Equal(t, []any{ownership.RoleOwner, ownership.RoleFollower}, []any{records[ownerIndex].Role, records[1-ownerIndex].Role})
	}
}
