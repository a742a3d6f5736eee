package health

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
)

const (
	seedCount    = 10
	moveDuration = time.Second
	// leaveLimit is the time in which a primary must have left a slow host.
	leaveLimit = 5 * time.Second
	// standbyShare is the cost of a standby, relative to its primary's.
	standbyShare = 0.2
	// concurrency is the number of requests that wait for a flush or a round trip at once.
	concurrency = 20
)

type simulatedHost struct {
	model Model
	// machine is equal for the agents of one machine.
	machine   string
	coreCount float64
	// foreignShare is what other programs take of the cores, and stolenShare what the hypervisor does.
	foreignShare, stolenShare   float64
	flushLatency, roundTripTime time.Duration
	// isSilent is set for an agent that answers no probe.
	isSilent bool
}

type simulatedDatabase struct {
	host string
	// coreDemand is what its requests need, which arrive open loop.
	coreDemand, requestRate float64
	// scanLatency is what its own reads add to the flushes of its primary's host, and scanByteRate their size.
	scanLatency  time.Duration
	scanByteRate float64
	sessionCount int
	backlog      time.Duration
	latency      time.Duration
	usedCores    float64
	// successor is set during a move, which ends at movedAt.
	successor string
	movedAt   time.Duration
	// With hasLongTransaction, only a forced move succeeds.
	cannotMove, hasLongTransaction, isForced bool
}

// simulatedSite runs one Model on each of three hosts, which hold a replica of every database.
type simulatedSite struct {
	t                       *testing.T
	random                  *rand.Rand
	now                     time.Duration
	hosts                   map[string]*simulatedHost
	databases               map[string]*simulatedDatabase
	attemptCount, moveCount int
	longestBacklog          time.Duration
}

// runSeeds calls run with a site of equal hosts, whose host a has the primary of orders at half of its capacity.
func runSeeds(t *testing.T, run func(s *simulatedSite, a *simulatedHost, orders *simulatedDatabase)) {
	for seed := range uint64(seedCount) {
		s := &simulatedSite{t: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Hour, hosts: map[string]*simulatedHost{}}
		for _, name := range []string{"a", "b", "c"} {
			s.hosts[name] = &simulatedHost{machine: name, coreCount: 8, foreignShare: 0.05, flushLatency: time.Millisecond, roundTripTime: time.Millisecond}
		}
		s.databases = map[string]*simulatedDatabase{"orders": {host: "a", coreDemand: 4, requestRate: 2000}}
		run(s, s.hosts["a"], s.databases["orders"])
	}
}

func (s *simulatedSite) addNoise(value float64) float64 {
	return value * (0.9 + 0.2*s.random.Float64())
}

// serveRequests advances the databases of one host by a probe, and returns its sample.
func (s *simulatedSite) serveRequests(name string) api.HostSample {
	host := s.hosts[name]
	coreCount := host.coreCount * (1 - host.stolenShare)
	available := coreCount * max(0.01, 1-s.addNoise(host.foreignShare))
	flushLatency, byteRate := host.flushLatency, 0.0
	var demand float64
	for _, resource := range slices.Sorted(maps.Keys(s.databases)) {
		if database := s.databases[resource]; database.host != name {
			demand += standbyShare * database.usedCores
		} else {
			// A backlog is worked off as fast as possible.
			demand += database.coreDemand * (1 + min(database.backlog.Seconds(), 1))
			flushLatency, byteRate = flushLatency+database.scanLatency, byteRate+database.scanByteRate
		}
	}
	usedCores := max(0, demand)
	for _, resource := range slices.Sorted(maps.Keys(s.databases)) {
		if database := s.databases[resource]; database.host == name {
			catchUpRatio := 1 + min(database.backlog.Seconds(), 1)
			// A processor that the hypervisor has taken delays each request that wakes it.
			latency := flushLatency + host.roundTripTime + time.Duration(host.stolenShare*float64(50*time.Millisecond))
			if database.requestRate > 0 {
				database.latency = latency
			}
			speed := min(catchUpRatio*min(1, available/demand), concurrency/latency.Seconds()/database.requestRate)
			if database.successor != "" && (database.isForced || !database.hasLongTransaction) {
				speed = 0
			}
			database.usedCores, usedCores = speed*database.coreDemand, usedCores-(catchUpRatio-speed)*database.coreDemand
			database.backlog = max(0, database.backlog+time.Duration((1-speed)*float64(ProbeDuration)))
			s.longestBacklog = max(s.longestBacklog, database.backlog)
		}
	}
	return api.HostSample{
		CPU: api.CPUSample{
			ID: host.machine, CoreCount: coreCount, AvailableCoreCount: available, FreeCoreCount: max(0, available-usedCores), StolenShare: s.addNoise(host.stolenShare),
		},
		DiskID: host.machine, FlushLatency: time.Duration(s.addNoise(float64(flushLatency))), DiskByteRate: &byteRate,
		NetworkID: host.machine, RoundTripTime: time.Duration(s.addNoise(float64(host.roundTripTime))), SlowComponent: host.model.GetSlowness(s.now).Component,
	}
}

func (s *simulatedSite) isSlow(name string) bool {
	return s.hosts[name].model.GetSlowness(s.now) != api.SlowHost{}
}

func (s *simulatedSite) runFor(duration time.Duration) {
	names := slices.Sorted(maps.Keys(s.hosts))
	for end := s.now + duration; s.now+ProbeDuration <= end; {
		s.now += ProbeDuration
		s.finishMoves()
		samples := map[string]api.HostSample{}
		for _, name := range names {
			samples[name] = s.serveRequests(name)
		}
		for _, name := range names {
			s.stepModel(name, samples)
		}
	}
}

func (s *simulatedSite) finishMoves() {
	for resource, database := range s.databases {
		if database.successor != "" && s.now >= database.movedAt {
			hasMoved := !database.cannotMove && (database.isForced || !database.hasLongTransaction)
			s.hosts[database.host].model.FinishMove(s.now, resource, map[bool]Outcome{true: Moved, false: Failed}[hasMoved])
			if hasMoved {
				database.host, s.moveCount = database.successor, s.moveCount+1
			}
			database.successor = ""
		}
	}
}

func (s *simulatedSite) stepModel(name string, samples map[string]api.HostSample) {
	observation := Observation{Host: samples[name], Peers: maps.Clone(samples)}
	maps.DeleteFunc(observation.Peers, func(peer string, _ api.HostSample) bool { return peer == name || s.hosts[peer].isSilent })
	runningCount := 0
	for resource, database := range s.databases {
		if database.host == name {
			candidates := slices.DeleteFunc(slices.Sorted(maps.Keys(s.hosts)), func(peer string) bool { return peer == name })
			observation.Primaries = append(observation.Primaries, Primary{resource, database.backlog + database.latency, database.usedCores, database.sessionCount, candidates})
			if database.successor != "" {
				runningCount++
			}
		}
	}
	for _, move := range s.hosts[name].model.Step(s.now, observation) {
		database := s.databases[move.Resource]
		require.Empty(s.t, database.successor, "two moves of one primary")
		require.Empty(s.t, samples[move.Successor].SlowComponent)
		database.successor, database.movedAt, database.isForced = move.Successor, s.now+moveDuration, move.IsForced
		s.attemptCount, runningCount = s.attemptCount+1, runningCount+1
	}
	require.LessOrEqual(s.t, runningCount, MaxMoveCount)
}

func TestAPrimaryLeavesASlowHostOnceAndInTime(t *testing.T) {
	for name, test := range map[string]struct {
		component api.HostComponent
		slowDown  func(*simulatedHost)
	}{
		"other programs": {api.HostCPU, func(host *simulatedHost) { host.foreignShare = 0.75 }},
		"a quota":        {api.HostCPU, func(host *simulatedHost) { host.coreCount = 1 }},
		"stolen time":    {api.HostCPU, func(host *simulatedHost) { host.stolenShare = 0.35 }},
		"a slow disk":    {api.HostDisk, func(host *simulatedHost) { host.flushLatency = 50 * time.Millisecond }},
		"a slow network": {api.HostNetwork, func(host *simulatedHost) { host.roundTripTime = 50 * time.Millisecond }},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(s *simulatedSite, a *simulatedHost, orders *simulatedDatabase) {
				s.runFor(time.Minute)
				test.slowDown(a)
				s.runFor(leaveLimit)
				require.NotEqual(t, "a", orders.host)
				require.Equal(t, test.component, a.model.GetSlowness(s.now).Component)
				s.runFor(5 * time.Minute)
				require.Equal(t, 1, s.attemptCount)
				require.Less(t, s.longestBacklog, leaveLimit)
				require.Less(t, orders.backlog, time.Millisecond)
			})
		})
	}
}

func TestNothingMovesWhereAMoveCannotHelp(t *testing.T) {
	editHosts := func(edit func(*simulatedHost)) func(*simulatedSite) {
		return func(s *simulatedSite) {
			for _, host := range s.hosts {
				edit(host)
			}
		}
	}
	for name, arrange := range map[string]func(*simulatedSite){
		"an overloaded database": func(s *simulatedSite) { s.databases["orders"].coreDemand = 30 },
		"a database that saturates its disk": func(s *simulatedSite) {
			s.databases["orders"].scanLatency, s.databases["orders"].scanByteRate = 80*time.Millisecond, 200<<20
		},
		"other programs on every host": editHosts(func(host *simulatedHost) { host.foreignShare = 0.9 }),
		"stolen time on every host":    editHosts(func(host *simulatedHost) { host.stolenShare = 0.5 }),
		"a slow disk on every host":    editHosts(func(host *simulatedHost) { host.flushLatency = 50 * time.Millisecond }),
		"a slow network on every host": editHosts(func(host *simulatedHost) { host.roundTripTime = 50 * time.Millisecond }),
		"agents of one machine, whatever they measure": func(s *simulatedSite) {
			editHosts(func(host *simulatedHost) { host.machine = "one" })(s)
			s.hosts["a"].foreignShare, s.hosts["a"].stolenShare = 0.9, 0.5
			s.hosts["b"].flushLatency, s.hosts["c"].roundTripTime = time.Second, time.Second
		},
		"peers that are slow in another way": func(s *simulatedSite) {
			editHosts(func(host *simulatedHost) { host.roundTripTime = 50 * time.Millisecond })(s)
			s.hosts["a"].roundTripTime, s.hosts["a"].flushLatency = time.Millisecond, 50*time.Millisecond
		},
		"peers that answer no probe": func(s *simulatedSite) {
			editHosts(func(host *simulatedHost) { host.isSilent = true })(s)
			s.hosts["a"].foreignShare = 0.9
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(s *simulatedSite, _ *simulatedHost, orders *simulatedDatabase) {
				arrange(s)
				s.runFor(5 * time.Minute)
				require.Greater(t, orders.backlog, leaveLimit, "the callers must have waited")
				require.Zero(t, s.attemptCount)
				require.False(t, slices.ContainsFunc([]string{"a", "b", "c"}, s.isSlow))
			})
		})
	}
}

func TestShortBurstsMoveNothing(t *testing.T) {
	runSeeds(t, func(s *simulatedSite, a *simulatedHost, _ *simulatedDatabase) {
		for range 100 {
			a.foreignShare = 0.95
			s.runFor((confirmationCount - 1) * ProbeDuration)
			a.foreignShare = 0
			s.runFor(2 * time.Second)
		}
		require.Greater(t, s.longestBacklog, forcedDelay)
		require.Zero(t, s.attemptCount)
	})
}

func TestASlowHostIsNamedUntilItRecoversAndKeepsAPrimaryThatNobodyWaitsFor(t *testing.T) {
	runSeeds(t, func(s *simulatedSite, a *simulatedHost, orders *simulatedDatabase) {
		orders.requestRate, a.flushLatency = 0, 30*time.Millisecond
		s.runFor(time.Minute)
		require.True(t, s.isSlow("a"))
		a.flushLatency = time.Millisecond
		s.runFor(RecoveryDuration / 2)
		require.True(t, s.isSlow("a"))
		s.runFor(RecoveryDuration)
		require.False(t, a.model.NeedsProbe(s.now))
		require.Zero(t, s.attemptCount)
	})
}

func TestAMoveClosesASessionOnlyOnceTheCallersWaitLong(t *testing.T) {
	for _, obstacle := range []simulatedDatabase{{}, {hasLongTransaction: true}, {sessionCount: 5000}} {
		runSeeds(t, func(s *simulatedSite, a *simulatedHost, orders *simulatedDatabase) {
			orders.hasLongTransaction, orders.sessionCount = obstacle.hasLongTransaction, obstacle.sessionCount
			orders.requestRate, a.flushLatency = 10, 10*MinDelay
			s.runFor(leaveLimit)
			require.Equal(t, obstacle != simulatedDatabase{}, orders.host == "a")
			s.runFor(10 * time.Minute)
			require.False(t, orders.isForced)
			orders.requestRate = 2000
			s.runFor(leaveLimit)
			require.NotEqual(t, "a", orders.host)
		})
	}
}

func TestAMoveIsCanceledAtNoCostIfTheHostRecoversDuringItsPreparation(t *testing.T) {
	fast := api.HostSample{CPU: api.CPUSample{ID: "b", CoreCount: 8, AvailableCoreCount: 8, FreeCoreCount: 8}}
	slow := api.HostSample{CPU: api.CPUSample{ID: "a", CoreCount: 8, AvailableCoreCount: 1}}
	var model Model
	var now time.Duration
	step := func(host api.HostSample) []Move {
		now += ProbeDuration
		return model.Step(now, Observation{Host: host, Peers: map[string]api.HostSample{"b": fast}, Primaries: []Primary{{"orders", time.Second, 1, 1, []string{"b"}}}})
	}
	step(slow)
	for range 20 {
		require.Empty(t, step(slow))
		require.Equal(t, []Move{{"orders", "b", true}}, step(slow))
		require.True(t, model.IsConfirmed())
		require.Empty(t, step(fast))
		require.False(t, model.IsConfirmed())
		model.FinishMove(now, "orders", Canceled)
	}
	for range confirmationCount + slowCountDecay {
		step(slow)
	}
	model.Step(now, Observation{Host: slow})
	step(fast)
	require.True(t, model.IsConfirmed(), "after a long series, one probe without peers and one fast probe")
}

func TestAWaitCountsForAWhileAfterItsSample(t *testing.T) {
	var peak PeakDelay
	require.Equal(t, time.Second, peak.Observe(0, time.Second))
	require.Equal(t, time.Second, peak.Observe(peakDuration-1, 0))
	require.Zero(t, peak.Observe(peakDuration, 0))
}

func TestManyPrimariesLeaveInTurnAndOverloadNoPeer(t *testing.T) {
	runSeeds(t, func(s *simulatedSite, a *simulatedHost, _ *simulatedDatabase) {
		clear(s.databases)
		for index := range 12 {
			s.databases[fmt.Sprint(index)] = &simulatedDatabase{host: "a", coreDemand: 0.4, requestRate: 2000}
		}
		a.flushLatency = 50 * time.Millisecond
		s.runFor(time.Minute)
		primaryCounts := map[string]int{}
		for _, database := range s.databases {
			require.Less(t, database.backlog, time.Millisecond)
			primaryCounts[database.host]++
		}
		require.Equal(t, len(s.databases), s.attemptCount)
		require.InDelta(t, primaryCounts["b"], primaryCounts["c"], 4)
	})
}

func TestAPrimaryStaysIfNoPeerHasRoom(t *testing.T) {
	runSeeds(t, func(s *simulatedSite, a *simulatedHost, _ *simulatedDatabase) {
		for _, name := range []string{"b", "c"} {
			s.databases[name] = &simulatedDatabase{host: name, coreDemand: 20, requestRate: 100}
		}
		a.foreignShare = 0.75
		s.runFor(time.Minute)
		require.True(t, s.isSlow("a"))
		require.Zero(t, s.attemptCount)
	})
}

// The latency of these scans follows the primary, and their traffic is too low to explain it.
func TestAMisjudgedOverloadMovesOnceAndAFailingMoveBacksOff(t *testing.T) {
	for cannotMove, maxAttemptCount := range map[bool]int{false: 1, true: 12} {
		runSeeds(t, func(s *simulatedSite, _ *simulatedHost, orders *simulatedDatabase) {
			orders.scanLatency, orders.cannotMove = 50*time.Millisecond, cannotMove
			s.runFor(time.Hour)
			require.Positive(t, s.attemptCount)
			require.LessOrEqual(t, s.attemptCount, maxAttemptCount)
		})
	}
}
