package ownership_test

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

var sites = []domain.Site{"north", "ridge"}

// simulation runs six real Nodes against a model of the network, the two site stores and PostgreSQL.
// Everything that it does follows from its seed.
type simulation struct {
	random                 *rand.Rand
	now                    time.Duration
	events                 eventQueue
	sequence               int
	machines, readReplicas []*machine
	stores                 map[domain.Site]*siteStore
	// noticeTimeout applies to the agents that start afterwards.
	noticeTimeout time.Duration
	firstAgent    string
	engineDefects
	takeoverState
	// isRedis replaces the model of PostgreSQL by that of a Redis that holds data.
	isRedis bool
	// endsCallsAtRestore models that a restore needs every control node stopped.
	endsCallsAtRestore bool

	// lossRate and maxDelay apply to every datagram and every store call.
	lossRate float64
	maxDelay time.Duration
	// minFaultDuration lengthens each temporary fault, and each round, of runFaultRounds.
	minFaultDuration time.Duration
	// isCutFrom drops what a site sends across the link.
	isCutFrom map[domain.Site]bool

	lastWriteID int
	// savedLog is the longest log that a gate has acknowledged.
	savedLog     []logEntry
	lastSavedAt  time.Duration
	longestStall time.Duration
	epochWriters map[domain.Epoch]string
	results      []ownership.HandoffResult
	violation    string
	trace        []string
}

type siteStore struct {
	record, backup ownership.Record
	isDown         bool
	// restoreCount counts only if endsCallsAtRestore is set.
	restoreCount int
}

type event struct {
	at       time.Duration
	sequence int
	run      func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].sequence < q[j].sequence
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// newSimulation returns a cluster in which north owns the resource and all replicas are current.
func newSimulation(seed uint64) *simulation {
	return newStoppedSimulation(seed).openResource()
}

func (s *simulation) openResource() *simulation {
	s.machines[0].log = []logEntry{{timeline: 1}}
	s.startAgents()
	s.runUntil(10*time.Second, s.isHealthy)
	s.longestStall = 0
	return s
}

func newStoppedSimulation(seed uint64) *simulation {
	s := &simulation{
		random: rand.New(rand.NewPCG(seed, 1)), now: time.Hour, maxDelay: time.Millisecond,
		stores: map[domain.Site]*siteStore{}, isCutFrom: map[domain.Site]bool{}, epochWriters: map[domain.Epoch]string{},
	}
	for _, site := range sites {
		s.stores[site] = &siteStore{record: ownership.NewRecord(site == sites[0])}
		for number := 1; number <= 3; number++ {
			s.machines = append(s.machines, &machine{simulation: s, name: fmt.Sprintf("%s-%d", site, number), site: site})
		}
	}
	return s
}

func (s *simulation) startAgents() {
	for _, m := range s.machines {
		m.startAgent()
		m.runTicks()
	}
}

func (s *simulation) schedule(delay time.Duration, run func()) {
	s.sequence++
	heap.Push(&s.events, event{at: s.now + delay, sequence: s.sequence, run: run})
}

// runUntil reports whether condition held within timeout.
func (s *simulation) runUntil(timeout time.Duration, condition func() bool) bool {
	deadline := s.now + timeout
	for s.violation == "" && !condition() {
		if s.events[0].at > deadline {
			s.now = deadline
			return false
		}
		next := heap.Pop(&s.events).(event)
		s.now = next.at
		next.run()
	}
	return s.violation == ""
}

func (s *simulation) runFor(duration time.Duration) {
	s.runUntil(duration, func() bool { return false })
}

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

func (s *simulation) logEvent(format string, values ...any) {
	s.trace = append(s.trace, fmt.Sprintf("%9.3f ", (s.now-time.Hour).Seconds())+fmt.Sprintf(format, values...))
}

func (s *simulation) reportViolation(format string, values ...any) {
	if s.violation == "" {
		s.violation = fmt.Sprintf(format, values...)
	}
}

func (s *simulation) findMachine(name string) *machine {
	for _, m := range s.machines {
		if m.name == name {
			return m
		}
	}
	return nil
}

func (s *simulation) findWritable() *machine {
	for _, m := range s.machines {
		if m.isActive() && m.canReply() {
			return m
		}
	}
	return nil
}

func (s *simulation) canSend(from, to *machine) bool {
	return !from.isIsolated && !to.isIsolated && !to.dropsInbound && (from.site == to.site || !s.isCutFrom[from.site])
}

// transmit delivers a message zero times, once or twice, each after its own delay.
func (s *simulation) transmit(baseDelay time.Duration, deliver func()) {
	if s.random.Float64() >= s.lossRate {
		s.schedule(baseDelay+s.drawDuration(s.maxDelay), deliver)
	}
	if s.random.Float64() < s.lossRate/4 {
		s.schedule(baseDelay+s.drawDuration(3*time.Second), deliver)
	}
}

// isHealthy reports whether one replica is writable, has just saved a write, and the other five follow.
func (s *simulation) isHealthy() bool {
	if s.lastSavedAt != s.now {
		return false
	}
	primary := s.findWritable()
	return primary != nil && !slices.ContainsFunc(s.machines, func(m *machine) bool {
		record := s.stores[m.site].record
		return !m.isActive() || !m.state.CaughtUp || m != primary && !m.isStreaming || record.Role == ownership.RoleReleased || record.Unverified
	})
}

// checkReply checks the promises for a reply that the gate of m releases, having read or written log.
func (s *simulation) checkReply(m *machine, log []logEntry) {
	epoch := m.output.Lease.Epoch
	if writer, found := s.epochWriters[epoch]; found && writer != m.name {
		s.reportViolation("%s and %s both replied in epoch %d", writer, m.name, epoch)
	}
	s.epochWriters[epoch] = m.name
	if epoch < s.takeoverEpoch {
		s.checkDivergentReply(m, log)
		return
	}
	if !isPrefix(s.savedLog, m.log) {
		s.reportViolation("%s replied in epoch %d without saved write %v", m.name, epoch, s.savedLog[len(s.savedLog)-1])
	}
	if len(log) > len(s.savedLog) {
		s.savedLog, s.longestStall, s.lastSavedAt = log, max(s.longestStall, s.now-s.lastSavedAt), s.now
	}
}

// orderHandoff sends an order to the writable primary, and reports whether there was one.
func (s *simulation) orderHandoff(order ownership.HandoffOrder) bool {
	primary := s.findWritable()
	if primary != nil {
		s.logEvent("order handoff from %s", primary.name)
		primary.node.StartHandoff(s.now, order)
		primary.runStep()
	}
	return primary != nil
}

func (s *simulation) applyTransition(site domain.Site, requester string, transition ownership.Transition) ownership.Record {
	store := s.stores[site]
	next, _ := store.record.Apply(transition)
	if next != store.record {
		s.logEvent("%s: %s -> %s epoch %d primary %q", requester, transition.Kind, next.Role, next.Epoch, next.Primary)
		s.replaceRecord(site, next)
	}
	return next
}

// replaceRecord changes a store and notifies the site's watchers.
func (s *simulation) replaceRecord(site domain.Site, record ownership.Record) {
	s.stores[site].record = record
	for _, m := range slices.Concat(s.machines, s.readReplicas) {
		if m.site == site {
			s.schedule(s.drawDuration(20*s.maxDelay), func() { m.deliverRecord(record) })
		}
	}
}
