package session

import (
	"bytes"
	"encoding/gob"
	"fmt"

	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

const (
	stateVersion = 1
	// extendedStateVersion has the same encoding. A gate of release 8fd8432b, which would ignore Timestamp, refuses it.
	extendedStateVersion = 2
)

// loginPhase names the message that a login waits for.
type loginPhase int

const (
	awaitsStartup loginPhase = iota
	awaitsProof
	awaitsPassword
	awaitsEncryptedPassword
	// awaitsServer follows the client's last message.
	awaitsServer
	loggedIn
	awaitsNativeProof
)

// state is what another gate needs to continue a session.
type state struct {
	Version int
	Phase   loginPhase
	// Startup.Sequence advances during the login.
	Startup  mysqlwire.Startup
	Password string
	// UsesFastPath is set if the client has proved a cached password.
	UsesFastPath bool
	// Account is the result of CURRENT_USER().
	Account string

	// Context is that of the next statement. Capture reads it from the server, whose trackers keep it current in between.
	Context parserContext
	// Roles is the result of CURRENT_ROLE().
	Roles string
	// Variables has those that differ from Server.Defaults, and alwaysCaptured. Defaults has the others that differ from referenceValues.
	// Release 8fd8432b does not set HasDefaults.
	Variables, Defaults map[string]string
	HasDefaults         bool
	// ResultsCollation is the one of character_set_results, which only the columns of a result show.
	ResultsCollation uint16
	// Timestamp is set if the client has stopped the session's clock.
	Timestamp string
	// UserVariables maps each name to a literal.
	UserVariables    map[string]string
	Statements       map[uint32]*statement
	LastStatementID  uint32
	Savepoint        savepointState
	MayLackSavepoint bool
	// HasSeeds is set once the client has seeded RAND().
	HasSeeds bool
	// HasReadConnectionID is set once a request has named CONNECTION_ID.
	HasReadConnectionID bool
	// ConnectionIDs has the last ids that such a session has had.
	ConnectionIDs []uint32

	// IsDisturbed is set from a capture to the client's next request. FoundRows, RowCount and Seeds then have the values from before it.
	IsDisturbed         bool
	FoundRows, RowCount string
	Seeds               [2]int64
	// RowCountReaders is the result of Server.listRowCountReaders.
	RowCountReaders []string
	// HasConditions is set if the client's last statement has had a warning or an error. A capture that sets CarriesConditions has stored
	// the rows of SHOW WARNINGS in Conditions.
	HasConditions, CarriesConditions bool
	Conditions                       [][]byte
}

// parserContext is what the meaning of a statement depends on. An empty variable is unknown.
type parserContext struct {
	Schema, ClientCharset, Charset, Collation string
	// SQLMode counts only with HasSQLMode, since it can be empty.
	SQLMode    string
	HasSQLMode bool
}

// statement is a prepared statement. The client knows it by its key in state.Statements.
type statement struct {
	Text           string
	Context        parserContext
	ParameterCount int
	// Types are those of the parameters, which a client sends only when they change.
	Types []byte
	// Overrides has the entries of settings that differ from the variables of the captured session.
	Overrides map[string]string

	// settings is connection.settings at the preparation.
	settings map[string]string
	// observer is a result of Driver.RewriteRequest.
	observer ReplyObserver
	// serverID is 0 while the server lacks the statement. failure is then the payload of the error for its current execution.
	serverID uint32
	failure  []byte
	// hasTypes is set once the current server has Types.
	hasTypes, hasCursor, hasLongData bool
}

func (s *state) encode() ([]byte, error) {
	var encoded bytes.Buffer
	if s.Version = stateVersion; s.Timestamp != "" {
		s.Version = extendedStateVersion
	}
	err := gob.NewEncoder(&encoded).Encode(s)
	return encoded.Bytes(), err
}

func (s *state) decode(encoded []byte) error {
	s.Statements = map[uint32]*statement{}
	if len(encoded) == 0 {
		return nil
	}
	if err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(s); err != nil {
		return fmt.Errorf("decode the session state: %w", err)
	}
	if s.Version != stateVersion && s.Version != extendedStateVersion {
		return fmt.Errorf("the session state has version %d, expected %d or %d", s.Version, stateVersion, extendedStateVersion)
	}
	return nil
}
