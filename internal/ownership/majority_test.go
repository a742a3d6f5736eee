package ownership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

func TestASiteLacksAMajorityOnlyWhileAWriteOrAHandoffWaitsForOne(t *testing.T) {
	for _, site := range sites {
		s := newSimulation(1)
		var replicas, standbys []*machine
		for _, m := range s.machines {
			if m.site == site {
				replicas = append(replicas, m)
			}
			if m.site == site && m.name != s.stores[site].record.Primary {
				standbys = append(standbys, m)
			}
		}
		requireLack := func(isExpected bool) {
			t.Helper()
			s.runFor(ownership.LeaseDuration / 2)
			for _, m := range replicas {
				require.Equal(t, isExpected, m.node.LacksMajority(), m.name)
			}
		}
		standbys[0].isDiskHung = true
		requireLack(false)
		standbys[1].isDiskHung = true
		requireLack(site == "north")
		if site == "ridge" {
			require.True(t, s.orderHandoff(ownership.HandoffOrder{}))
			requireLack(true)
		}
		standbys[1].isDiskHung = false
		requireLack(false)
	}
}
