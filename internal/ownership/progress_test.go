package ownership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
)

func TestARedisFollowersPrimaryIsStalledWhileOnlyTheOwnerAdvances(t *testing.T) {
	const ownTimeline = 7
	for name, test := range map[string]struct {
		ownerTimeline                               domain.Timeline
		isAdvancing, isReceiving, isIdle, isStalled bool
	}{
		"constant position":             {ownerTimeline: ownTimeline, isStalled: true},
		"new and lower replication ID":  {ownerTimeline: ownTimeline - 1, isStalled: true},
		"advancing behind the owner":    {ownerTimeline: ownTimeline, isAdvancing: true},
		"copy or large command":         {ownerTimeline: ownTimeline - 1, isReceiving: true},
		"the owner's position is fixed": {ownerTimeline: ownTimeline, isIdle: true},
	} {
		node := NewNode(Config{Capabilities: domain.KindRedis.GetCapabilities(false), Agent: "follower"}, 0)
		node.record, node.goal = Record{Role: RoleFollower, Primary: "follower"}, Goal{Mode: ModeFollow, Upstream: "owner"}
		node.replica.Position = domain.Position{Timeline: ownTimeline, LSN: 1}
		owner := domain.Position{Timeline: test.ownerTimeline, LSN: 1000}
		for ; node.now < 2*ReplayStallTimeout; node.now += time.Second {
			if !test.isIdle {
				owner.LSN += 100
			}
			if test.isAdvancing {
				node.replica.Position.LSN++
			}
			if test.isReceiving {
				node.ObservePartialRecord(node.now, domain.LSN(node.now))
			}
			node.peers["owner"] = receivedStatus{Status: Status{Position: owner}, receivedAt: node.now}
			node.checkStall()
		}
		require.Equal(t, test.isStalled, node.stall.isStalled, name)
	}
}
