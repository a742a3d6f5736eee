package rollout

import (
	"time"

	"siteshift.example/siteshift/internal/ownership"
)

// adoptTimers restarts the timers of an operation that another clock wrote. The time that has passed
// on that clock is unknown, so each timer takes its safe bound: a soak or a timeout starts again, and
// an order without a result counts as having used its whole stall budget.
func (c *change) adoptTimers(operation *Operation) {
	if operation.ClockID == c.ClockID {
		return
	}
	operation.ClockID, operation.PhaseStartedAt, operation.RoutedAt = c.ClockID, c.Now, c.Now
	operation.SlowdownStarts = nil
	resetTimer := func(timer *time.Time, value time.Time) {
		if !timer.IsZero() {
			*timer = value
		}
	}
	resetTimer(&operation.Wait.UpdatedAt, c.Now.Add(-waitUpdateInterval))
	for index := range operation.Transfers {
		transfer := &operation.Transfers[index]
		resetTimer(&transfer.ArrivedAt, c.Now)
		resetTimer(&transfer.FirstFailedAt, c.Now)
		resetTimer(&transfer.DeclinedSince, c.Now)
		resetTimer(&transfer.FailingSince, c.Now)
		resetTimer(&transfer.Pending.OrderedAt, c.Now.Add(-ownership.StallLimit))
		resetTimer(&transfer.Holds.LostSince, c.Now.Add(-2*ownership.StallLimit))
		if transfer.LastFailure == "" {
			resetTimer(&transfer.RetryAt, c.Now.Add(resultGracePeriod))
		} else {
			resetTimer(&transfer.RetryAt, c.Now.Add(retryDelayStep))
		}
	}
}

// measureSince returns the time for which the current leader has waited since start.
func (c *change) measureSince(start time.Time) time.Duration {
	return min(c.Now.Sub(start), c.Now.Sub(c.LeaderSince))
}

// measureWallTime returns a duration for reports, which may span leaders. No decision depends on it.
func (c *change) measureWallTime(start time.Time) time.Duration {
	return max(c.WallTime.Sub(start), time.Nanosecond)
}
