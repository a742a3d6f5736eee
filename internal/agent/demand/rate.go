package demand

import "time"

const (
	// Each rateInterval without a backlog, the earlier requests keep rateDecay of their weight.
	rateInterval = 250 * time.Millisecond
	rateDecay    = 0.8
	// ratePriorCount requests at the usual interval keep a few others from changing the result.
	ratePriorCount   = 100
	minIntervalShare = 0.5
	// maxIntervalShare limits the weight of one idle time.
	maxIntervalShare = 8
)

// rateMeter follows a rise of the demand. One session needs paceWindow for that, and all together need about a second.
// As in a session, the requests of a backlog count only once it has drained.
type rateMeter struct {
	shareSum, count float64
	updatedAt       time.Time
	// shortening is the share by which the intervals are shorter than usual.
	// It lags nextShortening, which may include the start of a backlog.
	shortening, nextShortening float64
}

// observeInterval takes the time between two requests of a session, and its usual one.
func (r *rateMeter) observeInterval(interval, usualInterval time.Duration, isBacklogged bool, now time.Time) {
	r.shareSum, r.count = r.shareSum+min(maxIntervalShare, float64(interval)/float64(usualInterval)), r.count+1
	if isBacklogged {
		r.nextShortening = r.shortening
	} else if now.Sub(r.updatedAt) >= rateInterval {
		r.shortening = r.nextShortening
		r.nextShortening = 1 - min(1, max(minIntervalShare, (r.shareSum+ratePriorCount)/(r.count+ratePriorCount)))
		r.shareSum, r.count, r.updatedAt = r.shareSum*rateDecay, r.count*rateDecay, now
	}
}

// scaleInterval returns the current value of a session's usual interval.
func (r *rateMeter) scaleInterval(usualInterval time.Duration) time.Duration {
	return time.Duration(float64(usualInterval) * (1 - r.shortening))
}
