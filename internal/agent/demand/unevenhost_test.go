package demand

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"siteshift.example/siteshift/test/knownbug"
)

// unevenHost runs clients that have no queue against a server whose commits become slow at handoffAt. Before and after that, a random share
// of the wake-ups between a reply and the next request is late.
type unevenHost struct {
	simulation
	commitDurations, meanLateness [2]time.Duration
	lateShares                    [2]float64
	// isDeclined and isUndone record whether any status would have declined or undone a cutover.
	isDeclined, isUndone bool
}

func newUnevenHost(seed uint64) *unevenHost {
	h := &unevenHost{simulation: simulation{random: rand.New(rand.NewPCG(seed, 2))}}
	drawMilliseconds := func(low, high int) time.Duration {
		return time.Duration(low+h.random.IntN(high-low)) * time.Millisecond
	}
	h.commitDurations = [2]time.Duration{drawMilliseconds(1, 20), drawMilliseconds(30, 200)}
	h.meanLateness = [2]time.Duration{drawMilliseconds(1, 100), drawMilliseconds(1, 100)}
	h.lateShares = [2]float64{h.random.Float64() / 2, h.random.Float64() / 2}
	return h
}

func (h *unevenHost) getPhaseIndex() int { return int(min(1, h.now/handoffAt)) }

func (h *unevenHost) drawLateness() time.Duration {
	if h.random.Float64() >= h.lateShares[h.getPhaseIndex()] {
		return 0
	}
	return h.drawExponential(h.meanLateness[h.getPhaseIndex()])
}

// runRequest calls onReply when the client has the reply.
func (h *unevenHost) runRequest(session *Session, onReply func()) {
	h.meter.ObserveRequest(session, Request{ArrivedAt: h.getTime(), SentAt: h.getTime(), StartsTransaction: true, HasKey: h.meter.NeedsKey(session)})
	duration := h.commitDurations[h.getPhaseIndex()]
	h.schedule(h.now+duration/2+h.drawExponential(duration/2), func() {
		h.meter.ObserveReply(session, h.getTime())
		h.schedule(h.now+h.drawLateness(), onReply)
	})
}

func (h *unevenHost) startClosedLoops(sessionCount int, thinkTime time.Duration) {
	for range sessionCount {
		session := h.meter.AddSession("", Pace{}, true, h.getTime())
		var think func()
		think = func() { h.schedule(h.now+thinkTime, func() { h.runRequest(session, think) }) }
		think()
	}
}

// startUnlimitedPool gives each request the connection that has been idle for the shortest time, or a new one.
func (h *unevenHost) startUnlimitedPool(meanInterval time.Duration) {
	var idleSessions []*Session
	var sendNext func()
	sendNext = func() {
		if len(idleSessions) == 0 {
			idleSessions = append(idleSessions, h.meter.AddSession("", Pace{}, true, h.getTime()))
		}
		session := idleSessions[len(idleSessions)-1]
		idleSessions = idleSessions[:len(idleSessions)-1]
		h.runRequest(session, func() { idleSessions = append(idleSessions, session) })
		h.schedule(h.now+h.drawExponential(meanInterval), sendNext)
	}
	sendNext()
}

func (h *unevenHost) runAndJudge() {
	h.schedule(handoffAt, func() { h.meter.StartMeasurement(h.getTime()) })
	for checkAt := handoffAt; checkAt < 3*handoffAt; checkAt += 100 * time.Millisecond {
		h.runUntil(checkAt)
		status := h.meter.GetStatus(h.getTime())
		h.isDeclined = h.isDeclined || status.DescribeOverload(2500*time.Millisecond) != "" || status.SaturationDuration > 0 || status.AnsweredDelay > 2500*time.Millisecond
		h.isUndone = h.isUndone || h.meter.ObserveTrend(status, 5*time.Second, 0, h.getTime()) != TrendBounded
	}
}

// hasLatenessHalved is true for a host on which many closed loops send the same bytes as clients with a queue.
func (h *unevenHost) hasLatenessHalved() bool {
	return 2*h.lateShares[1]*float64(h.meanLateness[1]) < h.lateShares[0]*float64(h.meanLateness[0])
}

// listMisjudgedSeeds returns the seeds of the hosts that would have declined or undone a cutover. startClients may return false to omit one.
func listMisjudgedSeeds(seedCount uint64, startClients func(*unevenHost) bool) (seeds []uint64) {
	for seed := range seedCount {
		if h := newUnevenHost(seed); startClients(h) {
			if h.runAndJudge(); h.isDeclined || h.isUndone {
				seeds = append(seeds, seed)
			}
		}
	}
	return seeds
}

func TestClosedLoopsOnAnUnevenHostDeclineAndUndoNoCutover(t *testing.T) {
	for sessionCount, seedCount := range map[int]uint64{1: 100, 4: 100, 16: 30, 64: 15} {
		for _, thinkTime := range []time.Duration{0, 5 * time.Millisecond, 20 * time.Millisecond} {
			assert.Empty(t, listMisjudgedSeeds(seedCount, func(h *unevenHost) bool {
				h.startClosedLoops(sessionCount, thinkTime)
				return sessionCount <= 4 || !h.hasLatenessHalved()
			}), "%d sessions with a think time of %s", sessionCount, thinkTime)
		}
	}
}

func TestKnownBugManyClosedLoopsAreMisjudgedIfTheirLatenessHalvesAsTheServerSlows(t *testing.T) {
	seeds := listMisjudgedSeeds(15, func(h *unevenHost) bool {
		h.startClosedLoops(64, 0)
		return h.hasLatenessHalved()
	})
	knownbug.Expect(t, "T30", len(seeds) > 0, "closed-loop clients decline or undo a cutover")
}

func TestAPoolThatKeepsUpOnAnUnevenHostDeclinesAndUndoesNoCutover(t *testing.T) {
	assert.Empty(t, listMisjudgedSeeds(50, func(h *unevenHost) bool {
		h.startUnlimitedPool(5 * time.Millisecond)
		return true
	}))
}

func TestTheQueuesOfSomeSessionsCountBesideOthersThatAreServedQuickly(t *testing.T) {
	h := &unevenHost{simulation: simulation{random: rand.New(rand.NewPCG(0, 2))}, commitDurations: [2]time.Duration{2 * time.Millisecond, 100 * time.Millisecond}}
	const interval = 40 * time.Millisecond
	for range 16 {
		session, dueAt := h.meter.AddSession("", Pace{}, true, h.getTime()), time.Duration(0)
		var writeNext func()
		writeNext = func() {
			dueAt += interval
			h.schedule(dueAt, func() { h.runRequest(session, writeNext) })
		}
		writeNext()
	}
	for range 48 {
		session := h.meter.AddSession("", Pace{}, true, h.getTime())
		var readNext func()
		readNext = func() {
			h.meter.ObserveRequest(session, Request{ArrivedAt: h.getTime(), SentAt: h.getTime(), StartsTransaction: true, Key: 1, HasKey: true})
			h.meter.ObserveReply(session, h.getTime().Add(time.Millisecond))
			h.schedule(h.now+interval, readNext)
		}
		readNext()
	}
	h.runAndJudge()
	assert.True(t, h.isDeclined)
	assert.True(t, h.isUndone)
}

func TestAMeasurementSettlesOnAHostWhoseOrdinaryRequestsAreSlow(t *testing.T) {
	var meter Meter
	now := epoch
	session := meter.AddSession("", Pace{}, true, now)
	meter.StartMeasurement(now)
	meter.AddShortKinds(ShortKinds{Keys: []uint64{0}})
	isSettledAfter := func(milliseconds ...int) bool {
		for _, count := range milliseconds {
			meter.ObserveRequest(session, Request{ArrivedAt: now, SentAt: now, StartsTransaction: true, HasKey: true})
			now = now.Add(time.Duration(count) * time.Millisecond)
			meter.ObserveReply(session, now)
		}
		return meter.GetWaits(now).IsSettled
	}
	assert.False(t, isSettledAfter(300, 200, 160))
	assert.True(t, isSettledAfter(70, 70))
	assert.False(t, isSettledAfter(2000, 300, 300))
}

// A hold aligns the requests of all sessions, so a slow server answers none between two bursts.
func TestAMeasurementDoesNotSettleBetweenTwoSlowRepliesToASession(t *testing.T) {
	var meter Meter
	session, repliedAt := meter.AddSession("", Pace{}, true, epoch), epoch.Add(time.Second)
	meter.StartMeasurement(epoch)
	meter.AddShortKinds(ShortKinds{Keys: []uint64{0}})
	meter.ObserveRequest(session, Request{ArrivedAt: epoch, SentAt: epoch, StartsTransaction: true, HasKey: true})
	meter.ObserveReply(session, repliedAt)
	meter.ObserveRequest(session, Request{ArrivedAt: repliedAt, SentAt: repliedAt, StartsTransaction: true, HasKey: true})
	for age := time.Duration(0); age < time.Second; age += 10 * time.Millisecond {
		assert.False(t, meter.GetWaits(repliedAt.Add(age)).IsSettled, age)
	}
}
