package ownership_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

func (s *simulation) chooseTargetChange() ownership.TargetChange {
	target := s.stores["ridge"].record.Primary
	return ownership.TargetChange{SlowTarget: target, Successor: slices.DeleteFunc([]string{"ridge-2", "ridge-3"}, func(name string) bool { return name == target })[0]}
}

// requestOtherTarget waits until the warming of order is overdue, and then asks for another replica of ridge.
func (s *simulation) requestOtherTarget(t *testing.T, order ownership.HandoffOrder, prepareSuccessor func(*machine)) (source *machine, change ownership.TargetChange) {
	source, change = s.findWritable(), s.chooseTargetChange()
	prepareSuccessor(s.findMachine(change.Successor))
	source.hangingTask = ownership.TaskWarm
	require.True(t, s.orderHandoff(order))
	require.Empty(t, source.node.FindOverdueTarget())
	s.runFor(time.Second)
	source.node.RequestTargetChange(change)
	source.hangingTask = ""
	return source, change
}

func TestAReturnPreparesAgainForTheReplicaThatReplacesItsSlowTarget(t *testing.T) {
	s := newSimulation(1)
	source, change := s.requestOtherTarget(t, ownership.HandoffOrder{IsReturn: true}, func(*machine) {})
	result := s.waitForResult(t)
	require.Equal(t, ownership.OutcomeMoved, result.Outcome, result.Reason)
	require.Equal(t, change.Successor, result.Route.Agent)
	require.Equal(t, []ownership.TaskKind{ownership.TaskCheck, ownership.TaskWarm, ownership.TaskCheck, ownership.TaskWarm}, source.startedTasks[:4])
}

func TestAChangeOfTheTargetAfterTheRendezvousRepeatsEveryPhase(t *testing.T) {
	s := newSimulation(1)
	source := s.findWritable()
	order := ownership.HandoffOrder{Rendezvous: ownership.Rendezvous{Agent: source.name, Count: 2}}
	require.True(t, s.orderHandoff(order))
	require.True(t, s.runUntil(time.Second, func() bool { return source.output.Task.Kind == ownership.TaskRendezvous }))
	source.hangingTask = ownership.TaskSample
	require.True(t, s.runUntil(2*time.Second, func() bool { return source.node.FindOverdueTarget() != "" }))
	source.hangingTask, source.startedTasks = "", nil
	source.node.RequestTargetChange(s.chooseTargetChange())
	require.Equal(t, ownership.OutcomeMoved, s.waitForResult(t).Outcome)
	require.Contains(t, source.startedTasks, ownership.TaskRendezvous)
}

func TestTheTargetStaysIfNothingWaitsForTheHandoffOrTheSuccessorLags(t *testing.T) {
	for _, isReturn := range []bool{false, true} {
		s := newSimulation(1)
		_, change := s.requestOtherTarget(t, ownership.HandoffOrder{IsReturn: isReturn}, func(successor *machine) {
			if isReturn {
				successor.pausedReplayLength = len(successor.log)
				s.runFor(3 * time.Second)
			}
		})
		require.False(t, s.runUntil(5*time.Second, func() bool { return s.stores["ridge"].record.Primary != change.SlowTarget }), isReturn)
	}
}

func TestNeitherTheBalancerNorTheNextOrderChangesTheTargetAgainAtOnce(t *testing.T) {
	s := newSimulation(1)
	source, change := s.requestOtherTarget(t, ownership.HandoffOrder{IsReturn: true}, func(*machine) {})
	source.taskBlockers = map[ownership.TaskKind]string{ownership.TaskCheck: "a finding"}
	require.Equal(t, ownership.OutcomeDeclined, s.waitForResult(t).Outcome)
	source.taskBlockers, source.hangingTask = nil, ownership.TaskWarm
	require.True(t, s.orderHandoff(ownership.HandoffOrder{IsReturn: true}))
	require.False(t, s.runUntil(30*time.Second, func() bool { return source.node.FindOverdueTarget() != "" }))
	s.loadOtherMachines(change.SlowTarget)
	hasReturned := func() bool { return s.stores["ridge"].record.Primary == change.SlowTarget }
	require.False(t, s.runUntil(time.Minute, hasReturned))
	require.True(t, s.runUntil(time.Minute, hasReturned))
}

func TestSavedWritesSurviveAChangeOfTheTargetUnderRandomFaults(t *testing.T) {
	runSchedules(t, *scheduleCount/10, func(seed uint64) *simulation {
		s := newSimulation(seed)
		source, successor := s.findWritable(), []string{"ridge-1", "ridge-2", "ridge-3"}[s.random.IntN(3)]
		// The slow target finishes at any time around the change.
		source.hangingTask = ownership.TaskWarm
		s.orderHandoff(ownership.HandoffOrder{IsReturn: true})
		s.runFor(time.Second)
		source.hangingTask = ""
		source.node.RequestTargetChange(ownership.TargetChange{SlowTarget: source.node.FindOverdueTarget(), Successor: successor})
		source.node.ObserveTask(source.now, ownership.TaskResult{ID: source.output.Task.ID})
		s.findMachine(successor).receiveDelay = s.drawDuration(200 * time.Millisecond)
		for range s.random.IntN(3) {
			s.runFor(s.drawDuration(200 * time.Millisecond))
			s.injectFault()
		}
		s.runFor(2 * time.Second)
		s.findMachine(successor).receiveDelay = 0
		if !s.runUntil(time.Minute, s.isHealthy) {
			s.reportViolation("the cluster has not recovered within a minute")
		}
		return s
	})
}
