package engine

import "context"

// AbsenceScheduler is an Upstream that can do without one standby for a long time.
type AbsenceScheduler interface {
	// AwaitAbsence returns once the standby may stop, and the other replicas know that. They keep running until it has caught up again.
	AwaitAbsence(ctx context.Context) error
	// CanBeAbsent is false as soon as the site needs the standby again.
	CanBeAbsent() bool
}
