// Package statement recognizes, in MySQL's SQL text, the statements that a standby could not repeat from the binary log alone.
// It performs no I/O, and accepts any text: the server reports syntax errors.
package statement

import (
	"iter"
	"strings"

	"siteshift.example/siteshift/internal/agent/mysql/session/sqltext"
)

// maxTokenCount exceeds the definition of a table with the maximum number of columns.
const maxTokenCount = 1 << 16

// dataKeywords begin the statements that read or change only rows.
var dataKeywords = []string{"SELECT", "INSERT", "UPDATE", "DELETE", "REPLACE", "WITH", "DO", "LOAD"}

// Name is the name of a table or a procedure.
type Name struct{ Schema, Object string }

// QuoteName returns an identifier in backquotes.
func QuoteName(name string) string { return "`" + strings.ReplaceAll(name, "`", "``") + "`" }

// String returns the name as SQL.
func (n Name) String() string { return QuoteName(n.Schema) + "." + QuoteName(n.Object) }

// ParseName is the inverse of Name.String.
func ParseName(text string) Name {
	for tokens := range sqltext.Split(text, sqltext.Mode{}, maxTokenCount) {
		name, _ := readName(tokens, 0, "")
		return name
	}
	return Name{}
}

// readName returns the name at index, and the index after it.
func readName(tokens sqltext.Statement, index int, defaultSchema string) (name Name, nextIndex int) {
	if tokens.Get(index + 1).Is(".") {
		return Name{tokens.Get(index).GetName(), tokens.Get(index + 2).GetName()}, index + 3
	}
	return Name{defaultSchema, tokens.Get(index).GetName()}, index + 1
}

// GetFirstToken returns the zero value for a text without a token.
func GetFirstToken(text string, mode sqltext.Mode) sqltext.Token {
	for token := range sqltext.Scan(text, mode) {
		return token
	}
	return sqltext.Token{}
}

// IsDataKeyword reports whether a statement that begins with token reads or changes only rows.
func IsDataKeyword(token sqltext.Token) bool { return token.Is(dataKeywords...) }

// Split yields the statements of text, except those that begin with a data keyword. A result is valid until the next one.
func Split(text string, mode sqltext.Mode) iter.Seq[sqltext.Statement] {
	return func(yield func(sqltext.Statement) bool) {
		var current sqltext.Statement
		isSkipped := false
		for token := range sqltext.Scan(text, mode) {
			switch {
			case token.Text == ";":
				if len(current) > 0 && !yield(current) {
					return
				}
				current, isSkipped = current[:0], false
			case isSkipped || len(current) == maxTokenCount:
			case len(current) == 0 && IsDataKeyword(token):
				if isSkipped = true; !strings.Contains(text[token.Offset:], ";") {
					return
				}
			default:
				current = append(current, token)
			}
		}
		if len(current) > 0 {
			yield(current)
		}
	}
}

// scanDepths yields the index of each token, and the number of parentheses that enclose it.
func scanDepths(tokens sqltext.Statement) iter.Seq2[int, int] {
	return func(yield func(index, depth int) bool) {
		depth := 0
		for index, token := range tokens {
			if token.Is(")") {
				depth--
			}
			if !yield(index, depth) {
				return
			}
			if token.Is("(") {
				depth++
			}
		}
	}
}

// getValue returns the content of a word, a quoted name or a string without escapes.
func getValue(token sqltext.Token) string {
	if token.Kind == sqltext.String {
		return strings.Trim(token.Text, `'"`)
	}
	return token.GetName()
}

// Edit replaces Size bytes at Offset by Text.
type Edit struct {
	Offset, Size int
	Text         string
}

// ApplyEdits needs edits that do not overlap, in ascending order.
func ApplyEdits(text string, edits ...Edit) string {
	var edited strings.Builder
	offset := 0
	for _, edit := range edits {
		edited.WriteString(text[offset:edit.Offset])
		edited.WriteString(edit.Text)
		offset = edit.Offset + edit.Size
	}
	return edited.String() + text[offset:]
}

// GetObjectKind returns the keyword, in upper case, for what CREATE, ALTER, DROP or RENAME applies to. It is "" for any other statement.
func GetObjectKind(tokens sqltext.Statement) string {
	if !tokens.Get(0).Is("CREATE", "ALTER", "DROP", "RENAME") {
		return ""
	}
	for index, token := range tokens {
		isDefiner := tokens.Get(index-1).Is("=", "@")
		if !isDefiner && token.Is("TEMPORARY", "TABLE", "INDEX", "VIEW", "DATABASE", "SCHEMA", "PROCEDURE", "FUNCTION", "TRIGGER", "EVENT",
			"USER", "ROLE", "RESOURCE", "SERVER", "TABLESPACE", "INSTANCE", "SPATIAL") && !tokens.Get(index+1).Is("INDEX") {
			return strings.ToUpper(token.Text)
		}
	}
	return ""
}

// DefinesProgram reports whether the text after the statement may be the body of a stored program.
func DefinesProgram(tokens sqltext.Statement) bool {
	kind := GetObjectKind(tokens)
	return tokens.Get(0).Is("CREATE") && (kind == "PROCEDURE" || kind == "FUNCTION" || kind == "TRIGGER") || !tokens.Get(0).Is("DROP") && kind == "EVENT"
}

// MayBuildTable reports whether the statement can evaluate a table's expressions or build its indexes.
func MayBuildTable(tokens sqltext.Statement) bool {
	kind := GetObjectKind(tokens)
	return tokens.Get(0).Is("OPTIMIZE", "REPAIR", "TRUNCATE") || tokens.Get(0).Is("CREATE", "ALTER") && kind == "TABLE" || kind == "INDEX"
}

// ChangesUnloggedState reports whether the statement changes a global variable, a plugin, a component, a resource group or the status of an event.
func ChangesUnloggedState(tokens sqltext.Statement) bool {
	if tokens.Get(0).Is("SET") {
		for assignment := range scanAssignments(tokens) {
			if assignment.isGlobal {
				return true
			}
		}
	}
	kind := GetObjectKind(tokens)
	return tokens.Get(0).Is("INSTALL", "UNINSTALL") || kind == "RESOURCE" || kind == "EVENT"
}

// RollsBackToSavepoint also finds that statement inside the body of a stored program.
func RollsBackToSavepoint(tokens sqltext.Statement) bool {
	for index, token := range tokens {
		if token.Is("ROLLBACK") && (tokens.Get(index+1).Is("TO") || tokens.Get(index+2).Is("TO")) {
			return true
		}
	}
	return false
}

// ListCalls returns the procedures that the statement calls, with their names in lower case.
func ListCalls(tokens sqltext.Statement, defaultSchema string) (names []Name) {
	for index, token := range tokens {
		if token.Is("CALL") {
			name, _ := readName(tokens, index+1, defaultSchema)
			names = append(names, Name{name.Schema, strings.ToLower(name.Object)})
		}
	}
	return names
}
