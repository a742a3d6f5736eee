package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
)

func TestAGateForwardsOnlyToTheCurrentManagersPrimary(t *testing.T) {
	primary, standby := api.MemberState{IsPrimary: true}, api.MemberState{IsStandby: true}
	unused := api.MemberState{IsPrimary: true, IsUnused: true}
	for name, test := range map[string]struct {
		evidence                 roleEvidence
		hasPeerPrimary, expected bool
	}{
		"the only primary":                         {roleEvidence{own: primary}, false, true},
		"a former primary that has returned":       {roleEvidence{own: primary, wasKeptByDetach: true}, true, false},
		"the primary in use, beside such a one":    {roleEvidence{own: primary, isOpen: true}, true, true},
		"an unused server":                         {roleEvidence{own: unused}, false, false},
		"an unused server that is listed first":    {roleEvidence{own: unused, isFirst: true}, false, true},
		"such a server beside one that is in use":  {roleEvidence{own: unused, isFirst: true}, true, false},
		"a demoted primary":                        {roleEvidence{own: standby, isOpen: true, wasKeptByDetach: true}, false, false},
		"a server that has never answered":         {roleEvidence{}, false, false},
		"a primary in use that refuses the query":  {roleEvidence{isOpen: true}, false, true},
		"a detached primary that refuses it":       {roleEvidence{wasKeptByDetach: true}, false, true},
		"a silent primary that has been succeeded": {roleEvidence{isOpen: true}, true, false},
	} {
		require.Equal(t, test.expected, test.evidence.permitsForwarding(func() bool { return test.hasPeerPrimary }), name)
	}
}
