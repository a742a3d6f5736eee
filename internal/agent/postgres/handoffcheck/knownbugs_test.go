package handoffcheck

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/knownbug"
)

// The drain does not hold a direct client or a background worker, and a sealed server answers no query.
func TestAnExtensionThatADirectClientFirstUsesJustBeforeTheSeal(t *testing.T) {
	c, execute := startRecheckedServer(t)
	recheck := startHostRecheck(t, c, removeCitext)
	require.NoError(t, recheck.FindBlocker(t.Context(), StageDrained))
	execute("CREATE EXTENSION citext")
	knownbug.Expect(t, "W70", recheck.FindBlocker(t.Context(), StageSealed) == nil, "the handoff continues although the target lacks the extension")
}
