// Package session is the gate's driver for MySQL. It follows the protocol, and learns a session's state from the server, never from SQL.
//
// A session moves with its account, roles, default schema, system and user variables, and the statements that it has prepared by
// COM_STMT_PREPARE. With any other state that the server can have, Capture names that state and the session is closed: temporary tables,
// statements of PREPARE, cursors, and every kind of lock. The server does not show how often a session has taken a named lock.
//
// RAND() gets a new seed, and CONNECTION_ID() a new value. Only the id of the greeting stays valid for KILL. ROW_COUNT(), FOUND_ROWS() and the warnings describe the last statement, which a capture
// replaces. A session whose next statement names one of them is therefore closed with a retryable error, unless that is just SELECT FOUND_ROWS().
package session

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"sync"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

// RequiredSettings are the options of a server that this package depends on.
var RequiredSettings = map[string]string{
	"performance-schema": "ON", "session-track-transaction-info": "CHARACTERISTICS", "session-track-schema": "ON",
	"session-track-system-variables": "time_zone,autocommit,character_set_client,character_set_results,character_set_connection,collation_connection,sql_mode," +
		"binlog_format,sql_log_bin,sql_require_primary_key," + strings.Join(unreplicatedNames, ","),
}

// GateAttribute is the name of a connection attribute that each login of the gate has.
const GateAttribute = "siteshift_gate"

// trackers has the variables of RequiredSettings that a session can set.
var trackers = func() map[string]string {
	values := map[string]string{}
	for option, value := range RequiredSettings {
		if strings.HasPrefix(option, "session-track-") {
			values[strings.ReplaceAll(option, "-", "_")] = value
		}
	}
	return values
}()

// Server is one run of a server.
type Server struct {
	// Inspector has the privileges to read other sessions' state.
	Inspector *sql.DB
	// Defaults is the result of ReadDefaults.
	Defaults map[string]string
	// NeedsTrackers is set if the server was started without RequiredSettings. Each login then sets them.
	NeedsTrackers bool
}

// Driver is the gate's driver.Driver for one MySQL.
type Driver struct {
	// GetServer fails while no server runs.
	GetServer func() (*Server, error)

	// passwords has the last one that the server has accepted for each user. It serves caching_sha2_password's fast path.
	passwords sync.Map
	// connectionIDs maps the id that a client has been told to that of its server connection.
	connectionIDs sync.Map
}

// getKey returns the key with which a client without TLS encrypts its password.
var getKey = sync.OnceValues(func() (*rsa.PrivateKey, error) { return rsa.GenerateKey(rand.Reader, 2048) })

// NewSession implements driver.Driver.
func (d *Driver) NewSession(ctx context.Context, endpoints driver.Endpoints, encodedState []byte) (driver.Session, error) {
	return d.createSession(ctx, endpoints, encodedState)
}

func (d *Driver) createSession(ctx context.Context, endpoints driver.Endpoints, encodedState []byte) (*Session, error) {
	s := &Session{driver: d, ctx: ctx, client: endpoints.Client}
	return s, s.state.decode(encodedState)
}

// GetTraits implements driver.Driver.
func (*Driver) GetTraits() driver.Traits { return driver.Traits{AnswersOnlyRequests: true} }

// GetCapturePreparer implements driver.Driver.
func (*Driver) GetCapturePreparer() driver.CapturePreparer { return nil }

// RedactError implements driver.Driver.
func (*Driver) RedactError(err error) string {
	if cause, found := errors.AsType[*mysqlwire.Error](err); found {
		return strings.ReplaceAll(err.Error(), cause.Error(), fmt.Sprintf("error %d", cause.Code))
	}
	return err.Error()
}
