package install

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// The kernel shows /proc/PID/fd only to a process with the same user and primary group.
func TestTheDocumentedUpgradeCommandHasTheUserAndGroupsOfTheAgentUnit(t *testing.T) {
	unit, err := os.ReadFile("../../packaging/systemd/siteshift-agent@.service")
	require.NoError(t, err)
	manual, err := os.ReadFile("../../docs/operations/deployment.md")
	require.NoError(t, err)
	require.NotRegexp(t, `(?m)^Group=`, string(unit))
	pattern := regexp.MustCompile(`(?s).*\nUser=(\w+)\n.*\nSupplementaryGroups=(\w+)\n.*`)
	require.Contains(t, string(manual), pattern.ReplaceAllString(string(unit), "runuser -u $1 -g $1 -G $2 -- siteshift upgrade-agent"))
}
