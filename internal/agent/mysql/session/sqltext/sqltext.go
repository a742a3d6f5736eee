// Package sqltext splits MySQL's SQL into tokens. It does not parse, and reads every character set as a superset of ASCII.
package sqltext

import (
	"iter"
	"strings"
)

// maxVersion is that of the last possible release of MySQL 8.4, in the notation of an executable comment.
const maxVersion = "80499"

// Mode has the SQL modes that decide where a quoted token ends.
type Mode struct{ NoBackslashEscapes, ANSIQuotes bool }

// ParseMode takes a value of sql_mode.
func ParseMode(sqlMode string) Mode {
	return Mode{NoBackslashEscapes: strings.Contains(sqlMode, "NO_BACKSLASH_ESCAPES"), ANSIQuotes: strings.Contains(sqlMode, "ANSI_QUOTES")}
}

// Kind classifies a Token.
type Kind int

// The kinds of token.
const (
	// Symbol is any other single byte.
	Symbol Kind = iota
	// Word is a keyword, an unquoted identifier or an integer.
	Word
	QuotedName
	String
)

// Token is a part of a text. Text includes any quotes.
type Token struct {
	Kind   Kind
	Text   string
	Offset int
}

// Is reports whether the token is one of the given keywords or symbols, in any letter case.
func (t Token) Is(candidates ...string) bool {
	for _, candidate := range candidates {
		if len(t.Text) == len(candidate) && strings.EqualFold(t.Text, candidate) {
			return true
		}
	}
	return false
}

// GetName returns the identifier of a Word or a QuotedName, and otherwise "".
func (t Token) GetName() string {
	switch t.Kind {
	case Word:
		return t.Text
	case QuotedName:
		quote := t.Text[:1]
		return strings.ReplaceAll(strings.TrimSuffix(t.Text[1:], quote), quote+quote, quote)
	}
	return ""
}

// GetString returns the value of a String that was scanned in mode, and otherwise "".
func (t Token) GetString(mode Mode) string {
	if t.Kind != String {
		return ""
	}
	quote := t.Text[:1]
	pairs := []string{quote + quote, quote}
	if !mode.NoBackslashEscapes {
		pairs = append(pairs, `\0`, "\x00", `\b`, "\b", `\n`, "\n", `\r`, "\r", `\t`, "\t", `\Z`, "\x1a", `\%`, `\%`, `\_`, `\_`, `\\`, `\`, `\`+quote, quote, `\`, "")
	}
	return strings.NewReplacer(pairs...).Replace(strings.TrimSuffix(t.Text[1:], quote))
}

// Scan yields the tokens of text. It omits comments, but not the content of an executable one.
func Scan(text string, mode Mode) iter.Seq[Token] {
	return func(yield func(Token) bool) {
		for offset, isInExecutableComment := 0, false; offset < len(text); {
			rest, size := text[offset:], 1
			switch first := rest[0]; {
			case first <= ' ':
			case first == '#', strings.HasPrefix(rest, "--") && (len(rest) == 2 || rest[2] <= ' '):
				size = measureUntil(rest, 1, "\n")
			case isInExecutableComment && strings.HasPrefix(rest, "*/"):
				size, isInExecutableComment = 2, false
			case strings.HasPrefix(rest, "/*"):
				var isExecutable bool
				size, isExecutable = measureComment(rest)
				isInExecutableComment = isInExecutableComment || isExecutable
			default:
				var kind Kind
				if kind, size = measureToken(rest, mode); !yield(Token{Kind: kind, Text: rest[:size], Offset: offset}) {
					return
				}
			}
			offset += size
		}
	}
}

// Statement has the tokens between two semicolons. The body of a stored program spans several.
type Statement []Token

// Get returns the zero Token for an index that is out of range.
func (s Statement) Get(index int) Token {
	if index < 0 || index >= len(s) {
		return Token{}
	}
	return s[index]
}

// HasPrefix reports whether the statement begins with the given keywords and symbols.
func (s Statement) HasPrefix(prefix ...string) bool {
	for index, expected := range prefix {
		if !s.Get(index).Is(expected) {
			return false
		}
	}
	return true
}

// Split yields each statement of text that has a token, cut after maxTokenCount tokens. A result is valid until the next one.
func Split(text string, mode Mode, maxTokenCount int) iter.Seq[Statement] {
	return func(yield func(Statement) bool) {
		var current Statement
		for token := range Scan(text, mode) {
			switch {
			case token.Text != ";" && len(current) < maxTokenCount:
				current = append(current, token)
			case token.Text == ";" && len(current) > 0:
				if !yield(current) {
					return
				}
				current = current[:0]
			}
		}
		if len(current) > 0 {
			yield(current)
		}
	}
}

// ContainsFold reports whether text has word in any letter case. word must begin with a lowercase letter. It is much faster than Scan.
func ContainsFold(text []byte, word string) bool {
	const caseBit = 0x20
	first, last := word[0], len(word)-1
	for index := 0; index+last < len(text); index++ {
		if text[index]|caseBit == first && text[index+last]|caseBit == word[last]|caseBit && strings.EqualFold(string(text[index:][:len(word)]), word) {
			return true
		}
	}
	return false
}

func measureUntil(text string, start int, end string) int {
	if index := strings.Index(text[start:], end); index >= 0 {
		return start + index + len(end)
	}
	return len(text)
}

// measureComment returns the size of only the opening of an executable comment.
func measureComment(text string) (size int, isExecutable bool) {
	content, isExecutable := strings.CutPrefix(text, "/*!")
	version := content[:min(len(content), len(maxVersion))]
	switch hasVersion := len(version) == len(maxVersion) && strings.Trim(version, "0123456789") == ""; {
	case !isExecutable, hasVersion && version > maxVersion:
		return measureUntil(text, 2, "*/"), false
	case hasVersion:
		return len("/*!") + len(version), true
	}
	return len("/*!"), true
}

func measureToken(text string, mode Mode) (kind Kind, size int) {
	switch first := text[0]; {
	case first == '`', first == '"' && mode.ANSIQuotes:
		return QuotedName, measureQuoted(text, false)
	case first == '\'', first == '"':
		return String, measureQuoted(text, !mode.NoBackslashEscapes)
	case !isWordByte(first):
		return Symbol, 1
	}
	for size < len(text) && isWordByte(text[size]) {
		size++
	}
	return Word, size
}

func isWordByte(b byte) bool {
	return b >= 0x80 || b == '_' || b == '$' || '0' <= b && b <= '9' || 'a' <= b|0x20 && b|0x20 <= 'z'
}

func measureQuoted(text string, hasEscapes bool) int {
	for index, quote := 1, text[0]; index < len(text); index++ {
		switch {
		case text[index] == '\\' && hasEscapes, text[index] == quote && index+1 < len(text) && text[index+1] == quote:
			index++
		case text[index] == quote:
			return index + 1
		}
	}
	return len(text)
}
