package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
)

func TestAGateForwardsOnlyToTheCurrentManagersPrimary(t *testing.T) {
	primary, standby, unused := api.MemberState{IsPrimary: true, LogID: "a"}, api.MemberState{IsStandby: true}, api.MemberState{IsPrimary: true, IsUnused: true}
	unrelated, promoted := api.MemberState{IsPrimary: true, LogID: "b"}, api.MemberState{IsPrimary: true, LogID: "c", ParentLogID: "a"}
	first, second := api.MemberState{IsPrimary: true, Timeline: 1}, api.MemberState{IsPrimary: true, Timeline: 2}
	primary.HasReplicationHistory, promoted.HasReplicationHistory, second.HasReplicationHistory = true, true, true
	for name, test := range map[string]struct {
		evidence roleEvidence
		peers    []api.MemberState
		expected bool
	}{
		"the only primary":                          {roleEvidence{own: primary}, nil, true},
		"a primary beside an unused server":         {roleEvidence{own: primary}, []api.MemberState{unused}, true},
		"a former primary that has returned":        {roleEvidence{own: primary, wasKeptByDetach: true}, []api.MemberState{unrelated}, false},
		"the primary in use, beside such a one":     {roleEvidence{own: primary, isOpen: true}, []api.MemberState{unrelated}, true},
		"a primary whose standby was promoted":      {roleEvidence{own: primary, isOpen: true}, []api.MemberState{unused, promoted}, false},
		"that standby":                              {roleEvidence{own: promoted}, []api.MemberState{primary}, true},
		"a primary on the earlier timeline":         {roleEvidence{own: first, isOpen: true}, []api.MemberState{second}, false},
		"a primary on the later timeline":           {roleEvidence{own: second}, []api.MemberState{first}, true},
		"a standby that has restarted as a primary": {roleEvidence{own: unrelated}, nil, false},
		"an unused server":                          {roleEvidence{own: unused}, nil, false},
		"an unused server that is listed first":     {roleEvidence{own: unused, isFirst: true}, nil, true},
		"such a server beside one that is in use":   {roleEvidence{own: unused, isFirst: true}, []api.MemberState{primary}, false},
		"a demoted primary":                         {roleEvidence{own: standby, isOpen: true, wasKeptByDetach: true}, nil, false},
		"a server that has never answered":          {roleEvidence{isFirst: true}, nil, false},
		"a primary in use that refuses the query":   {roleEvidence{isOpen: true}, nil, true},
		"a detached primary that refuses it":        {roleEvidence{wasKeptByDetach: true}, nil, true},
		"a silent primary that has been succeeded":  {roleEvidence{isOpen: true}, []api.MemberState{unrelated}, false},
	} {
		require.Equal(t, test.expected, test.evidence.permitsForwarding(func() []api.MemberState { return test.peers }), name)
	}
}
