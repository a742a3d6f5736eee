package pgwire

import (
	"bytes"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
)

const (
	maxCustomSettingCount = 1024
	maxSettingNameSize    = 256
	// maxCallSize bounds the text that is searched for the end of one set_config call.
	maxCallSize = 4096
)

// setConfigName matches the start of a set_config call whose first argument is a string literal
// (group 1) or a parameter (group 2). Quotes are doubled inside another literal.
var setConfigName = regexp.MustCompile(`^\(\s*(?:[eE]?'+([^'\\]*)'+|\$(\d+))\s*(?:::\s*\w+\s*)?,`)

// The values of sqlEffects.HiddenState.
const (
	unknownSettings  = "custom settings whose names are computed or too many"
	seededRandom     = "a seeded random number generator"
	caughtSequence   = "sequence values that it reads under an exception handler"
	openBackup       = "started a backup"
	originAssignment = "a replication origin"
)

// statefulFunctions are the built-in functions whose effect on a session no catalog shows.
var statefulFunctions = [...]struct{ name, hiddenState string }{
	{"setseed", seededRandom}, {"pg_backup_start", openBackup}, {"pg_replication_origin_session_setup", originAssignment},
}

// sqlEffects collects what SQL text may have done to a session that no catalog lists. It reads string
// literals too, because a DO block and a dynamic statement are in one.
type sqlEffects struct {
	// Names are those of custom settings, such as app.tenant. A surplus name is harmless: Capture asks
	// the server for each value.
	Names map[string]bool
	// NameParameters maps a prepared statement to the indexes of its parameters that name a setting.
	NameParameters map[string][]int
	// HiddenState, unless empty, describes state that the session may have and Capture cannot read.
	HiddenState string
	// Calls holds the names of the functions that the text calls.
	Calls nameFilter
}

func (e *sqlEffects) observeQuery(text []byte) {
	if len(e.scanText(text)) > 0 {
		e.HiddenState = unknownSettings // the parameter belongs to a PREPARE statement or a function body
	}
}

func (e *sqlEffects) observeParse(statementName string, text []byte) {
	indexes := e.scanText(text)
	if len(indexes) == 0 {
		return
	}
	if len(e.NameParameters) >= maxCustomSettingCount {
		e.HiddenState = unknownSettings
		return
	}
	if e.NameParameters == nil {
		e.NameParameters = map[string][]int{}
	}
	e.NameParameters[statementName] = append(e.NameParameters[statementName], indexes...)
}

func (e *sqlEffects) observeBind(body []byte) {
	_, afterPortal, _ := bytes.Cut(body, []byte{0})
	statementName, _, _ := bytes.Cut(afterPortal, []byte{0})
	indexes := e.NameParameters[string(statementName)]
	if len(indexes) == 0 {
		return
	}
	var bind pgproto3.Bind
	if bind.Decode(body) != nil {
		e.HiddenState = unknownSettings
		return
	}
	for index, value := range bind.Parameters {
		if slices.Contains(indexes, index) {
			e.addName(value)
		}
	}
}

func (e *sqlEffects) addName(name []byte) {
	if bytes.IndexByte(name, '.') < 0 {
		if isKeyword(bytes.Trim(name, `"`), "seed") {
			e.HiddenState = seededRandom
		}
		return
	}
	key := strings.ReplaceAll(string(name), `"`, "")
	switch {
	case e.Names[key]:
	case len(e.Names) >= maxCustomSettingCount || len(key) >= maxSettingNameSize:
		e.HiddenState = unknownSettings
	case e.Names == nil:
		e.Names = map[string]bool{key: true}
	default:
		e.Names[key] = true
	}
}

// scanText records the effects of text. It returns the indexes of the parameters that set_config
// calls take their name from.
func (e *sqlEffects) scanText(text []byte) (parameterIndexes []int) {
	var hasExecute, hasHandler, readsSequence bool
	// previous is the last byte before the current word that is not white space.
	for previous := byte(';'); len(text) > 0; {
		if !isWordByte(text[0]) {
			if text[0] > ' ' {
				previous = text[0]
			}
			text = text[1:]
			continue
		}
		var word []byte
		word, text = cutWord(text)
		switch {
		case isKeyword(word, "set"):
			e.scanSet(text[:min(len(text), maxCallSize)], strings.IndexByte(`;'$/`, previous) >= 0, hasExecute)
		case isKeyword(word, "execute"):
			hasExecute = true
		case isKeyword(word, "exception"):
			hasHandler = hasHandler || previous == ';'
		case !isCall(text):
		case isKeyword(word, "set_config"):
			parameterIndexes = e.scanSetConfig(text[:min(len(text), maxCallSize)], parameterIndexes)
		default:
			e.observeCall(word)
			readsSequence = readsSequence || isKeyword(word, "currval") || isKeyword(word, "lastval")
		}
		previous = word[len(word)-1]
	}
	if readsSequence && hasHandler {
		e.HiddenState = caughtSequence
	}
	return parameterIndexes
}

// isCall reports whether the text after a name may begin with an argument list.
func isCall(text []byte) bool {
	for index, character := range text {
		if character > ' ' && character != '"' {
			return character == '(' || isCommentStart(text[index:])
		}
	}
	return false
}

func (e *sqlEffects) observeCall(name []byte) {
	e.Calls.addName(name)
	for _, function := range &statefulFunctions {
		if isKeyword(name, function.name) {
			e.HiddenState = function.hiddenState
		}
	}
}

// scanSetConfig records the name in the text that follows set_config, or appends its parameter's index.
func (e *sqlEffects) scanSetConfig(text []byte, parameterIndexes []int) []int {
	call := skipSpace(bytes.TrimPrefix(text, []byte(`"`)))
	switch match := setConfigName.FindSubmatch(call); {
	case match != nil && match[2] == nil:
		e.addName(match[1])
	case isLocalCall(call):
	case match != nil:
		number, _ := strconv.Atoi(string(match[2]))
		return append(parameterIndexes, number-1)
	case bytes.HasPrefix(call, []byte("(")):
		e.HiddenState = unknownSettings
	}
	return parameterIndexes
}

// scanSet records the name in the text that follows the keyword SET. isStatement is false where SET
// may be a clause of UPDATE. isDynamic is true where it may be part of a string that is executed.
func (e *sqlEffects) scanSet(text []byte, isStatement, isDynamic bool) {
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
		case isStatement && isDynamic && !isLocal && strings.IndexByte(`'$%`, character) >= 0:
			// The literal ends, or format substitutes a value, inside the name.
			e.HiddenState = unknownSettings
			return
		default:
			text = skipSpace(text)
			isInName = bytes.HasPrefix(text, []byte("."))
		}
	}
	if isStatement || bytes.IndexByte(name, '.') >= 0 {
		e.addName(name)
	}
}

// isLocalCall reports whether the argument list at the start of call ends with the literal true,
// which limits the setting to the transaction.
func isLocalCall(call []byte) bool {
	depth := 0
	for rest := call; len(rest) > 0; rest = rest[getTokenSize(rest):] {
		switch rest[0] {
		case '(':
			depth++
		case ')':
			if depth--; depth == 0 {
				arguments := call[:len(call)-len(rest)]
				return isKeyword(bytes.TrimSpace(arguments[bytes.LastIndexByte(arguments, ',')+1:]), "true")
			}
		}
	}
	return false
}
