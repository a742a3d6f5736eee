package statement

import "siteshift.example/siteshift/internal/agent/mysql/session/sqltext"

// ListDroppedTables returns those of DROP TABLE.
func ListDroppedTables(tokens sqltext.Statement, defaultSchema string) (tables []Name) {
	if !tokens.HasPrefix("DROP", "TABLE") {
		return nil
	}
	if tokens = tokens[2:]; tokens.HasPrefix("IF", "EXISTS") {
		tokens = tokens[2:]
	}
	for _, item := range splitList(tokens) {
		table, _ := readName(item, 0, defaultSchema)
		tables = append(tables, table)
	}
	return tables
}
