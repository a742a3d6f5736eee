// Package access edits and reads a PostgreSQL server's login rules. It rejects clients that bypass the gate, and admits
// the gate when it continues a session.
package access

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"

	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/agent/postgres/serverconfig"
	"siteshift.example/siteshift/internal/protocol/hba"
)

// Control decides who may log in to one server.
type Control struct {
	*instance.Instance
	Configuration *serverconfig.Configuration
	peerLogins    peerLogins
	policies      hba.Reader
	// refreshedContent is that of pg_hba.conf, with its version count, before the last read by refreshPolicies.
	refreshedContent atomic.Pointer[string]
}

// UpdateRules adds or removes the rules at the start of pg_hba.conf, which only ever reject. Its periodic calls also
// keep ReadPolicy current.
func (c *Control) UpdateRules(ctx context.Context, isClosed bool) (isChanged bool, err error) {
	var rules string
	if isClosed {
		if rules, err = c.buildAccessRules(ctx); err != nil {
			return false, err
		}
	}
	paths, _ := c.Configuration.GetPaths()
	c.refreshPolicies(ctx, paths["hba_file"])
	c.peerLogins.mutex.Lock()
	defer c.peerLogins.mutex.Unlock()
	return editRuleFile(ctx, paths["hba_file"], func(content string) string {
		return prependRules(c.peerLogins.rules+rules, serverconfig.RemoveAccessRules(content))
	})
}

// buildAccessRules rejects the users that the inventory does not allow, from every address but the gate's.
func (c *Control) buildAccessRules(ctx context.Context) (string, error) {
	users := "all"
	if allowed := c.GetCurrentResource().AllowedDirectClients; len(allowed) > 0 {
		names := make([]string, len(allowed))
		for index, client := range allowed {
			names[index] = client.User
		}
		// pg_hba.conf has no negation, and cannot hold a line break. Such a role's sessions are terminated.
		const query = `SELECT coalesce(string_agg('"' || replace(rolname, '"', '""') || '"', ',' ORDER BY rolname), '')
			FROM pg_roles WHERE rolcanlogin AND rolname <> ALL($1::name[]) AND rolname !~ '^/|[[:cntrl:]]'`
		if err := c.Pool.QueryRow(ctx, query, names).Scan(&users); err != nil || users == "" {
			return "", err
		}
	}
	// Connecting a UDP socket sends nothing, and selects the source address that the gate's connections have.
	probe, err := (&net.Dialer{}).DialContext(ctx, "udp", c.Replica.Address)
	if err != nil {
		return "", err
	}
	defer probe.Close()
	rules := c.Configuration.FormatAccessHeader()
	for _, prefix := range listOtherPrefixes(probe.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()) {
		rules += fmt.Sprintf("host all %s %s reject%s", users, prefix, serverconfig.AccessRuleSuffix)
	}
	return rules, nil
}

// listOtherPrefixes returns prefixes that cover every IPv4 and IPv6 address except address.
func listOtherPrefixes(address netip.Addr) []netip.Prefix {
	prefixes := []netip.Prefix{netip.PrefixFrom(netip.IPv6Unspecified(), 0)}
	if address.Is6() {
		prefixes[0] = netip.PrefixFrom(netip.IPv4Unspecified(), 0)
	}
	for bit := range address.BitLen() {
		bytes := address.AsSlice()
		bytes[bit/8] ^= 0x80 >> (bit % 8)
		flipped, _ := netip.AddrFromSlice(bytes)
		prefixes = append(prefixes, netip.PrefixFrom(flipped, bit+1).Masked())
	}
	return prefixes
}

// ReadPolicy returns what decides the login of user to database.
func (c *Control) ReadPolicy(ctx context.Context, user, database string) (hba.Policy, error) {
	return c.policies.ReadPolicy(ctx, c.Pool, user, database)
}
