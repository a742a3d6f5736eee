package pgwire

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
)

// classSemanticError is the SQLSTATE class of a statement whose tables or columns no longer exist.
const classSemanticError = "42"

// settingOrder places client_encoding first, since the other values are in that encoding, and the
// changes of identity last, since they may drop the privilege to change a setting.
var settingOrder = map[string]int{"client_encoding": -1, "session_authorization": 1, "role": 2}

// Restore logs in on a new server connection and recreates the captured state, in one round trip
// after the login. A session that Authenticate has just accepted has no state yet.
func (s *Session) Restore(server io.ReadWriter) error {
	greeting, err := s.logIn(server)
	if err != nil {
		return fmt.Errorf("log in as %q: %w", s.state.Credential.User, err)
	}
	s.attachServer()
	if !s.IsLoggedIn() {
		s.state.CancelKey, s.deferredReplies = s.serverKey, append(s.deferredReplies, greeting...)
		return nil
	}
	return s.restoreState(server)
}

// attachServer starts to follow a server process that has run none of the client's requests.
func (s *Session) attachServer() {
	if s.catalog == nil {
		s.catalog = s.config.WatchCatalog(s.state.Database)
	}
	s.isRestored, s.isCaptured, s.pipeline.unnamed = s.IsLoggedIn(), false, s.state.Unnamed
	s.usage, s.connectedAt = codeUsage{}, time.Now()
	s.observeKnownState()
	s.observeRestoredStatements()
	slices.SortStableFunc(s.state.Settings, func(left, right setting) int {
		return cmp.Compare(settingOrder[left.Name], settingOrder[right.Name])
	})
}

// beginRestoreTransaction overrides a default isolation level that a standby would refuse.
func (s *Session) beginRestoreTransaction(requests *batch) {
	if slices.ContainsFunc(s.state.Settings, func(setting setting) bool {
		return setting.Name == "default_transaction_isolation" && setting.Value == "serializable"
	}) {
		requests.addQuery(`SET transaction_isolation = 'read committed'`)
	}
}

func (s *Session) addUnnamedStatement(requests *batch) {
	if s.state.Unnamed != nil {
		s.beginRestoreTransaction(requests)
		requests.encoded = appendMessage(requests.encoded, requestParse, s.state.Unnamed.ParseBody)
		requests.endTransaction()
	}
}

func (s *Session) restoreState(server io.ReadWriter) error {
	var requests batch
	s.beginRestoreTransaction(&requests)
	if err := s.loadMissingModules(&requests); err != nil {
		return err
	}
	for _, setting := range s.state.Settings {
		query := `SELECT pg_catalog.set_config($1, $2, false)`
		if setting.IsImplicit {
			query += ` WHERE (pg_catalog.current_setting($1, true) OPERATOR(pg_catalog.=) $2) IS NOT TRUE`
		}
		requests.addQuery(query, setting.Name, setting.Value)
	}
	requests.endTransaction()
	for _, statement := range s.state.Statements {
		s.beginRestoreTransaction(&requests)
		if statement.IsSQL {
			requests.addQuery(statement.Text)
		} else {
			requests.addMessages(&pgproto3.Parse{Name: statement.Name, Query: statement.Text, ParameterOIDs: statement.ParameterOIDs})
		}
		requests.addMessages(&pgproto3.Describe{ObjectType: 'S', Name: statement.Name})
		requests.endTransaction()
	}
	s.addUnnamedStatement(&requests)
	results, err := s.runBatch(server, &requests)
	if err != nil {
		return err
	}
	if results[0].err != nil {
		return fmt.Errorf("restore modules and settings: %w", results[0].err)
	}
	s.hasOmittedStatements = false
	for _, result := range results[1:] {
		s.hasOmittedStatements = s.hasOmittedStatements || result.err != nil
		// A statement on a dropped table fails when the client next uses it, as it did on the old server.
		if result.err != nil && !strings.HasPrefix(result.err.Code, classSemanticError) {
			return fmt.Errorf("restore prepared statement: %w", result.err)
		}
	}
	return s.closeAlteredStatements(server, results[1:])
}

// closeAlteredStatements closes the statements whose result columns a schema change has altered
// since the capture. results has one element for each statement.
func (s *Session) closeAlteredStatements(server io.ReadWriter, results []transactionResult) error {
	var requests batch
	for index, statement := range s.state.Statements {
		if statement.ColumnChecksum != 0 && !slices.Contains(results[index].descriptions, statement.ColumnChecksum) {
			requests.addMessages(&pgproto3.Close{ObjectType: 'S', Name: statement.Name})
		}
	}
	if len(requests.encoded) == 0 {
		return nil
	}
	s.hasOmittedStatements = true
	_, err := s.runBatch(server, &requests)
	return err
}

// HasOmittedStatements reports whether the last Restore could not recreate a prepared statement. A
// standby may have lacked its table at the time.
func (s *Session) HasOmittedStatements() bool { return s.hasOmittedStatements }

// PingServer reads what the idle server has sent, and fails if it has ended.
func (s *Session) PingServer(server io.ReadWriter) error {
	_, err := s.runBatch(server, &batch{})
	return err
}
