package e2e

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

func TestABatchHoldsNoWriteUntilEveryResourceIsReady(t *testing.T) {
	t.Parallel()
	l := startLabWithTable(t)
	client, logPath := labtest.ConnectPostgres(t, l.GetURL(database, lab.North)), l.WaitForPrimary(t, database).Log
	createLargeUnloggedTable(t, l, client, "staging")
	advance := []string{"batch", "advance", "orders", "--to", "100", "--skip-analysis", "--json"}

	t.Log("a resource that stays blocked declines the cutover, and no other is held")
	var result api.CommandResult
	l.RunCommand(t, "batch", "advance", "orders", "--to", "20", "--skip-analysis").RequireExitCode(t, exitDone)
	l.RunCommand(t, advance...).RequireExitCode(t, exitDeclined).DecodeJSON(t, &result)
	require.Contains(t, result.Reason, "unlogged_relation:shop.public.staging")
	for _, handoff := range result.Handoffs {
		require.Zero(t, handoff.HoldDuration, handoff.Resource)
	}

	t.Log("a resource that is declined once is repeated while the others wait")
	countDeclines := func() int {
		log, err := os.ReadFile(logPath)
		require.NoError(t, err)
		return strings.Count(string(log), "resource="+database+" outcome=declined")
	}
	earlierCount, results := countDeclines(), make(chan labtest.Result, 1)
	go func() { results <- l.RunCommand(t, advance...) }()
	labtest.WaitUntil(t, func() error {
		if countDeclines() == earlierCount {
			return errors.New("the handoff has not been declined yet")
		}
		return nil
	})
	executeSQL(t, client, "DROP TABLE staging")
	(<-results).RequireExitCode(t, exitDone)
	connectToPrimary(t, l, lab.Ridge)
}
