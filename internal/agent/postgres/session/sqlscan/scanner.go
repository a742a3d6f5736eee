package sqlscan

import (
	"bytes"
	"cmp"
)

const (
	// maxCodeDepth bounds the nesting of code in string constants.
	maxCodeDepth = 8
	// maxLookaheadSize bounds the bytes that one scan reads ahead beyond the size of its text. Nested calls
	// would otherwise take quadratic time.
	maxLookaheadSize = 1 << 20
	// maxReusedReferenceCount bounds the buffer that a Scanner keeps between texts.
	maxReusedReferenceCount = 512
)

// Scanner summarizes SQL text. The zero value is ready.
type Scanner struct {
	// HasLegacyStrings is the opposite of standard_conforming_strings.
	HasLegacyStrings bool

	summary Summary
	// isDefining is set after CREATE or ALTER, isPreparing after PREPARE, and isCompound once a
	// semicolon may no longer end the statement.
	isDefining, isPreparing, isCompound bool
	// isView is set in the definition of a view.
	isView        bool
	lookaheadSize int
}

// cursor is a position in a statement, or in code that is nested in one at depth.
type cursor struct {
	lexer
	previous token
	depth    int
	// isBody is true where EXECUTE runs a computed string rather than a prepared statement.
	isBody bool
}

func (c *cursor) isStatementStart() bool {
	return c.previous.kind == tokenEnd || c.previous.isSymbol(';') || c.isBody && c.previous.isKeyword("begin", "atomic", "then", "else", "loop")
}

// isAtArgumentList reports whether a parenthesis follows the last name. It excludes the common forms of a column list.
func (c *cursor) isAtArgumentList() bool {
	rest := c.rest
	for len(rest) > 0 && rest[0] <= ' ' {
		rest = rest[1:]
	}
	return len(rest) > 0 && rest[0] == '(' && !c.previous.isSymbol(')') && !c.previous.isKeyword("as", "with", "recursive", "into", "table", "exists", "copy")
}

// ScanStatements calls observe with the summary of each statement in a client's text. The summary is
// valid only during the call.
func (s *Scanner) ScanStatements(text []byte, observe func(*Summary)) {
	s.lookaheadSize = -len(text)
	for len(text) > 0 {
		s.summary = Summary{References: s.summary.References[:0], Calls: s.summary.Calls[:0]}
		s.isDefining, s.isPreparing, s.isCompound, s.isView = false, false, false, false
		text = s.scanCode(text, 0, false)
		observe(&s.summary)
	}
	if cap(s.summary.References) > maxReusedReferenceCount {
		s.summary.References, s.summary.Calls = nil, nil
	}
}

// SummarizeBody summarizes a function body or an expression from the catalog.
func SummarizeBody(text []byte) *Summary {
	s := Scanner{lookaheadSize: -len(text)}
	s.scanCode(text, 1, true)
	// Each session parses a body under its own standard_conforming_strings.
	if bytes.Contains(text, []byte(`\'`)) && hasUnterminatedString(text) {
		s.HasLegacyStrings = true
		s.scanCode(text, 1, true)
	}
	return s.summary.Clone()
}

// hasUnterminatedString reports whether a string constant of text runs into a backslash, a word or the end.
func hasUnterminatedString(text []byte) bool {
	for tokens := (lexer{rest: text}); len(tokens.rest) > 0; {
		current := tokens.readToken()
		if current.isSymbol('\\') || current.kind == tokenString && (len(tokens.rest) == 0 || isLetter(tokens.rest[0])) {
			return true
		}
	}
	return false
}

// scanCode adds text to s.summary. At depth 0 it returns what follows the first statement.
func (s *Scanner) scanCode(text []byte, depth int, isBody bool) (rest []byte) {
	code := cursor{lexer: lexer{text, s.HasLegacyStrings}, depth: depth, isBody: isBody}
	for isDoBlock := false; len(code.rest) > 0; {
		if depth > maxCodeDepth || s.lookaheadSize > maxLookaheadSize {
			s.summary.HiddenState = unknownSQL
			return nil
		}
		current := code.readToken()
		switch {
		case current.isName():
			s.scanName(current, &code)
			isDoBlock = isDoBlock || current.isKeyword("do") && code.isStatementStart()
			if code.skipSymbols(".") {
				continue // A qualifier does not hide the token before it.
			}
		case current.kind == tokenString && (isDoBlock || s.isDefining && code.previous.isKeyword("as")):
			s.scanNestedBody(current, &code)
		case current.isSymbol(';') && depth == 0 && !s.isCompound:
			return code.rest
		case current.isSymbol(';'):
			s.isDefining, s.isView, isDoBlock = false, false, false
		}
		code.previous = current
	}
	return nil
}

func (s *Scanner) scanNestedBody(constant token, code *cursor) {
	body, isExact := code.decodeString(constant)
	if !isExact || bytes.IndexByte(body, computedByte) >= 0 {
		s.summary.HiddenState = unknownSQL
	}
	s.isDefining = false
	s.scanCode(body, code.depth+1, true)
	s.summary.Change = ChangeAny // The body may be in any language.
}

// scanName handles a keyword, or what may be the name of an object.
func (s *Scanner) scanName(current token, code *cursor) {
	var buffer [maxIdentifierSize]byte
	name := current.appendName(buffer[:0])
	switch {
	case current.hasUnicodeEscapes():
		s.summary.HiddenState = unknownSQL
	case code.depth > 0 && bytes.IndexByte(name, computedByte) >= 0:
		s.scanComputedName(code)
		return
	case current.kind == tokenWord:
		s.scanKeyword(name, code)
	}
	hash := HashName(name)
	s.addReference(hash)
	if s.isDefining {
		s.scanDefinedName(current, code.lexer)
	} else if code.isAtArgumentList() {
		s.summary.Calls = append(s.summary.Calls, hash)
	}
	// These count without an argument list too, since argument.name is a call.
	switch string(name) {
	case "set_config":
		s.scanSetConfig(code.lexer, code.isBody)
	case "current_setting":
		s.scanCurrentSetting(code.lexer)
	case "pg_settings":
		s.summary.Change = ChangeAny
		if code.previous.isKeyword("update", "only") || s.isView {
			s.summary.AssignsStringSyntax = true
		}
		if s.isView && !s.isDefining {
			s.summary.HiddenState = unknownSQL // No read of the catalog finds a temporary view, whose UPDATE assigns a setting.
		}
	case "pg_temp":
		s.summary.Change = ChangeAny
	case "pg_input_is_valid", "pg_input_error_info", "domain_in", "array_in", "record_in":
		s.addReference(UserTypeName)
	case "set_limit":
		s.scanSetLimit(code.lexer)
	case "setseed":
		s.summary.HiddenState = SeededRandom
	case "pg_backup_start":
		s.summary.HiddenState = openBackup
	case "pg_replication_origin_session_setup":
		s.summary.HiddenState = originAssignment
	case "query_to_xml", "query_to_xmlschema", "query_to_xml_and_xmlschema", "table_to_xml", "table_to_xml_and_xmlschema",
		"schema_to_xml", "schema_to_xml_and_xmlschema", "database_to_xml", "database_to_xml_and_xmlschema", "ts_stat", "ts_rewrite":
		s.summary.HiddenState = unknownSQL
	}
}

func (s *Scanner) addReference(name Name) { s.summary.References = append(s.summary.References, name) }

func (s *Scanner) addDDL() {
	s.summary.Met |= ConditionDDL
	s.summary.Change = ChangeAny
}

func (s *Scanner) scanKeyword(keyword []byte, code *cursor) {
	if code.isStatementStart() {
		s.scanCommand(keyword, code)
	}
	switch string(keyword) {
	case "execute":
		s.scanExecute(code)
	case "insert", "update", "delete", "merge", "copy", "truncate":
		s.summary.Met |= ConditionWrite
	case "create", "alter":
		s.isDefining = true
		s.summary.Met |= ConditionWrite
		s.addDDL()
	case "into":
		if code.previous.isKeyword("insert", "merge") {
			break
		}
		s.scanIntoClause(code.lexer, code.isBody)
		if !code.isBody {
			s.addDDL()
		}
	case "to":
		if code.previous.isKeyword("rename") {
			s.scanTableName(code.lexer, PreservesRows|inheritsAction)
		}
	case "cascade":
		if s.summary.Met&ConditionWrite != 0 && !s.isDefining {
			s.addReference(ComputedName) // TRUNCATE follows every foreign key.
		}
	case "table":
		if code.previous.isKeyword("create", "temp", "temporary") {
			s.scanTableDefinition(code.lexer)
		}
	case "view":
		s.isView = s.summary.Met&ConditionDDL != 0
	case "hold":
		if code.previous.isKeyword("with") {
			s.summary.Change = ChangeAny
		}
	case "temp", "temporary":
		s.summary.Change = ChangeAny
		s.isDefining = s.isDefining && !code.previous.isKeyword("create", "replace", "local", "global") // No other session can use the object.
	case "atomic", "rule":
		s.isCompound = s.isCompound || s.isDefining
	case "others", "sqlstate", "object_not_in_prerequisite_state":
		if code.isBody && code.previous.isKeyword("when", "or") {
			s.summary.Met |= ConditionHandler
		}
	}
}

// scanCommand handles the first keyword of a statement.
func (s *Scanner) scanCommand(keyword []byte, code *cursor) {
	switch string(keyword) {
	case "set", "reset":
		s.scanSet(code.lexer)
	case "drop", "grant", "revoke", "comment", "security", "import", "refresh", "reindex":
		s.addDDL()
	case "listen", "unlisten":
		s.summary.Change, s.summary.HasNestedListen = ChangeAny, s.summary.HasNestedListen || code.isBody || code.depth > 0
	case "deallocate", "discard", "load":
		s.summary.Change = ChangeAny
	case "prepare":
		s.isPreparing, s.summary.Change = true, ChangeAny
		if name := code.peekToken(); code.depth == 0 && !name.isKeyword("transaction") {
			s.summary.PreparedName = string(name.appendName(nil))
		}
	case "analyze", "analyse", "vacuum", "cluster":
		s.addReference(ComputedName) // It evaluates the index expressions of any table.
	}
}

// scanDefinedName records the object that follows keyword in a DDL statement, if its use can run the
// statement's code.
func (s *Scanner) scanDefinedName(keyword token, ahead lexer) {
	switch isFirst := s.summary.ObjectName == ""; {
	case isFirst && keyword.isKeyword("operator", "cast", "event"):
		s.summary.DefinedNames, s.summary.ObjectName = append(s.summary.DefinedNames, ImplicitName), string(keyword.text)
	case isFirst && keyword.isKeyword("function", "procedure", "routine", "aggregate", "view", "table", "domain", "type", "on"),
		keyword.isKeyword("to", "of", "inherit", "inherits", "references"):
		startSize := len(ahead.rest)
		name := ahead.readObjectName()
		s.lookaheadSize += startSize - len(ahead.rest)
		if text := name.appendName(nil); name.isName() && bytes.IndexByte(text, computedByte) < 0 {
			s.summary.DefinedNames = append(s.summary.DefinedNames, HashName(text))
			s.summary.ObjectName = cmp.Or(s.summary.ObjectName, string(text))
		}
	}
}

// readObjectName returns the last part of the qualified name that follows a keyword such as TABLE.
func (l *lexer) readObjectName() token {
	name := l.readToken()
	for name.isKeyword("if", "not", "exists", "only") || name.isSymbol('(') || l.skipSymbols(".") {
		name = l.readToken()
	}
	return name
}
