package maintenance

import (
	"context"
	"testing"

	"siteshift.example/siteshift/internal/agent/postgres"
	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/test/knownbug"
)

func TestKnownBugTheStartOfAnAgentCountsAsANewEpoch(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	m := &Maintainer{Config: Config{Server: &postgres.Engine{Instance: &instance.Instance{}}, GetState: func() (state State) {
		cancel()
		state.Tunnel.DialEpoch = 1
		return state
	}}}
	m.Run(ctx)
	knownbug.Expect(t, "D71", m.takeoverEnd.Load() != 0, "a restarted agent ends conflicting readers although the epoch has not changed")
}
