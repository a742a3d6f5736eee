package pgwire

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"siteshift.example/siteshift/internal/protocol/gatewire"
)

const (
	codeQueryCanceled    = "57014"
	codeLockNotAvailable = "55P03"
	// maxCaptureAttempts allows for a late cancel request that was meant for the client's last query.
	maxCaptureAttempts = 3
)

// The capture queries return rows of (kind, name, value, detail). The first runs under the client's
// search_path, so it qualifies every name. It includes the defaults that may differ at a later login.
const (
	captureSettingsQuery = `
SELECT 'setting', name, pg_catalog.current_setting(name), source FROM pg_catalog.pg_settings
	WHERE source OPERATOR(pg_catalog.=) ANY ('{session,global,database,user,database user}')
	OR name OPERATOR(pg_catalog.=) ANY ('{DateStyle,IntervalStyle,TimeZone,search_path,standard_conforming_strings,default_transaction_isolation}')
UNION ALL SELECT 'setting', 'session_authorization', pg_catalog.current_setting('session_authorization'), ''
UNION ALL SELECT 'setting', 'role', pg_catalog.current_setting('role'), ''`

	// These return no row. SET LOCAL would log a warning in an implicit transaction.
	isolateCaptureQuery = `SELECT WHERE pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true) IS NULL`
	limitLockWaitQuery  = `SELECT WHERE pg_catalog.set_config('lock_timeout', '10ms', true) IS NULL`

	// $1 lists the custom setting names in the client's SQL and in the database's stored code.
	captureObjectsQuery = `
SELECT 'custom', name, current_setting(name, true), '' FROM unnest(string_to_array($1, ' ')) AS name
UNION ALL SELECT CASE WHEN from_sql THEN 'sql' ELSE 'protocol' END, name::text, statement, parameter_types::oid[]::text
	FROM pg_prepared_statement()
UNION ALL SELECT 'immovable', 'temporary objects', '', '' WHERE pg_my_temp_schema() <> 0 AND EXISTS (
	SELECT FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = pg_my_temp_schema())
UNION ALL SELECT 'immovable', 'advisory locks', '', '' FROM pg_lock_status() WHERE locktype = 'advisory' AND pid = pg_backend_pid()
UNION ALL SELECT 'immovable', 'LISTEN channels', '', '' FROM pg_listening_channels()
UNION ALL SELECT 'immovable', 'held cursors', '', '' FROM pg_cursor() WHERE is_holdable`
)

type setting struct {
	Name, Value string
	// IsImplicit marks a value that may be a default. It is set only if the next server's differs.
	IsImplicit bool
}

type preparedStatement struct {
	Name, Text    string
	ParameterOIDs []uint32
	// IsSQL marks a statement created by PREPARE. Text is then the PREPARE statement itself.
	IsSQL bool
	// ColumnChecksum identifies the result columns that the client may have cached. It is zero if a
	// table lock prevented describing the statement.
	ColumnChecksum uint32
}

// Capture encodes the state of the idle session for NewSession. It reads that state from server, unless
// nothing can have changed it since the last call. After a *gatewire.ImmovableError the connection
// remains usable.
func (s *Session) Capture(server io.ReadWriter) ([]byte, error) { return s.captureState(server, false) }

// CaptureEarly does the work of a later Capture, without waiting for the catalog. Its result may lack
// state from new stored code, and serves only to prepare a server connection.
func (s *Session) CaptureEarly(server io.ReadWriter) ([]byte, error) {
	return s.captureState(server, true)
}

func (s *Session) captureState(server io.ReadWriter, isEarly bool) (encoded []byte, err error) {
	s.hasOmittedStatements = false
	if s.state.Unnamed != s.pipeline.unnamed {
		s.encodedState = nil
	}
	if err := s.captureTrackedState(); err != nil {
		return nil, err
	}
	code, err := s.catalog.readCode(isEarly)
	if err != nil {
		return nil, err
	}
	mayHaveChanged, err := code.checkUsage(&s.usage, s.connectedAt, s.capturedAt)
	if err != nil {
		return nil, err
	}
	if mayHaveChanged || !s.isCaptured {
		s.isCaptured, s.capturedAt, s.encodedState = false, time.Now(), nil
		if err := s.readState(server, code); err != nil {
			return nil, err
		}
		s.observeKnownState()
		s.isCaptured = !slices.ContainsFunc(s.state.Statements, func(statement preparedStatement) bool { return statement.ColumnChecksum == 0 })
	}
	if s.encodedState == nil {
		s.encodedState, err = gatewire.EncodeState(s.state)
	}
	return s.encodedState, err
}

// readState completes the part of the state that the server lists.
func (s *Session) readState(server io.ReadWriter, code *storedCode) error {
	rows, err := s.runCaptureQueries(server, func(requests *batch) {
		names := slices.AppendSeq(slices.Clone(code.settingNames), maps.Keys(s.state.Effects.Names))
		slices.Sort(names)
		requests.addQuery(captureSettingsQuery)
		requests.addQuery(isolateCaptureQuery)
		requests.addQuery(captureObjectsQuery, strings.Join(slices.Compact(names), " "))
	})
	if err != nil {
		return err
	}
	s.state.Settings, s.state.Statements = nil, nil
	for _, row := range rows {
		if err := s.state.addRow(row); err != nil {
			return err
		}
	}
	if err := s.captureModules(code.libraries); err != nil {
		return err
	}
	return s.describeStatements(server)
}

// captureRow is a row of a capture query. value is nil for NULL.
type captureRow struct {
	kind, name, detail string
	value              []byte
}

// runCaptureQueries runs one transaction of capture queries.
func (s *Session) runCaptureQueries(server io.ReadWriter, addQueries func(*batch)) (rows []captureRow, err error) {
	var result transactionResult
	for range maxCaptureAttempts {
		var requests batch
		addQueries(&requests)
		requests.endTransaction()
		results, err := s.runBatch(server, &requests)
		if err != nil {
			return nil, err
		}
		if result = results[0]; result.err == nil || result.err.Code != codeQueryCanceled {
			break
		}
	}
	if result.err != nil {
		return nil, &gatewire.ImmovableError{Reason: "state that could not be read: " + result.err.Error()}
	}
	for _, row := range result.rows {
		const columnCount = 4
		if len(row) != columnCount {
			return nil, fmt.Errorf("capture query returned %d columns, expected %d", len(row), columnCount)
		}
		rows = append(rows, captureRow{kind: string(row[0]), name: string(row[1]), value: row[2], detail: string(row[3])})
	}
	return rows, nil
}

// captureTrackedState completes the part of the state that comes from observed messages.
func (s *Session) captureTrackedState() error {
	s.state.Unnamed = s.pipeline.unnamed
	switch {
	case s.state.Unnamed != nil && s.state.Unnamed.ParseBody == nil:
		return &gatewire.ImmovableError{Reason: fmt.Sprintf("an unnamed statement of more than %d bytes", maxInspectedSize)}
	case s.state.Effects.HiddenState != "":
		return &gatewire.ImmovableError{Reason: s.state.Effects.HiddenState}
	}
	return nil
}

func (state *sessionState) addRow(row captureRow) error {
	kind, name, value := row.kind, row.name, row.value
	switch {
	case kind == "immovable":
		return &gatewire.ImmovableError{Reason: name}
	case value == nil || name == internalStatement:
	case kind == "setting" && slices.Contains([]string{"transaction_isolation", "transaction_read_only", "transaction_deferrable"}, name):
	case kind == "setting" || kind == "custom":
		state.Settings = append(state.Settings, setting{Name: name, Value: string(value), IsImplicit: row.detail != "session"})
		// The next server does not list the setting of a module until it has loaded that module.
		if strings.Contains(name, ".") {
			state.Effects.addName(name)
		}
	default:
		return state.addStatement(row)
	}
	return nil
}

func (state *sessionState) addStatement(row captureRow) error {
	statement := preparedStatement{Name: row.name, Text: string(row.value), IsSQL: row.kind == "sql"}
	for field := range strings.FieldsFuncSeq(row.detail, func(character rune) bool { return strings.ContainsRune("{,}", character) }) {
		oid, err := strconv.ParseUint(field, 10, 32)
		if err != nil {
			return err
		}
		statement.ParameterOIDs = append(statement.ParameterOIDs, uint32(oid))
	}
	if !statement.IsSQL {
		state.Statements = append(state.Statements, statement)
		return nil
	}
	var isFound bool
	if statement.Text, isFound = findPrepareStatement(row.value, row.name); !isFound {
		return &gatewire.ImmovableError{Reason: fmt.Sprintf("prepared statement %q, whose source text is ambiguous", row.name)}
	}
	// A protocol-level statement may be an EXECUTE of this one, so it is restored earlier.
	state.Statements = slices.Insert(state.Statements, 0, statement)
	return nil
}

// describeStatements records each statement's result columns, and omits the statements that the
// server would refuse to run, such as those whose result type a schema change has altered. Preparing
// one again would succeed, and return columns that differ from those that the client has cached.
func (s *Session) describeStatements(server io.ReadWriter) error {
	for index := 0; index < len(s.state.Statements); {
		var requests batch
		requests.addQuery(limitLockWaitQuery)
		for _, statement := range s.state.Statements[index:] {
			requests.addMessages(&pgproto3.Describe{ObjectType: 'S', Name: statement.Name})
		}
		requests.endTransaction()
		results, err := s.runBatch(server, &requests)
		if err != nil {
			return err
		}
		result := results[0]
		for _, checksum := range result.descriptions {
			s.state.Statements[index].ColumnChecksum = checksum
			index++
		}
		if result.err == nil || index == len(s.state.Statements) || result.err.Code == codeLockNotAvailable || result.err.Code == codeQueryCanceled {
			break
		}
		s.state.Statements = slices.Delete(s.state.Statements, index, index+1)
	}
	return nil
}
