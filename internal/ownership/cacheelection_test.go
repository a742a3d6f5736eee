package ownership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
)

func TestTheCacheReplicaWithTheLatestConfigurationWins(t *testing.T) {
	for _, latest := range []string{"b", "c"} {
		node := NewNode(Config{Capabilities: domain.KindRedis.GetCapabilities(true), Agent: "a", LocalPeers: []string{"b", "c"}}, 0)
		node.record.Epoch = 5
		for _, agent := range node.config.LocalPeers {
			status := Status{Agent: agent}
			status.Promise = Promise{Given: true, Epoch: 5, CaughtUp: true}
			if agent == latest {
				status.Promise.ConfigurationVersion = 1
			}
			node.peers[agent] = receivedStatus{Status: status}
		}
		winner, blocker := node.findElectionWinner()
		require.Empty(t, blocker)
		require.Equal(t, latest, winner.Agent)
	}
}
