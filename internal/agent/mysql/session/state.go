package session

import (
	"bytes"
	"encoding/gob"
	"fmt"

	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

const stateVersion = 1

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
	// Variables has those that differ from Server.Defaults, and alwaysCaptured.
	Variables map[string]string
	// UserVariables maps each name to a literal.
	UserVariables   map[string]string
	Statements      map[uint32]*statement
	LastStatementID uint32
	// HasConditions is set if the client's last statement has had a warning or an error.
	HasConditions bool
	// IsDisturbed is set from a statement of the gate to the client's next one.
	IsDisturbed bool
	// FoundRows, if set, is what FOUND_ROWS() has returned before IsDisturbed was set.
	FoundRows string
}

// parserContext is what the meaning of a statement depends on. An empty variable has its global value.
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

	serverID uint32
	// hasTypes is set once the current server has Types.
	hasTypes, hasCursor, hasLongData bool
}

func (s *state) encode() ([]byte, error) {
	var encoded bytes.Buffer
	s.Version = stateVersion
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
	if s.Version != stateVersion {
		return fmt.Errorf("the session state has version %d, expected %d", s.Version, stateVersion)
	}
	return nil
}
