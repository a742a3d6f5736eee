package statement

import (
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/agent/mysql/session/sqltext"
)

var otherEngines = []string{"myisam", "memory", "heap", "merge", "mrg_myisam", "csv", "archive", "blackhole", "federated"}

// FindOtherEngine returns the token with which CREATE TABLE or ALTER TABLE selects a storage engine other than InnoDB.
func FindOtherEngine(tokens sqltext.Statement) (engine sqltext.Token, isFound bool) {
	if !tokens.HasPrefix("CREATE", "TABLE") && !tokens.HasPrefix("ALTER", "TABLE") {
		return engine, false
	}
	for index, depth := range scanDepths(tokens) {
		if tokens[index].Is("SELECT") {
			break
		}
		// CHANGE engine memory ... renames a column.
		if depth > 0 || !tokens[index].Is("ENGINE") || tokens.Get(index-1).Is("CHANGE", "COLUMN") {
			continue
		}
		if engine = tokens.Get(index + 1); engine.Is("=") {
			engine = tokens.Get(index + 2)
		}
		if slices.Contains(otherEngines, strings.ToLower(getValue(engine))) {
			return engine, true
		}
	}
	return engine, false
}

// CallsWeek reports whether the statement may call WEEK(), which takes default_week_format when it is parsed. A stored program or a
// prepared statement is parsed before it runs.
func CallsWeek(tokens sqltext.Statement) bool {
	for index, token := range tokens {
		if token.Is("WEEK") && tokens.Get(index+1).Is("(") {
			return true
		}
	}
	return false
}

// GetAlteredTable returns false unless the statement is ALTER TABLE.
func GetAlteredTable(tokens sqltext.Statement, defaultSchema string) (table Name, isAlter bool) {
	table, _ = readName(tokens, 2, defaultSchema)
	return table, tokens.HasPrefix("ALTER", "TABLE")
}

// FindCounterReset returns the table whose AUTO_INCREMENT counter the statement may lower.
func FindCounterReset(tokens sqltext.Statement, defaultSchema string) (table Name, isFound bool) {
	switch {
	case tokens.HasPrefix("TRUNCATE"):
		table, _ = readName(skipKeyword(tokens[1:], "TABLE"), 0, defaultSchema)
	case tokens.HasPrefix("CREATE", "TABLE", "IF", "NOT", "EXISTS"): // The server logs it even if the table exists.
	case tokens.HasPrefix("CREATE", "TABLE"),
		tokens.HasPrefix("ALTER", "TABLE") && slices.ContainsFunc(tokens, func(token sqltext.Token) bool { return token.Is("AUTO_INCREMENT", "SERIAL") }):
		table, _ = readName(tokens, 2, defaultSchema)
	case tokens.HasPrefix("DROP", "TABLE", "IF", "EXISTS"):
		table, _ = readName(tokens, 4, defaultSchema)
	case tokens.HasPrefix("DROP", "TABLE"):
		table, _ = readName(tokens, 2, defaultSchema)
	}
	return table, table != Name{}
}

// Renaming is the change of one table's name.
type Renaming struct{ Old, New Name }

// ListRenamings returns those of RENAME TABLE or ALTER TABLE, in the order in which they apply.
func ListRenamings(tokens sqltext.Statement, defaultSchema string) (renamings []Renaming) {
	if numbering, _ := FindNumbering(tokens, defaultSchema); numbering.NewTable != numbering.Table {
		return []Renaming{{numbering.Table, numbering.NewTable}}
	}
	if !tokens.HasPrefix("RENAME") || !tokens.Get(1).Is("TABLE", "TABLES") {
		return nil
	}
	for _, clause := range splitList(tokens[2:]) {
		oldName, index := readName(clause, 0, defaultSchema)
		newName, _ := readName(clause, index+1, defaultSchema)
		renamings = append(renamings, Renaming{oldName, newName})
	}
	return renamings
}

// Numbering describes an ALTER TABLE that defines an AUTO_INCREMENT column. The server gives each row without a value the next
// number of the table's counter. A copy of the table does so in the order of the old clustered index.
type Numbering struct {
	// NewTable differs from Table if the statement also renames it.
	Table, NewTable Name
	// OldColumn is "" if Column is added.
	OldColumn, Column string
	// CounterColumns are the other columns that the statement redefines, unless it sets the counter itself. If one of them was the
	// AUTO_INCREMENT column, the numbers continue from its counter. Otherwise they begin at 1, even if that column is dropped.
	CounterColumns []string
	// AddsKey is set if the statement has a keyword that can define an index, and IsUnique if it makes Column alone a unique key.
	AddsKey, IsUnique bool
	// clauseOffset is that of the first clause.
	clauseOffset int
	// algorithm is the value of the last ALGORITHM clause, if there is one.
	algorithm sqltext.Token
}

// IsOrdered is false if the server may rebuild the table in place. Several threads then draw the numbers, in no repeatable order.
func (n Numbering) IsOrdered() bool {
	return n.OldColumn != "" || strings.EqualFold(getValue(n.algorithm), "COPY")
}

// RequireOrder returns the edits after which IsOrdered is true. They follow that of SetCounter. The server refuses ALGORITHM = INSTANT.
func (n Numbering) RequireOrder() []Edit {
	switch {
	case n.IsOrdered(), strings.EqualFold(getValue(n.algorithm), "INSTANT"):
		return nil
	case n.algorithm.Text == "":
		return []Edit{{Offset: n.clauseOffset, Text: " ALGORITHM = COPY, "}}
	}
	return []Edit{{Offset: n.algorithm.Offset, Size: len(n.algorithm.Text), Text: " COPY "}}
}

// SetCounter returns the edit with which the statement numbers the rows from counter.
func (n Numbering) SetCounter(counter string) Edit {
	return Edit{Offset: n.clauseOffset, Text: " AUTO_INCREMENT = " + counter + ", "}
}

// AddComment returns the edit that inserts comment before the first clause.
func (n Numbering) AddComment(comment string) Edit {
	return Edit{Offset: n.clauseOffset, Text: comment}
}

// FindNumbering returns false for any other statement.
func FindNumbering(tokens sqltext.Statement, defaultSchema string) (numbering Numbering, isFound bool) {
	table, firstIndex := readName(tokens, 2, defaultSchema)
	if !tokens.HasPrefix("ALTER", "TABLE") || firstIndex >= len(tokens) {
		return numbering, false
	}
	numbering = Numbering{Table: table, NewTable: table, clauseOffset: tokens[firstIndex].Offset}
	hasCounter := false
	var uniqueColumns []string
	for _, clause := range splitList(tokens[firstIndex:]) {
		for index, token := range clause {
			hasCounter = hasCounter || token.Is("AUTO_INCREMENT") && isOptionValue(clause.Get(index+1))
			numbering.AddsKey = numbering.AddsKey || token.Is("KEY", "INDEX", "UNIQUE", "SERIAL")
		}
		start := slices.IndexFunc(clause, func(token sqltext.Token) bool { return token.Is("(") })
		if clause.HasPrefix("ADD") && start > 0 && clause.Get(start+2).Is(")") && (clause.Get(1).Is("PRIMARY", "UNIQUE") || clause.Get(1).Is("CONSTRAINT") && clause.Get(3).Is("PRIMARY", "UNIQUE")) {
			uniqueColumns = append(uniqueColumns, strings.ToLower(clause[start+1].GetName()))
		}
		switch {
		case clause.Get(0).Is("ALGORITHM"):
			numbering.algorithm = skipKeyword(clause[1:], "=").Get(0)
		case clause.Get(0).Is("RENAME") && !clause.Get(1).Is("COLUMN", "INDEX", "KEY"):
			numbering.NewTable, _ = readName(skipKeyword(clause[1:], "TO", "AS", "="), 0, defaultSchema)
		case clause.Get(0).Is("ADD", "MODIFY", "CHANGE") && numbering.readColumns(clause):
			isFound = true
		case clause.Get(0).Is("MODIFY", "CHANGE"):
			numbering.CounterColumns = append(numbering.CounterColumns, strings.ToLower(skipKeyword(clause[1:], "COLUMN").Get(0).GetName()))
		}
	}
	if hasCounter {
		numbering.CounterColumns = nil
	}
	numbering.IsUnique = numbering.IsUnique || slices.Contains(uniqueColumns, strings.ToLower(numbering.Column))
	return numbering, isFound
}

// readColumns reports whether clause defines an AUTO_INCREMENT column.
func (n *Numbering) readColumns(clause sqltext.Statement) bool {
	definitions, oldColumn := skipKeyword(clause[1:], "COLUMN"), ""
	if !clause[0].Is("ADD") {
		oldColumn = definitions.Get(0).GetName()
	}
	if clause[0].Is("CHANGE") && len(definitions) > 0 {
		definitions = definitions[1:]
	}
	for _, definition := range splitList(skipKeyword(definitions, "(")) {
		for index, depth := range scanDepths(definition) {
			isAttribute := definition[index].Is("AUTO_INCREMENT") && !isOptionValue(definition.Get(index+1)) && !definition.Get(index-1).Is("AFTER")
			isSerial := definition[index].Is("SERIAL") && (index == 1 && !definition[0].Is("INDEX", "KEY", "UNIQUE", "CONSTRAINT") || definition.Get(index+1).Is("DEFAULT"))
			if depth == 0 && index > 0 && (isAttribute || isSerial) {
				n.OldColumn, n.Column = oldColumn, definition[0].GetName()
				n.IsUnique = isSerial || slices.ContainsFunc(definition, func(token sqltext.Token) bool { return token.Is("KEY", "UNIQUE") })
				return true
			}
		}
	}
	return false
}

func isOptionValue(token sqltext.Token) bool {
	return token.Is("=") || token.Kind == sqltext.Word && strings.Trim(token.Text, "0123456789") == ""
}

func skipKeyword(tokens sqltext.Statement, keywords ...string) sqltext.Statement {
	if tokens.Get(0).Is(keywords...) {
		return tokens[1:]
	}
	return tokens
}

// splitList splits at the commas outside parentheses.
func splitList(tokens sqltext.Statement) (items []sqltext.Statement) {
	start := 0
	for index, depth := range scanDepths(tokens) {
		if depth == 0 && tokens[index].Is(",") {
			items, start = append(items, tokens[start:index]), index+1
		}
	}
	return append(items, tokens[start:])
}
