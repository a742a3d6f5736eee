package postgres

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"strings"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/protocol/hba"
)

const accessRuleSuffix = hba.ManagedRuleSuffix + "\n"

// ListConnections implements engine.Adopter. The admin user on the Unix socket is the agent, one of
// its tunnels, or an administrator on this host.
func (e *Engine) ListConnections(ctx context.Context) ([]engine.Connection, error) {
	const query = `SELECT pid, coalesce(CASE family(client_addr) WHEN 4 THEN host(client_addr) ELSE '[' || host(client_addr) || ']' END || ':' || client_port, ''),
			usename::text, application_name, backend_start
		FROM pg_stat_activity WHERE backend_type IN ('client backend', 'walsender') AND usename IS NOT NULL AND (client_addr IS NOT NULL OR usename <> current_user)`
	rows, _ := e.pool.Query(ctx, query)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[engine.Connection])
}

// TerminateConnection implements engine.Adopter.
func (e *Engine) TerminateConnection(ctx context.Context, connection engine.Connection) error {
	_, err := e.pool.Exec(ctx, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = $1 AND backend_start = $2", connection.ID, connection.StartedAt)
	return err
}

func (e *Engine) formatAccessHeader() string {
	return "# Agent " + e.Agent.Name + " has closed direct access." + accessRuleSuffix
}

func removeAccessRules(content string) string {
	var builder strings.Builder
	for line := range strings.Lines(content) {
		if !strings.HasSuffix(line, accessRuleSuffix) {
			builder.WriteString(line)
		}
	}
	return builder.String()
}

// updateAccessRules adds or removes the rules at the start of pg_hba.conf, which only ever reject.
func (e *Engine) updateAccessRules(ctx context.Context, isClosed bool) (isChanged bool, err error) {
	var rules string
	if isClosed {
		if rules, err = e.buildAccessRules(ctx); err != nil {
			return false, err
		}
	}
	paths, _ := e.getConfigPaths()
	return editFile(paths["hba_file"], func(content string) string { return rules + removeAccessRules(content) })
}

// buildAccessRules rejects the users that the inventory does not allow, from every address but the gate's.
func (e *Engine) buildAccessRules(ctx context.Context) (string, error) {
	users := "all"
	if allowed := e.Resource.AllowedDirectClients; len(allowed) > 0 {
		names := make([]string, len(allowed))
		for index, client := range allowed {
			names[index] = client.User
		}
		// pg_hba.conf has no negation, and cannot hold a line break. Such a role's sessions are terminated.
		const query = `SELECT coalesce(string_agg('"' || replace(rolname, '"', '""') || '"', ',' ORDER BY rolname), '')
			FROM pg_roles WHERE rolcanlogin AND rolname <> ALL($1::name[]) AND rolname !~ '^/|[[:cntrl:]]'`
		if err := e.pool.QueryRow(ctx, query, names).Scan(&users); err != nil || users == "" {
			return "", err
		}
	}
	// Connecting a UDP socket sends nothing, and selects the source address that the gate's connections have.
	probe, err := (&net.Dialer{}).DialContext(ctx, "udp", e.Replica.Address)
	if err != nil {
		return "", err
	}
	defer probe.Close()
	rules := e.formatAccessHeader()
	for _, prefix := range listOtherPrefixes(probe.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()) {
		rules += fmt.Sprintf("host all %s %s reject%s", users, prefix, accessRuleSuffix)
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
