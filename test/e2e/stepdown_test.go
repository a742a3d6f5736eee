package e2e

import (
	"testing"

	"siteshift.example/siteshift/internal/lab"
)

// A handoff's seal waits for the stream to the other site. That of a stopping agent must not.
func TestSessionsSurviveAnAgentStopAfterADryRunWithoutTheOtherSite(t *testing.T) {
	t.Parallel()
	l := startLabWithTable(t)
	l.MustRunCommand(t, "resource", "handoff", database, "--to", string(lab.Ridge), "--dry-run")
	primary := l.WaitForPrimary(t, database)
	for _, server := range listServers(t, l, lab.Ridge) {
		runLabCommand(t, l, "kill", server.Agent)
	}
	runWhileWriting(t, l.GetURL(database, lab.North), func() { runLabCommand(t, l, "stop", primary.Agent) })
}
