package session

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"siteshift.example/siteshift/internal/agent/mysql/session/sqltext"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

// FOUND_ROWS(), ROW_COUNT() and the warnings describe earlier statements, and a capture overwrites them. Before the client's next request,
// the gate gives the server FOUND_ROWS() again, and a ROW_COUNT() of 0 or -1. No statement without effects can recreate a higher count
// or the warnings. The gate supplies those itself to a request that calls ROW_COUNT() or is SHOW WARNINGS, and rejects one that may
// read them in another way. A request never gets a wrong value.

const (
	// rowCountVariable is the user variable by which a capture reads ROW_COUNT() without clearing the warnings.
	rowCountVariable = "siteshift_row_count"
	// maxFoundRows takes about a second to restore.
	maxFoundRows = 20_000_000
	// maxConditionsSize bounds the warnings that move with a session.
	maxConditionsSize = 64 << 10
	// seedModulus is that of the server's generator for RAND().
	seedModulus = 0x3FFFFFFF
	// unknownRowCount stands for one that a gate of release 8fd8432b has overwritten.
	unknownRowCount = -2
)

var errDiagnosticsLost = errors.New("the previous statement has completed, but a change of the primary has discarded its row count or warnings")

// getFoundRows returns 0 for an unknown value.
func (s *state) getFoundRows() uint64 {
	count, _ := strconv.ParseUint(s.FoundRows, 10, 64)
	return count
}

func (s *state) parseRowCount() int64 {
	if count, err := strconv.ParseInt(s.RowCount, 10, 64); err == nil {
		return count
	}
	return unknownRowCount
}

// getRowCount returns ROW_COUNT() as the client must see it.
func (s *Session) getRowCount() int64 {
	if s.state.IsDisturbed {
		return s.state.parseRowCount()
	}
	return s.rowCount
}

// addDiagnosticsReads begins the script of a capture. Its next query must have expressions, whose values finish takes.
func (s *Session) addDiagnosticsReads(p *script, found inspection) (expressions []string, finish func(row []string)) {
	state := &s.state
	if state.RowCountReaders = found.rowCountReaders; state.IsDisturbed {
		return nil, func([]string) {}
	}
	p.addQuery("GET DIAGNOSTICS @"+rowCountVariable+" = ROW_COUNT", nil)
	if state.HasConditions && !s.lacksConditions {
		p.addQuery("SHOW WARNINGS", func(result mysqlwire.Result) error {
			state.HasConditions, state.Conditions = len(result.Rows) > 0, nil
			for _, row := range result.Rows {
				var encoded []byte
				for _, value := range row {
					encoded = mysqlwire.AppendText(encoded, string(value))
				}
				state.Conditions = append(state.Conditions, encoded)
			}
			if state.CarriesConditions = len(slices.Concat(state.Conditions...)) <= maxConditionsSize; !state.CarriesConditions {
				state.Conditions = nil
			}
			return nil
		})
	}
	expressions = []string{"FOUND_ROWS()", "@" + rowCountVariable}
	if draw := fmt.Sprintf("CAST(RAND() * %d + 0.25 AS UNSIGNED)", seedModulus); state.HasSeeds {
		expressions = append(expressions, draw, draw)
	}
	return expressions, func(row []string) {
		if state.IsDisturbed, state.FoundRows, state.RowCount = true, row[0], row[1]; s.lacksRowCount {
			state.RowCount = strconv.FormatInt(s.rowCount, 10)
		}
		if state.HasSeeds {
			first, _ := strconv.ParseInt(row[2], 10, 64)
			second, _ := strconv.ParseInt(row[3], 10, 64)
			state.Seeds = computeSeeds(first, second)
		}
	}
}

// computeSeeds returns rand_seed1 and rand_seed2, which the server does not show, from the next two numbers of its generator.
func computeSeeds(first, second int64) [2]int64 {
	const increment = 33
	reduce := func(value int64) int64 { return (value%seedModulus + seedModulus) % seedModulus }
	secondSeed := reduce(second - 4*first - increment)
	return [2]int64{reduce(first-secondSeed) / 3, secondSeed}
}

// addDiagnosticsRestore undoes what a capture and a restore have overwritten, as far as a server can.
func (s *Session) addDiagnosticsRestore(p *script) {
	state := &s.state
	if state.HasSeeds {
		p.addAssignments(fmt.Sprintf("rand_seed1 = %d, rand_seed2 = %d", state.Seeds[0], state.Seeds[1]))
	}
	p.addFoundRows(state.getFoundRows())
	s.rowCount, state.IsDisturbed, s.lacksConditions = state.parseRowCount(), false, state.HasConditions
	if s.lacksRowCount = s.rowCount != 0 && s.rowCount != -1; s.rowCount != -1 {
		p.addRowCount(0)
	}
}

// addFoundRows also sets ROW_COUNT() to -1. FOUND_ROWS() includes the rows that OFFSET skips.
func (p *script) addFoundRows(count uint64) {
	const rowsPerTable, bitsPerTable = 16, 4
	if count <= 1 {
		p.addQuery(fmt.Sprintf("SELECT 0 FROM DUAL WHERE %d LIMIT 1", count), nil)
		return
	}
	var tables []string
	for index := range (bits.Len64(count-1) + bitsPerTable - 1) / bitsPerTable {
		tables = append(tables, fmt.Sprintf("d d%d", index))
	}
	const hints = "/*+ SET_VAR(sql_big_selects = ON) SET_VAR(sql_buffer_result = OFF) SET_VAR(max_execution_time = 0) */"
	p.addQuery(fmt.Sprintf("WITH d AS (VALUES ROW(0)%s) SELECT %s STRAIGHT_JOIN 0 FROM %s LIMIT 1 OFFSET %d",
		strings.Repeat(", ROW(0)", rowsPerTable-1), hints, strings.Join(tables, ", "), count-1), nil)
}

// addRowCount takes 0 or -1, and changes nothing else.
func (p *script) addRowCount(count int64) {
	if count == 0 {
		p.addCommand(mysqlwire.CommandPing, "")
	} else {
		p.addQuery("SHOW WARNINGS LIMIT 0", nil)
	}
}

func (s *Session) getMode() sqltext.Mode { return sqltext.ParseMode(s.state.Context.SQLMode) }

// isDiagnostic reports whether statement keeps the warnings of the previous one.
func isDiagnostic(statement sqltext.Statement) bool {
	return statement.HasPrefix("GET") || statement.HasPrefix("SHOW") && statement.Get(1).Is("WARNINGS", "ERRORS", "COUNT")
}

// readsConditions reports whether the request text can read the warnings of the previous one.
func (s *Session) readsConditions(text string) bool {
	for statement := range sqltext.Split(text, s.getMode(), len(text)) {
		for index, token := range statement {
			name := sqltext.Token{Text: token.GetName()}
			if name.Is("warning_count", "error_count") && statement.Get(index-1).Is("@", ".") && (statement.Get(index-2).Is("@") || statement.Get(index-3).Is("@")) {
				return true
			}
		}
		return isDiagnostic(statement)
	}
	return false
}

func (s *Session) isRowCountReader(token sqltext.Token) bool {
	return slices.Contains(s.state.RowCountReaders, strings.ToLower(token.GetName()))
}

// readsRowCount reports whether the request text can read the ROW_COUNT() of the previous one.
func (s *Session) readsRowCount(text string) bool {
	for statement := range sqltext.Split(text, s.getMode(), len(text)) {
		// A definition does not run its body.
		if len(findRowCounts(statement)) > 0 && !statement.HasPrefix("CREATE") || len(s.state.RowCountReaders) > 0 && slices.ContainsFunc(statement, s.isRowCountReader) {
			return true
		}
		if !statement.HasPrefix("GET") {
			break
		}
	}
	return false
}

func (s *Session) readsLostDiagnostics(text string) bool {
	return s.lacksRowCount && s.readsRowCount(text) || s.lacksConditions && s.readsConditions(text)
}

// supplyDiagnostics returns the packet of a COM_QUERY, adapted to what the server lacks.
func (s *Session) supplyDiagnostics(packet []byte) ([]byte, error) {
	r, text := &s.replies, string(packet[mysqlwire.HeaderSize+1:])
	var first sqltext.Statement
	statementCount := 0
	for statement := range sqltext.Split(text, s.getMode(), len(text)) {
		if statementCount++; statementCount > 1 {
			break
		}
		first = slices.Clone(statement)
	}
	if s.lacksConditions && statementCount == 1 && len(first) == 2 && first.HasPrefix("SHOW", "WARNINGS") && s.state.CarriesConditions {
		r.addedRows = s.state.Conditions
		return packet, nil
	}
	if s.lacksRowCount && s.rowCount > 0 && first.Get(0).Is("SELECT", "SET", "DO", "INSERT", "UPDATE", "DELETE", "REPLACE", "WITH") {
		for _, index := range slices.Backward(findRowCounts(first)) {
			start, end := first[index].Offset, first[index+2].Offset+1
			replacement := fmt.Sprintf("CAST(%d/*%d*/AS SIGNED)", s.rowCount, index)
			r.renamings = append(r.renamings, [2]string{replacement, text[start:end]})
			text = text[:start] + replacement + text[end:]
		}
	}
	switch {
	case s.readsLostDiagnostics(text), len(r.renamings) > 0 && len(text)+1 >= mysqlwire.MaxPacketSize:
		return nil, errDiagnosticsLost
	case len(r.renamings) > 0:
		return mysqlwire.AppendCommand(nil, mysqlwire.CommandQuery, text), nil
	}
	return packet, nil
}

// renameColumn returns the definition of a column whose name has the text of the client's request, and not that of supplyDiagnostics.
func renameColumn(definition []byte, renamings [][2]string) []byte {
	d := mysqlwire.Decoder{Rest: definition}
	for range 4 { // The catalog, the schema, and the two names of the table
		d.ReadText()
	}
	head := bytes.Clone(definition[:len(definition)-len(d.Rest)])
	name := string(d.ReadText())
	for _, renaming := range renamings {
		name = strings.ReplaceAll(name, renaming[0], renaming[1])
	}
	return append(mysqlwire.AppendText(head, name), d.Rest...)
}

// predictDiagnostics notes whether the request text leaves the previous diagnostics in place.
func (s *Session) predictDiagnostics(text []byte) {
	const maxSize = 1024
	if len(text) > maxSize || !s.state.HasConditions && (s.rowCount <= 0 && !s.lacksRowCount || !sqltext.ContainsFold(text, "diagnostics")) {
		return
	}
	r := &s.replies
	r.keepsConditions, r.keepsRowCount = true, true
	for statement := range sqltext.Split(string(text), s.getMode(), 2) {
		r.keepsConditions, r.keepsRowCount = r.keepsConditions && isDiagnostic(statement), r.keepsRowCount && statement.HasPrefix("GET")
	}
}

// updateDiagnostics follows the reply to a request of the client. rowCount is -1 unless that has ended in an OK packet.
func (s *Session) updateDiagnostics(rowCount int64, hasConditions bool) {
	r := &s.replies
	if !r.keepsRowCount || rowCount < 0 {
		s.rowCount, s.lacksRowCount = rowCount, false
	}
	switch isStatement := r.command == mysqlwire.CommandQuery || r.command == mysqlwire.CommandExecute; {
	case isStatement && !r.keepsConditions, r.command == mysqlwire.CommandPrepare, r.command == mysqlwire.CommandResetConnection:
		s.state.HasConditions, s.state.Conditions, s.lacksConditions = hasConditions, nil, false
	case hasConditions:
		s.state.HasConditions = true
	}
}
