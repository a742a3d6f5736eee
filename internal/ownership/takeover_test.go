package ownership_test

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/test/knownbug"
)

// takeoverState is the part of a simulation that concerns its last takeover.
type takeoverState struct {
	survivor, lostSite domain.Site
	// takeoverEpoch is the first epoch of the current era, and divergentLog the longest log acknowledged in the previous one.
	takeoverEpoch domain.Epoch
	divergentLog  []logEntry
	// takeoverWriteID is that of the last write before the current era.
	takeoverWriteID int
	// expectsWait is the inventory's wait_for_both_sites. isLossless is set if the last takeover has relied on it.
	expectsWait, isLossless bool
}

// setAsideState is the part of a machine's disk that a takeover adds.
type setAsideState struct {
	takeovers     ownership.Takeovers
	setAsideEpoch domain.Epoch
	setAsideLog   []logEntry
	// expectsNoWait is set if this agent alone has an inventory without wait_for_both_sites.
	expectsNoWait bool
	isDetached    bool
}

func (m *machine) setAsideData(epoch domain.Epoch) {
	if len(m.log) > 0 && m.log[len(m.log)-1].id > m.takeoverWriteID && isPrefix(m.log, m.savedLog) {
		m.reportViolation("%s has set aside a log of the current era", m.name)
	}
	// An earlier copy stays, in another directory.
	if !isPrefix(m.divergentLog, m.setAsideLog) || isPrefix(m.divergentLog, m.log) || m.setAsideLog == nil {
		m.setAsideLog = m.log
	}
	m.setAsideEpoch, m.oldDisk, m.diskState = epoch, nil, diskState{}
	m.replaceLog(nil)
	m.crashServer()
}

// checkDivergentReply checks a reply of a lost site, which keeps its own promises until it hears of the takeover.
func (s *simulation) checkDivergentReply(m *machine, log []logEntry) {
	if m.output.Tunnel.Takeovers.Lost.Epoch >= s.takeoverEpoch {
		s.reportViolation("%s and the survivor both replied after the takeover was known", m.name)
	}
	if len(log) > len(s.divergentLog) {
		if s.isLossless {
			s.reportViolation("the survivor has replied without saved write %v, although %s waits for both sites", log[len(log)-1], m.name)
		}
		s.divergentLog = log
	}
}

func (s *simulation) listMachines(site domain.Site) []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.site != site })
}

func (s *simulation) getNextGeneration() domain.Generation {
	return max(s.stores[sites[0]].record.Generation, s.stores[sites[1]].record.Generation) + 1
}

func (s *simulation) setLinkCut(isCut bool) {
	s.isCutFrom[sites[0]], s.isCutFrom[sites[1]] = isCut, isCut
}

// findArrivedLog returns the longest part of the saved log that a majority of site holds.
func (s *simulation) findArrivedLog(site domain.Site) []logEntry {
	var lengths []int
	for _, m := range s.listMachines(site) {
		length := min(len(m.log), len(s.savedLog))
		for !isPrefix(m.log[:length], s.savedLog) {
			length--
		}
		lengths = append(lengths, length)
	}
	slices.Sort(lengths)
	return trimToMarker(s.savedLog[:lengths[1]])
}

// takeOver cuts the link, and declares the other site of survivor lost, although that keeps running. It reports whether the record allows that.
func (s *simulation) takeOver(survivor domain.Site) bool {
	s.setLinkCut(true)
	s.survivor, s.lostSite = survivor, sites[1-slices.Index(sites, survivor)]
	previous := s.stores[survivor].record
	s.logEvent("TAKEOVER by %s", survivor)
	record := s.applyTransition(survivor, "control", ownership.Transition{Kind: ownership.TakeOver, Generation: s.getNextGeneration(), IsSourceSite: survivor == sites[0]})
	if record.Epoch != previous.Epoch {
		s.takeoverEpoch, s.divergentLog, s.isLossless = record.Epoch, s.savedLog, previous.WaitsForBothSites
		if s.takeoverWriteID = s.lastWriteID; !s.isLossless {
			s.savedLog = s.findArrivedLog(survivor)
		}
	}
	return record != previous
}

// advanceLostSite repeats the transition until the record has it, as a control node does.
func (s *simulation) advanceLostSite(phase ownership.LostSitePhase) {
	transition := ownership.Transition{Kind: ownership.AdvanceLostSite, Generation: s.getNextGeneration(), Takeover: ownership.TakeoverMark{Phase: phase}}
	s.runUntil(30*time.Second, func() bool { return s.stores[s.survivor].record.FindTakeoverBlocker() == "" })
	s.applyTransition(s.survivor, "control", transition)
}

func (s *simulation) isSurvivorServing() bool {
	return s.lastSavedAt == s.now && slices.ContainsFunc(s.listMachines(s.survivor), func(m *machine) bool { return m.isActive() && m.canReply() })
}

func (s *simulation) requireWithin(timeout time.Duration, description string, condition func() bool) {
	if !s.runUntil(timeout, condition) && *checkRecovery {
		for _, m := range s.machines {
			if m.node != nil {
				s.logEvent("%s at %s: %s", m.name, getPosition(m.log), m.node.GetBlocker())
			}
		}
		s.reportViolation("%s has not happened within %s", description, timeout)
	}
}

// runWithFaults injects faultCount faults, and returns when they have ended. The link then is as before.
func (s *simulation) runWithFaults(faultCount int) {
	isCut := s.isCutFrom[s.survivor]
	for range faultCount {
		s.runFor(s.drawDuration(300 * time.Millisecond))
		s.injectFault()
	}
	s.runFor(5 * time.Second)
	s.setLinkCut(isCut)
}

// runTakeoverSchedule takes a site over at a random moment of a handoff. The lost site keeps running or is killed, and then returns and rejoins.
func (s *simulation) runTakeoverSchedule() *simulation {
	for range s.random.IntN(2) {
		s.orderHandoff(ownership.HandoffOrder{Generation: s.getNextGeneration()})
		s.runFor(2 * time.Second)
	}
	for _, m := range s.machines {
		m.oldDisk, s.stores[m.site].backup = m.log, s.stores[m.site].record
	}
	s.runFor(s.drawDuration(300 * time.Millisecond))
	s.orderHandoff(ownership.HandoffOrder{Generation: s.getNextGeneration()})
	s.runFor(s.drawDuration(400 * time.Millisecond))
	s.setLinkCut(true)
	s.runFor(s.drawDuration(50 * time.Millisecond))
	s.takeOver(sites[s.random.IntN(2)])
	if s.random.IntN(2) == 0 {
		for _, m := range s.listMachines(s.lostSite) {
			m.node = nil
		}
	}
	// A store that is lost before any agent has seen the takeover forgets it.
	s.runFor(30 * time.Millisecond)
	s.runWithFaults(s.random.IntN(4))
	s.requireWithin(30*time.Second, "the survivor's first write", s.isSurvivorServing)

	s.setLinkCut(false)
	for _, m := range s.listMachines(s.lostSite) {
		if m.node == nil {
			m.startAgent()
		}
	}
	isDeposed := s.stores[s.survivor].record.Takeovers.IsOtherSiteDeposed()
	s.runWithFaults(s.random.IntN(3))
	s.advanceLostSite(ownership.LostSitePhase(s.random.IntN(2)))
	s.runFor(2 * time.Second)
	lostMachines := s.listMachines(s.lostSite)
	var logs [][]logEntry
	for _, m := range lostMachines {
		logs = append(logs, m.log)
		if isDeposed && len(m.log) > 0 && isPrefix(m.log, s.savedLog) && m.log[len(m.log)-1].timeline >= s.takeoverEpoch.GetTimeline() {
			s.reportViolation("%s has received the survivor's log before the rejoin", m.name)
		}
	}

	s.advanceLostSite(ownership.LostSiteRejoined)
	s.requireWithin(30*time.Second, "the rejoin", func() bool { return s.isHealthy() && isPrefix(s.savedLog[:len(s.savedLog)/2], lostMachines[0].log) })
	for index, m := range lostMachines {
		if isDeposed && !slices.Equal(logs[index], m.setAsideLog) {
			s.reportViolation("%s has not kept its divergent log", m.name)
		}
	}
	s.runFaultRounds(3)
	return s
}

func TestATakeoverLosesOnlyWhatHasNotArrivedDespiteFaults(t *testing.T) {
	runSchedules(t, *scheduleCount/16, func(seed uint64) *simulation {
		s := newStoppedSimulation(seed)
		s.isRedis, s.endsCallsAtRestore = seed%4 == 3, true
		return s.openResource().runTakeoverSchedule()
	})
}

func TestNoNumberOfFailoversAtTheLostSiteReachesTheSurvivorsEpoch(t *testing.T) {
	s := newSimulation(1)
	require.True(t, s.takeOver("ridge"))
	for range 20 {
		s.findMachine(s.stores["north"].record.Primary).crashServer()
		s.runFor(3 * time.Second)
	}
	lost, survivor := s.stores["north"].record, s.stores["ridge"].record
	require.Greater(t, lost.Epoch.GetTimeline(), survivor.Epoch.GetTimeline())
	require.Less(t, lost.Epoch, survivor.Epoch)

	s.setLinkCut(false)
	s.runFor(1100 * time.Millisecond)
	divergentLength := len(s.divergentLog)
	s.advanceLostSite(ownership.LostSiteReadable)
	s.runFor(3 * time.Second)
	require.Len(t, s.divergentLog, divergentLength)
	// The lost site's higher timeline must not look like a write that the survivor's disks have lost.
	for _, m := range s.listMachines("ridge") {
		m.crashServer()
	}
	s.requireOwner(t, "ridge")
	s.advanceLostSite(ownership.LostSiteRejoined)
	s.runFor(time.Second)
	require.True(t, s.runUntil(30*time.Second, s.isHealthy), s.violation)
	require.True(t, isPrefix(s.divergentLog, s.findMachine(lost.Primary).setAsideLog))
	require.True(t, s.orderHandoff(ownership.HandoffOrder{Generation: s.getNextGeneration()}))
	require.Equal(t, ownership.OutcomeMoved, s.waitForResult(t).Outcome)
	s.requireOwner(t, "north")
}

func TestASiteThatRestartsWithinReachOfTheSurvivorConfirmsNoWrite(t *testing.T) {
	s := newSimulation(1)
	for _, m := range s.listMachines("north") {
		m.node = nil
	}
	require.True(t, s.takeOver("ridge"))
	s.requireOwner(t, "ridge")
	divergentLength := len(s.divergentLog)
	s.setLinkCut(false)
	s.stores["north"].isDown = true
	for _, m := range s.listMachines("north") {
		m.startAgent()
	}
	s.runFor(100 * time.Millisecond)
	s.stores["north"].isDown = false
	s.runFor(10 * time.Second)
	require.Empty(t, s.violation)
	require.Len(t, s.divergentLog, divergentLength)
	require.True(t, s.stores["north"].record.Takeovers.IsDeposed())
}

func TestASurvivorThatLosesItsStoreRecoversWithoutTheLostSite(t *testing.T) {
	for _, survivor := range sites {
		s := newSimulation(1)
		require.True(t, s.takeOver(survivor))
		s.runFor(3 * time.Second)
		epoch := s.stores[survivor].record.Epoch
		s.replaceRecord(survivor, ownership.NewRecord(survivor == sites[0]))
		for _, m := range s.listMachines(survivor) {
			m.lastRoute = domain.Route{}
			m.startAgent()
		}
		s.runFor(time.Second)
		require.True(t, s.runUntil(10*time.Second, s.isSurvivorServing), s.violation)
		require.Greater(t, s.stores[survivor].record.Epoch, epoch)
	}
}

func TestASurvivorThatHasLostItsStoreAndRestartedItsAgentsCanTakeOver(t *testing.T) {
	s := newSimulation(1)
	s.setLinkCut(true)
	s.replaceRecord("ridge", ownership.NewRecord(false))
	for _, m := range s.listMachines("ridge") {
		m.startAgent()
	}
	s.runFor(time.Minute)
	knownbug.Expect(t, "H195", !s.takeOver("ridge"), "the record cannot be verified without the lost site")
}

func TestTwoSitesThatTakeEachOtherOverShareNoEra(t *testing.T) {
	follower := ownership.Record{FormatVersion: ownership.RecordFormatVersion, Role: ownership.RoleFollower, Initialized: true}
	atSource, err := follower.Apply(ownership.Transition{Kind: ownership.TakeOver, Generation: 1, IsSourceSite: true})
	require.NoError(t, err)
	atTarget, err := follower.Apply(ownership.Transition{Kind: ownership.TakeOver, Generation: 1})
	require.NoError(t, err)
	require.NotEqual(t, atSource.Epoch.GetEra(), atTarget.Epoch.GetEra())
}

func TestALateTakeoverChangesNothingAfterTheRejoin(t *testing.T) {
	s := newSimulation(1)
	late := ownership.Transition{Kind: ownership.TakeOver, Generation: s.getNextGeneration()}
	require.True(t, s.takeOver("ridge"))
	s.advanceLostSite(ownership.LostSiteRejoined)
	_, err := s.stores["ridge"].record.Apply(late)
	require.ErrorContains(t, err, "has rejoined")
}

func TestAClosedOrDeposedSiteCannotTakeOver(t *testing.T) {
	for _, record := range []ownership.Record{{Closed: true}, {Detached: true}, {Unverified: true}, {Takeovers: ownership.Takeovers{Lost: ownership.TakeoverMark{Epoch: 9}}}} {
		record.Role, record.Initialized = ownership.RoleFollower, true
		_, err := record.Apply(ownership.Transition{Kind: ownership.TakeOver, Generation: 1})
		require.Error(t, err)
	}
}

func TestAnEarlierReleaseReadsARecordWithAnEraAsUninitialized(t *testing.T) {
	s := newSimulation(1)
	before := s.stores["ridge"].record
	require.True(t, s.takeOver("ridge"))
	for record, hasEra := range map[ownership.Record]bool{before: false, s.stores["ridge"].record: true} {
		encoded, err := json.Marshal(record)
		require.NoError(t, err)
		var earlier struct {
			FormatVersion int  `json:"format_version"`
			Initialized   bool `json:"initialized"`
		}
		var current ownership.Record
		require.NoError(t, json.Unmarshal(encoded, &earlier))
		require.NoError(t, json.Unmarshal(encoded, &current))
		require.Equal(t, record, current)
		require.Equal(t, !hasEra, earlier.Initialized)
		require.Equal(t, !hasEra, earlier.FormatVersion == 1)
	}
}

// startWaitingSimulation returns a cluster whose records both have the wait for both sites.
func startWaitingSimulation(seed uint64) *simulation {
	s := newStoppedSimulation(seed)
	s.expectsWait, s.endsCallsAtRestore = true, true
	s.openResource().requireWithin(10*time.Second, "the start of the wait", s.areBothSitesWaiting)
	return s
}

func (s *simulation) areBothSitesWaiting() bool {
	return s.stores[sites[0]].record.WaitsForBothSites && s.stores[sites[1]].record.WaitsForBothSites
}

// getConfirmableLog models the gate's wait for the flush of a majority of the other site.
func (m *machine) getConfirmableLog() []logEntry {
	log := m.getSavedLog()
	if !m.output.Tunnel.WaitsForBothSites {
		return log
	}
	remote := m.findMachine(m.output.Tunnel.RemotePrimary)
	if remote == nil || !remote.isActive() || !m.canSend(remote, m) || remote.goal.Mode != ownership.ModeFollow {
		return nil
	}
	if flushed := remote.downstreams.GetMajorityPosition(); flushed.Timeline == m.timeline {
		return log[:min(len(log), int(flushed.LSN))]
	}
	return nil
}

func TestAResourceThatWaitsForBothSitesLosesNothingInATakeover(t *testing.T) {
	runSchedules(t, *scheduleCount/40, func(seed uint64) *simulation { return startWaitingSimulation(seed).runTakeoverSchedule() })
}

func TestTheWaitForBothSitesOutlastsALinkCutAndEndsAtTheFollowerFirst(t *testing.T) {
	s := startWaitingSimulation(1)
	s.setLinkCut(true)
	savedLength := len(s.savedLog)
	s.findWritable().expectsNoWait = true
	s.runFor(time.Minute)
	require.Len(t, s.savedLog, savedLength)

	s.setLinkCut(false)
	s.requireOwner(t, "north")
	require.True(t, s.areBothSitesWaiting())
	s.expectsWait = false
	require.True(t, s.runUntil(5*time.Second, func() bool { return !s.stores["north"].record.WaitsForBothSites }))
	require.False(t, s.stores["ridge"].record.WaitsForBothSites)
}

func TestAnOwnerStopsWaitingForALostSiteUntilThatHasRejoined(t *testing.T) {
	s := startWaitingSimulation(1)
	require.True(t, s.takeOver("north"))
	s.requireOwner(t, "north")
	s.setLinkCut(false)
	s.runFor(5 * time.Second)
	require.False(t, s.stores["north"].record.WaitsForBothSites || s.stores["ridge"].record.WaitsForBothSites)
	s.advanceLostSite(ownership.LostSiteRejoined)
	require.True(t, s.runUntil(10*time.Second, s.areBothSitesWaiting))
}

func TestAReplicaHoldsEveryWriteBeforeItsCompleteTimeAlthoughStatusesAreLate(t *testing.T) {
	s := newSimulation(1)
	s.runFor(3 * time.Second)
	follower := s.findMachine(s.stores["ridge"].record.Primary)
	follower.receiveDelay = 4 * time.Second
	s.runFor(2 * time.Second)
	s.setLinkCut(true)
	cutAt := s.now
	s.runFor(10 * time.Second)
	completeAt, isKnown := follower.node.GetCompleteTime()
	require.True(t, isKnown)
	require.Less(t, completeAt, cutAt)
	require.Greater(t, completeAt, cutAt-4*time.Second)
}

func TestASiteThatIsOnlyCutOffConfirmsNoWriteAfterItsTakeover(t *testing.T) {
	s := newSimulation(1)
	require.True(t, s.takeOver("ridge"))
	s.requireWithin(30*time.Second, "the survivor's first write", s.isSurvivorServing)
	divergentLength := len(s.divergentLog)
	s.runFor(10 * time.Second)
	require.Empty(t, s.violation)
	knownbug.Expect(t, "L78", len(s.divergentLog) > divergentLength, "both sites confirm writes")
}
