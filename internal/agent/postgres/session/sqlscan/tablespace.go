package sqlscan

// CreatesLinkedTablespace reports whether text is a CREATE TABLESPACE with a location. The server runs that only as the single
// statement of a request, so no function or transaction block can hide it.
func CreatesLinkedTablespace(text []byte) bool {
	tokens := lexer{rest: text}
	current := tokens.readFirstToken()
	if !current.isKeyword("create") || !tokens.readToken().isKeyword("tablespace") {
		return false
	}
	for current.kind != tokenEnd && current.kind != tokenString {
		current = tokens.readToken()
	}
	return string(current.text) != "''"
}

// HasCommandWords reports whether prefix, the start of a longer text, has the two tokens on which CreatesLinkedTablespace decides.
func HasCommandWords(prefix []byte) bool {
	tokens := lexer{rest: prefix}
	if first := tokens.readFirstToken(); first.isKeyword("create") {
		tokens.readToken()
	}
	// A comment may begin at the last byte.
	return len(tokens.rest) > 1
}

func (l *lexer) readFirstToken() token {
	current := l.readToken()
	for current.isSymbol(';') {
		current = l.readToken()
	}
	return current
}
