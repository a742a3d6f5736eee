package ownership

import "time"

// The durations that the promises depend on all follow from these two. timing_test.go states their inequalities.
const (
	// StallLimit is the longest time that one cutover, with its retries and its undo, may hold a resource's writes.
	StallLimit = 5 * time.Second
	// LeaseDuration is how long a grant keeps its giver from promising. A primary without a lease delays its replies.
	LeaseDuration = time.Second
)

const (
	// leaseMargin is the part of a lease that its holder leaves unused, for clocks that run at different rates.
	leaseMargin = LeaseDuration / 10
	// maxGrantDelay is the age of a status after which its sender ignores a grant for it. A primary that
	// sends but does not receive is thereby free of its grants before they run out.
	maxGrantDelay = LeaseDuration * 2 / 5
	// SuspicionTimeout is how long a primary may fail to renew its lease before its standbys replace it. The rest of
	// StallLimit is for the election, and for the undo of a cutover.
	SuspicionTimeout = StallLimit / 2
	// handoffSuspicionTimeout applies during a handoff, whose failover has to fit the stall budget of one order.
	handoffSuspicionTimeout = StallLimit/2 - reopenAllowance
	// lateGrantTimeout precedes SuspicionTimeout at a standby that is slow itself, if its grants reach the primary too late.
	lateGrantTimeout = StallLimit * 3 / 2
	// WatchdogTimeout is the silence of an agent after which its watchdog connects to the site store, before the lease has ended.
	WatchdogTimeout = LeaseDuration * 7 / 10
)

const (
	// maxArmTimeout is how long one attempt of a handoff may hold writes. The rest of StallLimit is for an undo.
	maxArmTimeout = StallLimit / 2
	// SwitchoverTimeout is how long a switchover may hold writes without a successor. The rest is for reopening the primary.
	SwitchoverTimeout = StallLimit / 2
	// preferenceTimeout leaves a switchover the time to choose another successor than the preferred one.
	preferenceTimeout = SwitchoverTimeout - LeaseDuration/2
	// leaveDrainTimeout is how long a primary that restarts or switches over waits for open transactions.
	leaveDrainTimeout = StallLimit / 5
	// CaptureTimeout ends the drain of an urgent switchover. The rest of SwitchoverTimeout is for its checks and its seal.
	CaptureTimeout = SwitchoverTimeout * 2 / 3
	// RestartTimeout is how long after a primary's Leave its peers wait for the next run of its agent. The rest of
	// StallLimit is for the election.
	RestartTimeout = StallLimit - 2*LeaseDuration
	// leaveTimeout bounds the time from Leave to CanExit.
	leaveTimeout = RestartTimeout / 2
)
