package install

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

func buildPackage(t *testing.T, executable string) (path string) {
	if _, err := exec.LookPath("dpkg-deb"); err != nil {
		t.Skip("dpkg-deb is not installed")
	}
	return runProgram(t, ".", "../../packaging/build-deb", executable, t.TempDir())
}

// extractPackage returns a directory with the package's files, and its scripts under DEBIAN.
func extractPackage(t *testing.T) (root string) {
	root = labtest.CreateSharedDirectory(t)
	runProgram(t, ".", "dpkg-deb", "--raw-extract", buildPackage(t, labtest.GetExecutable(t)), root)
	return root
}

func TestPackageContent(t *testing.T) {
	t.Parallel()
	root := extractPackage(t)
	t.Run("units are valid and start their roles", func(t *testing.T) { checkUnits(t, root) })
	t.Run("scripts stop and delete nothing", func(t *testing.T) { checkScripts(t, root) })
	t.Run("bash loads the completion", func(t *testing.T) {
		require.Contains(t, runProgram(t, root, "bash", "-ec", "source usr/share/bash-completion/completions/siteshift; complete -p siteshift"), "__start_siteshift")
	})
	require.FileExists(t, filepath.Join(root, "usr/share/doc/siteshift/docs/operations/deployment.md"))
}

func checkUnits(t *testing.T, root string) {
	for _, role := range []string{"control", "agent", "proxy"} {
		content, err := os.ReadFile(filepath.Join(root, "usr/lib/systemd/system/siteshift-"+role+"@.service"))
		require.NoError(t, err)
		commandLine := regexp.MustCompile(`(?m)^ExecStart=\S+ (serve ` + role + ` .*)$`).FindSubmatch(content)
		require.NotNil(t, commandLine)
		if role == "agent" {
			require.Contains(t, string(content), "\nOOMScoreAdjust=-900\nEnvironment=PG_OOM_ADJUST_FILE=/proc/self/oom_score_adj\n")
		}
		// The command gets as far as reading its inventory.
		arguments := strings.Fields(strings.NewReplacer("/etc/siteshift", t.TempDir(), "%i", "node").Replace(string(commandLine[1])))
		require.Contains(t, labtest.RunCommand(t, arguments...).RequireExitCode(t, 1).Stderr, "inventory.yaml: no such file")

		if _, err := exec.LookPath("systemd-analyze"); err != nil {
			t.Log("systemd-analyze is not installed")
			continue
		}
		path := filepath.Join(t.TempDir(), "siteshift-"+role+"@node.service")
		require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(content), "ExecStart=", "ExecStart="+root)), 0o644))
		output, err := exec.Command("systemd-analyze", "verify", path).CombinedOutput()
		require.NoError(t, err, "%s", output)
		// An unknown key is only a warning.
		require.NotContains(t, string(output), "siteshift-"+role)
	}
}

// checkScripts runs the maintainer scripts with only mocks on PATH, so any other program fails the test.
func checkScripts(t *testing.T, root string) {
	mockDirectory, logPath := t.TempDir(), filepath.Join(t.TempDir(), "calls")
	for name, body := range map[string]string{
		"getent": `test -d "$DPKG_ROOT/etc"`, "groupadd": "", "useradd": "", "install": "", "systemctl": `printf %s "$RUNNING_UNITS"`,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(mockDirectory, name), []byte("#!/bin/sh\necho "+name+` "$@" >>`+logPath+"\n"+body), 0o755))
	}
	runScript := func(expectedExitCode int, runningUnits, commandLine string) (calls, output string) {
		require.NoError(t, os.WriteFile(logPath, nil, 0o600))
		command := exec.Command("/bin/sh", strings.Fields(commandLine)...)
		command.Dir, command.Env = filepath.Join(root, "DEBIAN"), []string{"PATH=" + mockDirectory, "DPKG_ROOT=" + root, "RUNNING_UNITS=" + runningUnits}
		printed, _ := command.CombinedOutput()
		require.Equal(t, expectedExitCode, command.ProcessState.ExitCode(), "%s: %s", commandLine, printed)
		require.NotContains(t, string(printed), "not found")
		logged, err := os.ReadFile(logPath)
		require.NoError(t, err)
		for line := range strings.Lines(string(logged)) {
			require.Regexp(t, `^(getent|groupadd|useradd|install -d|systemctl (daemon-reload|list-units))\s`, line)
		}
		return string(logged), string(printed)
	}

	calls, _ := runScript(0, "", "postinst configure")
	require.Regexp(t, `(?s)useradd --system .*install -d -m 1770 -g siteshift \S+/etc/siteshift/credentials`, calls)
	for _, directory := range []string{"etc/siteshift/credentials", "var/lib/siteshift"} {
		require.NoError(t, os.MkdirAll(filepath.Join(root, directory), 0o700))
	}

	const unit = "siteshift-agent@north-data-1.service"
	runScript(0, unit, "prerm upgrade 2")
	runScript(0, unit, "postrm upgrade 2")
	calls, output := runScript(0, unit, "postinst configure 1")
	require.NotRegexp(t, "useradd|install", calls, "an upgrade keeps the user, and the directories' modes")
	require.Contains(t, output, "until you restart them")

	_, output = runScript(1, unit, "prerm remove")
	require.Contains(t, output, unit)
	runScript(0, unit, "postinst abort-remove")
	runScript(0, "", "prerm remove")
	runScript(0, "", "postrm remove")
	_, output = runScript(0, "", "postrm purge")
	require.Contains(t, output, "kept /etc/siteshift")
}
