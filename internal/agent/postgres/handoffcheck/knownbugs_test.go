package handoffcheck

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/knownbug"
)

func TestAnExtensionThatIsFirstUsedDuringAHandoff(t *testing.T) {
	c, execute := startRecheckedServer(t)
	recheck, err := c.StartRecheck(t.Context())
	require.NoError(t, err)
	defer recheck.Close()
	execute("CREATE EXTENSION citext")
	knownbug.Expect(t, "W70", recheck.FindBlocker(t.Context(), StageDrained) == nil, "the handoff continues without a check that the target has the extension")
}
