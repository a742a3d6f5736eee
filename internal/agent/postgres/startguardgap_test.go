package postgres

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/test/knownbug"
)

func TestKnownBugASingleUserStartIsUndetectedWhileTheStartGuardIsDisabled(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t, "restart_after_crash=off")
	crashManagedPrimary(t, server)
	e := newTestEngine(t, server)
	require.NoError(t, e.disableStartGuard())
	command := exec.CommandContext(t.Context(), filepath.Join(server.BinDirectory, "postgres"), "--single", "-F", "-D", e.DataDirectory, instance.AdminDatabase)
	command.Dir = server.Directory
	server.GetAccount().PrepareCommand(command)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	knownbug.Expect(t, "L62", !isIncompleteInElection(t, server), "a former primary that ran in single-user mode counts as complete")
}
