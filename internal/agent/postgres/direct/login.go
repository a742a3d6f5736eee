package direct

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"siteshift.example/siteshift/internal/protocol/hba"
	"siteshift.example/siteshift/internal/protocol/pgwire"
	"siteshift.example/siteshift/internal/transport/link"
)

const codeInvalidAuthorization = "28000"

var (
	passwordMethods = []string{"password", "md5", "scram-sha-256"}
	// identityMethods depend on the client's own socket, so the server would apply them to the agent.
	identityMethods = []string{"cert", "peer", "ident"}
)

func newRefusal(code, format string, values ...any) error {
	return &pgconn.PgError{Severity: "FATAL", Code: code, Message: fmt.Sprintf(format, values...)}
}

// readStartup reads the parameters as the server does. The server refuses any value of replication that is not a Boolean.
func (c *connection) readStartup() error {
	parameters, err := pgwire.ParseStartupParameters(c.startupPacket)
	if err != nil {
		return newRefusal(pgwire.CodeProtocolViolation, "%v", err)
	}
	if strings.Count(string(c.startupPacket[pgwire.StartupHeaderSize:]), "\x00") != 2*len(parameters)+1 && parameters["replication"] != "" {
		// The server combines repeated values of replication.
		return newRefusal(pgwire.CodeProtocolViolation, "the startup packet of a replication connection repeats a parameter")
	}
	c.user, c.database = parameters["user"], cmp.Or(parameters["database"], parameters["user"])
	mode := strings.ToLower(parameters["replication"])
	c.isReplication = !slices.ContainsFunc([]string{"false", "off", "no", "0"}, func(word string) bool { return strings.HasPrefix(word, mode) })
	if c.isReplication && mode != "database" {
		c.database = hba.PhysicalReplication
	}
	return nil
}

// connectServer applies the client's rule of pg_hba.conf, and returns a connection that awaits the startup packet. The server authenticates
// the client if its rule for the agent's TCP connection is the same. Otherwise the agent does, and uses the trusted Unix socket.
func (c *connection) connectServer(ctx context.Context) (net.Conn, error) {
	source := link.FindSourceAddress(c.Replica.Address)
	// The server's own host is exempt, since dblink connects from there on behalf of the proxies' sessions.
	if c.identity.Address.IsValid() && c.identity.Address != source && c.IsUserRefused(c.user) {
		return nil, newRefusal(codeInvalidAuthorization, "direct access is closed to user %q; connect to a proxy, or list it under allowed_direct_clients", c.user)
	}
	var policy hba.Policy
	err := c.retryQuery(ctx, func() (err error) {
		policy, err = c.Access.ReadPolicy(ctx, c.user, c.database)
		return err
	})
	if err != nil {
		return nil, err
	}
	rule := policy.FindLocalRule()
	if c.identity.Address.IsValid() {
		rule = policy.FindRule(ctx, c.identity.Address, c.identity.IsTLS)
	}
	// After a timeout, a rule with a host name may have been passed over.
	if err := cmp.Or(ctx.Err(), c.checkIdentity(ctx, rule)); err != nil {
		return nil, err
	}
	c.Connector.ObserveClientDial()
	if address := c.identity.Address; address.Is4() && (address.IsLoopback() || address == getIPAddress(c.client.LocalAddr())) {
		source = address
	} else if !source.Is4() {
		source = netip.AddrFrom4([4]byte{127, 0, 0, 1})
	}
	if isSameCheck(rule, policy.FindRule(ctx, source, c.identity.IsTLS)) {
		server, err := c.dialTCP(ctx, source)
		if !errors.Is(err, errOtherCertificate) {
			c.needsChallenge = rule.Method != "trust"
			return server, err
		}
	}
	switch {
	case slices.Contains(passwordMethods, rule.Method):
		err = c.CheckPassword(c.client, c.user, rule.Method, policy.Secret, c.identity.ChannelBinding)
	case rule.Method != "trust" && !slices.Contains(identityMethods, rule.Method):
		err = c.newRuleRefusal("has %s in line %d, which the server would not apply to the agent's address %s", rule.Method, rule.LineNumber, source)
	}
	if err != nil {
		return nil, err
	}
	return c.DialSocket(ctx)
}

// isSameCheck reports whether agentRule makes the server check all of clientRule that checkIdentity has not.
func isSameCheck(clientRule, agentRule hba.Rule) bool {
	options := slices.DeleteFunc(slices.Clone(clientRule.Options), func(option string) bool {
		return strings.HasPrefix(option, "clientcert=") || option == hba.DistinguishedNameOption
	})
	return clientRule.Method == agentRule.Method && slices.Equal(options, agentRule.Options) && !slices.Contains(identityMethods, clientRule.Method)
}

// checkIdentity checks the parts of rule that concern the client's certificate or system user.
func (c *connection) checkIdentity(ctx context.Context, rule hba.Rule) error {
	requirement := rule.GetOption("clientcert")
	switch {
	case rule.Method == "reject":
		return c.newRuleRefusal("has no entry that admits it")
	case rule.Method == hba.MethodAmbiguous:
		return c.newRuleRefusal("has %s in line %d, which is not supported", rule.Method, rule.LineNumber)
	case requirement != "" && !c.identity.HasCertificate:
		return c.newRuleRefusal("requires a valid client certificate")
	case requirement == "verify-full":
		name, err := c.identity.CommonName, error(nil)
		if slices.Contains(rule.Options, hba.DistinguishedNameOption) {
			name, err = formatDistinguishedName(ctx, c.clientCertificate)
		}
		// As in the server, the rule's map applies to both names.
		if err := c.checkSystemName(ctx, rule, name, err); err != nil {
			return err
		}
	}
	switch rule.Method {
	case "peer":
		name, err := readPeerUser(ctx, c.client)
		return c.checkSystemName(ctx, rule, name, err)
	case "ident":
		name, err := c.readIdentUser(ctx)
		return c.checkSystemName(ctx, rule, name, err)
	}
	return nil
}

func (c *connection) checkSystemName(ctx context.Context, rule hba.Rule, systemName string, lookupErr error) error {
	if lookupErr != nil {
		return c.newRuleRefusal("has %s in line %d, but the client's name is unknown: %v", rule.Method, rule.LineNumber, lookupErr)
	}
	isMatch, err := rule.MatchesUser(ctx, c.Pool, systemName, c.user)
	if err == nil && (!isMatch || systemName == "") {
		return c.newRuleRefusal("has %s in line %d, and does not map %q to that user", rule.Method, rule.LineNumber, systemName)
	}
	return err
}

func (c *connection) newRuleRefusal(format string, values ...any) error {
	return newRefusal(codeInvalidAuthorization, "login from %q as user %q to database %q with TLS %t: pg_hba.conf %s",
		cmp.Or(c.getClientAddress(), "[local]"), c.user, cmp.Or(c.database, "replication"), c.identity.IsTLS, fmt.Sprintf(format, values...))
}

// retryQuery repeats query after each pooled connection that it finds terminated.
func (s *Server) retryQuery(ctx context.Context, query func() error) (err error) {
	for range s.Pool.Stat().MaxConns() + 1 {
		err = query()
		if _, isRefused := errors.AsType[*pgconn.ConnectError](err); err == nil || isRefused || ctx.Err() != nil {
			break
		}
	}
	return err
}
