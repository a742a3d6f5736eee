package fallback

import (
	"cmp"
	"math"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/domain"
)

const (
	// Threshold is the log likelihood ratio that starts a fallback. At an unchanged failure rate, that takes over
	// 100,000 calls on average. After a healthy history it takes three failures in a row.
	Threshold = 11.52
	// MinDuration is the time until the target site is tried again.
	MinDuration = 5 * time.Second
	// MaxDuration limits that time, which doubles while the target site fails.
	MaxDuration = time.Minute

	// minFailurePeriod excludes the calls that one event fails at once, such as the crash of an instance.
	minFailurePeriod = 200 * time.Millisecond
	minNormalShare   = 0.002
	// A broken operation fails half of its calls, and at least minFailureFactor times as many as normal.
	minFailureFactor = 10
	// The history is halved once it exceeds both limits.
	maxHistoryAge       = 2 * time.Minute
	maxHistoryCallCount = 2000

	// SustainedPeriod is the time over which a sustained fallback serves minSustainedShare of the calls without error. The
	// first three notices are too short for that.
	SustainedPeriod       = time.Minute
	minSustainedShare     = 2.0 / 3
	minSustainedCallCount = 20
	// maxSustainedGap is the time without a fallback call that voids a period which has enough of them.
	maxSustainedGap = SustainedPeriod / 3
)

// The call rate is the highest of the moving averages with these time constants. More calls bring more failures, which
// are no evidence.
var rateTimeConstants = [...]time.Duration{time.Second, 10 * time.Second, time.Minute}

// Detector tests the operations of all proxies. It is safe for concurrent use, and its zero value is ready.
type Detector struct {
	mutex      sync.Mutex
	operations map[domain.OperationKey]*operation
}

type operation struct {
	history history
	episode episode
}

// history estimates the normal rates of calls and failures.
type history struct {
	startedAt, updatedAt time.Time
	callCount            float64
	failureCounts        [FailureKindCount]float64
	callRates            [len(rateTimeConstants)]float64
}

// episode is the evidence since an operation's cutover.
type episode struct {
	// tests judge the source site while notice is in effect, and the target site otherwise.
	tests [FailureKindCount]arrivalTest
	// firstTests caused the first of the consecutive notices.
	firstTests  [FailureKindCount]arrivalTest
	notice      Notice
	expiresAt   time.Time
	isCancelled bool

	periodStartedAt, lastFallbackAt      time.Time
	periodCallCount, periodFallbackCount float64
	sustainedUntil                       time.Time
}

// arrivalTest is a CUSUM test of the rate of a Poisson process. It uses the times of the failures, because those are
// reported at once and the successes between them are not.
type arrivalTest struct {
	score                float64
	startedAt, updatedAt time.Time
	// normalShare is that at startedAt, which omits the failures under test.
	normalShare float64
}

func (t *arrivalTest) getBrokenShare() float64 { return max(0.5, minFailureFactor*t.normalShare) }

// addFailure reports whether failures arrive significantly faster than normalShare of callRate.
func (t *arrivalTest) addFailure(callRate, normalShare float64, now time.Time) bool {
	t.score -= (t.getBrokenShare() - t.normalShare) * callRate * now.Sub(t.updatedAt).Seconds()
	if t.score <= 0 {
		t.score, t.startedAt, t.normalShare = 0, now, normalShare
	}
	t.score, t.updatedAt = min(Threshold, t.score+math.Log(t.getBrokenShare()/t.normalShare)), now
	return t.score >= Threshold && now.Sub(t.startedAt) >= minFailurePeriod
}

func (h *history) addCalls(counts CallCounts, now time.Time) {
	if counts.CallCount == 0 {
		return
	}
	for index, timeConstant := range rateTimeConstants {
		h.callRates[index] = h.getDecayedRate(index, now) + float64(counts.CallCount)/timeConstant.Seconds()
	}
	h.updatedAt = now
	h.callCount += float64(counts.CallCount)
	for kind, count := range counts.FailureCounts {
		h.failureCounts[kind] += float64(count)
		// The fastest estimate omits failures, which would otherwise look like a surge themselves.
		h.callRates[0] -= float64(count) / rateTimeConstants[0].Seconds()
	}
	if age := now.Sub(h.startedAt); age > maxHistoryAge && h.callCount > maxHistoryCallCount {
		h.startedAt = now.Add(-age / 2)
		h.callCount /= 2
		for kind := range h.failureCounts {
			h.failureCounts[kind] /= 2
		}
	}
}

func (h *history) getDecayedRate(index int, now time.Time) float64 {
	return h.callRates[index] * math.Exp(-now.Sub(h.updatedAt).Seconds()/rateTimeConstants[index].Seconds())
}

func (h *history) getCallRate(now time.Time) (rate float64) {
	for index := range h.callRates {
		rate = max(rate, h.getDecayedRate(index, now))
	}
	return rate
}

// getNormalShare counts half a failure more than it has seen, so a short history proves little.
func (h *history) getNormalShare(kind FailureKind) float64 {
	return max(minNormalShare, (h.failureCounts[kind]+0.5)/(h.callCount+1))
}

// AddReport takes the counts of one proxy, and returns the notices that all proxies must get.
func (d *Detector) AddReport(report []Counts, now time.Time) (notices []Notice) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.operations == nil {
		d.operations = map[domain.OperationKey]*operation{}
	}
	for _, counts := range report {
		if d.operations[counts.Key] == nil {
			d.operations[counts.Key] = &operation{history: history{startedAt: now, updatedAt: now}}
		}
		tested := d.operations[counts.Key]
		if notice, found := tested.testFailures(counts, now); found {
			notices = append(notices, notice)
		}
		tested.history.addCalls(counts.Baseline, now)
		tested.history.addCalls(counts.Target, now)
		tested.history.addCalls(counts.Fallback, now)
		tested.episode.measureFallbackShare(counts, now)
	}
	return notices
}

// testFailures takes at most one failure of each kind from counts. More show a busy proxy, which has its own breaker.
func (o *operation) testFailures(counts Counts, now time.Time) (notice Notice, found bool) {
	e, judged := &o.episode, counts.Target
	isInEffect := now.Before(e.expiresAt)
	if isInEffect {
		judged = counts.Fallback
	}
	isBroken := false
	for kind := range FailureKindCount {
		if judged.FailureCounts[kind] == 0 {
			continue
		}
		normalShare := o.history.getNormalShare(kind)
		if isInEffect {
			// The history has absorbed the failures since the first notice.
			normalShare = cmp.Or(e.firstTests[kind].normalShare, normalShare)
		}
		isBroken = e.tests[kind].addFailure(o.history.getCallRate(now), normalShare, now) || isBroken
	}
	if !isBroken || isInEffect && e.isCancelled {
		return Notice{}, false
	}
	tests := e.tests
	e.tests, e.isCancelled = [FailureKindCount]arrivalTest{}, isInEffect
	if isInEffect {
		// The source site fails too, as it does when the store is the cause.
		return Notice{Key: counts.Key, ID: e.notice.ID}, true
	}
	duration := min(2*e.notice.Duration, MaxDuration)
	if now.Sub(e.expiresAt) >= MaxDuration {
		duration, e.firstTests = MinDuration, tests
	}
	e.notice, e.expiresAt = Notice{Key: counts.Key, ID: now.UnixNano(), Duration: duration}, now.Add(duration)
	return e.notice, true
}

// measureFallbackShare starts a period at a call that falls back.
func (e *episode) measureFallbackShare(counts Counts, now time.Time) {
	if e.periodFallbackCount == 0 || e.periodFallbackCount >= minSustainedCallCount && now.Sub(e.lastFallbackAt) > maxSustainedGap {
		e.periodStartedAt, e.periodCallCount, e.periodFallbackCount = now, 0, 0
	}
	if counts.Fallback.CallCount > 0 {
		e.lastFallbackAt = now
	}
	e.periodCallCount += float64(counts.Target.CallCount) + float64(counts.Fallback.CallCount)
	e.periodFallbackCount += float64(counts.Fallback.CallCount) - float64(counts.Fallback.FailureCounts[ErrorFailure])
	switch {
	case now.Sub(e.periodStartedAt) < SustainedPeriod:
	case e.periodFallbackCount < minSustainedShare*e.periodCallCount:
		e.periodFallbackCount, e.sustainedUntil = 0, time.Time{}
	case e.periodFallbackCount >= minSustainedCallCount:
		e.periodFallbackCount, e.sustainedUntil = 0, now.Add(SustainedPeriod)
	}
}

// ListSustained returns the operations that have recently worked only by their fallback for SustainedPeriod.
func (d *Detector) ListSustained(now time.Time) (keys []domain.OperationKey) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for key, tested := range d.operations {
		if now.Before(tested.episode.sustainedUntil) {
			keys = append(keys, key)
		}
	}
	return keys
}

// DiscardEvidence lets the next cutover of key start with its history alone.
func (d *Detector) DiscardEvidence(key domain.OperationKey) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if tested := d.operations[key]; tested != nil {
		tested.episode = episode{}
	}
}
