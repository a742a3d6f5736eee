package ownership_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

// runBalancer balances the machine's replica beside other primaries, whose load is otherLoad.
func (m *machine) runBalancer() {
	successors, host := m.balancer.PlanMoves(m.now, map[string]ownership.Placement{"own": m.node.DescribePlacement(), "others": {Load: m.otherLoad}})
	m.node.ObserveHost(host)
	if successor := successors["own"]; successor != "" {
		m.node.YieldPrimary(successor)
	}
	m.balancedAt = m.now
}

// loadOtherMachines makes the machine called name the least loaded one.
func (s *simulation) loadOtherMachines(name string) {
	for _, m := range s.machines {
		m.otherLoad = 5
	}
	s.findMachine(name).otherLoad = 0
}

func TestAFollowersPrimaryMovesToTheLeastLoadedHostWithoutAStall(t *testing.T) {
	s := newSimulation(1)
	ownerRecord := s.stores["north"].record
	for _, name := range []string{"ridge-3", "ridge-2"} {
		s.loadOtherMachines(name)
		s.runFor(5 * time.Second)
		require.Equal(t, name, s.stores["ridge"].record.Primary)
	}
	require.Equal(t, ownerRecord, s.stores["north"].record)
	require.True(t, s.orderHandoff(ownership.HandoffOrder{}))
	require.Equal(t, "ridge-2", s.waitForResult(t).Route.Agent)
}

func TestALeastLoadedHostThatCannotReachTheOwnerIsTriedOnce(t *testing.T) {
	s := newSimulation(1)
	s.findMachine("ridge-3").cannotConnectAcrossLink = true
	s.loadOtherMachines("ridge-3")
	s.runFor(15 * time.Second)
	record := s.stores["ridge"].record
	require.NotEqual(t, "ridge-3", record.Primary)
	s.runFor(time.Minute)
	require.Equal(t, record, s.stores["ridge"].record)
}

func TestAStandbyWithAPausedReplayIsNotChosenForItsLowLoad(t *testing.T) {
	s := newSimulation(1)
	paused := s.findMachine("ridge-3")
	paused.pausedReplayLength = len(paused.log)
	s.runFor(3 * time.Second)
	s.loadOtherMachines(paused.name)
	require.False(t, s.runUntil(5*time.Second, func() bool { return s.stores["ridge"].record.Primary == paused.name }))
}

func TestAFormerPrimaryYieldsToARunningStandbyBeforeItsRecovery(t *testing.T) {
	s := newSimulation(1)
	s.findMachine("north-2").otherLoad = 1
	source := s.findWritable()
	require.True(t, s.orderHandoff(ownership.HandoffOrder{}))
	require.Equal(t, ownership.OutcomeMoved, s.waitForResult(t).Outcome)
	require.True(t, s.runUntil(100*time.Millisecond, func() bool { return s.stores["north"].record.Primary != source.name }))
	successor := s.stores["north"].record.Primary
	require.False(t, s.runUntil(time.Second, func() bool { return s.stores["north"].record.Primary != successor }), "the successor has yielded too")
	require.True(t, s.runUntil(5*time.Second, s.isHealthy))
}

func TestBalancersSpreadThePrimariesOfOneHostAndThenStop(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		hosts := []string{"a", "b", "c"}
		primaries, loads := map[string]string{}, map[string]ownership.Load{}
		for index := range 20 {
			primaries[fmt.Sprint(index)], loads[fmt.Sprint(index)] = hosts[0], ownership.Load(1+random.ExpFloat64())
		}
		sumLoads := func(host string) ownership.Load {
			sum := ownership.Load(1)
			for resource, primary := range primaries {
				if primary == host {
					sum += loads[resource]
				}
			}
			return sum
		}
		var balancers [3]ownership.Balancer
		lastMoveStep := 0
		for step := range 60 {
			host, placements := hosts[step%3], map[string]ownership.Placement{}
			candidates := map[string]ownership.Host{"a": {Load: sumLoads("a")}, "b": {Load: sumLoads("b")}, "c": {Load: sumLoads("c")}}
			delete(candidates, host)
			for resource, primary := range primaries {
				if primary == host {
					placements[resource] = ownership.Placement{Load: loads[resource], Candidates: candidates}
				}
			}
			successors, _ := balancers[step%3].PlanMoves(time.Duration(step)*ownership.BalanceInterval, placements)
			maps.Copy(primaries, successors)
			if len(successors) > 0 {
				lastMoveStep = step
			}
		}
		hostLoads := []ownership.Load{sumLoads("a"), sumLoads("b"), sumLoads("c")}
		require.Less(t, slices.Max(hostLoads), 1.25*(hostLoads[0]+hostLoads[1]+hostLoads[2])/3, "seed %d", seed)
		require.Less(t, lastMoveStep, 9, "seed %d", seed)
	}
}
