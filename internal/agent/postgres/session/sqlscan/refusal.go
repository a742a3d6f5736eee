package sqlscan

import "bytes"

// StatementClass is what a failure of a statement means to its client.
type StatementClass int

// The classes.
const (
	// ClassOther may be expected never to fail, or releases locks.
	ClassOther StatementClass = iota
	// ClassBegin only opens a transaction.
	ClassBegin
	// ClassData reads or changes rows, and can fail for a serialization conflict anyway.
	ClassData
)

// ClassifyStatement returns ClassOther unless text is a single statement.
func ClassifyStatement(text []byte) (class StatementClass) {
	tokens := lexer{rest: text}
	switch first := tokens.readToken(); {
	case first.isKeyword("begin", "start"):
		class = ClassBegin
	case first.isKeyword("select", "insert", "update", "delete", "merge", "with", "values", "table", "call"):
		class = ClassData
	}
	// These also match within a constant, which only keeps a request waiting.
	text = bytes.ToLower(bytes.TrimRight(text, "; \t\r\n"))
	if bytes.ContainsRune(text, ';') || bytes.Contains(text, []byte("unlock")) || bytes.Contains(text, []byte("set_config")) {
		return ClassOther
	}
	return class
}
