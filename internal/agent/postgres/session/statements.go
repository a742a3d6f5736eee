package session

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"siteshift.example/siteshift/internal/agent/postgres/session/sqlscan"
	"siteshift.example/siteshift/internal/agent/postgres/session/storedcode"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/pgwire"
)

// maxStatementNameSize is the size to which PostgreSQL truncates the name of a prepared statement.
const maxStatementNameSize = 63

// statementQuery returns the prepareTime and the parameter types of the statement called $1, and whether one of those is temporary.
const statementQuery = `SELECT extract(epoch FROM prepare_time), pg_catalog.array_to_string(parameter_types::pg_catalog.oid[], ' '),
	pg_catalog.pg_my_temp_schema() OPERATOR(pg_catalog.=) ANY (
		SELECT typnamespace FROM pg_catalog.pg_type WHERE oid OPERATOR(pg_catalog.=) ANY (parameter_types::pg_catalog.oid[]))
	FROM pg_catalog.pg_prepared_statement() WHERE name OPERATOR(pg_catalog.=) $1`

// preparedStatement is the part of a statement that is transferred.
type preparedStatement struct {
	Name, Text    string
	ParameterOIDs []uint32
	// IsSQL marks a statement created by PREPARE. Text is then the PREPARE statement itself.
	IsSQL bool
	// ColumnChecksum identifies the result columns at the Parse, which the client may have cached. It is zero if they are unknown.
	ColumnChecksum uint32
	// InstanceID changes when the client prepares the statement again, after which its columns and the values of its literals may differ.
	InstanceID uint32
	// ParseSettings are those under which the server parsed Text.
	ParseSettings parseSettings
	// SampleParameters is the end of a Bind message, if the client uses the statement often.
	SampleParameters []byte
}

func (p *preparedStatement) hasDefinitionOf(other *preparedStatement) bool {
	return p.Name == other.Name && p.Text == other.Text && p.IsSQL == other.IsSQL && slices.Equal(p.ParameterOIDs, other.ParameterOIDs) &&
		p.InstanceID == other.InstanceID
}

func (p *preparedStatement) buildParse(name string) *pgproto3.Parse {
	return &pgproto3.Parse{Name: name, Query: p.Text, ParameterOIDs: p.ParameterOIDs}
}

// unnamedStatement is the one prepared statement that pg_prepared_statements does not list.
type unnamedStatement struct {
	ParseBody      []byte
	ColumnChecksum uint32
	ParseSettings  parseSettings
}

// statement is a prepared statement of a server process.
type statement struct {
	preparedStatement
	// isDeferred is set while the process has only a stub for it, or nothing if it is the unnamed one.
	isDeferred bool
	// restoredChecksum identifies the result columns at the time of the restore.
	restoredChecksum uint32
	// prepareTime identifies a statement of PREPARE within the process.
	prepareTime string
	// useCount counts the Bind messages. isPlanned and isSettled are the progress of WarmCaches.
	useCount             int
	isPlanned, isSettled bool
	// scannedIn is when Text was last added to the session's usage.
	scannedIn storedcode.Period
	// nameParameters are the indexes of the parameters that name a setting.
	nameParameters []int
	// assignsStringSyntax is that of the sqlscan.Summary of Text, and followsAssignment is parseLog.hasAssignment at the Parse.
	assignsStringSyntax, followsAssignment bool
	// mayFollowStoredCode is set if stored code can have run between the server's last report of its settings and the Parse.
	mayFollowStoredCode bool
	// identifierHash caches hashIdentifiers for Text.
	identifierHash sqlscan.Name
}

func decodeParse(body []byte) *statement {
	name, rest, _ := bytes.Cut(body, []byte{0})
	text, encodedTypes, _ := bytes.Cut(rest, []byte{0})
	// The list has the encoding of a ParameterDescription. The server rejects a malformed one.
	var types pgproto3.ParameterDescription
	_ = types.Decode(encodedTypes)
	return &statement{preparedStatement: preparedStatement{
		Name: string(truncateName(name)), Text: string(text), ParameterOIDs: types.ParameterOIDs, InstanceID: rand.Uint32(),
	}}
}

func truncateName(name []byte) []byte { return name[:min(len(name), maxStatementNameSize)] }

// reconcileStatements replaces the named statements that were followed in the messages with those that
// the server lists, since SQL can create and remove them too.
func (s *Session) reconcileStatements(server io.ReadWriter, rows []captureRow) error {
	listed := map[string]*statement{}
	if unnamed := s.process.statements[""]; unnamed != nil {
		listed[""] = unnamed
	}
	var sqlNames []string
	for _, row := range rows {
		current, err := s.decodeStatementRow(row)
		if err != nil {
			return err
		}
		switch known := s.process.statements[row.name]; {
		case known != nil && current.Text == stubText:
			current = known
		case known != nil && known.IsSQL == current.IsSQL && (known.prepareTime == current.prepareTime || !current.IsSQL):
			// The server lists the text in the current client_encoding.
			known.Text, known.ParseSettings = current.Text, known.ParseSettings.replaceEncoding(s.process.parseSettings)
			known.ParameterOIDs, known.isDeferred = current.ParameterOIDs, false
			current = known
		case current.IsSQL:
			if err := s.process.parseLog.attributeSettings(current, s.process.parseSettings); err != nil {
				return err
			}
		}
		listed[row.name] = current
		if current.IsSQL {
			sqlNames = append(sqlNames, row.name)
		}
	}
	s.process.statements, s.hasExportedStatements = listed, false
	s.process.parseLog.endListing()
	if err := s.checkParseSettings(); err != nil {
		return err
	}
	return s.checkStatementsResolve(server, sqlNames)
}

func (s *Session) decodeStatementRow(row captureRow) (*statement, error) {
	decoded := preparedStatement{Name: row.name, Text: string(row.value), IsSQL: row.kind == "sql"}
	prepareTime, parameterTypes, _ := strings.Cut(row.detail, " ")
	for field := range strings.FieldsFuncSeq(parameterTypes, func(character rune) bool { return strings.ContainsRune("{,}", character) }) {
		oid, err := strconv.ParseUint(field, 10, 32)
		if err != nil {
			return nil, err
		}
		decoded.ParameterOIDs = append(decoded.ParameterOIDs, uint32(oid))
	}
	if decoded.IsSQL {
		text, isFound := sqlscan.FindPrepareStatement(row.value, row.name, s.process.dialect.hasLegacyStrings)
		if !isFound {
			return nil, &gatewire.ImmovableError{Reason: fmt.Sprintf("prepared statement %q, whose source text is ambiguous", row.name)}
		}
		decoded.Text, decoded.InstanceID = text, crc32.ChecksumIEEE([]byte(prepareTime))
	}
	return &statement{preparedStatement: decoded, prepareTime: prepareTime}, nil
}

// checkStatementsResolve fails if a statement of PREPARE, or a new analysis of its text, is invalid between transactions. It cannot be
// deferred, since any SQL can execute it.
func (s *Session) checkStatementsResolve(server io.ReadWriter, names []string) error {
	const copyName = "siteshift copy"
	var requests batch
	for _, name := range names {
		prepared := s.process.statements[name]
		s.disableDeferrable(&requests)
		requests.addQuery(limitLockWaitQuery)
		requests.addMessages(&pgproto3.Describe{ObjectType: 'S', Name: name})
		requests.addLocalSettings(prepared.listRequiredSettings(s.process.parseSettings))
		requests.addQuery(sqlscan.RenamePrepareStatement(prepared.Text, copyName))
		requests.addQuery(statementQuery, copyName)
		requests.endTransaction()
		requests.addMessages(&pgproto3.Close{ObjectType: 'S', Name: copyName})
	}
	results, err := s.runBatch(server, &requests)
	for index, result := range results {
		if failure := result.err; failure != nil && failure.Code != codeLockNotAvailable && failure.Code != codeQueryCanceled {
			return &gatewire.ImmovableError{Reason: fmt.Sprintf("run PREPARE for %q, which is invalid between its transactions (SQLSTATE %s)", names[index], failure.Code)}
		}
		if err := s.process.statements[names[index]].checkParameterTypes(result); err != nil {
			return err
		}
	}
	return err
}

// checkParameterTypes takes the result of statementQuery for a new PREPARE of p.Text. The server keeps the types of the first
// one, whereas the text may now name or imply others.
func (p *preparedStatement) checkParameterTypes(result transactionResult) error {
	expected := strings.Trim(fmt.Sprint(p.ParameterOIDs), "[]")
	if len(result.rows) > 0 && string(result.rows[0][1]) != expected {
		return &gatewire.ImmovableError{Reason: fmt.Sprintf("run PREPARE for %q, whose parameters would now get other types", p.Name)}
	}
	return nil
}

func (b *batch) addLocalSettings(settings []setting) {
	for _, local := range settings {
		b.addQuery("SELECT WHERE pg_catalog.set_config($1, $2, true) IS NULL", local.Name, local.Value)
	}
}

// exportStatements copies the statements of the server process to the state. New ones come first, so that the
// encoded state keeps its end.
func (s *Session) exportStatements() error {
	if err := s.checkParseSettings(); err != nil {
		return err
	}
	s.state.Unnamed = nil
	if unnamed := s.process.statements[""]; unnamed != nil && len(unnamed.Text) > maxUnnamedSize {
		return &gatewire.ImmovableError{Reason: fmt.Sprintf("an unnamed statement of more than %d bytes", maxUnnamedSize)}
	} else if unnamed != nil {
		s.state.Unnamed = &unnamedStatement{pgwire.EncodeMessages(unnamed.buildParse(""))[pgwire.HeaderSize:], unnamed.ColumnChecksum, unnamed.ParseSettings}
	}
	previous, ranks := s.state.Statements, map[string]int{}
	for index, exported := range previous {
		ranks[exported.Name] = index + 1
	}
	s.state.Statements = nil
	for name, current := range s.process.statements {
		// A protocol-level statement may be an EXECUTE of one from SQL, which is therefore restored earlier.
		if current.IsSQL {
			ranks[name] -= len(previous) + 1
		}
		if name != "" {
			s.state.Statements = append(s.state.Statements, current.preparedStatement)
		}
	}
	slices.SortFunc(s.state.Statements, func(left, right preparedStatement) int { return ranks[left.Name] - ranks[right.Name] })
	if !slices.EqualFunc(previous, s.state.Statements, func(left, right preparedStatement) bool {
		return left.hasDefinitionOf(&right) && len(left.SampleParameters) == len(right.SampleParameters)
	}) {
		s.definitionKey++
	}
	s.hasExportedStatements = true
	return nil
}

// GetDefinitionKey implements driver.Preparer.
func (s *Session) GetDefinitionKey() uint64 { return s.definitionKey }

// applyStatements gives the server process the statements of the state. Unless isFinal is set, it leaves a
// statement of PREPARE that fails for a later call.
func (s *Session) applyStatements(server io.ReadWriter, isFinal bool) error {
	var requests batch
	missing := s.closeOutdatedStatements(&requests)
	for _, added := range missing {
		s.addParseTransaction(&requests, added, isFinal)
		if added.IsSQL {
			s.process.snapshot = nil
		}
	}
	results, err := s.runBatch(server, &requests)
	if err != nil {
		return err
	}
	for index, added := range missing {
		switch result := results[index]; {
		case result.err == nil:
			// A restored temporary table has a new row type.
			if err := added.checkParameterTypes(result); err != nil && string(result.rows[0][2]) != "t" {
				return err
			}
			added.restoredChecksum = computeColumnChecksum(result.descriptions[0])
			if len(result.rows) > 0 {
				added.prepareTime = string(result.rows[0][0])
			}
		case added.IsSQL && isFinal:
			return fmt.Errorf("restore prepared statement %q: %w", added.Name, result.err)
		case added.IsSQL:
			continue
		}
		s.process.statements[added.Name] = added
	}
	return s.deferInvalidStatements(server)
}

// addParseTransaction prepares and describes added. Its only row is that of statementQuery, for a statement of PREPARE.
func (s *Session) addParseTransaction(requests *batch, added *statement, isFinal bool) {
	s.beginRestoreTransaction(requests)
	settings := added.listRequiredSettings(s.process.parseSettings)
	if !added.IsSQL || !isFinal {
		// The client may never use the statement again, so it is deferred if one of its tables is locked.
		settings = append(settings, setting{Name: "lock_timeout", Value: "1ms"})
	}
	requests.addLocalSettings(settings)
	if added.IsSQL {
		requests.addQuery(added.Text)
		requests.addQuery(statementQuery, added.Name)
	} else {
		requests.addMessages(added.buildParse(added.Name))
	}
	requests.addMessages(&pgproto3.Describe{ObjectType: 'S', Name: added.Name})
	requests.endTransaction()
}

// closeOutdatedStatements returns the named statements that the process then lacks.
func (s *Session) closeOutdatedStatements(requests *batch) (missing []*statement) {
	kept := make(map[string]*statement, len(s.state.Statements)+1)
	for _, expected := range s.state.Statements {
		// A promotion can make the server analyze a statement again, under the current settings. A temporary table hides a permanent one.
		if current := s.process.statements[expected.Name]; current != nil && current.hasDefinitionOf(&expected) &&
			len(expected.listRequiredSettings(s.process.parseSettings)) == 0 && len(s.state.Objects) == 0 {
			current.preparedStatement = expected
			kept[expected.Name] = current
		} else {
			missing = append(missing, &statement{preparedStatement: expected})
		}
	}
	for name := range s.process.statements {
		if name != "" && kept[name] == nil {
			requests.addMessages(&pgproto3.Close{ObjectType: 'S', Name: name})
		}
	}
	// Most clients replace the unnamed statement before they use it again.
	if s.state.Unnamed != nil {
		kept[""] = decodeParse(s.state.Unnamed.ParseBody)
		kept[""].isDeferred, kept[""].ColumnChecksum, kept[""].ParseSettings = true, s.state.Unnamed.ColumnChecksum, s.state.Unnamed.ParseSettings
	}
	s.process.statements = kept
	return missing
}
