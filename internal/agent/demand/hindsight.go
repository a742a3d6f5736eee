package demand

import (
	"math"
	"time"
)

const (
	// A session has a queue of its own once it has sent minSeparateCount requests without a pause while the share of short pauses
	// was below maxSeparateShare. The sessions of a pool all pause when its queue is empty.
	minSeparateCount = 8
	maxSeparateShare = 0.9
	// excursionRatio is the mean height of a random walk between two zeros, in units of the root of its length.
	excursionRatio = 1.25
)

// intervalShares are the shares of a session's usual interval for which a periodWait follows the longest wait.
var intervalShares = [...]float64{1, 0.9, 0.8, 0.65, 0.5}

// periodWait estimates the longest wait of a busy period afterwards. The longest periods are those of sessions whose rate was above
// the usual one. All their requests have been due by the latest reply, which bounds the mean interval, and the longest wait is a
// convex function of that interval.
type periodWait struct {
	// dueAt is when the period's first request was due.
	dueAt                     time.Time
	replyCount, separateCount int
	// longestWaits has one value for each of intervalShares.
	longestWaits [len(intervalShares)]time.Duration
}

// observeReply takes a reply to the session of e, and the share of short pauses among all sessions.
func (w *periodWait) observeReply(e *queueEstimator, isShortKind bool, shortPauseShare float64, now time.Time) {
	if e.hasQueue() && e.pace.hasInterval() && isShortKind && shortPauseShare >= minBackloggedShare {
		age, usualAge := now.Sub(w.dueAt), float64(w.replyCount)*float64(e.pace.Interval)
		for index, share := range intervalShares {
			w.longestWaits[index] = max(w.longestWaits[index], age-time.Duration(share*usualAge))
		}
	}
	if e.hasQueue() && e.pace.hasSpread() && shortPauseShare < maxSeparateShare {
		w.separateCount++
	}
	w.replyCount++
}

// getLongestWait returns zero unless the period's mean interval lies within intervalShares of usualInterval. A far shorter one is that of a batch job.
func (w *periodWait) getLongestWait(usualInterval time.Duration, now time.Time) time.Duration {
	interval := float64(now.Sub(w.dueAt)) / float64(w.replyCount)
	share := interval / float64(usualInterval)
	for index := 1; index < len(intervalShares); index++ {
		upper, lower := intervalShares[index-1], intervalShares[index]
		if share > upper || share < lower {
			continue
		}
		wait := float64(w.longestWaits[index-1]) + float64(w.longestWaits[index]-w.longestWaits[index-1])*(upper-share)/(upper-lower)
		if w.separateCount >= minSeparateCount && wait > 0 {
			// Random arrivals are not evenly spaced within the period.
			wait = math.Hypot(wait, excursionRatio*interval*math.Sqrt(float64(w.replyCount)))
		}
		return time.Duration(wait)
	}
	return 0
}
