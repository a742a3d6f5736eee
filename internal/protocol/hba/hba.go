// Package hba evaluates a PostgreSQL server's pg_hba.conf for a client that the server does not see,
// because it connects through a proxy. The server parses the file; this package matches its rules.
package hba

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strings"
)

// Rule is one row of pg_hba_file_rules.
type Rule struct {
	LineNumber       int
	Type             string
	Databases, Users []string
	Address, Netmask string
	Method           string
	// Options have the form name=value, and may hold secrets.
	Options []string
}

// Policy is what decides the login of one role to one database.
type Policy struct {
	// Rules are those that apply to the role and the database, in order.
	Rules []Rule
	// Secret is the role's pg_authid.rolpassword. It is empty if there is none, or it has expired.
	Secret string
	// IsSocketTrusted is set if the server admits every role on the agent's Unix socket.
	IsSocketTrusted bool
}

// FindLocalRule returns the rule for a connection to a Unix socket. Without one, the method is "reject".
func (p Policy) FindLocalRule() Rule {
	return p.findMatch(func(rule Rule) bool { return rule.Type == "local" })
}

// FindRule returns the rule for a TCP connection from address. Without one, the method is "reject".
func (p Policy) FindRule(ctx context.Context, address netip.Addr, isTLS bool) Rule {
	address = address.Unmap().WithZone("")
	return p.findMatch(func(rule Rule) bool {
		isTypeMatch := rule.Type == "host" || rule.Type == "hostnogssenc" || rule.Type == "hostssl" && isTLS || rule.Type == "hostnossl" && !isTLS
		return isTypeMatch && rule.matchesAddress(ctx, address)
	})
}

func (p Policy) findMatch(isMatch func(Rule) bool) Rule {
	if index := slices.IndexFunc(p.Rules, isMatch); index >= 0 {
		return p.Rules[index]
	}
	return Rule{Method: "reject"}
}

func (r Rule) matchesAddress(ctx context.Context, address netip.Addr) bool {
	switch {
	case r.Netmask != "":
		network, _ := netip.ParseAddr(r.Address)
		mask, _ := netip.ParseAddr(r.Netmask)
		return isInNetwork(address, network, mask.AsSlice())
	case r.Address == "all":
		return true
	case r.Address == "samehost" || r.Address == "samenet":
		interfaces, _ := net.InterfaceAddrs()
		return slices.ContainsFunc(interfaces, func(entry net.Addr) bool {
			network, isIP := entry.(*net.IPNet)
			return isIP && (network.IP.Equal(address.AsSlice()) || r.Address == "samenet" && network.Contains(address.AsSlice()))
		})
	}
	return matchesHostName(ctx, r.Address, address)
}

// isInNetwork allows a mask that is not contiguous, as the server does.
func isInNetwork(address, network netip.Addr, mask []byte) bool {
	left, right := address.AsSlice(), network.AsSlice()
	if len(mask) == 0 || len(left) != len(mask) || len(right) != len(mask) {
		return false
	}
	for index := range mask {
		if (left[index]^right[index])&mask[index] != 0 {
			return false
		}
	}
	return true
}

// matchesHostName requires the address's name to match pattern and to resolve to the address.
func matchesHostName(ctx context.Context, pattern string, address netip.Addr) bool {
	names, _ := net.DefaultResolver.LookupAddr(ctx, address.String())
	if len(names) == 0 {
		return false
	}
	name, pattern := strings.ToLower(strings.TrimSuffix(names[0], ".")), strings.ToLower(pattern)
	if name != pattern && (!strings.HasPrefix(pattern, ".") || !strings.HasSuffix(name, pattern)) {
		return false
	}
	addresses, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", names[0])
	return slices.ContainsFunc(addresses, func(resolved netip.Addr) bool { return resolved.Unmap() == address })
}

// GetOption returns the value of the option called name, or "".
func (r Rule) GetOption(name string) string {
	for _, option := range r.Options {
		if value, isFound := strings.CutPrefix(option, name+"="); isFound {
			return value
		}
	}
	return ""
}
