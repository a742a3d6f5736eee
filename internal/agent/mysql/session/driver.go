// Package session is the gate's driver for MySQL. It follows the protocol, and learns a session's state from the server.
//
// A session moves with its account, roles, default schema, system and user variables, the results of FOUND_ROWS() and LAST_INSERT_ID(), and
// the statements that it has prepared by COM_STMT_PREPARE. variables.txt classifies each system variable. With any other state, PredictCapture
// and Capture name that state: cursors and every kind of lock block a handoff, and temporary tables and statements of PREPARE close the
// session. The server does not show how often a session has taken a named lock.
//
// The gate reads SQL only for what no server reports or can be given: see savepoints.go, markers.go, diagnostics.go and kill.go. CONNECTION_ID()
// gets a new value, but KILL accepts the earlier ones. The session's status counters, profiles and optimizer traces start again.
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
	"sync/atomic"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/agent/mysql/session/sqltext"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

// RequiredSettings are the options of a server that this package depends on.
var RequiredSettings = map[string]string{
	"performance-schema": "ON", "session-track-transaction-info": "CHARACTERISTICS", "session-track-schema": "ON",
	"session-track-system-variables": addTrackedNames("autocommit,character_set_results,character_set_connection,rand_seed1,rand_seed2," +
		"binlog_format,sql_log_bin"),
	"performance-schema-max-metadata-locks": "-1",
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
	// NeedsTrackers is set if the server was started without RequiredSettings.
	NeedsTrackers bool

	// greeting is the last one that the server has sent.
	greeting        atomic.Pointer[mysqlwire.Greeting]
	instrumentation sharedRead[instrumentation]
	rowCountReaders sharedRead[[]string]
	variableFilter  variableFilter
	// timeZones has the results of GetTimeZone.
	timeZones sync.Map
	// batchQueues has the *batchQueue of each threadQuery.
	batchQueues sync.Map
	// accounts has the sharedRead of listRecentAccounts for each user name.
	accounts sync.Map
	// grants has the sharedRead of findGrantProblem for each of its queries.
	grants sync.Map
	// acceptedPasswords has the positive results of acceptsSession.
	acceptedPasswords sync.Map
}

// ReplyObserver follows the reply to a request, or those to a statement's executions. Each function may be nil.
type ReplyObserver struct {
	ObservePacket func()
	// CheckAssignment is given each tracked variable that the request has set. Unless it returns "", the session ends with that error.
	CheckAssignment func(name string) (refusal string)
}

// Driver is the gate's driver.Driver for one MySQL.
type Driver struct {
	// GetServer fails while no server runs.
	GetServer func() (*Server, error)
	// RewriteRequest, if set, is given the text of each COM_QUERY and COM_STMT_PREPARE of under 16 MiB, with the default schema and the
	// SQL mode. The server gets rewritten instead, unless that is nil.
	RewriteRequest func(text []byte, schema string, mode sqltext.Mode) (rewritten []byte, observer ReplyObserver)

	// passwords has the last one that the server has accepted for each user. It serves caching_sha2_password's fast path.
	passwords sync.Map
	// connectionIDs maps the id that a client has been told to that of its server connection.
	connectionIDs sync.Map
	// movedSessions has a *movedSession as a key for each session that has read its CONNECTION_ID() at an earlier server.
	movedSessions sync.Map
}

// getKey returns the key with which a client without TLS encrypts its password.
var getKey = sync.OnceValues(func() (*rsa.PrivateKey, error) { return rsa.GenerateKey(rand.Reader, 2048) })

// NewSession implements driver.Driver.
func (d *Driver) NewSession(ctx context.Context, endpoints driver.Endpoints, encodedState []byte) (driver.Session, error) {
	return d.createSession(ctx, endpoints, encodedState)
}

func (d *Driver) createSession(ctx context.Context, endpoints driver.Endpoints, encodedState []byte) (*Session, error) {
	s := &Session{driver: d, ctx: ctx, client: endpoints.Client}
	if err := s.state.decode(encodedState); err != nil {
		return s, err
	}
	s.registerEarlierIDs()
	return s, nil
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
