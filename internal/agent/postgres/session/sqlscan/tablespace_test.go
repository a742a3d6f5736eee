package sqlscan

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyACreateTablespaceWithALocationCreatesALink(t *testing.T) {
	for text, expected := range map[string]bool{
		"CREATE TABLESPACE later LOCATION '/disk'":                 true,
		"; /* /* */ */ create -- \n TableSpace t location $$/d$$;": true,
		"CREATE TABLESPACE later LOCATION ''\n'/disk'":             true,
		`CREATE TABLESPACE "''" LOCATION E'/disk'`:                 true,
		"CREATE TABLESPACE in_place LOCATION ''\x00":               false,
		"CREATE TABLE tablespace (id text DEFAULT '/disk')":        false,
		"DROP TABLESPACE later":                                    false,
		"":                                                         false,
	} {
		require.Equal(t, expected, CreatesLinkedTablespace([]byte(text)), text)
	}
}
