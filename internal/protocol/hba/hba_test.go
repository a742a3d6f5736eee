package hba_test

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/protocol/hba"
)

func TestRuleMatchesAnAddressAsTheServerDoes(t *testing.T) {
	for _, test := range []struct {
		address, netmask, client string
		expected                 bool
	}{
		{"10.0.0.0", "255.0.0.0", "::ffff:10.1.2.3", true},
		{"10.0.0.1", "255.0.0.255", "10.9.9.1", true},
		{"10.0.0.1", "255.0.0.255", "10.9.9.2", false},
		{"0.0.0.0", "0.0.0.0", "2001:db8::1", false},
		{"2001:db8::", "ffff:ffff::", "2001:db8::1", true},
		{"samehost", "", "127.0.0.1", true},
		{"samehost", "", "127.0.0.2", false},
		{"samenet", "", "127.0.0.2", true},
		{"LocalHost", "", "127.0.0.1", true},
		{"host", "", "127.0.0.1", false},
		{".example", "", "127.0.0.1", false},
	} {
		policy := hba.Policy{Rules: []hba.Rule{{Type: "host", Address: test.address, Netmask: test.netmask, Method: "trust"}}}
		rule := policy.FindRule(t.Context(), netip.MustParseAddr(test.client), false)
		require.Equal(t, test.expected, rule.Method == "trust", "%+v", test)
	}
}
