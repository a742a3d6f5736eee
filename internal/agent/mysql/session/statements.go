package session

import (
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/agent/mysql/session/sqltext"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

const (
	// executeHeadSize is that of the command, the statement id, the flags and the iteration count.
	executeHeadSize = 10
	// statementHeadSize is that of the command and the statement id.
	statementHeadSize = 5
	trackedListName   = "session_track_system_variables"
)

// resolutionNames are the variables that the server reads when it prepares a statement, besides those of parserContext.
var resolutionNames = []string{
	"block_encryption_mode", "default_collation_for_utf8mb4", "default_week_format", "div_precision_increment", "explicit_defaults_for_timestamp",
	"group_concat_max_len", "lc_time_names", "max_sort_length", "sql_auto_is_null", "time_zone", "windowing_use_high_precision",
}

// contextNames are all the variables that the gate records for a prepared statement.
var contextNames = slices.Concat([]string{"character_set_client", "collation_connection", "sql_mode"}, resolutionNames)

// addTrackedNames returns a value of session_track_system_variables that includes contextNames.
func addTrackedNames(tracked string) string {
	if tracked == "*" {
		return tracked
	}
	// The server sorts the list.
	names := slices.Concat(strings.FieldsFunc(tracked, func(r rune) bool { return r == ',' }), contextNames)
	slices.Sort(names)
	return strings.Join(slices.Compact(names), ",")
}

// addContextReport makes the trackers report the variables called names. It sets ROW_COUNT() to 0.
func (p *script) addContextReport(names []string) {
	var assignments []string
	for _, name := range names {
		assignments = append(assignments, "@@session."+name+" = @@session."+name)
	}
	p.addAssignments(assignments...)
}

// observeVariable takes an entry of the tracker.
func (s *Session) observeVariable(name, value string) {
	switch context := &s.state.Context; name {
	case "character_set_client":
		context.ClientCharset = value
	case "character_set_connection":
		context.Charset = value
	case "collation_connection":
		context.Collation = value
	case "sql_mode":
		context.SQLMode, context.HasSQLMode = value, true
	case "rand_seed1", "rand_seed2":
		s.state.HasSeeds = true
	default:
		if name == "time_zone" && s.connectionID != 0 {
			s.server.timeZones.Store(s.connectionID, value)
		}
		// The statements that were prepared earlier share the map.
		if current, exists := s.settings[name]; (!exists || current != value) && slices.Contains(resolutionNames, name) {
			s.hasChangedTableVariable = s.hasChangedTableVariable || exists && slices.Contains(tableVariableNames, name)
			changed := map[string]string{}
			maps.Copy(changed, s.settings)
			s.settings, changed[name] = changed, value
		}
	}
}

// mergeContext returns the variables of contextNames that are known.
func mergeContext(context parserContext, settings map[string]string) map[string]string {
	variables := map[string]string{}
	maps.Copy(variables, settings)
	if context.ClientCharset != "" {
		variables["character_set_client"] = context.ClientCharset
	}
	if context.Collation != "" {
		variables["collation_connection"] = context.Collation
	} else if context.Charset != "" {
		variables["character_set_connection"] = context.Charset
	}
	if context.HasSQLMode {
		variables["sql_mode"] = context.SQLMode
	}
	return variables
}

func (s *Session) hasStatement(isMatch func(*statement) bool) bool {
	for _, prepared := range s.state.Statements {
		if isMatch(prepared) {
			return true
		}
	}
	return false
}

func (p *statement) hasUserVariable() bool {
	if !strings.Contains(p.Text, "@") {
		return false
	}
	for tokens := range sqltext.Split(p.Text, sqltext.ParseMode(p.Context.SQLMode), len(p.Text)) {
		for index, token := range tokens {
			if token.Is("@") && !tokens.Get(index-1).Is("@") && !tokens.Get(index+1).Is("@") {
				return true
			}
		}
	}
	return false
}

// findStatementProblem returns "" if the next server can prepare each statement as this one has.
func (s *Session) findStatementProblem(variables map[string]string) string {
	tracked := strings.Split(variables[trackedListName], ",")
	isUntracked := func(name string) bool { return tracked[0] != "*" && !slices.Contains(tracked, name) }
	switch {
	case s.hasUnrecordedStatement:
		return "a prepared statement of 16 MiB or more"
	case len(s.state.Statements) == 0:
	case slices.ContainsFunc(alwaysCaptured, isUntracked), len(selectDifferent(mergeContext(s.state.Context, s.settings), variables)) > 0:
		return "prepared statements, and variables whose changes the server has not reported; leave " + trackedListName + " at its default"
	case s.state.Context.Schema == "" && s.hasStatement(func(p *statement) bool { return p.Context.Schema != "" }):
		return "prepared statements, and a default schema that has been dropped"
	}
	return ""
}

// storeOverrides sets statement.Overrides for a session with variables.
func (s *state) storeOverrides(variables map[string]string) {
	for _, prepared := range s.Statements {
		prepared.Overrides = selectDifferent(prepared.settings, variables)
	}
}

// restoreStatements prepares each statement under the schema and the variables that it was first prepared with. The session has variables
// before and afterwards.
func (s *Session) restoreStatements(server io.ReadWriter, variables map[string]string) error {
	var p script
	sessionSchema := s.state.Context.Schema
	schema, current := sessionSchema, maps.Clone(variables)
	switchContext := func(nextSchema string, next map[string]string) {
		if nextSchema != schema && nextSchema != "" {
			p.addSchema(nextSchema)
			schema, current["character_set_client"], current["collation_database"] = nextSchema, "utf8mb4", ""
		}
		different := selectDifferent(next, current)
		p.addAssignments(formatAssignments(different)...)
		if maps.Copy(current, different); different["character_set_connection"] != "" {
			current["collation_connection"] = ""
		} else if different["collation_connection"] != "" {
			current["character_set_connection"] = ""
		}
	}
	selectVariables := func(names []string) map[string]string {
		selected := map[string]string{}
		for _, name := range names {
			selected[name] = variables[name]
		}
		return selected
	}
	s.settings = selectVariables(resolutionNames)
	for _, id := range slices.Sorted(maps.Keys(s.state.Statements)) {
		prepared := s.state.Statements[id]
		if prepared.settings = s.settings; len(prepared.Overrides) > 0 {
			prepared.settings = maps.Clone(s.settings)
			maps.Copy(prepared.settings, prepared.Overrides)
		}
		switchContext(prepared.Context.Schema, mergeContext(prepared.Context, prepared.settings))
		p.addStatement(prepared)
		if rewrite := s.driver.RewriteRequest; rewrite != nil {
			_, prepared.observer = rewrite([]byte(prepared.Text), prepared.Context.Schema, sqltext.ParseMode(prepared.Context.SQLMode))
		}
	}
	switchContext(sessionSchema, selectVariables(append([]string{"collation_database"}, contextNames...)))
	if id := s.state.ResultsCollation; id != 0 {
		p.addAssignments(fmt.Sprint("character_set_results = ", id))
	}
	if err := s.runScript(server, &p); err != nil {
		return err
	}
	for _, name := range append([]string{"character_set_connection"}, contextNames...) {
		s.observeVariable(name, variables[name])
	}
	s.state.Context.Schema, s.unknownNames = sessionSchema, nil
	return nil
}

// findUnprepared returns the statement that the request with payload uses, if this server has yet to prepare it. That follows a restore
// at which it could not, for example because a column is missing. Such a statement fails only when it is used.
func (s *Session) findUnprepared(payload []byte) *statement {
	if len(payload) < statementHeadSize || payload[0] == mysqlwire.CommandCloseStatement || !isStatementCommand(payload[0]) {
		return nil
	}
	if found := s.state.Statements[binary.LittleEndian.Uint32(payload[1:])]; found != nil && found.serverID == 0 && found.failure == nil {
		return found
	}
	return nil
}

func isStatementCommand(command byte) bool {
	switch command {
	case mysqlwire.CommandExecute, mysqlwire.CommandSendLongData, mysqlwire.CommandCloseStatement, mysqlwire.CommandResetStatement, mysqlwire.CommandFetch:
		return true
	}
	return false
}

// addLatePreparation prepares a statement as a server does after a schema change: in its own schema, under the current variables.
func (s *Session) addLatePreparation(p *script, prepared *statement) {
	current := s.state.Context
	if prepared.Context.Schema == current.Schema || prepared.Context.Schema == "" || current.Schema == "" {
		p.addStatement(prepared)
		return
	}
	addSchema := func(schema string) {
		// An assignment would clear the error of the preparation.
		if identifierPattern.MatchString(schema) {
			p.addCommand(mysqlwire.CommandInitDB, schema)
			return
		}
		p.addSchema(schema)
		p.addAssignments(formatAssignment("character_set_client", current.ClientCharset))
	}
	addSchema(prepared.Context.Schema)
	p.addStatement(prepared)
	addSchema(current.Schema)
}

// beginStatementCommand gives packet the server's id of its statement. No statement has the id 0.
func (s *Session) beginStatementCommand(packet []byte) ([]byte, error) {
	payload := packet[mysqlwire.HeaderSize:]
	command, found := payload[0], new(statement)
	var clientID uint32
	if len(payload) >= statementHeadSize {
		clientID = binary.LittleEndian.Uint32(payload[1:])
		if known := s.state.Statements[clientID]; known != nil {
			found = known
		}
		binary.LittleEndian.PutUint32(payload[1:], found.serverID)
	}
	if command == mysqlwire.CommandExecute && s.readsLostDiagnostics(found.Text) {
		return nil, errDiagnosticsLost
	}
	if hasLongData := command == mysqlwire.CommandSendLongData && found.serverID != 0; hasLongData != found.hasLongData && command != mysqlwire.CommandFetch {
		if found.hasLongData = hasLongData; hasLongData {
			s.longDataCount++
		} else {
			s.longDataCount--
		}
	}
	switch command {
	case mysqlwire.CommandSendLongData:
		return packet, nil
	case mysqlwire.CommandCloseStatement:
		delete(s.state.Statements, clientID)
		return packet, nil
	case mysqlwire.CommandFetch:
		s.beginReply(command, phaseRows)
		s.replies.statement = found
		return packet, nil
	case mysqlwire.CommandExecute:
		// An execution of no statement would add a second error to the warnings.
		if found.failure != nil && !s.requests.isContinued {
			var p script
			p.addRowCount(-1)
			s.beginReply(command, phaseResult)
			s.updateDiagnostics(-1, true)
			requests := s.beginScript(&p)
			s.replies.replacement, found.failure = found.failure, nil
			_, err := found.completeTypes(packet)
			return requests, err
		}
		var err error
		if packet, err = found.completeTypes(packet); err != nil {
			return nil, err
		}
	}
	s.beginReply(command, phaseResult)
	s.replies.statement, s.replies.observer, found.hasCursor = found, found.observer, false
	if command == mysqlwire.CommandExecute && s.status&mysqlwire.StatusAutocommit == 0 {
		s.predictSavepoint([]byte(found.Text))
	}
	return packet, nil
}

// completeTypes remembers the parameter types of a COM_STMT_EXECUTE, or adds those that only an earlier server was sent.
func (p *statement) completeTypes(packet []byte) ([]byte, error) {
	payload := packet[mysqlwire.HeaderSize:]
	flagIndex := executeHeadSize + (p.ParameterCount+7)/8
	switch typesEnd := flagIndex + 1 + 2*p.ParameterCount; {
	case p.ParameterCount == 0 || len(payload) <= flagIndex:
	case payload[flagIndex] != 0 && len(payload) >= typesEnd:
		p.Types, p.hasTypes = append(p.Types[:0], payload[flagIndex+1:typesEnd]...), true
	case payload[flagIndex] != 0 || p.hasTypes || len(p.Types) == 0:
	case len(payload)+len(p.Types) >= mysqlwire.MaxPacketSize:
		return nil, errTypesLost
	default:
		p.hasTypes = true
		return mysqlwire.AppendMessage(nil, 0, slices.Concat(payload[:flagIndex], []byte{1}, p.Types, payload[flagIndex+1:])), nil
	}
	return packet, nil
}

// addStatement gives the statement in payload the id that it keeps on every server.
func (s *Session) addStatement(payload []byte, usesLegacyEOF bool) error {
	r := &s.replies
	prepared, err := mysqlwire.DecodePrepared(payload)
	if err != nil {
		return err
	}
	r.statement.serverID, r.statement.ParameterCount, r.statement.hasTypes = prepared.ID, prepared.ParameterCount, false
	if state := &s.state; !r.isHidden {
		for state.LastStatementID++; state.LastStatementID == 0 || state.Statements[state.LastStatementID] != nil; {
			state.LastStatementID++
		}
		state.Statements[state.LastStatementID], r.keepsRowCount = r.statement, true
		binary.LittleEndian.PutUint32(payload[1:], state.LastStatementID)
		s.updateDiagnostics(0, prepared.WarningCount > 0)
	}
	r.phase, r.remainingCount = phaseDefinitions, prepared.ParameterCount+prepared.ColumnCount
	if usesLegacyEOF {
		r.remainingCount += min(prepared.ParameterCount, 1) + min(prepared.ColumnCount, 1)
	}
	if r.remainingCount == 0 {
		r.phase = phaseNone
	}
	return nil
}
