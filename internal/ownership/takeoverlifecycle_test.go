package ownership_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// lifecycle runs the operator's commands around takeovers in a random order. Each method does nothing if its command would be declined.
type lifecycle struct {
	*simulation
	owner domain.Site
	// detachedPrimary is nil while the resource is adopted.
	detachedPrimary *machine
	// isLost is set from a takeover until its rejoin, and isDown while the agents of the lost site do not run.
	isLost, isDown, isFinal bool
	generation              domain.Generation
	// rejoin is the transition that the migration state holds after a rejoin.
	rejoin  *ownership.Transition
	backups map[domain.Site][]ownership.Record
	// snapshots are disks with the files that an agent keeps beside the data.
	snapshots []hostSnapshot
}

type hostSnapshot struct {
	host     *machine
	log      []logEntry
	adoption ownership.Adoption
	setAsideState
}

// answerAsDetached models the agent of a replica that runs no node.
func (m *machine) answerAsDetached(request ownership.Status) {
	sender := m.findMachine(request.Agent)
	if announcement, isDue := ownership.BuildDetachedReply(m.takeovers, request); isDue && sender.site != m.site {
		m.sendMessage(sender, &ownership.Status{Agent: m.name, Sequence: uint64(m.now), Announcement: announcement})
	}
}

func (l *lifecycle) getFollowerSite() domain.Site { return sites[1-slices.Index(sites, l.owner)] }

func (l *lifecycle) isReplicated() bool { return l.detachedPrimary == nil && !l.isLost && !l.isFinal }

func (l *lifecycle) raiseGeneration() domain.Generation {
	l.generation = max(l.generation+1, l.getNextGeneration())
	return l.generation
}

// waitUntilSettled repeats the rejoin as a control node does, and requires that the owner has not changed.
func (l *lifecycle) waitUntilSettled() {
	l.runFor(1500 * time.Millisecond)
	l.requireWithin(30*time.Second, "the recovery", func() bool {
		if l.rejoin != nil && l.stores[l.survivor].record.Takeovers.IsOtherSiteLost() {
			l.applyTransition(l.survivor, "control", *l.rejoin)
		}
		if l.detachedPrimary != nil {
			return true
		}
		primary := l.findWritable()
		return l.lastSavedAt == l.now && primary != nil && primary.site == l.owner && !l.stores[l.owner].record.Unverified && (!l.isReplicated() || l.isHealthy())
	})
	hasDivergentLog := func(m *machine) bool {
		return isPrefix(l.divergentLog, m.log) || isPrefix(l.divergentLog, m.setAsideLog)
	}
	if !slices.ContainsFunc(l.listMachines(l.lostSite), hasDivergentLog) && l.takeoverEpoch != 0 {
		l.reportViolation("site %s has not kept its divergent log", l.lostSite)
	}
}

func (l *lifecycle) loseSite() {
	if !l.isReplicated() {
		return
	}
	l.setLinkCut(true)
	l.runFor(l.drawDuration(200 * time.Millisecond))
	survivor := sites[l.random.IntN(2)]
	if l.owner == sites[1] && survivor == sites[0] && l.random.IntN(2) == 0 {
		l.applyTransition(l.owner, "control", ownership.Transition{Kind: []ownership.TransitionKind{ownership.Finalize, ownership.FinalizeAlone}[l.random.IntN(2)]})
		l.runFor(l.drawDuration(100 * time.Millisecond))
		l.takeBackups()
	}
	l.owner, l.isLost, l.isDown, l.rejoin = survivor, true, true, nil
	for _, m := range l.listMachines(l.getFollowerSite()) {
		m.node = nil
	}
	l.divergentLog = nil
	l.applyTransition(l.owner, "control", ownership.Transition{Kind: ownership.RaiseGeneration, Generation: l.raiseGeneration()})
	l.takeOver(l.owner)
	l.raiseGeneration()
}

func (l *lifecycle) returnSite() {
	if !l.isDown {
		return
	}
	l.isDown = false
	l.setLinkCut(false)
	divergentLength := len(l.divergentLog)
	for _, m := range l.listMachines(l.lostSite) {
		m.startAgent()
	}
	if l.runFor(5 * time.Second); len(l.divergentLog) > divergentLength {
		l.reportViolation("site %s has confirmed a write after its return", l.lostSite)
	}
}

func (l *lifecycle) rejoinSite() {
	if l.isLost && !l.isDown && !l.isFinal {
		l.isLost = false
		l.rejoin = &ownership.Transition{Kind: ownership.AdvanceLostSite, Generation: l.raiseGeneration(), Takeover: ownership.TakeoverMark{Phase: ownership.LostSiteRejoined}}
	}
}

func (l *lifecycle) handOver() {
	if l.isReplicated() && l.orderHandoff(ownership.HandoffOrder{Generation: l.raiseGeneration()}) {
		if l.runFor(10 * time.Second); l.stores[l.owner].record.Role == ownership.RoleFollower {
			l.owner = l.getFollowerSite()
		}
	}
}

func (l *lifecycle) finalizeResource() {
	if l.owner == sites[1] && l.detachedPrimary == nil && l.random.IntN(3) == 0 {
		l.isFinal = true
		l.applyTransition(l.owner, "control", ownership.Transition{Kind: []ownership.TransitionKind{ownership.Finalize, ownership.FinalizeAlone}[l.random.IntN(2)]})
	}
}

func (l *lifecycle) detachResource() {
	if l.detachedPrimary == nil {
		l.detachedPrimary = l.findWritable()
	}
	primary := l.detachedPrimary
	for _, site := range []domain.Site{l.owner, l.getFollowerSite()} {
		if l.isDown && site == l.lostSite || l.listMachines(site)[0].isDetached {
			continue
		}
		order := ownership.DetachOrder{Primary: primary.name, IsPrimary: site == l.owner, IsAtOwningSite: site == l.owner, Incarnation: primary.state.Incarnation}
		if transition, _ := order.ChooseTransition(l.stores[site].record); transition != nil && l.applyTransition(site, "operator", *transition).Detached {
			for _, m := range l.listMachines(site) {
				m.node, m.isDetached = nil, true
			}
		}
	}
}

// adoptResource models the command. An adoption by release 8fd8432b, which an upgrade follows, clears every mark.
func (l *lifecycle) adoptResource() {
	members := l.machines
	if l.isFinal {
		members = l.listMachines(l.owner)
	}
	if l.detachedPrimary == nil || slices.ContainsFunc(members, func(m *machine) bool { return !m.isDetached }) {
		return
	}
	isEarlierRelease := l.random.IntN(3) == 0 && !l.isLost && !l.isFinal && !slices.ContainsFunc(members, func(m *machine) bool {
		return m.takeovers.IsOtherSiteLost() || m.takeovers.IsDeposed()
	})
	l.logEvent("ADOPTION by the earlier release: %t", isEarlierRelease)
	adoption, copies := ownership.Adoption{Primary: l.detachedPrimary.name}, map[domain.Site][]ownership.Takeovers{}
	for _, m := range members {
		record := l.stores[m.site].record
		adoption.MinEpoch = max(adoption.MinEpoch, record.Epoch+1, record.HighestUsedEpoch+1, m.lastRoute.Epoch+1)
		copies[m.site] = append(copies[m.site], m.takeovers, record.GetTrustedTakeovers())
	}
	for _, m := range members {
		takeovers := ownership.MergeTakeovers(copies[m.site], copies[sites[1-slices.Index(sites, m.site)]])
		m.setAsideEpoch = ownership.AdoptedData{IsOrigin: m == l.detachedPrimary}.GetSetAsideEpoch(m.setAsideEpoch, takeovers)
		if m.takeovers = takeovers; isEarlierRelease {
			m.takeovers, m.setAsideEpoch = ownership.Takeovers{}, 0
		}
		if record := l.stores[m.site].record; record.Unverified {
			l.applyTransition(m.site, m.name, record.BuildDetachedVerification())
		}
		l.applyTransition(m.site, m.name, ownership.Transition{Kind: ownership.Reset, Takeovers: m.takeovers})
		m.adoption, m.isDetached = adoption, false
		m.startAgent()
	}
	l.detachedPrimary = nil
}

func (l *lifecycle) restoreBackup() {
	site := sites[l.random.IntN(2)]
	l.stores[site].backup = l.backups[site][l.random.IntN(len(l.backups[site]))]
	l.restoreStore(site)
	if l.random.IntN(2) == 0 {
		l.restartAgents(site)
	}
}

func (l *lifecycle) restartAgents(site domain.Site) {
	for _, m := range l.listMachines(site) {
		if m.node != nil {
			m.startAgent()
		}
	}
}

func (l *lifecycle) restoreHost() {
	snapshot := l.snapshots[l.random.IntN(len(l.snapshots))]
	if m := snapshot.host; l.isReplicated() {
		l.logEvent("FAULT old disk at %s with %+v", m.name, snapshot.takeovers)
		snapshot.setAsideLog = m.setAsideLog
		m.replaceLog(snapshot.log)
		m.adoption, m.setAsideState = snapshot.adoption, snapshot.setAsideState
		m.startAgent()
	}
}

func (l *lifecycle) takeBackups() {
	for _, site := range sites {
		if record := l.stores[site].record; !record.Unverified {
			l.backups[site] = append(l.backups[site], record)
		}
	}
	if m := l.machines[l.random.IntN(len(l.machines))]; !m.isDetached {
		l.snapshots = append(l.snapshots, hostSnapshot{host: m, log: m.log, adoption: m.adoption, setAsideState: m.setAsideState})
	}
}

func runLifecycleSchedule(seed uint64) *simulation {
	const commandCount = 24
	s := newStoppedSimulation(seed)
	s.isRedis, s.endsCallsAtRestore = seed%4 == 3, true
	l := &lifecycle{simulation: s.openResource(), owner: sites[0], backups: map[domain.Site][]ownership.Record{}}
	commands := []struct {
		name string
		run  func()
	}{
		{"takeover", l.loseSite}, {"return", l.returnSite}, {"rejoin", l.rejoinSite}, {"handoff", l.handOver}, {"finalize", l.finalizeResource},
		{"detach", l.detachResource}, {"adopt", l.adoptResource}, {"restore", l.restoreBackup}, {"old disk", l.restoreHost},
		{"return", l.returnSite}, {"rejoin", l.rejoinSite}, {"adopt", l.adoptResource}, {"restore", l.restoreBackup},
	}
	// The first command is a takeover, and the last ones bring the resource back into service.
	indexes := []int{0}
	for range commandCount {
		indexes = append(indexes, l.random.IntN(len(commands)))
	}
	for _, index := range append(indexes, 1, 5, 6, 2) {
		if l.violation == "" {
			l.takeBackups()
			l.logEvent("COMMAND %s", commands[index].name)
			commands[index].run()
			l.waitUntilSettled()
		}
	}
	return s
}

func TestNoOrderOfTakeoverRestoreDetachAdoptionAndFinalizationLosesAWrite(t *testing.T) {
	runSchedules(t, *scheduleCount/20, runLifecycleSchedule)
}

func TestARestoredTakeoverThatNoHostKnowsDecidesNothingDuringALinkCut(t *testing.T) {
	s := newSimulation(1)
	restored := s.stores["ridge"].record
	restored.Unverified, restored.Takeovers.DeclaredGeneration = true, 1
	s.setLinkCut(true)
	s.replaceRecord("ridge", restored)
	for _, m := range s.listMachines("ridge") {
		m.startAgent()
	}
	s.runFor(10 * time.Second)
	require.True(t, s.stores["ridge"].record.Unverified)
	s.setLinkCut(false)
	require.True(t, s.runUntil(30*time.Second, s.isHealthy), s.violation)
	s.requireOwner(t, "north")
}
