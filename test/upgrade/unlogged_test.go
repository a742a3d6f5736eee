package upgrade

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/test/labtest"
)

func TestAnUnloggedTableMakesABatchIrreversibleTowardReleasedAgents(t *testing.T) {
	c := startReleasedLab(t)
	c.moveBatches(t)
	installExecutable(t, labtest.GetExecutable(t), c.executablePath)
	c.upgradeNodes(t, func(node lab.Process) bool {
		return node.Role == lab.RoleControl || node.Role == lab.RoleAgent && node.Site == lab.Ridge
	})
	_, err := labtest.ConnectPostgres(t, c.GetURL(estate.CatalogDatabase, lab.Ridge)).Exec(t.Context(), "CREATE UNLOGGED TABLE scratch AS SELECT 1 AS id")
	require.NoError(t, err)
	labtest.WaitUntil(t, func() error {
		var reasons []string
		for _, batch := range c.readStatus(t).Batches {
			reasons = append(reasons, batch.IrreversibleReasons...)
		}
		if !strings.Contains(strings.Join(reasons, "\n"), "cannot receive the unlogged relation shop.public.scratch") {
			return fmt.Errorf("irreversible_reasons is %q, expected the unlogged table", reasons)
		}
		return nil
	})
}
