package maintenance

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"siteshift.example/siteshift/internal/agent/postgres"
	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/ownership"
)

func TestTheStartOfAnAgentDoesNotCountAsANewEpoch(t *testing.T) {
	for name, testCase := range map[string]struct {
		policies   []ownership.TunnelPolicy
		isTakeover bool
	}{
		"first epoch":    {[]ownership.TunnelPolicy{{DialEpoch: 1}}, false},
		"late record":    {[]ownership.TunnelPolicy{{}, {DialEpoch: 1}}, false},
		"new epoch":      {[]ownership.TunnelPolicy{{DialEpoch: 1}, {DialEpoch: 2}}, true},
		"overdue marker": {[]ownership.TunnelPolicy{{DialEpoch: 2, IsMarkerOverdue: true}}, true},
	} {
		// The other tasks also call GetState, but first after 1 s of the bubble's clock.
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			policies := testCase.policies
			m := &Maintainer{Config: Config{Server: &postgres.Engine{Instance: &instance.Instance{}}, GetState: func() (state State) {
				if state.Tunnel = policies[0]; len(policies) > 1 {
					policies = policies[1:]
				} else {
					cancel()
				}
				return state
			}}}
			m.Run(ctx)
			cancel()
			assert.Equal(t, testCase.isTakeover, m.takeoverEnd.Load() != 0, name)
		})
	}
}
