package statement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/mysql/session/sqltext"
)

func TestGetInsertedTable(t *testing.T) {
	for text, expected := range map[string]string{
		"insert tags values (LAST_INSERT_ID(), ';');":                                   "`shop`.`tags`",
		"/* a */ INSERT /*+ BKA() */ LOW_PRIORITY IGNORE INTO `a b`.tags(id) SELECT 1":  "`a b`.`tags`",
		"LOAD DATA LOW_PRIORITY LOCAL INFILE 'a' REPLACE INTO TABLE other.tags (a, b)":  "`other`.`tags`",
		"INSERT INTO tags VALUES (1) ON DUPLICATE KEY UPDATE id = last_insert_id(id+1)": "",
		"INSERT INTO tags VALUES (1), (2), (3), (4); INSERT INTO orders VALUES ()":      "",
		"LOAD INDEX INTO CACHE tags":                                                    "",
		"UPDATE tags SET id = 1":                                                        "",
		"":                                                                              "",
	} {
		table, isInsert := GetInsertedTable(text, "shop", sqltext.Mode{})
		if require.Equal(t, expected != "", isInsert, text); isInsert {
			require.Equal(t, expected, table.String())
		}
	}
}
