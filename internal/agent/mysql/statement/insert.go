package statement

import (
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/agent/mysql/session/sqltext"
)

const (
	// KeyColumnComment marks the AUTO_INCREMENT column that the agent has added to a table.
	KeyColumnComment = "siteshift: a key for the replicas"
	// KeyColumn is the definition of that column.
	KeyColumn = "my_row_id bigint unsigned NOT NULL AUTO_INCREMENT INVISIBLE COMMENT '" + KeyColumnComment + "'"
)

// GetInsertedTable returns false unless text is one INSERT, REPLACE or LOAD statement that does not set LAST_INSERT_ID() by an argument.
func GetInsertedTable(text, defaultSchema string, mode sqltext.Mode) (table Name, isInsert bool) {
	// maxHeadSize is that of LOAD DATA with all its options, up to the end of a qualified name.
	const maxHeadSize = 12
	if !GetFirstToken(text, mode).Is("INSERT", "REPLACE", "LOAD") {
		return table, false
	}
	needsScan := strings.Contains(strings.TrimRight(text, "; \n"), ";") || sqltext.ContainsFold([]byte(text), "last_insert_id")
	head := make(sqltext.Statement, 0, maxHeadSize)
	var previous [2]sqltext.Token
	for token := range sqltext.Scan(text, mode) {
		if previous[1].Is(";") && !token.Is(";") || previous[0].Is("LAST_INSERT_ID") && previous[1].Is("(") && !token.Is(")") {
			return table, false
		}
		if previous = [2]sqltext.Token{previous[1], token}; len(head) < maxHeadSize {
			head = append(head, token)
		} else if !needsScan {
			break
		}
	}
	index := 1
	if head[0].Is("LOAD") {
		index = 1 + slices.IndexFunc(head, func(token sqltext.Token) bool { return token.Is("TABLE") })
	}
	for head.Get(index).Is("LOW_PRIORITY", "DELAYED", "HIGH_PRIORITY", "IGNORE", "INTO") {
		index++
	}
	table, _ = readName(head, index, defaultSchema)
	return table, index > 0
}
