package adoption

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/labtest"
)

func TestExampleUnitsAreValidAndStartTheirRoles(t *testing.T) {
	for _, role := range []string{"control", "agent", "proxy"} {
		content, err := os.ReadFile("../../docs/examples/systemd/siteshift-" + role + "@.service")
		require.NoError(t, err)
		commandLine := regexp.MustCompile(`(?m)^ExecStart=\S+ (serve ` + role + ` .*)$`).FindSubmatch(content)
		require.NotNil(t, commandLine)
		// The command gets as far as reading its inventory.
		arguments := strings.Fields(strings.ReplaceAll(string(commandLine[1]), "/etc/siteshift", t.TempDir()))
		require.Contains(t, labtest.RunCommand(t, arguments...).RequireExitCode(t, 1).Stderr, "inventory.yaml: no such file")

		if _, err := exec.LookPath("systemd-analyze"); err != nil {
			t.Log("systemd-analyze is not installed")
			continue
		}
		path := filepath.Join(t.TempDir(), "siteshift-"+role+"@node.service")
		require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(content), "/usr/local/bin/siteshift", labtest.GetExecutable(t))), 0o644))
		output, err := exec.Command("systemd-analyze", "verify", path).CombinedOutput()
		require.NoError(t, err, "%s", output)
		// An unknown key is only a warning.
		require.NotContains(t, string(output), "siteshift-"+role)
	}
}
