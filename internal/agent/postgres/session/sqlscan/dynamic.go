package sqlscan

import "regexp"

// computedByte replaces a quoted value in the template of a dynamic statement. UTF-8 never contains it.
const computedByte = 0xff

const (
	computedIdentifier = "\xff"
	computedLiteral    = " '\xff' "
)

var (
	// formatSpecifier matches a specifier of format, whose last byte is its type.
	formatSpecifier    = regexp.MustCompile(`%[-\d$*]*[sIL%]`)
	formatReplacements = map[byte]string{'I': computedIdentifier, 'L': computedLiteral, '%': "%"}
)

// scanExecute handles the text that follows EXECUTE.
func (s *Scanner) scanExecute(code *cursor) {
	next := code.peekToken()
	if next.isKeyword("on", "function", "procedure") {
		return // a clause of GRANT or CREATE TRIGGER
	}
	if code.depth == 0 {
		s.summary.ExecutedStatements = append(s.summary.ExecutedStatements, string(next.appendName(nil)))
		return
	}
	if template, isKnown := s.buildTemplate(code.lexer); isKnown && code.isBody {
		s.scanCode(template, code.depth+1, false)
	} else {
		s.summary.HiddenState = unknownSQL
	}
}

// scanComputedName handles an identifier that a dynamic statement takes from a value.
func (s *Scanner) scanComputedName(code *cursor) {
	s.addReference(ComputedName)
	if !code.peekToken().isSymbol('(') && !code.previous.isKeyword("from", "join", "update", "truncate", "into", "table", "exists", "only", "copy", "references",
		"analyze", "analyse", "lock", "index", "view", "sequence", "constraint", "schema", "role", "to", "of", "like", "listen", "notify") {
		s.addReference(ComputedColumnName)
	}
	if code.peekToken().isSymbol('(') && !code.previous.isKeyword("into", "table", "exists", "on", "only", "copy", "references") {
		s.summary.HiddenState = unknownSQL // It may name any function.
	}
}

// buildTemplate returns the statement that the next expression evaluates to, with computedByte for each
// quoted value. isKnown is false if a value can contribute unquoted text.
func (s *Scanner) buildTemplate(ahead lexer) (template []byte, isKnown bool) {
	for hasTerm := true; hasTerm; hasTerm = ahead.skipSymbols("||") {
		term, isKnown := s.readTerm(&ahead)
		if !isKnown {
			return nil, false
		}
		template = append(template, term...)
	}
	next := ahead.readToken()
	return template, next.kind == tokenEnd || next.isSymbol(';') || next.isKeyword("into", "using", "loop")
}

// readTerm consumes one operand of a concatenation.
func (s *Scanner) readTerm(ahead *lexer) (template []byte, isKnown bool) {
	name := ahead.readToken()
	if name.isKeyword("pg_catalog") && ahead.skipSymbols(".") {
		name = ahead.readToken()
	}
	if name.isKeyword("tg_table_name", "tg_table_schema", "tg_relname") {
		return []byte(computedIdentifier), true
	}
	argument, isCall := ahead.readFirstArgument()
	if !isCall {
		return ahead.decodeString(name)
	}
	s.skipArguments(ahead)
	switch {
	case name.isKeyword("quote_ident"):
		return []byte(computedIdentifier), true
	case name.isKeyword("quote_literal", "quote_nullable"):
		return []byte(computedLiteral), true
	case name.isKeyword("format"):
		pattern, isKnown := ahead.decodeString(argument)
		template = formatSpecifier.ReplaceAllFunc(pattern, func(specifier []byte) []byte {
			replacement, isQuoted := formatReplacements[specifier[len(specifier)-1]]
			isKnown = isKnown && isQuoted
			return []byte(replacement)
		})
		return template, isKnown
	}
	return nil, false
}
