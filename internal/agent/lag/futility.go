package lag

import "time"

// A stream whose lag has grown although it has had the link for futilityTimeout leaves that to others for futilityPause.
const futilityTimeout, futilityPause = 8 * time.Second, 30 * time.Second

// FutilityDetector keeps a stream that cannot catch up from starving all others. The zero value is ready for use.
type FutilityDetector struct {
	startedAt, pausedUntil time.Time
	initialLag             uint64
}

// ObserveLag takes the lag in bytes, and reports whether the stream should not ask for the link at now.
func (d *FutilityDetector) ObserveLag(now time.Time, lag uint64, hasLink bool) (isFutile bool) {
	switch {
	case !hasLink:
		d.startedAt = time.Time{}
	case d.startedAt.IsZero():
		d.startedAt, d.initialLag = now, lag
	case now.Sub(d.startedAt) >= futilityTimeout:
		if lag >= d.initialLag {
			d.pausedUntil = now.Add(futilityPause)
		}
		d.startedAt, d.initialLag = now, lag
	}
	return now.Before(d.pausedUntil)
}
