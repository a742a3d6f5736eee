package demand

import "time"

const (
	// pauseHalfLife is the time in which a request loses half of its weight in a pauseMeter.
	pauseHalfLife = 500 * time.Millisecond
	// minUsualPauseSum is the least sum, over the sessions in use, of the usual pauses. Less than that may be only their scheduling delay.
	minUsualPauseSum = 400 * time.Millisecond
)

// pauseMeter measures the one sign of a queue inside the clients that a gate can see: they stop pausing. It compares sums over the paced sessions
// that are busy, since the mean pause of closed loops stays the same however slow the server is, and however uneven their pauses are.
type pauseMeter struct {
	pauseSum, usualPauseSum time.Duration
	decayedAt               time.Time
	// arePausesShort is set when pauseSum falls below a third of usualPauseSum, and cleared when it reaches half of that.
	arePausesShort bool
}

// observePause takes the pause before a request, and the usual one of its session.
func (p *pauseMeter) observePause(pause, usualPause time.Duration, now time.Time) {
	if halvingCount := now.Sub(p.decayedAt) / pauseHalfLife; halvingCount > 0 {
		p.pauseSum, p.usualPauseSum, p.decayedAt = p.pauseSum>>halvingCount, p.usualPauseSum>>halvingCount, now
	}
	p.pauseSum, p.usualPauseSum = p.pauseSum+min(pause, recentWindow), p.usualPauseSum+min(usualPause, recentWindow)
	p.arePausesShort = 3*p.pauseSum < p.usualPauseSum || p.arePausesShort && 2*p.pauseSum < p.usualPauseSum
}
