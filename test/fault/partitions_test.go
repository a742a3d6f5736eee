package fault_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/fault/history"
	"siteshift.example/siteshift/test/labtest"
)

func TestSiteReplacesAPrimaryThatIsPartlyCutOff(t *testing.T) {
	scenarios := []scenario{
		{name: "partition/follower_primary_cannot_connect_to_owner", isShort: true, prepare: placeBatchAtNorth, run: func(e *experiment) {
			e.requireFollowerRotation(e.buildRemoteConnectionFault)
		}},
		{name: "partition/follower_primary_receives_nothing", prepare: placeBatchAtNorth, run: func(e *experiment) {
			e.requireFollowerRotation(e.buildInboundDropFault)
		}},
	}
	for _, delay := range []time.Duration{0, 50 * time.Millisecond, 100 * time.Millisecond, 200 * time.Millisecond, 400 * time.Millisecond} {
		scenarios = append(scenarios, scenario{
			name: fmt.Sprintf("partition/new_primary_receives_nothing_after_%dms", delay.Milliseconds()), isShort: delay == 0,
			prepare: placeBatchAtNorth, run: func(e *experiment) { e.runInboundDropAfterAccept(delay) },
		})
	}
	runScenarios(t, 0, scenarios)
}

// requireFollowerRotation applies a fault to the agent that takes the stream from the owner. While the
// fault lasts, both other replicas must go on replaying, and the batch must be able to move to them.
func (e *experiment) requireFollowerRotation(buildFault func(agent lab.Process) fault) {
	followers := e.listReplicas(database, lab.Ridge)
	primary := labtest.ConnectPostgres(e.t, e.WaitForPrimary(e.t, database).DirectURL)
	e.injectFault(buildFault(e.GetProcess(e.t, followers[0].Agent)))
	e.waitForWrites()
	for _, follower := range followers[1:] {
		e.waitForReplay(primary, labtest.ConnectPostgres(e.t, follower.DirectURL))
	}
	e.logEvent("the follower site replays again")
	labtest.WaitUntil(e.t, func() error { return (<-e.startCommand(buildBatchCommand(lab.Ridge))).GetError() })
	e.waitForWrites()
}

// runInboundDropAfterAccept makes the new primary receive nothing from delay after it began its promotion.
// Its statuses still reach the standbys, which must replace it nevertheless.
func (e *experiment) runInboundDropAfterAccept(delay time.Duration) {
	faults, agents := map[string]fault{}, e.selectProcesses(func(p lab.Process) bool { return p.Role == lab.RoleAgent && p.Site == lab.Ridge })
	for _, agent := range agents {
		faults[agent.Name] = e.buildInboundDropFault(agent)
	}
	waitForPromotion := e.watchLogs("resource="+database+" mode=lead", agents...)
	e.startCommand(buildBatchCommand(lab.Ridge))
	promoted, found := waitForPromotion(nil)
	require.True(e.t, found, "no replica of ridge was promoted")
	e.keepLoad(delay)
	start := e.recorder.GetTime()
	e.injectFault(faults[promoted.Name])
	// The checker limits only a stall that overlaps the cutover, which may have ended before the fault.
	require.Less(e.t, e.waitForWrite(database, e.recorder.GetTime(), "").End-start, history.MaxStall)
	e.waitForWrites()
}
