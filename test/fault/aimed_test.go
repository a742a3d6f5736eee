package fault_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/test/fault/history"
	"siteshift.example/siteshift/test/labtest"
)

const (
	// aimingRTT makes each phase that waits for the other site long enough to hit.
	aimingRTT = 40 * time.Millisecond
	// minFaultDuration outlasts a lease, and maxFaultDuration the promised stall.
	minFaultDuration = ownership.LeaseDuration * 3 / 2
	maxFaultDuration = history.MaxStall + 2*time.Second
	// maxAimCount is the number of commands in which the database may fail to reach a phase.
	maxAimCount = 3
)

var handoffPhases = []string{"preflight", "catch_up", "rendezvous", "arm", "hold", "seal", "confirm", "release", "verdict", "promote"}

var shortAimedScenarios = []string{
	"advance/seal/kill_host@source",
	"advance/confirm/cut_one_way@target",
	"advance/release/cut_link",
	"advance/verdict/kill_host@target",
	"advance/promote/wipe_primary@target",
	"advance/hold/second_operator",
	"rollback/hold/pause_agent@source",
	"rollback/release/kill_control_leader@source",
	"rollback/verdict/restore_old_disk_primary@source",
	"abort/reopen/kill_primary@source",
	"abort/back_off/stop_agent@source",
}

// resumePrimaryKind sends SIGCONT to a primary that its agent has stopped for a seal, so that the probers
// can write past the final position.
var resumePrimaryKind = faultKind{"resume_primary", groupData, func(e *experiment, site domain.Site) fault {
	primary := e.listReplicas(database, site)[0]
	return fault{
		Fault:  history.Fault{Description: "resume " + primary.Name, KeepsCaches: true},
		inject: func(ctx context.Context) error { return e.ResumeProcess(ctx, primary.Name) },
		heal:   func(context.Context) error { return nil },
	}
}}

// aim is a step boundary of one operation.
type aim struct{ operation, phase string }

func (a aim) getSource() domain.Site {
	if a.operation == "rollback" {
		return lab.Ridge
	}
	return lab.North
}

func TestPromisesHoldWithAFaultAtEachStepBoundary(t *testing.T) {
	aims := []aim{{"abort", "back_off"}, {"abort", "reopen"}}
	for _, phase := range handoffPhases {
		aims = append(aims, aim{"advance", phase}, aim{"rollback", phase})
	}
	var scenarios []scenario
	addScenario := func(a aim, name string, kind faultKind, site domain.Site) {
		name = fmt.Sprintf("%s/%s/%s", a.operation, a.phase, name)
		scenarios = append(scenarios, scenario{
			name: name, isShort: slices.Contains(shortAimedScenarios, name),
			prepare: func(e *experiment) { e.placeBatch(a.getSource()) },
			run:     func(e *experiment) { e.runAimedFault(a, kind.build(e, site)) },
		})
	}
	for _, a := range aims {
		for _, kind := range slices.Concat(listFaultKinds(), listSocketFaultKinds(), []faultKind{resumePrimaryKind}) {
			if kind.isSymmetric() {
				addScenario(a, kind.name, kind, "")
			} else {
				addScenario(a, kind.name+"@source", kind, a.getSource())
				addScenario(a, kind.name+"@target", kind, getOtherSite(a.getSource()))
			}
		}
	}
	rand.New(rand.NewPCG(*seed, 0)).Shuffle(len(scenarios), func(i, j int) { scenarios[i], scenarios[j] = scenarios[j], scenarios[i] })
	runScenarios(t, *durationLimit, scenarios)
}

// runAimedFault injects f as the database enters the phase. It keeps the fault until the command has
// ended or the stall limit has passed, and requires writes to resume while the fault lasts. A fault that
// may be exempt from that is kept past the limit, and the checker decides.
func (e *experiment) runAimedFault(a aim, f fault) {
	e.injectFault(e.buildSlowLinkFault(aimingRTT, lab.DefaultBandwidth))
	results := e.runUntilPhase(a)
	e.injectFault(f)
	if f.ExemptsStall {
		e.keepLoad(maxFaultDuration)
		return
	}
	e.keepLoad(minFaultDuration)
	select {
	case <-results:
	case <-time.After(maxFaultDuration - minFaultDuration):
	}
	e.waitForWrites()
}

// runUntilPhase starts the operation, and returns as soon as the database enters the phase.
func (e *experiment) runUntilPhase(a aim) <-chan api.CommandResult {
	return e.runCommandUntilPhase(buildBatchCommand(getOtherSite(a.getSource())), a)
}

func (e *experiment) runCommandUntilPhase(command api.Command, a aim) <-chan api.CommandResult {
	agents := e.selectProcesses(func(p lab.Process) bool { return p.Role == lab.RoleAgent && p.Site == a.getSource() })
	if a.phase == "back_off" {
		command.TransactionTimeout = new(time.Duration(0))
		// An open transaction keeps every drain from finishing.
		e.undoActions = append(e.undoActions, e.openTransaction(e.GetURL(database, a.getSource())))
	}
	cut := e.buildCutFault(getOtherSite(a.getSource()))
	for range maxAimCount {
		waitForSeal, waitForPhase := e.watchLogs(formatPhasePattern("seal"), agents...), e.watchLogs(formatPhasePattern(a.phase), agents...)
		results := e.startCommand(command)
		hasEnded := func() bool { return len(results) > 0 }
		isCut := false
		if a.phase == "reopen" {
			// Without the target's confirmation, the source aborts after it has sealed.
			if _, isCut = waitForSeal(hasEnded); isCut {
				e.injectFault(cut)
			}
		}
		if _, found := waitForPhase(hasEnded); found {
			return results
		}
		e.logEvent("%s did not reach phase %s", database, a.phase)
		if isCut {
			e.healLatestFault()
		}
		e.placeBatch(a.getSource())
	}
	require.FailNow(e.t, "the fault cannot be aimed", "%s did not reach phase %s in %d commands", database, a.phase, maxAimCount)
	return nil
}

func (e *experiment) openTransaction(url string) (end func()) {
	if e.hasMySQL {
		pool, err := labtest.OpenMySQL(url)
		require.NoError(e.t, err)
		transaction, err := pool.Begin()
		require.NoError(e.t, err)
		return func() { _, _ = transaction.Rollback(), pool.Close() }
	}
	session := labtest.ConnectPostgres(e.t, url)
	_, err := session.Exec(e.t.Context(), "BEGIN; SELECT 1")
	require.NoError(e.t, err)
	return func() { _ = session.PgConn().Conn().Close() }
}
