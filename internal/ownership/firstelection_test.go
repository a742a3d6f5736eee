package ownership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
)

func TestEmptyRedisOpensOnlyInItsFirstElection(t *testing.T) {
	var empty, filled Status
	empty.Promise.Empty = true
	for name, test := range map[string]struct {
		record   Record
		promises []Status
		expected bool
	}{
		"new resource":     {Record{Epoch: firstEpoch}, []Status{empty, empty, empty}, true},
		"missing promise":  {Record{Epoch: firstEpoch}, []Status{empty, empty}, false},
		"snapshot":         {Record{Epoch: firstEpoch}, []Status{empty, filled, empty}, false},
		"three lost disks": {Record{Epoch: firstEpoch + 1, LastPrimary: "a"}, []Status{empty, empty, empty}, false},
	} {
		node := NewNode(Config{Agent: "b", LocalPeers: []string{"a", "c"}, Capabilities: domain.KindRedis.GetCapabilities(false)}, 0)
		node.record = test.record
		require.Equal(t, test.expected, node.opensEmpty(test.promises), name)
	}
}

func TestDataWithoutAnOriginWinsOnlyIfItContinuesAnotherReplica(t *testing.T) {
	for name, test := range map[string]struct {
		histories [3]MarkerHistory
		isBlocked bool
	}{
		"equal":                 {[3]MarkerHistory{"m1 m2", "m1 m2", "m1 m2"}, false},
		"lagging standbys":      {[3]MarkerHistory{"m1 m2 m3", "m1 m2", "m1"}, false},
		"foreign loser":         {[3]MarkerHistory{"m1 m2", "f1", "m2"}, false},
		"foreign winner":        {[3]MarkerHistory{"f1 f2", "m1 m2", "m1 m2"}, true},
		"same first marker":     {[3]MarkerHistory{"m1 f2", "m1 m2", "m1 m2"}, true},
		"origin, or the waiver": {[3]MarkerHistory{"", "m1", "m1"}, false},
	} {
		node := NewNode(Config{Agent: "d", LocalPeers: []string{"a", "b"}}, 0)
		node.record = Record{Epoch: firstEpoch + 1, LastPrimary: "a"}
		var voters []Status
		for index, history := range test.histories {
			voters = append(voters, Status{Agent: "abd"[index : index+1]})
			voters[index].Promise.MarkerHistory = history
		}
		require.Equal(t, test.isBlocked, node.checkMarkerHistory(voters[0], voters) != "", name)
	}
}
