package ownership_test

import (
	"slices"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/redis"
	"siteshift.example/siteshift/internal/agent/supervision"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

const (
	oneWayLinkDelay  = 4500 * time.Microsecond
	storeCallTimeout = 400 * time.Millisecond
)

// logEntry is one WAL record. Its ID is unique, so two logs that share an entry share its prefix.
type logEntry struct {
	timeline domain.Timeline
	id       int
	// isUnmarked is set for a write of Redis, which only a later marker lets an election see.
	isUnmarked bool
	// savedLength is the length of the log that was on a majority when the entry was written.
	savedLength int
}

func isPrefix(prefix, log []logEntry) bool {
	return len(prefix) == 0 || len(prefix) <= len(log) && prefix[len(prefix)-1] == log[len(prefix)-1]
}

func getPosition(log []logEntry) domain.Position {
	if len(log) == 0 {
		return domain.Position{}
	}
	return domain.Position{Timeline: log[len(log)-1].timeline, LSN: domain.LSN(len(log))}
}

// machine models one data host: an agent with a real Node, and the contract of its supervisor.
type machine struct {
	*simulation
	name string
	site domain.Site
	view peerView
	// log is the disk. Entries are never changed in place, so slices of it can be shared.
	log, oldDisk []logEntry
	diskState
	logTail
	// adoption and hasQuorum survive a restart.
	adoption  ownership.Adoption
	hasQuorum bool
	// isSuspended is set while a primary runs without its agent, whose next run resumes it.
	isSuspended bool
	// isCache makes the agent's next run report as that of a cache, whose own log counts as a majority.
	isCache bool
	redisState
	setAsideState

	node                 *ownership.Node
	isPaused, isIsolated bool
	receiveDelay         time.Duration
	// dropsInbound keeps the statuses that the machine does not receive in droppedStatuses.
	dropsInbound            bool
	droppedStatuses         []ownership.Status
	cannotConnectAcrossLink bool
	// isFinalized and isFinalizedAlone are the markers on the agent's disk.
	isFinalized          bool
	isFinalizedAlone     bool
	lastRoute            domain.Route
	hasLongTransaction   bool
	output               ownership.Output
	state, observedState ownership.ReplicaState
	steppedAt            time.Duration

	balancer   ownership.Balancer
	balancedAt time.Duration
	otherLoad  ownership.Load

	clientDelay       time.Duration
	hasSlowTargetDisk bool
	// defersTransactions makes a gap take its whole limit.
	defersTransactions bool
	startedTasks       []ownership.TaskKind
	taskBlockers       map[ownership.TaskKind]string
	hangingTask        ownership.TaskKind
	// pausedReplayLength, unless 0, is where the replay stands. The replica still flushes that timeline.
	pausedReplayLength int
	isDiskHung         bool

	capabilities domain.Capabilities
	// goal is what the server has begun to pursue.
	goal         ownership.Goal
	primaryEpoch domain.Epoch
	timeline     domain.Timeline
	markerLength int
	downstreams  engine.Downstreams
	isStreaming  bool
	// needsOperator is set while the log is not in the history of an upstream at the other site.
	needsOperator bool
	streamTarget  domain.Position
}

func (m *machine) isActive() bool { return m.node != nil && !m.isPaused }

func (m *machine) startAgent() {
	config := ownership.Config{Agent: m.name, Site: m.site, IsSourceSite: m.site == sites[0], Seed: m.random.Uint64(), StartTime: time.Unix(0, int64(m.now))}
	config.NoticeTimeout, config.FirstAgent = m.noticeTimeout, m.firstAgent
	config.LocalPeers, config.RemotePeers = m.listPeers()
	config.RemoteSite = m.findMachine(config.RemotePeers[0]).site
	config.Adoption, config.Capabilities = m.adoption, domain.KindPostgres.GetCapabilities(false)
	if m.isCache {
		config.Capabilities = domain.KindRedis.GetCapabilities(true)
	}
	config.Takeovers, m.setAsideEpoch = m.takeovers, ownership.MigrateSetAsideEpoch(m.setAsideEpoch, m.takeovers, m.adoption)
	config.IsFinalized, config.IsFinalizedAlone, config.IsReadReplica = m.isFinalized, m.isFinalizedAlone, slices.Contains(m.readReplicas, m)
	if m.isRedis {
		config.Capabilities, config.GetDurableRank = domain.KindRedis.GetCapabilities(false), redis.GetDurableRank
	}
	m.node, m.output, m.capabilities = ownership.NewNode(config, m.now), ownership.Output{}, config.Capabilities
	m.node.ObserveStoredRoute(m.lastRoute)
	if m.isSuspended {
		m.state = ownership.ReplicaState{Incarnation: m.state.Incarnation, CaughtUp: true}
		m.goal, m.isSuspended = ownership.Goal{}, false
		m.downstreams.Reset()
	} else {
		m.crashServer()
	}
}

func (m *machine) crashServer() {
	m.isSuspended, m.redisState = false, redisState{}
	m.state = ownership.ReplicaState{Incarnation: ownership.Incarnation(m.random.Uint64())}
	m.goal, m.primaryEpoch, m.isStreaming = ownership.Goal{}, 0, false
	m.downstreams.Reset()
}

func (m *machine) runTicks() {
	if m.isActive() {
		// A client may be served between the end of a pause and the agent's next step.
		m.serveClient()
		m.replicateLog()
		m.compareLog()
		if m.state != m.observedState || m.now-m.steppedAt >= m.output.StepInterval-ownership.TickInterval/2 {
			m.runStep()
		}
	}
	m.schedule(ownership.TickInterval/2+m.drawDuration(ownership.TickInterval/2), m.runTicks)
}

// scheduleForNode runs update later, on the current run of the agent, once that is not paused.
func (m *machine) scheduleForNode(delay time.Duration, update func()) {
	node := m.node
	m.schedule(delay, func() {
		switch {
		case m.node != node || node == nil:
		case m.isPaused:
			m.scheduleForNode(10*ownership.TickInterval, update)
		default:
			update()
			m.runStep()
		}
	})
}

func (m *machine) deliverRecord(record ownership.Record) {
	if !m.isIsolated && !m.dropsInbound {
		m.scheduleForNode(0, func() { m.node.ObserveRecord(m.now, record) })
	}
}

func (m *machine) runStep() {
	state := m.state
	state.SetAsideEpoch, state.MajorityPosition = m.setAsideEpoch, m.downstreams.GetMajorityPosition()
	state.ExpectsWait, state.IsWaiting = m.expectsWait && !m.expectsNoWait, m.output.Tunnel.WaitsForBothSites
	m.node.ObserveReplica(state)
	previous, output := m.output, m.node.Step(m.now)
	m.output, m.observedState, m.steppedAt = output, m.state, m.now
	m.adoption, m.lastRoute = output.Adoption, m.node.GetLastRoute()
	m.isFinalized, m.isFinalizedAlone = output.Tunnel.IsSourceSiteClosed, output.Tunnel.IsFinalized && !output.Tunnel.IsSourceSiteClosed
	m.takeovers = output.Tunnel.Takeovers
	if output.Goal != previous.Goal {
		m.logEvent("%s goal %s epoch %d upstream %q at %s", m.name, output.Goal.Mode, output.Goal.Epoch, output.Goal.Upstream, getPosition(m.log))
		m.scheduleForNode(m.drawDuration(40*time.Millisecond), func() { m.pursueGoal(output.Goal) })
	}
	if drainID := output.Gate.DrainID; drainID != 0 && output.Gate != previous.Gate && (!m.hasLongTransaction || output.Gate.Terminate) {
		m.scheduleForNode(m.drawDuration(20*time.Millisecond), func() { m.node.ObserveDrained(drainID) })
	}
	if task := output.Task; task.ID != 0 && task != previous.Task {
		m.startTask(task)
	}
	for _, message := range output.Messages {
		m.sendMessage(m.findMachine(message.To), &output.Messages[0].Status)
	}
	if output.Transition != nil {
		m.submitTransition(*output.Transition)
	}
	if output.Result != nil && len(m.results) < 1000 {
		m.results = append(m.results, *output.Result)
	}
	if output.Result != nil || output.Goal != previous.Goal || m.now-m.balancedAt >= ownership.BalanceInterval {
		m.runBalancer()
	}
	if output.CanExit {
		m.node, m.isSuspended = nil, output.CanResume
	}
}

func (m *machine) startTask(task ownership.Task) {
	m.startedTasks = append(m.startedTasks, task.Kind)
	maxDuration := 20 * time.Millisecond
	if task.Kind == ownership.TaskRecheckDrained || task.Kind == ownership.TaskRecheckSealed {
		// A slow recheck would give the stream time to deliver the final position before it is confirmed.
		maxDuration = 100 * time.Microsecond
	}
	var deferral time.Duration
	if m.defersTransactions && (task.Kind == ownership.TaskAwaitGap || task.Kind == ownership.TaskSample) {
		deferral = task.DeferralLimit
	}
	if task.Kind != m.hangingTask {
		m.scheduleForNode(m.drawDuration(maxDuration), func() {
			m.node.ObserveTask(m.now, ownership.TaskResult{ID: task.ID, Position: m.getStreamPosition(), ClientDelay: m.clientDelay, Deferral: deferral,
				IsPromotionTooSlow: m.hasSlowTargetDisk, Blocker: m.taskBlockers[task.Kind]})
		})
	}
}

func (m *machine) sendMessage(recipient *machine, status *ownership.Status) {
	delay := recipient.receiveDelay
	if recipient.site != m.site {
		delay += oneWayLinkDelay
	}
	if recipient.dropsInbound {
		recipient.droppedStatuses = append(recipient.droppedStatuses, *status)
	}
	if m.canSend(m, recipient) {
		m.transmit(delay, func() {
			if recipient.isDetached {
				recipient.answerAsDetached(*status)
			} else if recipient.isActive() && recipient.view.isMember(m) {
				recipient.node.ObserveStatus(m.now, *status)
				recipient.runStep()
			}
		})
	}
}

// submitTransition may apply the transition late, twice or never, whatever the caller is told.
func (m *machine) submitTransition(transition ownership.Transition) {
	node, isAnswered := m.node, false
	answer := func(delay time.Duration, record ownership.Record) {
		m.scheduleForNode(delay, func() {
			if !isAnswered && m.node == node {
				isAnswered = true
				node.ObserveTransition(m.now, record)
			}
		})
	}
	answer(storeCallTimeout, ownership.Record{})
	if m.isIsolated || m.dropsInbound {
		return
	}
	restoreCount := m.stores[m.site].restoreCount
	m.transmit(0, func() {
		if store := m.stores[m.site]; !store.isDown && store.restoreCount == restoreCount {
			record := m.applyTransition(m.site, m.name, transition)
			m.transmit(0, func() { answer(0, record) })
		}
	})
}

func (m *machine) appendEntry() {
	m.lastWriteID++
	m.logTail = logTail{}
	m.log = append(m.log, logEntry{timeline: m.timeline, id: m.lastWriteID, savedLength: len(m.getSavedLog())})
}

func (m *machine) replaceLog(log []logEntry) { m.log, m.logTail = slices.Clip(log), logTail{} }

func (m *machine) pursueGoal(goal ownership.Goal) {
	if goal != m.output.Goal || goal.Incarnation != m.state.Incarnation {
		return
	}
	sequencer := supervision.Sequencer{Capabilities: m.capabilities, Previous: m.goal}
	actions := sequencer.Step(supervision.Observation{Goal: goal, Incarnation: m.state.Incarnation, Probe: supervision.NoStandby})
	isAttached := slices.Contains(actions, supervision.AssumeEpoch)
	if slices.Contains(actions, supervision.ResetStreams) {
		m.downstreams.Reset()
	}
	m.goal, m.isStreaming, m.needsOperator = goal, false, false
	switch goal.Mode {
	case ownership.ModeSetAside:
		m.setAsideData(goal.Epoch)
		return
	case ownership.ModeAttach:
		m.timeline = getPosition(m.log).Timeline
		m.appendEntry()
		m.markerLength = len(m.log)
		return
	case ownership.ModeLead:
		if isAttached {
			m.primaryEpoch = goal.Epoch
		}
		if len(m.log) == 0 || m.primaryEpoch != goal.Epoch && getPosition(m.log).Timeline >= goal.Epoch.GetTimeline() {
			m.crashServer()
			return
		}
		if m.primaryEpoch != goal.Epoch {
			m.primaryEpoch, m.timeline = goal.Epoch, goal.Epoch.GetTimeline()
			if !m.attemptPromotion() {
				return
			}
			m.downstreams.AdvanceTimeline(m.timeline)
		}
		m.appendEntry()
		m.markerLength = len(m.log)
		return
	case ownership.ModeSeal:
		m.appendEntry()
	default:
		m.primaryEpoch = 0
	}
	if source := m.findMachine(goal.Upstream); goal.Mode == ownership.ModeFreeze && source != nil && getPosition(m.log).Timeline == goal.MinPosition.Timeline {
		if log := source.log[:min(len(source.log), int(goal.MinPosition.LSN))]; getPosition(log) == goal.MinPosition && isPrefix(m.log, log) &&
			m.canSend(source, m) && !source.refusesLogTransfer {
			m.replaceLog(log)
		}
	}
	m.state.ReachedGoalID, m.state.Position, m.state.Empty = goal.ID, getPosition(m.log), len(m.log) == 0
	if m.isRedis {
		m.reportRedisState()
	} else if goal.Mode == ownership.ModeFreeze {
		m.state.Position = m.measureLog()
		m.inspectDisk()
	}
}

// replicateLog takes what the upstream would send, and acknowledges it.
func (m *machine) replicateLog() {
	if m.goal.Mode != ownership.ModeFollow || m.isForeign {
		return
	}
	upstream := m.findMachine(m.goal.Upstream)
	if upstream != nil && upstream.site != m.site && m.cannotConnectAcrossLink {
		upstream = nil
	}
	switch {
	case upstream == nil || !upstream.isActive() || !m.canSend(m, upstream) || !m.canSend(upstream, m) || !upstream.admitsDownstream(m):
		m.isStreaming = false
	case m.isRedis:
		m.streamFromRedis(upstream)
	default:
		m.streamFrom(upstream)
	}
	m.downstreams.AdvanceTimeline(getPosition(m.log).Timeline)
	m.state.Disconnected = !m.isStreaming && !m.needsOperator || m.isDiskHung
	m.state.Position, m.state.MajorityLSN, m.state.ReachedGoalID = getPosition(m.log), domain.LSN(m.getMajorityLength()), 0
	if m.isCache {
		m.state.MajorityLSN = m.state.Position.LSN
	}
	if m.output.Tunnel.IsMarkerOverdue {
		m.pausedReplayLength = 0
	}
	if m.pausedReplayLength > 0 {
		m.state.Position = getPosition(m.log[:m.pausedReplayLength])
	}
	if len(m.log) > 0 && !m.needsOperator && !m.isDiskHung {
		m.state.ReachedGoalID = m.goal.ID
	}
	if m.isRedis {
		m.reportRedisState()
	}
}

func (m *machine) admitsDownstream(downstream *machine) bool {
	policy := m.output.Tunnel
	if (policy.IsFinalized || policy.Takeovers.IsOtherSiteDeposed()) && downstream.site != m.site || !m.view.isMember(downstream) {
		return false
	}
	if !downstream.isStreaming && (!policy.Accepts || policy.AcceptEpoch != downstream.output.Tunnel.DialEpoch) {
		return false
	}
	if m.primaryEpoch != 0 {
		return downstream.site == m.site || m.getMajorityLength() >= m.markerLength
	}
	return (m.goal.Mode == ownership.ModeFollow || m.goal.Mode == ownership.ModeAttach) && downstream.site == m.site && len(m.log) > 0 && !m.hasDefect()
}

func (m *machine) streamFrom(upstream *machine) {
	if m.hasDefect() || m.isForked {
		m.log, m.isDamaged, m.isIncomplete, m.isForked, m.restartLength = nil, false, false, false, 0
	}
	available := upstream.log
	if upstream.site != m.site {
		available = upstream.getSavedLog()
	}
	for m.pausedReplayLength > 0 && getPosition(available).Timeline > getPosition(m.log).Timeline {
		available = available[:len(available)-1]
	}
	m.needsOperator = upstream.site != m.site && !isPrefix(m.log, upstream.log)
	if !isPrefix(m.log, upstream.log) {
		m.isStreaming = false
		if upstream.site == m.site && getPosition(m.log).Timeline < getPosition(upstream.log).Timeline {
			m.beginRewind(upstream)
		}
		return
	}
	if m.awaitsAbandonedRecord(upstream) {
		return
	}
	if !m.isStreaming {
		m.isStreaming, m.streamTarget = true, getPosition(upstream.log)
	}
	if missingCount := len(available) - len(m.log); missingCount > 0 {
		// A stream delivers a part of what is missing, so replicas differ when a fault hits.
		m.replaceLog(available[:len(available)-m.random.IntN(missingCount+1)/2])
	}
	m.state.CaughtUp = m.state.CaughtUp || getPosition(m.log).Compare(m.streamTarget) >= 0
	if m.state.CaughtUp {
		m.state.Rebuild = ownership.Rebuild{}
	}
	m.hasDiskFault = m.hasDiskFault && !m.state.CaughtUp
	if getPosition(m.log).Compare(m.discarded) >= 0 {
		m.discarded = domain.Position{}
	}
	m.receiveFragment(upstream)
	if upstream.site == m.site {
		m.acknowledgeLog(upstream)
	}
}

func (m *machine) canReply() bool {
	return m.output.Gate.Mode == ownership.GateOpen && m.primaryEpoch != 0 && m.output.Lease.Epoch == m.primaryEpoch && m.now < m.output.Lease.Expiry
}

// serveClient acknowledges what is on a majority, answers a read, and takes a new write.
func (m *machine) serveClient() {
	if m.goal.Mode == ownership.ModeAttach {
		m.serveDirectClient()
	}
	if m.goal.Mode != ownership.ModeLead {
		return
	}
	m.state.PromotedGoalID = m.goal.ID
	if m.getMajorityLength() >= m.markerLength {
		m.state.ReachedGoalID, m.state.CaughtUp = m.goal.ID, true
	}
	if m.canReply() {
		m.checkReply(m, trimToMarker(m.getConfirmableLog()))
	}
	if m.output.Gate.Mode == ownership.GateOpen && m.fragmentLength == 0 {
		m.appendEntry()
		m.log[len(m.log)-1].isUnmarked = m.isRedis && m.random.IntN(3) > 0
	}
}
