package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

func TestAReplicaThatDoesNotStartIsCopiedOnlyIfItsDataIsDamaged(t *testing.T) {
	t.Parallel()
	l := startLabWithTable(t)
	servers := listServers(t, l, lab.North)
	standby := servers[slices.IndexFunc(servers, func(server lab.Process) bool { return !server.Primary })]
	countCopies := func() int {
		log, err := os.ReadFile(standby.Log)
		require.NoError(t, err)
		return strings.Count(string(log), "the server does not start")
	}
	rulesPath := filepath.Join(standby.DataDirectory, "pg_hba.conf")
	rules, err := os.ReadFile(rulesPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(rulesPath, append(slices.Clone(rules), "host all all 10.0.0.0/8 scram-sha256\n"...), 0o600))
	runLabCommand(t, l, "kill", standby.Name)
	labtest.WaitUntil(t, func() error {
		if log, _ := os.ReadFile(standby.Log); !strings.Contains(string(log), "fails before it reads its data") {
			return fmt.Errorf("%s does not name the failure", standby.Log)
		}
		return nil
	})
	require.NoError(t, os.WriteFile(rulesPath, rules, 0o600))
	l.RequireHealthy(t)
	require.Zero(t, countCopies())

	runLabCommand(t, l, "pause", standby.Name)
	controlPath := filepath.Join(standby.DataDirectory, "global", "pg_control")
	control, err := os.ReadFile(controlPath)
	require.NoError(t, err)
	control[100]++
	require.NoError(t, os.WriteFile(controlPath, control, 0o600))
	runLabCommand(t, l, "kill", standby.Name)
	labtest.WaitUntil(t, func() error {
		if countCopies() == 0 {
			return fmt.Errorf("%s is not copied", standby.Name)
		}
		return nil
	})
	l.RequireHealthy(t)
}
