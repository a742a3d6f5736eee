package pgwire

import (
	"bytes"
	"regexp"
)

// computedByte replaces a quoted value in the template of a dynamic statement. UTF-8 never contains it.
const computedByte = 0xff

const (
	computedIdentifier = "\xff"
	computedLiteral    = " '\xff' "
)

// formatSpecifier matches a specifier of format, whose last byte is its type.
var formatSpecifier = regexp.MustCompile(`%[-\d$*]*[sIL%]`)

// scanExecute handles the text that follows EXECUTE in a function body.
func (s *scanner) scanExecute(text []byte, depth int) {
	if next, _ := cutWord(skipSpace(text)); isAnyKeyword(next, "on", "function", "procedure") {
		return // a clause of GRANT or CREATE TRIGGER
	}
	s.lookaheadSize += len(text)
	if template, isKnown := buildTemplate(text); isKnown && !s.isUntokenized {
		s.scanCode(template, depth+1, false)
	} else {
		s.summary.hiddenState = unknownSQL
	}
}

// scanComputedName handles an identifier that a dynamic statement takes from a value.
func (s *scanner) scanComputedName(previous, rest []byte) {
	s.summary.references = append(s.summary.references, computedName)
	if s.findArguments(rest) != nil && !isAnyKeyword(previous, "into", "table", "exists", "on", "only", "copy", "references") {
		s.summary.hiddenState = unknownSQL // it may name any function
	}
}

// buildTemplate returns the statement that the expression at the start of text evaluates to, with
// computedByte for each quoted value. isKnown is false if a value can contribute unquoted text.
func buildTemplate(text []byte) (template []byte, isKnown bool) {
	for {
		var term []byte
		if term, text, isKnown = cutTerm(skipSpace(text)); !isKnown {
			return nil, false
		}
		template, text = append(template, term...), skipSpace(text)
		var hasNextTerm bool
		if text, hasNextTerm = bytes.CutPrefix(text, []byte("||")); !hasNextTerm {
			next, _ := cutWord(text)
			return template, len(text) == 0 || text[0] == ';' || isAnyKeyword(next, "into", "using", "loop")
		}
	}
}

// cutTerm splits text after one operand of a concatenation.
func cutTerm(text []byte) (template, rest []byte, isKnown bool) {
	if isLiteralStart(text) {
		return cutLiteral(text)
	}
	name, rest := cutWord(bytes.TrimPrefix(text, []byte("pg_catalog.")))
	if isAnyKeyword(name, "tg_table_name", "tg_table_schema", "tg_relname") {
		return []byte(computedIdentifier), rest, true
	}
	arguments, rest, isCall := cutArguments(skipSpace(rest))
	switch {
	case isCall && isKeyword(name, "quote_ident"):
		return []byte(computedIdentifier), rest, true
	case isCall && isAnyKeyword(name, "quote_literal", "quote_nullable"):
		return []byte(computedLiteral), rest, true
	case isCall && isKeyword(name, "format") && isLiteralStart(skipSpace(arguments)):
		pattern, afterPattern, isKnown := cutLiteral(skipSpace(arguments))
		afterPattern = skipSpace(afterPattern)
		template = formatSpecifier.ReplaceAllFunc(pattern, func(specifier []byte) []byte {
			replacement, isQuoted := formatReplacements[specifier[len(specifier)-1]]
			isKnown = isKnown && isQuoted
			return []byte(replacement)
		})
		return template, rest, isKnown && (len(afterPattern) == 0 || afterPattern[0] == ',')
	}
	return nil, nil, false
}

var formatReplacements = map[byte]string{'I': computedIdentifier, 'L': computedLiteral, '%': "%"}
