package session

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"siteshift.example/siteshift/internal/agent/postgres/session/sqlscan"
	"siteshift.example/siteshift/internal/agent/postgres/session/storedcode"
	"siteshift.example/siteshift/internal/protocol/gatewire"
)

const (
	// maxObjectsSize bounds the text of a session's temporary tables and cursors, which is read inside the hold.
	maxObjectsSize = 1 << 20
	// maxTableFileSize bounds the files of the temporary tables that are read to find that size.
	maxTableFileSize  = 4 << 20
	maxCursorRowCount = 10000
)

const (
	deleteRowsClause = " ON COMMIT DELETE ROWS"

	// exactTextQuery makes every value survive its conversion to text and back.
	exactTextQuery = `SELECT WHERE set_config('DateStyle', 'ISO', true) || set_config('IntervalStyle', 'postgres', true)
	|| set_config('extra_float_digits', '3', true) || set_config('array_nulls', 'on', true) || set_config('xmloption', 'content', true) IS NULL`

	// temporaryTablesQuery returns a row of kind immovable unless the temporary schema has only plain tables
	// of at most $1 bytes, which can be created without side effects. Otherwise it returns their definitions,
	// and their names in the encoding $2. A CHECK that the rows no longer pass, as one on now() can, is restored as NOT VALID.
	temporaryTablesQuery = `
WITH objects AS (SELECT classid, objid FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = pg_my_temp_schema()),
tables AS (
	SELECT oid, relname::text FROM objects JOIN pg_class ON (tableoid, oid) = (classid, objid)
	WHERE relkind = 'r' AND NOT (relhastriggers OR relhasrules OR relrowsecurity OR relhassubclass) AND reloftype = 0 AND relacl IS NULL
		AND pg_get_userbyid(relowner) = current_user AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = oid)
		AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = oid AND (attidentity <> '' OR attgenerated <> '' OR attacl IS NOT NULL))
		AND NOT EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND refobjid = reltype AND deptype <> 'i')
		AND NOT EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = oid
			AND classid <> ALL ('{pg_class,pg_type,pg_attrdef,pg_constraint}'::regclass[])))
SELECT 'immovable', 'other than plain tables, such as ' || pg_describe_object(classid, objid, 0), '', '' FROM objects
	WHERE objid NOT IN (SELECT oid FROM tables)
UNION ALL SELECT 'immovable', 'of ' || pg_size_pretty(sum(pg_table_size(oid))), '', '' FROM tables HAVING sum(pg_table_size(oid)) > $1
UNION ALL SELECT 'immovable', 'whose creation would fire event trigger ' || evtname, '', '' FROM pg_event_trigger
	WHERE EXISTS (TABLE tables) AND evtenabled <> 'D' AND evtname <> '` + storedcode.LogTriggerName + `' AND evtevent IN ('ddl_command_start', 'ddl_command_end')
		AND coalesce(evttags && '{CREATE TABLE,ALTER TABLE,CREATE INDEX}', true)
UNION ALL SELECT 'table', relname, format('CREATE TEMPORARY TABLE %I (%s)', relname, (
	SELECT string_agg(concat(quote_ident(attname), ' ', format_type(atttypid, atttypmod), ' COLLATE ' || nullif(attcollation, 0)::regcollation,
		' DEFAULT ' || pg_get_expr(adbin, adrelid)), ', ' ORDER BY attnum)
	FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE attrelid = tables.oid AND attnum > 0 AND NOT attisdropped)),
	(SELECT has_language_privilege(oid, 'USAGE')::text FROM pg_language WHERE lanname = 'plpgsql') FROM tables
UNION ALL SELECT 'index', '', format('ALTER TABLE pg_temp.%I ', relname) || string_agg(format('ALTER %I SET NOT NULL', attname), ', ' ORDER BY attnum), ''
	FROM tables JOIN pg_attribute ON attrelid = oid WHERE attnum > 0 AND attnotnull GROUP BY relname
UNION ALL SELECT 'client name', relname, encode(convert_to(relname, $2), 'hex'), '' FROM tables
UNION ALL SELECT 'inexact', relname, inexact, '' FROM tables, unnest('{tsquery,xml,domain}'::text[]) AS inexact WHERE EXISTS (
	WITH RECURSIVE types(type) AS (SELECT atttypid FROM pg_attribute WHERE attrelid = tables.oid AND attnum > 0
		UNION SELECT part FROM types JOIN pg_type ON pg_type.oid = type,
			unnest(ARRAY[typbasetype, typelem] || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0)) AS part)
	SELECT FROM types WHERE CASE inexact WHEN 'domain' THEN EXISTS (SELECT FROM pg_constraint WHERE contypid = type) ELSE type = to_regtype('pg_catalog.' || inexact) END)
UNION ALL SELECT 'hiding', relname, '', '' FROM tables
	WHERE EXISTS (SELECT FROM pg_class AS hidden WHERE hidden.relname = tables.relname::name AND relpersistence <> 't'
		AND relnamespace IS DISTINCT FROM to_regnamespace('information_schema'))
UNION ALL SELECT 'index', '', CASE WHEN contype <> 'c' OR NOT convalidated THEN addition
		WHEN NOT EXISTS (SELECT FROM pg_language WHERE lanname = 'plpgsql' AND has_language_privilege(oid, 'USAGE')) THEN addition || ' NOT VALID'
		ELSE format('DO %L', format('BEGIN %s; EXCEPTION WHEN OTHERS THEN %1$s NOT VALID; END', addition)) END, ''
	FROM tables JOIN pg_constraint ON conrelid = tables.oid,
		format('ALTER TABLE pg_temp.%I ADD CONSTRAINT %I %s', relname, conname, pg_get_constraintdef(pg_constraint.oid)) AS addition WHERE contype <> 'n'
UNION ALL SELECT 'index', '', pg_get_indexdef(indexrelid), '' FROM tables JOIN pg_index ON indrelid = oid
	WHERE NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = indrelid AND conindid = indexrelid)`

	// changedRowQuery names table %[1]s and the type $2 if a row does not survive its conversion to text, by the comparison %[2]s.
	changedRowQuery = `SELECT 'changed', $1::text, $2::text, '' FROM (SELECT whole.*::%[1]s, whole.*::text::%[1]s FROM %[1]s AS whole) AS copies(original, restored)
	WHERE %[2]s LIMIT 1`

	// columnTypeQuery returns the name of the type $1 with the modifier $2, and whether a list of its values is an array literal.
	columnTypeQuery = `SELECT format_type(oid, $2), typarray <> 0 AND typdelim = ',' FROM pg_type WHERE oid = $1 AND typtype <> 'p'`
)

// inexactComparisons covers the types whose text omits something: the grouping of a tsquery's operands, and an XML declaration.
// For a domain, the conversion itself fails if a value no longer passes its constraints, as the restore would.
var inexactComparisons = map[string]string{
	"tsquery": "CASE WHEN record_image_ne(original, restored) THEN record_send(original) <> record_send(restored) END",
	"xml":     "record_image_ne(original, restored)",
	"domain":  "record_image_ne(original, restored) IS NULL",
}

// objectCommand is a statement that recreates a part of a temporary table or of a held cursor.
type objectCommand struct {
	Text       string
	Parameters []string
}

func (c objectCommand) isEqual(other objectCommand) bool {
	return c.Text == other.Text && slices.Equal(c.Parameters, other.Parameters)
}

// newBlockingError describes objects that a handoff waits for, since clients usually drop them soon.
func newBlockingError(format string, values ...any) error {
	return &gatewire.ImmovableError{Reason: fmt.Sprintf(format, values...), IsBlocking: true}
}

func (state *sessionState) addObjectCommand(text string, parameters ...string) error {
	state.Objects = append(state.Objects, objectCommand{text, parameters})
	size := 0
	for _, command := range state.Objects {
		size += len(command.Text)
		for _, parameter := range command.Parameters {
			size += len(parameter)
		}
	}
	if size > maxObjectsSize {
		return newBlockingError("temporary objects or held cursors of more than %d bytes", maxObjectsSize)
	}
	return nil
}

func beginExactTransaction(requests *batch) {
	requests.addQuery(disableTimeoutQuery)
	requests.addQuery(isolateCaptureQuery)
	requests.addQuery(exactTextQuery)
}

func (s *Session) captureTemporaryTables(server io.ReadWriter, code *storedcode.Code, statementRows []captureRow) error {
	definitions, err := s.runCaptureQueries(server, func(requests *batch) {
		beginExactTransaction(requests)
		s.useServerEncoding(requests)
		requests.addQuery(temporaryTablesQuery, strconv.Itoa(maxTableFileSize), s.process.clientEncoding)
	})
	if err != nil || len(definitions) == 0 {
		return err
	}
	if rows := definitions["immovable"]; len(rows) > 0 {
		return newBlockingError("temporary objects %s", rows[0].name)
	}
	// The session's SQL names a table in the client's encoding.
	clientNames := map[string]string{}
	for _, table := range definitions["client name"] {
		name, err := hex.DecodeString(string(table.value))
		if err != nil {
			return err
		}
		clientNames[table.name] = string(name)
	}
	for _, table := range definitions["hiding"] {
		if s.mayUseHiddenRelation(clientNames[table.name], code, statementRows) {
			return newBlockingError("temporary objects, of which table %q hides a relation that an earlier prepared statement may still use", table.name)
		}
	}
	contents, err := s.runCaptureQueries(server, func(requests *batch) {
		beginExactTransaction(requests)
		s.useServerEncoding(requests)
		for _, table := range definitions["inexact"] {
			typeName := string(table.value)
			requests.addQuery(fmt.Sprintf(changedRowQuery, pgx.Identifier{"pg_temp", table.name}.Sanitize(), inexactComparisons[typeName]), table.name, typeName)
		}
		for _, table := range definitions["table"] {
			// A truncated text exceeds the limit of addObjectCommand.
			requests.addQuery(fmt.Sprintf(tableRowsQuery, pgx.Identifier{"pg_temp", table.name}.Sanitize(), maxObjectsSize+1))
		}
	})
	if err != nil {
		return err
	}
	if rows := contents["changed"]; len(rows) > 0 {
		return newBlockingError("temporary objects, of which table %q has a value of type %s that its text does not reproduce", rows[0].name, rows[0].value)
	}
	actions := s.mergeCommitActions(code)
	s.mayRenumberRows = len(contents["pruned"]) > 0
	for index, table := range definitions["table"] {
		rows, action := contents["rows"][index].value, actions.GetAction(clientNames[table.name])
		if rows != nil && s.usage.MayHaveReadRowIdentifiers {
			return newBlockingError("temporary objects, of which table %q has rows whose ctid or xmin it may have read", table.name)
		}
		if rows == nil && action == sqlscan.DeletesRows {
			// The next gate does not know which stored code the session has reached.
			s.state.Effects.CommitActions.AddAll(sqlscan.CommitActions{sqlscan.HashName([]byte(clientNames[table.name])): action})
		}
		s.mayRenumberRows = s.mayRenumberRows || rows != nil && table.detail != "true"
		err = cmp.Or(err, s.state.addTable(table, contents["rows"][index], action))
	}
	for _, index := range definitions["index"] {
		err = cmp.Or(err, s.state.addObjectCommand(string(index.value)))
	}
	return err
}

// mergeCommitActions returns the clauses that the session's SQL or stored code may have given its tables.
func (s *Session) mergeCommitActions(code *storedcode.Code) sqlscan.CommitActions {
	actions := maps.Clone(code.CommitActions)
	// An earlier version has recorded the clause only in the table's definition.
	hasClause := func(command objectCommand) bool { return strings.HasSuffix(command.Text, deleteRowsClause) }
	if !s.usage.ReachesDeleteRowsClause && !slices.ContainsFunc(s.process.objects, hasClause) {
		for table := range actions {
			actions[table] &^= sqlscan.DeletesRows
		}
	}
	actions.AddAll(s.state.Effects.CommitActions)
	return actions
}

// mayUseHiddenRelation reports whether a statement that contains tableName can be older than that temporary table. The server
// goes on using the relation that it found then, whereas a restored statement would use the temporary one.
func (s *Session) mayUseHiddenRelation(tableName string, code *storedcode.Code, statementRows []captureRow) (isUsed bool) {
	if s.process.lateTables.GetAction(tableName) == 0 && code.CommitActions.GetAction(tableName) == 0 {
		return false
	}
	name := sqlscan.HashName([]byte(tableName))
	if unnamed := s.process.statements[""]; unnamed != nil {
		statementRows = append(slices.Clip(statementRows), captureRow{value: []byte(unnamed.Text)})
	}
	for _, row := range statementRows {
		s.process.dialect.scanStatements(new(sqlscan.Scanner), row.value, func(summary *sqlscan.Summary) {
			isUsed = isUsed || slices.Contains(summary.References, name)
		})
	}
	return isUsed
}

// addTable takes a row of tableRowsQuery as content. Only an empty table can have ON COMMIT DELETE ROWS.
func (state *sessionState) addTable(table, content captureRow, action sqlscan.CommitAction) error {
	definition, name := string(table.value), pgx.Identifier{"pg_temp", table.name}.Sanitize()
	switch {
	case content.value != nil:
		return cmp.Or(state.addObjectCommand(definition), state.addRows(name, content, table.detail == "true"))
	case action == sqlscan.DeletesRows:
		definition += deleteRowsClause
	case action&sqlscan.DeletesRows != 0:
		return newBlockingError("temporary objects, of which table %q may or may not have ON COMMIT DELETE ROWS", table.name)
	}
	return state.addObjectCommand(definition)
}

// captureCursor reads all rows of a held cursor, and returns it to its position.
func (s *Session) captureCursor(server io.ReadWriter, cursor captureRow) error {
	decodedName, err := hex.DecodeString(cursor.name)
	if err != nil {
		return err
	}
	if cursor.name = string(decodedName); string(cursor.value) != "true" {
		return newBlockingError("held cursors, of which %q cannot scroll", cursor.name)
	}
	name := pgx.Identifier{cursor.name}.Sanitize()
	position, err := s.rewindCursor(server, cursor.name)
	if err != nil {
		return err
	}
	var reads batch
	beginExactTransaction(&reads)
	s.useServerEncoding(&reads)
	reads.addMessages(&pgproto3.Describe{ObjectType: 'P', Name: cursor.name})
	reads.addQuery(fmt.Sprintf("FETCH %d IN %s", maxCursorRowCount+1, name))
	content, err := s.runTransaction(server, &reads)
	if err != nil {
		return fmt.Errorf("read cursor %q: %w", cursor.name, err)
	}
	move := fmt.Sprintf("MOVE ABSOLUTE %d IN %s", position, name)
	var columns pgproto3.RowDescription
	var lookups batch
	decodeErr := columns.Decode(content.descriptions[0])
	lookups.addQuery(disableTimeoutQuery)
	s.useServerEncoding(&lookups)
	lookups.addQuery(move)
	lookups.addQuery(isolateCaptureQuery)
	for _, column := range columns.Fields {
		lookups.addQuery(columnTypeQuery, fmt.Sprint(column.DataTypeOID), fmt.Sprint(column.TypeModifier))
	}
	types, err := s.runTransaction(server, &lookups)
	if err := errors.Join(err, decodeErr); err != nil {
		return fmt.Errorf("read cursor %q: %w", cursor.name, err)
	}
	if len(content.rows) > maxCursorRowCount || len(types.rows) < max(len(columns.Fields), 1) {
		return newBlockingError("held cursors, of which %q has more than %d rows or a column of a pseudo-type", cursor.name, maxCursorRowCount)
	}
	var targets, parameters []string
	for index, column := range columns.Fields {
		// An array's input calls that of its elements, whereas a cast from text may call a user's function.
		typeName, elementType := string(types.rows[index][0]), "text"
		if string(types.rows[index][1]) == "t" {
			elementType = typeName
		}
		targets = append(targets, fmt.Sprintf("unnest($%d::%s[])::%s AS %s", index+1, elementType, typeName, pgx.Identifier{string(column.Name)}.Sanitize()))
		parameters = append(parameters, formatColumnArray(content.rows, index))
	}
	if cursor.detail == "true" {
		name += " BINARY"
	}
	declaration := "DECLARE " + name + " SCROLL CURSOR WITH HOLD FOR SELECT " + strings.Join(targets, ", ")
	return cmp.Or(s.state.addObjectCommand(declaration, parameters...), s.state.addObjectCommand(move))
}

// rewindCursor returns the position that the cursor had. It leaves one beyond maxCursorRowCount there, since a move reads every row on its way.
func (s *Session) rewindCursor(server io.ReadWriter, name string) (position int64, err error) {
	moveCursor := func(direction string) (transactionResult, error) {
		var requests batch
		requests.addQuery(disableTimeoutQuery)
		s.useServerEncoding(&requests)
		requests.addQuery("MOVE RELATIVE 0 IN " + pgx.Identifier{name}.Sanitize())
		requests.addQuery(fmt.Sprintf("MOVE %s %d IN %s", direction, maxCursorRowCount+1, pgx.Identifier{name}.Sanitize()))
		return s.runTransaction(server, &requests)
	}
	moved, err := moveCursor("BACKWARD")
	if err != nil {
		return 0, fmt.Errorf("rewind cursor %q: %w", name, err)
	}
	moves := moved.tags[len(moved.tags)-2:]
	switch isOnRow, earlierCount := moves[0].RowsAffected() > 0, moves[1].RowsAffected(); {
	case earlierCount > maxCursorRowCount:
		_, err = moveCursor("FORWARD")
		return 0, cmp.Or(err, newBlockingError("held cursors, of which %q has more than %d rows", name, maxCursorRowCount))
	case isOnRow || earlierCount > 0:
		return earlierCount + 1, nil
	}
	return 0, nil
}

var arrayElementEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

// formatColumnArray returns the array literal of the values at index in rows.
func formatColumnArray(rows [][][]byte, index int) string {
	elements := make([]string, len(rows))
	for rowIndex, row := range rows {
		elements[rowIndex] = "NULL"
		if row[index] != nil {
			elements[rowIndex] = `"` + arrayElementEscaper.Replace(string(row[index])) + `"`
		}
	}
	return "{" + strings.Join(elements, ",") + "}"
}

// applyObjects creates the temporary tables and the held cursors. A standby refuses tables. Its commit need
// not wait for a standby, since these objects do not outlive the server process.
func (s *Session) applyObjects(server io.ReadWriter) error {
	if len(s.process.objects) > 0 || len(s.state.Objects) == 0 {
		return nil
	}
	var requests batch
	if slices.ContainsFunc(s.state.Objects, func(command objectCommand) bool { return strings.HasPrefix(command.Text, "CREATE") }) {
		requests.addQuery("SET transaction_read_only = off")
	}
	beginExactTransaction(&requests)
	requests.addQuery("SELECT set_config('synchronous_commit', 'off', true), set_config('jit', 'off', true)")
	for _, command := range s.state.Objects {
		requests.addQuery(command.Text, command.Parameters...)
	}
	result, err := s.runTransaction(server, &requests)
	if slices.ContainsFunc(result.rows, func(row [][]byte) bool { return string(row[0]) == renumberedMarker }) {
		s.state.Effects.HasRenumberedRows = true
	}
	s.process.objects = slices.Clone(s.state.Objects)
	return err
}
