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

// customSettings collects the names of the custom settings, such as app.tenant, that a session may
// have set. No catalog lists them, so they are taken from the SQL text, string literals included
// because a DO block is one. A surplus name is harmless: Capture asks the server for each value.
type customSettings struct {
	Names map[string]bool
	// NameParameters maps a prepared statement to the indexes of its parameters that name a setting.
	NameParameters map[string][]int
	// HasUnknownNames is true if the session may have set a name that is not in Names.
	HasUnknownNames bool
}

func (c *customSettings) observeQuery(text []byte) {
	if len(c.scanText(text)) > 0 {
		c.HasUnknownNames = true // the parameter belongs to a PREPARE statement or a function body
	}
}

func (c *customSettings) observeParse(statementName string, text []byte) {
	indexes := c.scanText(text)
	if len(indexes) == 0 {
		return
	}
	if len(c.NameParameters) >= maxCustomSettingCount {
		c.HasUnknownNames = true
		return
	}
	if c.NameParameters == nil {
		c.NameParameters = map[string][]int{}
	}
	c.NameParameters[statementName] = append(c.NameParameters[statementName], indexes...)
}

func (c *customSettings) observeBind(body []byte) {
	_, afterPortal, _ := bytes.Cut(body, []byte{0})
	statementName, _, _ := bytes.Cut(afterPortal, []byte{0})
	indexes := c.NameParameters[string(statementName)]
	if len(indexes) == 0 {
		return
	}
	var bind pgproto3.Bind
	if bind.Decode(body) != nil {
		c.HasUnknownNames = true
		return
	}
	for index, value := range bind.Parameters {
		if slices.Contains(indexes, index) {
			c.addName(value)
		}
	}
}

func (c *customSettings) addName(name []byte) {
	if bytes.IndexByte(name, '.') < 0 {
		return
	}
	key := strings.ReplaceAll(string(name), `"`, "")
	switch {
	case c.Names[key]:
	case len(c.Names) >= maxCustomSettingCount || len(key) >= maxSettingNameSize:
		c.HasUnknownNames = true
	case c.Names == nil:
		c.Names = map[string]bool{key: true}
	default:
		c.Names[key] = true
	}
}

// scanText records the names after SET and in set_config calls. It returns the indexes of the
// parameters that set_config calls take their name from.
func (c *customSettings) scanText(text []byte) (parameterIndexes []int) {
	for len(text) > 0 {
		var word []byte
		if word, text = cutWord(text); len(word) == 0 {
			text = text[1:]
			continue
		}
		switch {
		case isKeyword(word, "set"):
			c.scanSet(text[:min(len(text), maxCallSize)])
		case isKeyword(word, "set_config"):
			call := skipSpace(bytes.TrimPrefix(text[:min(len(text), maxCallSize)], []byte(`"`)))
			match := setConfigName.FindSubmatch(call)
			switch {
			case match != nil && match[2] == nil:
				c.addName(match[1])
			case match != nil:
				number, _ := strconv.Atoi(string(match[2]))
				parameterIndexes = append(parameterIndexes, number-1)
			case bytes.HasPrefix(call, []byte("(")) && !isLocalCall(call):
				c.HasUnknownNames = true
			}
		}
	}
	return parameterIndexes
}

// scanSet records the name in the text that follows the keyword SET.
func (c *customSettings) scanSet(text []byte) {
	text = skipSpace(text)
	if word, rest := cutWord(text); (isKeyword(word, "session") || isKeyword(word, "local")) && !bytes.HasPrefix(rest, []byte(".")) {
		text = skipSpace(rest)
	}
	var buffer [maxSettingNameSize]byte
	name := buffer[:0]
	for len(text) > 0 && len(name) < maxSettingNameSize {
		switch character := text[0]; {
		case character == '.':
			name, text = append(name, character), skipSpace(text[1:])
		case isWordByte(character) || character == '"':
			name, text = append(name, character), text[1:]
		default:
			if text = skipSpace(text); !bytes.HasPrefix(text, []byte(".")) {
				text = nil
			}
		}
	}
	c.addName(name)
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
