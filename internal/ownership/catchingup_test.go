package ownership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAFollowersPrimaryIsCatchingUpUntilItHasReachedTheOtherSite(t *testing.T) {
	s := newSimulation(1)
	for _, isLocal := range []bool{true, false} {
		s.findMachine(s.stores["ridge"].record.Primary).state.CaughtUpLocally = isLocal
		s.runFor(time.Second)
		require.Equal(t, isLocal, s.listStandbys("ridge")[0].output.Tunnel.IsUpstreamCatchingUp)
	}
}
