package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMistakeGetsAHint(t *testing.T) {
	t.Setenv(configVariable, "")
	for _, test := range []struct {
		commandLine      string
		expectedExitCode int
		expectedOutput   string
	}{
		{"stauts", exitUsage, "did you mean `siteshift status`?"},
		{"rollback checkout", exitUsage, "did you mean `siteshift batch rollback`?"},
		{"rollback checkout --to 5", exitUsage, "did you mean `siteshift batch rollback`?"},
		{"batch rolback checkout --reason errors", exitUsage, "did you mean `siteshift batch rollback`?"},
		{"migrate paus", exitUsage, "did you mean `siteshift migrate pause`?"},
		{"batch rollback", exitUsage, "usage: siteshift batch rollback BATCH"},
		{"batch rollback checkout --too 5", exitUsage, "unknown flag: --too"},
		{"batch rollback checkout --to north", exitUsage, `--to is "north", expected the final weight: 0, 5 or 20`},
		{"batch advance checkout --to 20%", exitError, "export SITESHIFT_CONFIG="},
		{"status --watch --json", exitUsage, `"error": "--watch cannot be combined with --json`},
		{"status --watch --interval 0s", exitUsage, "expected at least 100ms"},
		{"version --json", exitDone, `"go_version": "go`},
		{"__complete batch rollback checkout --to=", exitDone, "0\n5\n20\n:"},
		{"__complete batch rollback c", exitDone, "ShellCompDirectiveNoFileComp"},
	} {
		var output strings.Builder
		require.Equal(t, test.expectedExitCode, Run(strings.Fields(test.commandLine), &output, &output), "%s: %s", test.commandLine, &output)
		require.Contains(t, output.String(), test.expectedOutput)
	}
}
