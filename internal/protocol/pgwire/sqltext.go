package pgwire

import (
	"bytes"
	"regexp"
	"strings"
)

func isWordByte(character byte) bool {
	lower := character | 0x20
	return lower >= 'a' && lower <= 'z' || character >= '0' && character <= '9' || character == '_' || character >= 0x80
}

func isKeyword(word []byte, keyword string) bool {
	return len(word) == len(keyword) && strings.EqualFold(string(word), keyword)
}

// cutWord splits text after its leading letters, digits and underscores.
func cutWord(text []byte) (word, rest []byte) {
	size := 0
	for size < len(text) && isWordByte(text[size]) {
		size++
	}
	return text[:size], text[size:]
}

// skipSpace removes leading white space and comments.
func skipSpace(text []byte) []byte {
	for {
		for len(text) > 0 && text[0] <= ' ' {
			text = text[1:]
		}
		if !isCommentStart(text) {
			return text
		}
		text = text[getTokenSize(text):]
	}
}

func isCommentStart(text []byte) bool {
	return len(text) >= 2 && (string(text[:2]) == "--" || string(text[:2]) == "/*")
}

// getTokenSize returns the size of the comment, quoted text, identifier or single byte at the start
// of the non-empty text. It assumes standard_conforming_strings.
func getTokenSize(text []byte) int {
	switch word, rest := cutWord(text); {
	case isKeyword(word, "e") && bytes.HasPrefix(rest, []byte("'")):
		return 1 + getQuotedSize(rest, true)
	case len(word) > 0:
		for bytes.HasPrefix(rest, []byte("$")) {
			_, rest = cutWord(rest[1:])
		}
		return len(text) - len(rest)
	case text[0] == '\'' || text[0] == '"':
		return getQuotedSize(text, false)
	case text[0] == '$':
		tag, afterTag := cutWord(text[1:])
		if !bytes.HasPrefix(afterTag, []byte("$")) {
			return 1
		}
		_, afterBody, _ := bytes.Cut(afterTag[1:], text[:len(tag)+2])
		return len(text) - len(afterBody)
	case bytes.HasPrefix(text, []byte("--")):
		if end := bytes.IndexAny(text, "\r\n"); end >= 0 {
			return end
		}
		return len(text)
	case bytes.HasPrefix(text, []byte("/*")):
		return getBlockCommentSize(text)
	}
	return 1
}

func getQuotedSize(text []byte, hasBackslashEscapes bool) int {
	quote := text[0]
	for index := 1; index < len(text); index++ {
		switch {
		case text[index] == '\\' && hasBackslashEscapes, text[index] == quote && index+1 < len(text) && text[index+1] == quote:
			index++
		case text[index] == quote:
			return index + 1
		}
	}
	return len(text)
}

func getBlockCommentSize(text []byte) int {
	depth := 0
	for index := 0; index+1 < len(text); index++ {
		switch string(text[index : index+2]) {
		case "/*":
			depth++
			index++
		case "*/":
			index++
			if depth--; depth == 0 {
				return index + 1
			}
		}
	}
	return len(text)
}

// findPrepareStatement returns the only PREPARE statement for name in source. The server lists the
// whole query string that contained a PREPARE, and its other statements must not run again.
func findPrepareStatement(source []byte, name string) (statement string, isFound bool) {
	matchCount := 0
	for source = skipSpace(source); len(source) > 0; {
		end := 0
		for end < len(source) && source[end] != ';' {
			end += getTokenSize(source[end:])
		}
		keyword, rest := cutWord(source[:end])
		if rest = skipSpace(rest); isKeyword(keyword, "prepare") && len(rest) > 0 && parseIdentifier(rest[:getTokenSize(rest)]) == name {
			statement = string(source[:end])
			matchCount++
		}
		source = skipSpace(source[min(end+1, len(source)):])
	}
	return statement, matchCount == 1
}

func parseIdentifier(token []byte) string {
	if len(token) >= 2 && token[0] == '"' {
		return strings.ReplaceAll(string(token[1:len(token)-1]), `""`, `"`)
	}
	return string(appendLowerCase(nil, token))
}

// appendLowerCase folds ASCII letters only, as PostgreSQL does in an identifier.
func appendLowerCase(destination, word []byte) []byte {
	for _, character := range word {
		if character >= 'A' && character <= 'Z' {
			character |= 0x20
		}
		destination = append(destination, character)
	}
	return destination
}

// findObjectName returns the last part of the qualified name that follows a keyword such as TABLE.
func findObjectName(text []byte) (name, rest []byte) {
	for text = skipSpace(text); len(text) > 0; {
		name = text[:getTokenSize(text)]
		text = skipSpace(text[len(name):])
		if !isAnyKeyword(name, "if", "not", "exists", "only", "(", ".") && !bytes.HasPrefix(text, []byte(".")) {
			break
		}
	}
	return bytes.Trim(name, `"`), text
}

func isLiteralStart(text []byte) bool {
	switch {
	case len(text) < 2:
		return false
	case text[0] == '$':
		_, afterTag := cutWord(text[1:])
		return (text[1] < '0' || text[1] > '9') && bytes.HasPrefix(afterTag, []byte("$"))
	}
	return text[0] == '\'' || text[0]|0x20 == 'e' && text[1] == '\''
}

var (
	escapeReplacer = strings.NewReplacer(`\\`, `\`, `\'`, `'`, `''`, `'`, `\n`, "\n", `\r`, "\r", `\t`, "\t")
	// decodableEscapes matches the content of an E'...' literal that escapeReplacer decodes.
	decodableEscapes = regexp.MustCompile(`^(?:[^\\]|\\[\\'nrt])*$`)
)

// cutLiteral returns the value of the string literal at the start of text. isExact is false if the
// server may read another value.
func cutLiteral(text []byte) (value, rest []byte, isExact bool) {
	size := getTokenSize(text)
	token, rest := text[:size], text[size:]
	if token[0] == '$' {
		tag, _ := cutWord(token[1:])
		return bytes.TrimSuffix(token[len(tag)+2:], token[:len(tag)+2]), rest, true
	}
	_, content, _ := bytes.Cut(token, []byte("'"))
	content = bytes.TrimSuffix(content, []byte("'"))
	isContinued := bytes.HasPrefix(skipSpace(rest), []byte("'"))
	if token[0] == '\'' {
		return bytes.ReplaceAll(content, []byte("''"), []byte("'")), rest, !isContinued && !bytes.Contains(token, []byte(`\'`))
	}
	return []byte(escapeReplacer.Replace(string(content))), rest, !isContinued && decodableEscapes.Match(content)
}

// cutArguments splits text after the parenthesized list at its start.
func cutArguments(text []byte) (arguments, rest []byte, isComplete bool) {
	depth := 0
	for rest = text; len(rest) > 0 && text[0] == '('; rest = rest[getTokenSize(rest):] {
		switch rest[0] {
		case '(':
			depth++
		case ')':
			if depth--; depth == 0 {
				return text[1 : len(text)-len(rest)], rest[1:], true
			}
		}
	}
	return nil, nil, false
}
