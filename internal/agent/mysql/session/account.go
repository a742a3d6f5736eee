package session

import (
	"cmp"
	"context"
	"fmt"
	"math/bits"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

// account is a row of mysql.user.
type account struct {
	user, host, plugin string
	// hashes are those of the current password and of the retained one.
	hashes              [2]string
	needsTLS, isBlocked bool
}

// getName returns what CURRENT_USER() does.
func (a account) getName() string { return a.user + "@" + a.host }

const accountsQuery = `SELECT User, Host, plugin, CAST(COALESCE(authentication_string, '') AS BINARY), CAST(COALESCE(User_attributes->>'$.additional_password', '') AS BINARY),
	@@global.require_secure_transport OR ssl_type <> '', account_locked = 'Y' OR password_expired = 'Y' OR
	COALESCE(password_last_changed + INTERVAL NULLIF(COALESCE(password_lifetime, @@global.default_password_lifetime), 0) DAY < NOW(), FALSE)
	FROM mysql.user WHERE User IN (?, '')`

// listAccounts returns those that the session's user name can select, in the order in which a server tries them.
func (s *Session) listAccounts(server *Server) (accounts []account, err error) {
	ctx, cancel := context.WithTimeout(s.ctx, inspectionTimeout)
	defer cancel()
	rows, err := server.Inspector.QueryContext(ctx, accountsQuery, []byte(s.state.Startup.Login.User))
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		var a account
		if err := rows.Scan(&a.user, &a.host, &a.plugin, &a.hashes[0], &a.hashes[1], &a.needsTLS, &a.isBlocked); err != nil {
			return nil, err
		}
		accounts = append(accounts, a)
	}
	slices.SortFunc(accounts, compareAccounts)
	return accounts, rows.Err()
}

// listRecentAccounts is listAccounts for a session that has logged in. The sessions of a pool share one query.
func (s *Session) listRecentAccounts() ([]account, error) {
	read, _ := s.server.accounts.LoadOrStore(s.state.Startup.Login.User, new(sharedRead[[]account]))
	return read.(*sharedRead[[]account]).getValue(func([]account) ([]account, error) { return s.listAccounts(s.server) })
}

func compareAccounts(a, b account) int {
	return cmp.Or(rankHost(b.host)-rankHost(a.host), len(b.user)-len(a.user), strings.Compare(b.host, a.host))
}

// rankHost is highest for an address, and then for CIDR notation, a netmask, and a pattern. A longer prefix ranks higher.
func rankHost(pattern string) int {
	const step = 1000
	if prefix, err := netip.ParsePrefix(pattern); err == nil {
		return 3*step + prefix.Bits()
	}
	if _, mask, hasMask := strings.Cut(pattern, "/"); hasMask {
		rank := 2 * step
		for _, part := range net.ParseIP(mask).To4() {
			rank += bits.OnesCount8(part)
		}
		return rank
	}
	switch index := strings.IndexAny(pattern, "%_"); {
	case pattern == "" || pattern == "%":
		return len(pattern)
	case index >= 0:
		return step + index
	}
	return 4 * step
}

// matchesHost applies the host of an account as a server with skip_name_resolve does.
func matchesHost(pattern string, client netip.Addr) bool {
	client = client.Unmap()
	if prefix, err := netip.ParsePrefix(pattern); err == nil {
		return prefix.Contains(client)
	}
	if network, mask, hasMask := strings.Cut(pattern, "/"); hasMask {
		masked := net.IP(client.AsSlice()).Mask(net.IPMask(net.ParseIP(mask).To4()))
		return masked != nil && masked.Equal(net.ParseIP(network))
	}
	if pattern == "" || pattern == "%" {
		return true
	}
	isMatch, _ := regexp.MatchString("(?i)^"+strings.NewReplacer("%", ".*", "_", ".").Replace(regexp.QuoteMeta(pattern))+"$", client.String())
	return isMatch
}

// selectAccount returns the one of accounts that a direct connection of the client would get.
func (s *Session) selectAccount(accounts []account) (account, bool) {
	return findAccount(accounts, func(a account) bool { return matchesHost(a.host, s.client.Address) })
}

func findAccount(accounts []account, isMatch func(account) bool) (account, bool) {
	if index := slices.IndexFunc(accounts, isMatch); index >= 0 {
		return accounts[index], true
	}
	return account{}, false
}

// acceptsSession reports whether a login to a would succeed. An attempt would count towards FAILED_LOGIN_ATTEMPTS.
func (s *Session) acceptsSession(a account) bool {
	password, nativeKey := s.state.Password, s.state.Startup.Login.NativeKey
	// One check of caching_sha2_password takes milliseconds.
	key := [5]string{a.plugin, a.hashes[0], a.hashes[1], password, string(nativeKey)}
	_, isAccepted := s.server.acceptedPasswords.Load(key)
	if !isAccepted {
		isAccepted = mysqlwire.MatchesHash(a.plugin, a.hashes[0], password, nativeKey) || a.hashes[1] != "" && mysqlwire.MatchesHash(a.plugin, a.hashes[1], password, nativeKey)
	}
	if isAccepted {
		s.server.acceptedPasswords.Store(key, true)
	}
	return isAccepted && !a.isBlocked && (s.client.IsTLS || !a.needsTLS)
}

// findAccountProblem returns "" if the next server will accept the session's login.
func (s *Session) findAccountProblem() (string, error) {
	if user := s.state.Account[:max(0, strings.LastIndexByte(s.state.Account, '@'))]; user != "" && user != s.state.Startup.Login.User {
		return "", nil // The session has the account that its own is a proxy for.
	}
	accounts, err := s.listRecentAccounts()
	current, exists := findAccount(accounts, func(a account) bool { return a.getName() == s.state.Account })
	if err != nil || exists && s.acceptsSession(current) {
		return "", err
	}
	return "a login that is no longer valid: its password has changed or expired, or its account is locked, dropped or needs TLS", nil
}

// checkAccount refuses a login for which the server has selected the account called name by the agent's address, unless the client's
// own address selects the same one, or one with the same password and privileges.
func (s *Session) checkAccount(accounts []account, name string) error {
	problem := "the account must admit both the client's and the agent's address"
	actual, _ := findAccount(accounts, func(a account) bool { return a.getName() == name })
	expected, _ := s.selectAccount(accounts)
	switch {
	case !matchesHost(name[strings.LastIndexByte(name, '@')+1:], s.client.Address), name != cmp.Or(s.state.Account, name):
	case actual == expected, actual == account{}, s.state.Account != "":
		return nil
	default:
		if isEquivalent, err := s.server.haveSameGrants(s.ctx, actual, expected); err != nil || isEquivalent && s.acceptsSession(expected) {
			return err
		}
		problem = fmt.Sprintf("the client's address selects the account %s, and the agent's selects %s; give both the same password and privileges, or drop one", expected.getName(), name)
	}
	message := fmt.Sprintf("Access denied for user '%s'@'%s' (siteshift: %s)", s.state.Startup.Login.User, s.client.Address.Unmap(), problem)
	return &mysqlwire.Error{Code: mysqlwire.CodeAccessDenied, State: "28000", Message: message}
}

// haveSameGrants also compares the default roles.
func (s *Server) haveSameGrants(ctx context.Context, first, second account) (bool, error) {
	firstGrants, err := s.listGrants(ctx, first)
	if err != nil {
		return false, err
	}
	secondGrants, err := s.listGrants(ctx, second)
	return slices.Equal(firstGrants, secondGrants), err
}

func (s *Server) listGrants(ctx context.Context, a account) (grants []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	name := quoteName(a.user) + "@" + quoteName(a.host)
	rolesQuery := fmt.Sprintf("SELECT CONCAT(DEFAULT_ROLE_USER, '@', DEFAULT_ROLE_HOST) FROM mysql.default_roles WHERE USER = X'%x' AND HOST = X'%x'", a.user, a.host)
	for _, query := range []string{"SHOW GRANTS FOR " + name, rolesQuery} {
		rows, err := s.Inspector.QueryContext(ctx, query)
		if err != nil {
			return nil, err
		}
		for err == nil && rows.Next() {
			var grant string
			err = rows.Scan(&grant)
			grants = append(grants, strings.ReplaceAll(grant, name, ""))
		}
		if err = cmp.Or(err, rows.Err(), rows.Close()); err != nil {
			return nil, err
		}
	}
	slices.Sort(grants)
	return grants, nil
}
