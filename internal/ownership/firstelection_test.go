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
