package statement

import (
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/agent/mysql/session/sqltext"
)

// findCreatedTable returns the name in CREATE TABLE, and the index after it.
func findCreatedTable(tokens sqltext.Statement, defaultSchema string) (table Name, nextIndex int) {
	if tokens.HasPrefix("CREATE", "TABLE", "IF", "NOT", "EXISTS") {
		return readName(tokens, 5, defaultSchema)
	}
	return readName(tokens, 2, defaultSchema)
}

// GetBuiltTable returns the table of CREATE TABLE, ALTER TABLE or CREATE INDEX, by its name after the statement.
func GetBuiltTable(tokens sqltext.Statement, defaultSchema string) (table Name, isFound bool) {
	switch {
	case tokens.HasPrefix("CREATE", "TABLE"):
		table, _ = findCreatedTable(tokens, defaultSchema)
	case tokens.HasPrefix("ALTER", "TABLE"):
		numbering, _ := FindNumbering(tokens, defaultSchema)
		table = numbering.NewTable
	case GetObjectKind(tokens) == "INDEX":
		table, _ = readName(tokens, 1+slices.IndexFunc(tokens, func(token sqltext.Token) bool { return token.Is("ON") }), defaultSchema)
	}
	return table, table.Object != ""
}

// ConvertToInnoDB returns the edits with which a statement that names another engine gives the table that a conversion would give.
// The other engines keep only the index of a foreign key.
func ConvertToInnoDB(tokens sqltext.Statement) (edits []Edit) {
	engine, isFound := FindOtherEngine(tokens)
	if !isFound {
		return nil
	}
	if _, start := findCreatedTable(tokens, ""); tokens.HasPrefix("CREATE") && tokens.Get(start).Is("(") {
		edits = replaceForeignKeys(splitList(readGroup(tokens[start:])))
	}
	return append(edits, Edit{Offset: engine.Offset, Size: len(engine.Text), Text: " InnoDB "})
}

// BuildTrial returns a CREATE TABLE statement as one for a temporary InnoDB table, or "" unless it lists its columns,
// has no query, and names another engine or none.
func BuildTrial(text string, tokens sqltext.Statement, defaultSchema string) string {
	table, end := findCreatedTable(tokens, defaultSchema)
	if !tokens.HasPrefix("CREATE", "TABLE") || !tokens.Get(end).Is("(") ||
		slices.ContainsFunc(tokens[end:], func(token sqltext.Token) bool { return token.Is("SELECT", "TABLE", "ROW") }) {
		return ""
	}
	edits := ConvertToInnoDB(tokens)
	if edits == nil && slices.ContainsFunc(tokens[end:], func(token sqltext.Token) bool { return token.Is("ENGINE") }) {
		return ""
	}
	head := Edit{Offset: tokens[1].Offset, Size: tokens[end].Offset - tokens[1].Offset, Text: "TEMPORARY TABLE " + Name{table.Schema, "siteshift_trial"}.String()}
	return ApplyEdits(text, append([]Edit{head}, edits...)...)
}

// readGroup returns the content of the first parentheses.
func readGroup(tokens sqltext.Statement) sqltext.Statement {
	start := slices.IndexFunc(tokens, func(token sqltext.Token) bool { return token.Is("(") })
	for index, depth := range scanDepths(tokens) {
		if depth == 0 && start >= 0 && index > start {
			return tokens[start+1 : index]
		}
	}
	return nil
}

// key is an index that an item of a table's definition creates.
type key struct {
	columns []string
	// foreignName is the name that a foreign key gives it, if any.
	isForeign   bool
	foreignName string
}

func readKey(item sqltext.Statement) (found key) {
	if !item.Get(0).Is("CONSTRAINT", "FOREIGN", "PRIMARY", "UNIQUE", "KEY", "INDEX") {
		if !item.Get(0).Is("FULLTEXT", "SPATIAL") && slices.ContainsFunc(item, func(token sqltext.Token) bool { return token.Is("KEY", "UNIQUE", "SERIAL") }) {
			found.columns = []string{QuoteName(strings.ToLower(item[0].GetName()))}
		}
		return found
	}
	for _, part := range splitList(readGroup(item)) {
		found.columns = append(found.columns, QuoteName(strings.ToLower(part.Get(0).GetName())))
	}
	switch {
	case item.Get(0).Is("CONSTRAINT") && item.Get(2).Is("FOREIGN"):
		found.isForeign, found.foreignName = true, item[1].Text
	case item.Get(0).Is("FOREIGN"), item.Get(0).Is("CONSTRAINT") && item.Get(1).Is("FOREIGN"):
		if found.isForeign = true; skipKeyword(item, "CONSTRAINT").Get(2).GetName() != "" {
			found.foreignName = skipKeyword(item, "CONSTRAINT").Get(2).Text
		}
	}
	return found
}

// replaceForeignKeys gives each foreign key's index its own item, unless another index begins with its columns.
func replaceForeignKeys(items []sqltext.Statement) (edits []Edit) {
	var keys []key
	for _, item := range items {
		keys = append(keys, readKey(item))
	}
	for index, own := range keys {
		if !own.isForeign || index == 0 || len(items[index-1]) == 0 {
			continue
		}
		previous, last := items[index-1][len(items[index-1])-1], items[index][len(items[index])-1]
		edit := Edit{Offset: previous.Offset + len(previous.Text), Text: ", KEY " + own.foreignName + " (" + strings.Join(own.columns, ", ") + ")"}
		edit.Size = last.Offset + len(last.Text) - edit.Offset
		for otherIndex, other := range keys {
			size := len(own.columns)
			if len(other.columns) >= size && slices.Equal(other.columns[:size], own.columns) && (!other.isForeign || len(other.columns) > size || otherIndex > index) {
				edit.Text = ""
			}
		}
		edits = append(edits, edit)
	}
	return edits
}
