package ownership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
)

func TestAsynchronousDataFailsOverOnlyWithoutLossOrOnOrder(t *testing.T) {
	promise := func(agent string, lsn domain.LSN, isCaughtUp bool) (status Status) {
		status.Agent, status.Promise = agent, Promise{Given: true, CaughtUp: isCaughtUp, Empty: lsn == 0}
		if lsn > 0 {
			status.Promise.Position = domain.Position{Timeline: 4, LSN: lsn}
		}
		return status
	}
	leaving := promise("a", 9, true)
	leaving.Leaving = true
	for name, test := range map[string]struct {
		lastPrimary        string
		promises           []Status
		unasked, onRequest string
	}{
		"restarted primary":             {"a", []Status{promise("a", 9, false), promise("b", 8, true), promise("c", 8, true)}, "a", "a"},
		"primary that is leaving":       {"a", []Status{leaving, promise("b", 9, true)}, "b", "b"},
		"absent primary":                {"a", []Status{promise("b", 7, true), promise("c", 8, true)}, "", "c"},
		"primary with an old disk":      {"a", []Status{promise("a", 7, false), promise("b", 8, true), promise("c", 7, true)}, "", "b"},
		"primary with an empty disk":    {"a", []Status{promise("a", 0, false), promise("b", 8, true), promise("c", 7, true)}, "", "b"},
		"restart that one replica sees": {"a", []Status{promise("a", 9, false), promise("b", 8, true)}, "", "a"},
		"minority":                      {"a", []Status{promise("b", 8, true)}, "", ""},
		"no data":                       {"a", []Status{promise("a", 0, false), promise("b", 0, false), promise("c", 0, false)}, "", ""},
		"lost record":                   {"", []Status{promise("a", 8, false), promise("b", 9, false), promise("c", 8, false)}, "b", "b"},
		"lost record and disk":          {"", []Status{promise("a", 0, false), promise("b", 9, false), promise("c", 8, false)}, "", "b"},
	} {
		node := NewNode(Config{Agent: "b", LocalPeers: []string{"a", "c"}, IsAsynchronous: true}, 0)
		node.record = Record{Role: RoleOwner, Epoch: 5, LastPrimary: test.lastPrimary, FailoverEpoch: 4}
		for _, expected := range []string{test.unasked, test.onRequest} {
			winner, blocker := node.findAsynchronousWinner(test.promises)
			if blocker != "" {
				winner = Status{}
			}
			require.Equal(t, expected, winner.Agent, "%s: %s", name, blocker)
			require.NoError(t, node.record.allowFailover(Transition{Epoch: 5}))
		}
	}
}
