package sqlscan

import (
	"bytes"
	"regexp"
)

// timePattern matches a part of every date, time or interval whose value depends on a setting.
var timePattern = regexp.MustCompile(`(?i)\d\D+\d|\d{5}|\b(now|today|tomorrow|yesterday)\b`)

// zoneArgumentsPattern matches the start of a set_config call whose value, such as '+02:00', only looks like a time.
var zoneArgumentsPattern = regexp.MustCompile(`(?i)^\s*\(\s*'timezone'\s*,\s*'[^']*'\s*,`)

// MayHaveTimeConstant is false if DateStyle, IntervalStyle and TimeZone cannot change the value of a constant in text.
func MayHaveTimeConstant(text []byte) bool {
	if bytes.Contains(text, []byte(`\'`)) {
		return true // The end of that constant depends on standard_conforming_strings.
	}
	tokens := lexer{rest: text}
	if tokens.peekToken().isKeyword("set") {
		return false
	}
	for len(tokens.rest) > 0 {
		current := tokens.readToken()
		if current.kind == tokenString && timePattern.Match(current.text) {
			return true
		}
		if current.isKeyword("set_config") {
			tokens.rest = tokens.rest[len(zoneArgumentsPattern.Find(tokens.rest)):]
		}
	}
	return false
}

// RenamePrepareStatement returns the PREPARE statement text with name, which must contain no double quote.
func RenamePrepareStatement(text, name string) string {
	tokens := lexer{rest: []byte(text)}
	tokens.readToken()
	tokens.readToken()
	return `PREPARE "` + name + `" ` + string(tokens.rest)
}

// IsFetch reports whether text, which has one statement, is a FETCH.
func IsFetch(text []byte) bool {
	tokens := lexer{rest: text}
	first := tokens.readToken()
	for first.isSymbol(';') {
		first = tokens.readToken()
	}
	return first.isKeyword("fetch")
}

// EndsPreparedTransaction reports whether text starts with COMMIT PREPARED or ROLLBACK PREPARED.
func EndsPreparedTransaction(text []byte) bool {
	tokens := lexer{rest: text}
	return tokens.readToken().isKeyword("commit", "rollback") && tokens.readToken().isKeyword("prepared")
}
