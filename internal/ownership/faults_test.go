package ownership_test

import (
	"flag"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

var (
	firstSeed     = flag.Uint64("first-seed", 0, "first seed of the fault simulation")
	checkRecovery = flag.Bool("check-recovery", true, "require the simulated cluster to recover after the faults")
	scheduleCount = flag.Uint64("schedule-count", 2000, "number of seeds of the fault simulation")
)

// injectFault starts one random fault and schedules its end.
func (s *simulation) injectFault() {
	m := s.machines[s.random.IntN(len(s.machines))]
	if primary := s.findMachine(s.stores[m.site].record.Primary); primary != nil && s.random.IntN(2) == 0 {
		m = primary
	}
	store := s.stores[m.site]
	m.otherLoad = ownership.Load(s.now % 4)
	enableTemporarily := func(name string, set func(bool)) {
		duration := s.drawDuration(3*time.Second) + s.minFaultDuration
		s.logEvent("FAULT %s at %s for %s", name, m.name, duration)
		set(true)
		s.schedule(duration, func() { set(false) })
	}
	killAgent := func(name string) {
		enableTemporarily(name, func(isDown bool) {
			if isDown {
				m.node = nil
			} else if m.node == nil {
				m.startAgent()
			}
		})
	}
	switch s.random.IntN(14) {
	case 0:
		killAgent("kill")
	case 1:
		s.logEvent("FAULT server crash at %s", m.name)
		m.crashServer()
	case 2:
		enableTemporarily("pause", func(isPaused bool) { m.isPaused = isPaused })
	case 3:
		enableTemporarily("isolation", func(isIsolated bool) { m.isIsolated = isIsolated })
	case 4:
		enableTemporarily("one-way cut", func(isCut bool) { s.isCutFrom[m.site] = isCut })
	case 5:
		enableTemporarily("cut", func(isCut bool) { s.isCutFrom[sites[0]], s.isCutFrom[sites[1]] = isCut, isCut })
	case 6:
		enableTemporarily("store outage", func(isDown bool) { store.isDown = isDown })
	case 7:
		enableTemporarily("long transaction", func(isOpen bool) { m.hasLongTransaction = isOpen })
	case 8, 9:
		if s.canLoseDisk(m) {
			m.replaceLog([][]logEntry{nil, m.oldDisk}[s.random.IntN(2)])
			m.crashServer()
			killAgent("disk loss")
		}
	case 10:
		s.logEvent("FAULT generation raised at %s", m.site)
		s.applyTransition(m.site, "control", ownership.Transition{Kind: ownership.RaiseGeneration, Generation: store.record.Generation + 1})
	case 11:
		if m.isActive() {
			s.logEvent("FAULT graceful restart of %s", m.name)
			m.node.Leave(s.now)
			// The first start resumes a primary if it falls between the exit and the election.
			for _, delay := range []time.Duration{s.now % (4 * time.Second), 5 * time.Second} {
				s.schedule(delay, func() {
					if m.node == nil {
						m.startAgent()
					}
				})
			}
		}
	case 12:
		s.restoreStore(m.site)
	case 13:
		enableTemporarily("inbound loss", func(isDropping bool) { m.dropsInbound = isDropping })
	}
}

// canLoseDisk keeps the faults within the model: one disk of a site is lost at a time.
func (s *simulation) canLoseDisk(m *machine) bool {
	// Until it is adopted, a primary may hold the only copy of a write.
	return m.adoption.Primary != m.name && !slices.ContainsFunc(s.machines, func(peer *machine) bool {
		return peer.site == m.site && peer != m && !peer.state.CaughtUp
	})
}

func (s *simulation) restoreStore(site domain.Site) {
	s.logEvent("FAULT store of %s restored", site)
	if s.endsCallsAtRestore {
		s.stores[site].restoreCount++
	}
	record := s.stores[site].backup
	record.Unverified = true
	if s.random.IntN(2) == 0 {
		record = ownership.NewRecord(site == sites[0])
	}
	s.replaceRecord(site, record)
}

// runFaultSchedule orders handoffs and injects faults, most of them while a handoff runs. It then
// lets every fault end, and requires the cluster to recover by itself.
func runFaultSchedule(seed uint64) *simulation {
	s := newSimulation(seed)
	s.runFaultRounds(6)
	return s
}

func (s *simulation) runFaultRounds(roundCount int) {
	s.lossRate = []float64{0, 0.02, 0.2}[s.random.IntN(3)]
	s.maxDelay = []time.Duration{time.Millisecond, 30 * time.Millisecond}[s.random.IntN(2)]
	for round := range roundCount {
		if round%3 == 0 {
			for _, m := range s.machines {
				m.oldDisk, s.stores[m.site].backup = m.log, s.stores[m.site].record
			}
		}
		if s.random.IntN(4) > 0 {
			generation := max(s.stores[sites[0]].record.Generation, s.stores[sites[1]].record.Generation)
			s.orderHandoff(ownership.HandoffOrder{Generation: generation, TerminateStragglers: s.random.IntN(2) == 0})
		}
		for range s.random.IntN(3) {
			s.runFor(s.drawDuration(200*time.Millisecond + 10*s.maxDelay))
			s.injectFault()
		}
		s.runFor(s.drawDuration(2*time.Second) + s.minFaultDuration)
	}
	s.lossRate, s.maxDelay = 0, time.Millisecond
	s.runFor(time.Second)
	if !s.runUntil(30*time.Second, s.isHealthy) && *checkRecovery {
		for _, m := range s.machines {
			if m.node != nil {
				s.logEvent("%s at %s: %s", m.name, getPosition(m.log), m.node.GetBlocker())
			}
		}
		s.reportViolation("the cluster has not recovered within 30 s")
	}
}

func TestSavedWritesSurviveAndTheClusterRecoversUnderRandomFaults(t *testing.T) {
	runSchedules(t, *scheduleCount, runFaultSchedule)
}

// Only a sixth of the faults of runFaultSchedule outlast the suspicion timeout.
func TestSavedWritesSurviveAndTheClusterRecoversUnderRandomFaultsThatStartElections(t *testing.T) {
	runSchedules(t, *scheduleCount/4, func(seed uint64) *simulation {
		s := newSimulation(seed)
		s.minFaultDuration = ownership.SuspicionTimeout
		s.runFaultRounds(6)
		return s
	})
}

func runSchedules(t *testing.T, seedCount uint64, runSchedule func(seed uint64) *simulation) {
	const shardCount = 16
	previousGCPercent := debug.SetGCPercent(2000)
	t.Cleanup(func() { debug.SetGCPercent(previousGCPercent) })
	// Only the first violation is reported.
	var hasFailed atomic.Bool
	for shard := range uint64(shardCount) {
		t.Run("shard", func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed + shard; seed < *firstSeed+max(1, seedCount) && !hasFailed.Load(); seed += shardCount {
				if s := runSchedule(seed); s.violation != "" && !hasFailed.Swap(true) {
					t.Fatalf("%s\n%s; replay with -first-seed=%d -schedule-count=1", strings.Join(s.trace, "\n"), s.violation, seed)
				}
			}
		})
	}
}
