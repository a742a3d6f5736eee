package ownership_test

import (
	"maps"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

const (
	siteHostCount     = 6
	siteDatabaseCount = 32
)

// balancedSite runs a Balancer on each of its hosts. Each database has replicas on three of them.
type balancedSite struct {
	random     *rand.Rand
	now        time.Duration
	balancers  [siteHostCount]ownership.Balancer
	statuses   [siteHostCount]ownership.Host
	capacities [siteHostCount]float64
	// replicas and primaries hold indexes of hosts, for each database.
	replicas  [siteDatabaseCount][]int
	primaries [siteDatabaseCount]int
	isInBatch bool
	moveCount int
}

func newBalancedSite(seed uint64) *balancedSite {
	s := &balancedSite{random: rand.New(rand.NewPCG(seed, 0)), now: time.Hour, capacities: [siteHostCount]float64{8, 8, 8, 8, 8, 8}}
	for index := range siteDatabaseCount {
		first := index % siteHostCount
		s.replicas[index], s.primaries[index] = []int{first, (first + 1) % siteHostCount, (first + 2 + index/siteHostCount%3) % siteHostCount}, first
	}
	s.runFor(time.Minute)
	s.moveCount = 0
	return s
}

func (s *balancedSite) runFor(duration time.Duration) {
	for end := s.now + duration; s.now < end; s.now += 2 * ownership.BalanceInterval {
		for _, host := range s.random.Perm(siteHostCount) {
			s.runBalancer(host)
		}
	}
}

func (s *balancedSite) runBalancer(host int) {
	placements := map[string]ownership.Placement{}
	for database, primary := range s.primaries {
		if primary == host {
			candidates := map[string]ownership.Host{}
			for _, replica := range s.replicas[database] {
				candidates[strconv.Itoa(replica)] = s.statuses[replica]
			}
			maps.DeleteFunc(candidates, func(name string, status ownership.Host) bool { return name == strconv.Itoa(host) || status.Load == 0 })
			placements[strconv.Itoa(database)] = ownership.Placement{Load: 1, Candidates: candidates, IsInBatch: s.isInBatch}
		}
	}
	s.balancers[host].ObserveCapacity(s.now, s.capacities[host]*(0.95+0.1*s.random.Float64()), s.capacities[host] < 8)
	successors, status := s.balancers[host].PlanMoves(s.now, placements)
	s.statuses[host] = status
	for resource, successor := range successors {
		database, _ := strconv.Atoi(resource)
		s.primaries[database], _ = strconv.Atoi(successor)
		// A new goal wakes the successor's balancer at once.
		s.statuses[s.primaries[database]].Load++
		s.moveCount++
	}
}

func (s *balancedSite) countPrimaries(host int) (count int) {
	for _, primary := range s.primaries {
		if primary == host {
			count++
		}
	}
	return count
}

func TestEachHostGetsPrimariesInProportionToItsCapacity(t *testing.T) {
	for _, capacities := range [][siteHostCount]float64{{8, 4, 4, 8, 4, 4}, {8, 8, 8, 8, 8, 2.3}, {4, 4, 4, 4, 4, 4}, {16, 8, 8, 8, 8, 8}} {
		var totalCapacity float64
		for _, capacity := range capacities {
			totalCapacity += capacity
		}
		for seed := range uint64(5) {
			s := newBalancedSite(seed)
			s.capacities = capacities
			s.runFor(10 * time.Minute)
			for host, capacity := range capacities {
				require.InDelta(t, siteDatabaseCount*capacity/totalCapacity, s.countPrimaries(host), 2, "host %d of %v", host, capacities)
			}
			require.Less(t, s.moveCount, siteDatabaseCount)
			s.moveCount = 0
			s.runFor(10 * time.Minute)
			require.LessOrEqual(t, s.moveCount, 2, "the noise of the capacities moves primaries")
		}
	}
}

func TestHostsThatAreSlowInTurnMoveNoPrimaryDuringABatch(t *testing.T) {
	for seed := range uint64(5) {
		s := newBalancedSite(seed)
		s.isInBatch = true
		for range 20 {
			for index, host := range s.random.Perm(siteHostCount) {
				s.capacities[host] = []float64{8, 8, 8, 4, 4, 4}[index]
			}
			s.runFor(time.Minute)
		}
		require.Zero(t, s.moveCount)
	}
}

func TestAHostThatCouldNotCarryItsPrimariesGivesMostAwayDuringABatch(t *testing.T) {
	s := newBalancedSite(1)
	s.isInBatch, s.capacities[0] = true, 1.6
	s.runFor(5 * time.Second)
	require.Contains(t, []int{1, 2}, s.countPrimaries(0))
	moveCount := s.moveCount
	s.runFor(10 * time.Minute)
	require.Equal(t, moveCount, s.moveCount)
}

func TestARestartedHostRegainsPrimariesDuringABatch(t *testing.T) {
	s := newBalancedSite(1)
	s.isInBatch = true
	for database, replicas := range s.replicas {
		if s.primaries[database] == 0 {
			s.primaries[database] = replicas[1]
		}
	}
	s.runFor(time.Minute)
	for host := range siteHostCount {
		require.InDelta(t, float64(siteDatabaseCount)/siteHostCount, s.countPrimaries(host), 2, "host %d", host)
	}
}

func TestAHostOfUnknownCapacityGetsOnlyThePrimariesThatMustMove(t *testing.T) {
	for _, isRecovering := range []bool{false, true} {
		var balancer ownership.Balancer
		balancer.ObserveCapacity(time.Hour, 64, false)
		successors, _ := balancer.PlanMoves(time.Hour, map[string]ownership.Placement{
			"orders": {Load: 1, Candidates: map[string]ownership.Host{"old": {Load: 1}}, IsRecovering: isRecovering}, "others": {Load: 20},
		})
		require.Equal(t, isRecovering, successors["orders"] == "old")
	}
}

func TestASlowHostGivesNoPrimaryToOneThatIsEvenSlower(t *testing.T) {
	for capacity, expected := range map[float64]string{2.4: "", 4: "empty"} {
		var balancer ownership.Balancer
		balancer.ObserveCapacity(time.Hour, 4, true)
		successors, _ := balancer.PlanMoves(time.Hour, map[string]ownership.Placement{
			"checkout": {Load: 1, Candidates: map[string]ownership.Host{"empty": {Load: 1, Capacity: capacity}}, IsInBatch: true}, "others": {Load: 8.5},
		})
		require.Equal(t, expected, successors["checkout"])
	}
}

func TestASwitchoverGoesToTheHostWithTheMostCapacityAlthoughItReportsLater(t *testing.T) {
	for seed := range uint64(10) {
		s := newSimulation(seed)
		fast, slow := s.machines[1+seed%2], s.machines[2-seed%2]
		fast.otherLoad, fast.receiveDelay = 2, 50*time.Millisecond
		fast.balancer.ObserveCapacity(s.now, 8, false)
		slow.balancer.ObserveCapacity(s.now, 2.3, false)
		s.runFor(2 * ownership.LeaseDuration)
		s.machines[0].startSwitchover(t, true)
		s.runFor(2 * ownership.LeaseDuration)
		require.Equal(t, fast.name, s.findWritable().name, "seed %d", seed)
	}
}
