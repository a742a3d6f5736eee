package engine

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func runSystemctl(t *testing.T, arguments ...string) {
	output, err := exec.Command("systemctl", append([]string{"--user"}, arguments...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestUnitsOfARunningSystemdAreFoundAndReleased(t *testing.T) {
	if os.Getenv("SITESHIFT_TEST_SYSTEMD") == "" {
		t.Skip("set SITESHIFT_TEST_SYSTEMD=1 to let this test add runtime units to the user's systemd")
	}
	const server = `echo $$ > pid; exec sleep 60`
	for name, test := range map[string]struct{ script, options, enableCommand, expected string }{
		"restarting": {server, "Restart=on-failure", "link", "has Restart=on-failure"},
		"forking":    {"sleep 60 & echo $! > pid", "Type=forking\nRestart=always", "link", "has Restart=always"},
		"wrapper":    {"sleep 60 & echo $! > pid; wait $!", "Restart=always", "link", "has Restart=always"},
		"enabled":    {server, "", "enable", "starts the server at boot"},
		"oneshot":    {"sleep 60 & echo $! > pid", "Type=oneshot\nRemainAfterExit=yes", "enable", "starts the server at boot"},
		"released":   {server, "", "link", ""},
		"shell":      {"(sleep 60 & echo $! > started); mv started pid; exec sleep 60", "Restart=always", "enable", ""},
	} {
		t.Run(name, func(t *testing.T) {
			directory, unit := t.TempDir(), "siteshift-test-"+name+".service"
			writeUnit := func(options string) {
				content := fmt.Sprintf("[Service]\nWorkingDirectory=%s\nExecStart=/bin/sh script\n%s\n[Install]\nWantedBy=default.target\n", directory, options)
				require.NoError(t, os.WriteFile(filepath.Join(directory, unit), []byte(content), 0o644))
			}
			writeUnit(test.options)
			require.NoError(t, os.WriteFile(filepath.Join(directory, "script"), []byte(test.script), 0o644))
			runSystemctl(t, test.enableCommand, "--runtime", filepath.Join(directory, unit))
			defer runSystemctl(t, "disable", "--runtime", "--now", unit)
			runSystemctl(t, "start", unit)
			var pid int
			require.Eventually(t, func() bool {
				content, _ := os.ReadFile(filepath.Join(directory, "pid"))
				pid, _ = strconv.Atoi(strings.TrimSpace(string(content)))
				return pid > 0
			}, time.Minute, time.Millisecond)
			problems := FindManagers(t.Context(), pid)
			require.Equal(t, test.expected == "", len(problems) == 0, problems)
			require.Contains(t, strings.Join(problems, "\n"), test.expected)

			writeUnit(test.options + "\nRestart=no")
			runSystemctl(t, "disable", "--runtime", "--no-reload", unit)
			runSystemctl(t, "link", "--runtime", filepath.Join(directory, unit))
			require.Empty(t, FindManagers(t.Context(), pid))
			require.NoError(t, syscall.Kill(pid, 0), "the remedy has stopped the server")
		})
	}
}
