package session

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/session/sqlscan"
	"siteshift.example/siteshift/internal/agent/postgres/session/storedcode"
)

func TestARestoredTableKeepsTheCommitActionFromStoredCode(t *testing.T) {
	const definition = "CREATE TEMPORARY TABLE staging (id int) ON COMMIT DELETE ROWS"
	s := Session{usage: &storedcode.Usage{}, process: serverProcess{objects: []objectCommand{{Text: definition}}}}
	code := &storedcode.Code{CommitActions: sqlscan.SummarizeBody([]byte(definition)).CommitActions}
	require.Equal(t, sqlscan.DeletesRows, s.mergeCommitActions(code).GetAction("staging"))
}
