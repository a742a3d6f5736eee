package sqlscan

// CreatesLinkedTablespace reports whether text is a CREATE TABLESPACE with a location. The server runs that only as the single
// statement of a request, so no function or transaction block can hide it.
func CreatesLinkedTablespace(text []byte) bool {
	tokens := lexer{rest: text}
	current := tokens.readToken()
	for current.isSymbol(';') {
		current = tokens.readToken()
	}
	if !current.isKeyword("create") || !tokens.readToken().isKeyword("tablespace") {
		return false
	}
	for current.kind != tokenEnd && current.kind != tokenString {
		current = tokens.readToken()
	}
	return string(current.text) != "''"
}
