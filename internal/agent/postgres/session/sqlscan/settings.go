package sqlscan

import (
	"bytes"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// scanSet handles the text after SET or RESET.
func (s *Scanner) scanSet(ahead lexer) {
	first := ahead.readToken()
	hasScope := first.isKeyword("local", "session") && !ahead.peekToken().isSymbol('.')
	isLocal := hasScope && first.isKeyword("local")
	if hasScope {
		first = ahead.readToken()
	}
	name := first.appendName(nil)
	for ahead.skipSymbols(".") {
		name = ahead.readToken().appendName(append(name, '.'))
	}
	if isLocal {
		if bytes.IndexByte(name, computedByte) >= 0 && bytes.IndexByte(name, '.') < 0 {
			s.summary.AssignsStringSyntax = true
		}
		s.summary.addParserSetting(name)
		s.summary.addMentionedSetting(name)
		return
	}
	switch string(name) {
	case "transaction", "constraints":
	case "all", "authorization", "catalog", "characteristics", "names", "schema", "session", "time", "xml":
		s.summary.addParserSetting(name)
		s.summary.Change = ChangeAny
	default:
		s.summary.AddSetting(name)
		s.scanThreshold(name, ahead)
	}
}

// IsThreshold reports whether name is a floating-point setting that changes query results. The server shows only six digits of it.
func IsThreshold(name string) bool {
	return strings.HasPrefix(name, "pg_trgm.") && strings.HasSuffix(name, "_threshold")
}

// IsBuiltinReal reports whether name is a floating-point setting of the server itself that a session can assign.
func IsBuiltinReal(name string) bool {
	suffix := name[strings.LastIndexByte(name, '_')+1:]
	return slices.Contains([]string{"cost", "fraction", "multiplier", "factor", "rate", "bias", "seed"}, suffix) && suffix != name && !strings.Contains(name, ".")
}

// numberPattern matches a number, with or without quotes, that ends a statement or an argument.
var numberPattern = regexp.MustCompile(`^'?([\d.eE+-]{1,64})'?\s*(/\*[^*]*\*/\s*|--.*\s*)*([;,\x00]|$)`)

// scanThreshold handles the text after the name in an assignment, which starts with =, TO or a comma.
func (s *Scanner) scanThreshold(name []byte, ahead lexer) {
	if !IsThreshold(string(name)) && !IsBuiltinReal(string(name)) {
		return
	}
	if separator := ahead.readToken(); separator.kind == tokenEnd || separator.isSymbol(';') || ahead.peekToken().isKeyword("default") {
		return // It resets the setting.
	}
	ahead.skipSpace()
	literal := ""
	if match := numberPattern.FindSubmatch(ahead.rest); match != nil {
		literal = string(match[1])
	}
	s.summary.setThreshold(string(name), literal)
}

// limitPattern matches an argument list with one number that survives its conversion to a float4 and back.
var limitPattern = regexp.MustCompile(`^\s*\(\s*(0?\.\d{1,6})\s*\)`)

// scanSetLimit handles the text after the name of pg_trgm's set_limit.
func (s *Scanner) scanSetLimit(ahead lexer) {
	literal := ""
	if match := limitPattern.FindSubmatch(ahead.rest); match != nil {
		literal = string(match[1])
	}
	s.summary.setThreshold("pg_trgm.similarity_threshold", literal)
}

func (s *Summary) setThreshold(name, literal string) {
	if earlier, isAssigned := s.Thresholds[name]; isAssigned && earlier != literal {
		literal = ""
	} else if s.Thresholds == nil {
		s.Thresholds = map[string]string{}
	}
	s.Thresholds[name] = literal
}

// readFirstArgument consumes the start of an argument list. argument is zero unless the first argument is
// one token, with at most a cast to text.
func (l *lexer) readFirstArgument() (argument token, isCall bool) {
	if !l.skipSymbols("(") {
		return token{}, false
	}
	ahead := *l
	argument = ahead.readToken()
	if ahead.skipSymbols("::") && !ahead.readToken().isKeyword("text", "varchar") {
		return token{}, true
	}
	if next := ahead.readToken(); !next.isSymbol(',') && !next.isSymbol(')') {
		return token{}, true
	}
	return argument, true
}

// skipArguments consumes the rest of an argument list, and reports whether its last argument is the
// constant true.
func (s *Scanner) skipArguments(ahead *lexer) (endsWithTrue bool) {
	var beforeLast, last token
	startSize := len(ahead.rest)
	for depth := 1; depth > 0 && len(ahead.rest) > 0; {
		current := ahead.readToken()
		if current.isSymbol('(') {
			depth++
		} else if current.isSymbol(')') {
			depth--
		}
		endsWithTrue = beforeLast.isSymbol(',') && last.isKeyword("true")
		beforeLast, last = last, current
	}
	s.lookaheadSize += startSize - len(ahead.rest)
	return endsWithTrue
}

func (s *Scanner) scanSetConfig(ahead lexer, hasVariables bool) {
	argument, isCall := ahead.readFirstArgument()
	if !isCall {
		return
	}
	name, isConstant := ahead.decodeString(argument)
	afterName := ahead
	afterName.readToken()
	isLocal := s.skipArguments(&ahead)
	switch {
	case isLocal && (!isConstant || bytes.IndexByte(name, computedByte) >= 0):
		s.summary.AssignsStringSyntax = true
	case isLocal:
		s.summary.addParserSetting(name)
		s.summary.addMentionedSetting(name)
	case isConstant:
		s.summary.AddSetting(name)
		s.scanThreshold(name, afterName)
	case argument.isKeyword("name") && !hasVariables && ahead.isAtSettingsSource():
		s.summary.Change = ChangeAny // The server lists each such name, and seed is not among them.
	case argument.kind == tokenParameter && !s.isPreparing && len(s.summary.DefinedNames) == 0:
		number, _ := strconv.Atoi(string(argument.text[1:]))
		s.summary.NameParameters = append(s.summary.NameParameters, number-1)
	default:
		s.summary.HiddenState = UnknownSettings
	}
}

// isAtSettingsSource reports whether a FROM clause follows that has only pg_settings.
func (l lexer) isAtSettingsSource() bool {
	if !l.readToken().isKeyword("from") {
		return false
	}
	source := l.readToken()
	if source.isKeyword("pg_catalog") && l.skipSymbols(".") {
		source = l.readToken()
	}
	next := l.readToken()
	return source.isKeyword("pg_settings") && (next.isKeyword("where") || next.isSymbol(';') || next.kind == tokenEnd)
}

func (s *Scanner) scanCurrentSetting(ahead lexer) {
	argument, _ := ahead.readFirstArgument()
	name, _ := ahead.decodeString(argument)
	s.summary.addMentionedSetting(name)
}
