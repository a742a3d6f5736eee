package session

import (
	"context"
	"io"
	"strings"

	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

// GetGreeting implements driver.Greeter. A connection that only reads a greeting counts as aborted, so a server gets at most one.
func (d *Driver) GetGreeting(ctx context.Context, dial func() (io.Reader, error)) ([]byte, error) {
	server, err := d.GetServer()
	if err != nil {
		return nil, err
	}
	if server.greeting.Load() == nil {
		connection, err := dial()
		if err != nil {
			return nil, err
		}
		first, err := mysqlwire.ReadGreeting(connection)
		if err != nil {
			return nil, err
		}
		server.greeting.Store(&first)
	}
	greeting := *server.greeting.Load()
	// SET GLOBAL changes only this status flag. That of autocommit is always set.
	err = scanRows(ctx, server.Inspector, "SELECT '', '', @@global.sql_mode", func(_, _, sqlMode string) {
		if greeting.Status &^= mysqlwire.StatusNoBackslashEscapes; strings.Contains(sqlMode, "NO_BACKSLASH_ESCAPES") {
			greeting.Status |= mysqlwire.StatusNoBackslashEscapes
		}
	})
	greeting.ConnectionID, greeting.Nonce = 0, mysqlwire.NewNonce()
	return greeting.Encode()[mysqlwire.HeaderSize:], err
}

// checkGreeting refuses a client that has been told another character set or way of escaping than the server has.
func (s *Session) checkGreeting(actual mysqlwire.Greeting) error {
	s.server.greeting.Store(&actual)
	told := s.state.Startup
	if s.state.Phase == loggedIn || told.Collation == 0 || told.Collation == actual.Collation && (told.Status^actual.Status)&mysqlwire.StatusNoBackslashEscapes == 0 {
		return nil
	}
	return refuseLogin(told.Sequence, mysqlwire.NewRetryableError("the server's character set or SQL mode has changed since the greeting; connect again"))
}
