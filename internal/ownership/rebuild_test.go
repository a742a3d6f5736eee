package ownership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// standbyFixture drives the node of standby b, whose primary is a and whose third replica is c.
type standbyFixture struct {
	node *ownership.Node
	now  time.Duration
}

func newStandbyFixture(role ownership.Role, state ownership.ReplicaState) *standbyFixture {
	node := ownership.NewNode(ownership.Config{Agent: "b", Site: "north", LocalPeers: []string{"a", "c"}, Capabilities: domain.KindPostgres.GetCapabilities(false)}, 0)
	node.ObserveTransition(0, ownership.Record{Version: 1, Initialized: true, Role: role, Epoch: 1, Primary: "a"})
	node.ObserveReplica(state)
	return &standbyFixture{node: node}
}

// runFor returns the last output. Before each step it calls update, and passes the status of c unless that is nil.
func (f *standbyFixture) runFor(duration time.Duration, third *ownership.Status, update func()) (output ownership.Output) {
	for end := f.now + duration; f.now < end; f.now += 100 * time.Millisecond {
		if update != nil {
			update()
		}
		if third != nil {
			third.Agent, third.Sequence = "c", uint64(f.now)+1
			f.node.ObserveStatus(f.now, *third)
		}
		output = f.node.Step(f.now)
	}
	return output
}

func buildRequest(lsn domain.LSN) ownership.Rebuild {
	return ownership.Rebuild{Phase: ownership.RebuildRequested, Position: domain.Position{Timeline: 1, LSN: lsn}}
}

func buildThirdStatus(lsn domain.LSN, rebuild ownership.Rebuild) *ownership.Status {
	return &ownership.Status{Position: domain.Position{Timeline: 1, LSN: lsn}, Announcement: ownership.Announcement{Rebuild: rebuild}}
}

func TestARebuildNeedsAThirdReplicaThatKeepsItsWrites(t *testing.T) {
	for expectedBlocker, third := range map[string]*ownership.Status{
		"":                   buildThirdStatus(100, ownership.Rebuild{}),
		"c has not reached":  buildThirdStatus(99, ownership.Rebuild{}),
		"c is rebuilt first": buildThirdStatus(500, buildRequest(99)),
		"c is being rebuilt": buildThirdStatus(500, ownership.Rebuild{Phase: ownership.RebuildRunning}),
		"c is unreachable":   nil,
	} {
		for _, role := range []ownership.Role{ownership.RoleOwner, ownership.RoleFollower} {
			f := newStandbyFixture(role, ownership.ReplicaState{Rebuild: buildRequest(100)})
			require.False(t, f.runFor(ownership.LeaseDuration, third, nil).Tunnel.Rebuild.IsAllowed, "a concurrent request may be unknown")
			decision := f.runFor(5*time.Second, third, nil).Tunnel.Rebuild
			require.Equal(t, expectedBlocker == "", decision.IsAllowed, expectedBlocker)
			require.Contains(t, decision.Blocker, expectedBlocker)
		}
	}
}

func TestTheLeastAdvancedOfTwoRequestsIsAllowed(t *testing.T) {
	for _, lsn := range []domain.LSN{100, 101} {
		f := newStandbyFixture(ownership.RoleOwner, ownership.ReplicaState{Rebuild: buildRequest(100)})
		decision := f.runFor(2*time.Second, buildThirdStatus(0, buildRequest(lsn)), nil).Tunnel.Rebuild
		require.Equal(t, ownership.RebuildDecision{Request: buildRequest(100), IsAllowed: true}, decision)
	}
}

func TestARebuildWaitsWhileTheThirdReplicaProgressesAndThenNeedsABackupAtTheOwner(t *testing.T) {
	for _, role := range []ownership.Role{ownership.RoleOwner, ownership.RoleFollower} {
		f := newStandbyFixture(role, ownership.ReplicaState{Rebuild: buildRequest(1 << 20)})
		third := buildThirdStatus(1, ownership.Rebuild{})
		require.False(t, f.runFor(time.Minute, third, func() { third.Position.LSN++ }).Tunnel.Rebuild.IsAllowed)
		third.Rebuild.Phase = ownership.RebuildRunning
		require.False(t, f.runFor(time.Minute, third, nil).Tunnel.Rebuild.IsAllowed)
		for _, status := range []*ownership.Status{third, nil} {
			decision := f.runFor(6*time.Minute, status, third.Rebuild.RecordFailure).Tunnel.Rebuild
			require.True(t, decision.IsAllowed)
			require.Equal(t, role == ownership.RoleOwner, decision.NeedsBackup)
		}
	}
}
