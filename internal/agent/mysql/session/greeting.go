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
	// SET GLOBAL changes the status flags.
	err = scanRows(ctx, server.Inspector, "SELECT '', @@global.autocommit, @@global.sql_mode", func(_, autocommit, sqlMode string) {
		if greeting.Status = 0; autocommit == "1" {
			greeting.Status |= mysqlwire.StatusAutocommit
		}
		if strings.Contains(sqlMode, "NO_BACKSLASH_ESCAPES") {
			greeting.Status |= mysqlwire.StatusNoBackslashEscapes
		}
	})
	greeting.ConnectionID, greeting.Nonce = 0, mysqlwire.NewNonce()
	return greeting.Encode()[mysqlwire.HeaderSize:], err
}

// checkGreeting refuses a client that has been told another character set or way of escaping than the server has.
func (s *Session) checkGreeting(actual mysqlwire.Greeting) error {
	s.server.greeting.Store(&actual)
	const compared = mysqlwire.StatusAutocommit | mysqlwire.StatusNoBackslashEscapes
	told := s.state.Startup
	if s.state.Phase == loggedIn || told.Collation == 0 || told.Collation == actual.Collation && (told.Status^actual.Status)&compared == 0 {
		return nil
	}
	return refuseLogin(told.Sequence, mysqlwire.NewRetryableError("the server's character set, SQL mode or autocommit has changed since the greeting; connect again"))
}
