package demand

import "time"

const (
	// A window lasts for saturationWindow, and has at least minWindowCount pauses.
	saturationWindow = 250 * time.Millisecond
	minWindowCount   = 64
	// It is saturated if its pauses are on average below maxSaturatedRatio of their sessions' usual ones. Each counts up to maxPauseRatio.
	maxSaturatedRatio = 0.5
	maxPauseRatio     = 2
	// minOrdinaryPauseCount tells a session that pauses from a closed loop whose pauses are only the gate's scheduling delay.
	minOrdinaryPauseCount = 16
	// A saturation ends with recoveryWindowCount other windows in a row.
	recoveryWindowCount = 2
)

// saturationDetector finds out whether sessions that used to be idle most of the time have all stopped pausing. A host that
// deschedules the gate or the clients once gives each of them one long pause, which then must not end its busy period.
type saturationDetector struct {
	startedAt  time.Time
	pauseCount int
	ratioSum   float64
	// remainingWindowCount is positive during a saturation.
	remainingWindowCount int
}

func (p Pace) isMostlyIdle() bool {
	return p.PeriodCount >= minOrdinaryPauseCount && p.isPaced() && p.Pause >= p.Interval/2
}

func (d *saturationDetector) isSaturated() bool { return d.remainingWindowCount > 0 }

// observePause takes a pause of a session that isMostlyIdle, and its usual one.
func (d *saturationDetector) observePause(pause, usualPause time.Duration, now time.Time) {
	d.pauseCount, d.ratioSum = d.pauseCount+1, d.ratioSum+min(maxPauseRatio, float64(pause)/float64(usualPause))
	if d.pauseCount < minWindowCount || now.Sub(d.startedAt) < saturationWindow {
		return
	}
	remainingCount := max(0, d.remainingWindowCount-1)
	if d.ratioSum < maxSaturatedRatio*float64(d.pauseCount) {
		remainingCount = recoveryWindowCount
	}
	*d = saturationDetector{startedAt: now, remainingWindowCount: remainingCount}
}
