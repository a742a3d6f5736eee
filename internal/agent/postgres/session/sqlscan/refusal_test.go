package sqlscan

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyASingleStatementWhoseFailureLeavesNoLockOrSettingIsData(t *testing.T) {
	for text, expected := range map[string]StatementClass{
		"/* shop */ Begin isolation level serializable;\n": ClassBegin, "START TRANSACTION": ClassBegin,
		"select 1;": ClassData, "WITH a AS (DELETE FROM b) SELECT": ClassData,
		"": ClassOther, "BEGIN; UPDATE a SET b = 1": ClassOther, "SELECT 1; COMMIT": ClassOther, "COMMIT PREPARED 'a'": ClassOther, "ROLLBACK": ClassOther,
		"SET ROLE a": ClassOther, "SELECT PG_ADVISORY_UNLOCK(1)": ClassOther, "SELECT set_config('app.tenant', $1, false)": ClassOther,
	} {
		require.Equal(t, expected, ClassifyStatement([]byte(text)), text)
	}
}
