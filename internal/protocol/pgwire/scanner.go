package pgwire

import (
	"bytes"
	"cmp"
	"regexp"
	"slices"
	"strconv"
)

const (
	// maxCallSize bounds the text that is searched for the end of one set_config call.
	maxCallSize = 4096
	// maxCodeDepth bounds the nesting of code in string literals.
	maxCodeDepth = 8
	// maxLookaheadSize bounds the bytes that one scan reads ahead in total. Unclosed comments or calls
	// would otherwise take quadratic time, on an event loop that other sessions share.
	maxLookaheadSize = 16 << 20
	// maxReusedReferenceCount bounds the buffer that a scanner keeps between requests.
	maxReusedReferenceCount = 512
)

// settingArgument matches the start of an argument list whose first argument is a string literal
// (group 1) or a parameter (group 2). Quotes are doubled inside another literal.
var settingArgument = regexp.MustCompile(`^\(\s*(?:[eE]?'+([^'\\]*)'+|\$(\d+))\s*(?:::\s*\w+\s*)?[,)]`)

// scanner summarizes SQL and PL/pgSQL text. It may report effects that the text does not have, and
// must never omit one.
type scanner struct {
	summary codeSummary
	// isUntokenized is set once the boundaries of the literals are unknown. Every word then counts as code.
	isUntokenized bool
	// mayBeInBody is set if untokenized text has begun a function body or a DO block.
	mayBeInBody bool
	// isDefining is set after CREATE or ALTER, isPreparing after PREPARE, and isCompound once a
	// semicolon may no longer end the statement.
	isDefining, isPreparing, isCompound bool
	lookaheadSize                       int
}

// scanStatements calls observe with the summary of each statement in a client's text. The summary is
// valid only during the call. isContinuation is true for every window of a long text but the first.
func (s *scanner) scanStatements(text []byte, isContinuation bool, observe func(*codeSummary)) {
	s.isUntokenized, s.mayBeInBody, s.lookaheadSize = isContinuation, isContinuation && s.mayBeInBody, 0
	for len(text) > 0 {
		s.summary = codeSummary{references: s.summary.references[:0]}
		s.isDefining, s.isPreparing, s.isCompound = false, false, false
		text = s.scanCode(text, 0, false)
		s.summary.changesState = s.summary.changesState || s.isUntokenized
		observe(&s.summary)
	}
	if cap(s.summary.references) > maxReusedReferenceCount {
		s.summary.references = nil
	}
}

// summarizeBody summarizes a function body or an expression from the catalog.
func summarizeBody(text []byte) *codeSummary {
	var s scanner
	s.scanCode(text, 1, true)
	s.summary.changesState = s.summary.changesState || s.isUntokenized
	return s.summary.clone()
}

func isAnyKeyword(word []byte, keywords ...string) bool {
	return slices.ContainsFunc(keywords, func(keyword string) bool { return isKeyword(word, keyword) })
}

// scanCode adds text to s.summary. At depth 0 it returns what follows the first statement. isBody is
// true where EXECUTE runs a computed string rather than a prepared statement.
func (s *scanner) scanCode(text []byte, depth int, isBody bool) (rest []byte) {
	if depth > maxCodeDepth {
		s.summary.hiddenState = unknownSQL
		return nil
	}
	var previous []byte
	for expectsCode := false; len(text) > 0; {
		character, size := text[0], 1
		switch {
		case s.lookaheadSize > maxLookaheadSize:
			s.summary.hiddenState = unknownSQL
			return nil
		case character <= ' ':
			text = text[1:]
			continue
		case isWordByte(character) && (s.isUntokenized || !isLiteralStart(text)):
			word, afterWord := cutWord(text)
			if size = len(word); len(afterWord) > 0 && afterWord[0] == '$' && !s.isUntokenized {
				size = getTokenSize(text)
			}
			if character > '9' {
				s.scanWord(word, previous, text[size:], depth, isBody || s.mayBeInBody)
				expectsCode = expectsCode || isKeyword(word, "language") && isKeyword(previous, "do")
			}
		case s.isUntokenized:
			s.mayBeInBody = s.mayBeInBody || (character == '$' || character == '\'') && (expectsCode || isAnyKeyword(previous, "do", "as"))
		case isCommentStart(text):
			text = text[getTokenSize(text):]
			continue
		case character == '"':
			size = getTokenSize(text)
			s.scanName(bytes.Trim(text[:size], `"`), previous, text[size:])
		case isLiteralStart(text) && (expectsCode || isAnyKeyword(previous, "do", "as")):
			size = s.scanNestedBody(text, depth)
		case isLiteralStart(text):
			// The end of this literal depends on standard_conforming_strings and on the client encoding.
			if size = getTokenSize(text); character != '$' && bytes.Contains(text[:size], []byte(`\'`)) {
				size, s.isUntokenized = 1, true
			}
		case character == ';' && depth == 0 && !s.isCompound:
			return text[1:]
		case character == ';':
			s.isDefining, expectsCode = false, false
		}
		// Neither a schema qualifier nor the prefix of an untokenized E'...' hides the token before it.
		if (isWordByte(character) || character == '"') && size < len(text) && text[size] == '.' {
			size++
		} else if !s.isUntokenized || !isKeyword(text[:size], "e") {
			previous = text[:size]
		}
		text = text[size:]
	}
	return nil
}

// scanNestedBody scans the body in the literal at the start of text, and returns the literal's size.
func (s *scanner) scanNestedBody(text []byte, depth int) (size int) {
	body, rest, isExact := cutLiteral(text)
	if s.isDefining = false; !isExact || bytes.IndexByte(body, computedByte) >= 0 {
		s.summary.hiddenState = unknownSQL
	}
	s.scanCode(body, depth+1, true)
	s.summary.changesState = true // the body may be in any language
	// The next window of a long text may continue this body.
	s.mayBeInBody = s.mayBeInBody || len(rest) == 0 && depth == 0
	return len(text) - len(rest)
}

// scanWord handles a keyword or an unquoted name.
func (s *scanner) scanWord(word, previous, rest []byte, depth int, isBody bool) {
	var buffer [maxIdentifierSize]byte
	switch string(appendLowerCase(buffer[:0], word[:min(len(word), maxIdentifierSize)])) {
	case "set":
		s.scanSet(rest[:min(len(rest), maxCallSize)], previous)
	case "execute":
		if isBody {
			s.scanExecute(rest, depth)
		}
	case "insert", "update", "delete", "merge", "copy", "truncate":
		s.summary.met |= conditionWrite
	case "create", "alter":
		s.isDefining = true
		s.summary.met |= conditionWrite | conditionDDL
	case "drop", "grant", "revoke", "comment", "security", "import", "refresh", "reindex":
		if s.isStatementStart(previous) {
			s.summary.met |= conditionDDL
		}
	case "into":
		if !isBody && !isAnyKeyword(previous, "insert", "merge") {
			s.summary.met |= conditionDDL
		}
	case "reset", "deallocate", "discard", "listen", "load":
		s.summary.changesState = s.summary.changesState || s.isStatementStart(previous)
	case "analyze", "analyse", "vacuum", "cluster":
		if s.isStatementStart(previous) {
			s.summary.references = append(s.summary.references, computedName) // it evaluates the index expressions of any table
		}
	case "cascade":
		if s.summary.met&conditionWrite != 0 && !s.isDefining {
			s.summary.references = append(s.summary.references, computedName) // TRUNCATE follows every foreign key
		}
	case "hold":
		s.summary.changesState = s.summary.changesState || isKeyword(previous, "with")
	case "temp", "temporary":
		s.summary.changesState = true
		s.isDefining = s.isDefining && !isAnyKeyword(previous, "create", "replace") // no other session can use the object
	case "prepare":
		s.isPreparing, s.summary.changesState = true, true
	case "atomic", "rule":
		s.isCompound = s.isCompound || s.isDefining
	case "others", "sqlstate", "object_not_in_prerequisite_state":
		if isBody && isAnyKeyword(previous, "when", "or") {
			s.summary.met |= conditionHandler
		}
	case "u":
		// Unicode escapes can spell any name.
		if bytes.HasPrefix(rest, []byte(`&"`)) || bytes.HasPrefix(rest, []byte(`&'`)) && isAnyKeyword(previous, "do", "as", "plpgsql") {
			s.summary.hiddenState = unknownSQL
		}
	}
	s.scanName(word, previous, rest)
}

func (s *scanner) isStatementStart(previous []byte) bool {
	return previous == nil || isAnyKeyword(previous, ";", "begin", "then", "else", "loop") || s.isUntokenized && isAnyKeyword(previous, "'", "$", "/")
}

// scanName handles what may be the name of an object.
func (s *scanner) scanName(name, previous, rest []byte) {
	if bytes.IndexByte(name, computedByte) >= 0 {
		s.scanComputedName(previous, rest)
		return
	}
	s.summary.references = append(s.summary.references, hashName(name))
	if s.isDefining {
		s.scanDefinedName(name, rest)
	}
	// The built-in functions below have an effect on the session. They count without an argument list
	// too, since argument.name is a call.
	var buffer [maxIdentifierSize]byte
	switch string(appendLowerCase(buffer[:0], name[:min(len(name), maxIdentifierSize)])) {
	case "set_config":
		s.scanSetConfig(s.findArguments(rest))
	case "current_setting":
		if match := settingArgument.FindSubmatch(s.findArguments(rest)); match != nil && bytes.IndexByte(match[1], '.') >= 0 {
			s.summary.addSettingName(match[1])
		}
	case "pg_advisory_lock", "pg_advisory_lock_shared", "pg_try_advisory_lock", "pg_try_advisory_lock_shared", "pg_settings", "pg_temp":
		s.summary.changesState = true
	case "pg_input_is_valid", "pg_input_error_info", "domain_in", "array_in", "record_in":
		s.summary.references = append(s.summary.references, userTypeName)
	case "setseed":
		s.summary.hiddenState = seededRandom
	case "pg_backup_start":
		s.summary.hiddenState = openBackup
	case "pg_replication_origin_session_setup":
		s.summary.hiddenState = originAssignment
	case "query_to_xml", "query_to_xmlschema", "query_to_xml_and_xmlschema", "table_to_xml", "table_to_xml_and_xmlschema",
		"schema_to_xml", "schema_to_xml_and_xmlschema", "database_to_xml", "database_to_xml_and_xmlschema", "ts_stat", "ts_rewrite":
		s.summary.hiddenState = unknownSQL
	}
}

// findArguments returns the text from the opening parenthesis that follows a name, or nil.
func (s *scanner) findArguments(afterName []byte) []byte {
	text := skipSpace(bytes.TrimPrefix(afterName, []byte(`"`)))
	if s.lookaheadSize += len(afterName) - len(text); bytes.HasPrefix(text, []byte("(")) {
		return text[:min(len(text), maxCallSize)]
	}
	return nil
}

// scanDefinedName records the object that follows keyword in a DDL statement, if its use can run the
// statement's code.
func (s *scanner) scanDefinedName(keyword, rest []byte) {
	switch isFirst := s.summary.objectName == ""; {
	case isFirst && isAnyKeyword(keyword, "operator", "cast", "event"):
		s.summary.definedNames, s.summary.objectName = append(s.summary.definedNames, implicitName), string(keyword)
	case isFirst && isAnyKeyword(keyword, "function", "procedure", "routine", "aggregate", "view", "table", "domain", "type", "on"),
		isAnyKeyword(keyword, "to", "of", "inherit", "inherits", "references"):
		name, afterName := findObjectName(rest)
		s.lookaheadSize += len(rest) - len(afterName)
		// In FOR VALUES FROM (1) TO (2) and SET x TO 'y', the keyword precedes a constant.
		if len(name) > 0 && name[0] >= 'A' && !isLiteralStart(name) && bytes.IndexByte(name, computedByte) < 0 {
			s.summary.definedNames = append(s.summary.definedNames, hashDefinedName(name))
			s.summary.objectName = cmp.Or(s.summary.objectName, string(name))
		}
	}
}

// scanSetConfig records the name in the argument list at the start of call.
func (s *scanner) scanSetConfig(call []byte) {
	if call == nil {
		return
	}
	s.lookaheadSize += len(call)
	isLocal := isLocalCall(call)
	s.summary.changesState = s.summary.changesState || !isLocal
	switch match := settingArgument.FindSubmatch(call); {
	case match != nil && match[2] == nil:
		s.summary.addSettingName(match[1])
	case isLocal:
	case match != nil && !s.isPreparing && len(s.summary.definedNames) == 0:
		number, _ := strconv.Atoi(string(match[2]))
		s.summary.nameParameters = append(s.summary.nameParameters, number-1)
	default:
		s.summary.hiddenState = unknownSettings
	}
}

// scanSet records the name in the text that follows the keyword SET.
func (s *scanner) scanSet(text, previous []byte) {
	text = skipSpace(text)
	word, rest := cutWord(text)
	isLocal := isKeyword(word, "local")
	if (isLocal || isKeyword(word, "session")) && !bytes.HasPrefix(rest, []byte(".")) {
		text = skipSpace(rest)
	} else {
		isLocal = false
	}
	var buffer [maxSettingNameSize]byte
	name := buffer[:0]
	for isInName := true; isInName && len(text) > 0 && len(name) < maxSettingNameSize; {
		switch character := text[0]; {
		case character == '.':
			name, text = append(name, character), skipSpace(text[1:])
		case isWordByte(character) || character == '"':
			name, text = append(name, character), text[1:]
		default:
			text = skipSpace(text)
			isInName = bytes.HasPrefix(text, []byte("."))
		}
	}
	// Elsewhere than at the start of a statement, SET is usually a clause of UPDATE.
	isTransactional := isLocal || isAnyKeyword(name, "transaction", "constraints")
	s.summary.changesState = s.summary.changesState || !isTransactional && s.isStatementStart(previous)
	isComputed := bytes.IndexByte(name, computedByte) >= 0
	if isComputed && !isLocal && s.isStatementStart(previous) || !isComputed && (bytes.IndexByte(name, '.') >= 0 || s.isStatementStart(previous)) {
		s.summary.addSettingName(name)
	}
}

// isLocalCall reports whether the argument list at the start of call ends with the literal true,
// which limits the setting to the transaction.
func isLocalCall(call []byte) bool {
	arguments, _, isComplete := cutArguments(call)
	return isComplete && isKeyword(bytes.TrimSpace(arguments[bytes.LastIndexByte(arguments, ',')+1:]), "true")
}
