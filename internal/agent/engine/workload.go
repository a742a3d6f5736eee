package engine

import "context"

// WorkloadInspector is an engine that can tell the causes of its primary's delay. It is optional.
type WorkloadInspector interface {
	// IsWaitingForLocks reports whether at least half of the running requests wait for a lock of another session.
	IsWaitingForLocks(ctx context.Context) (bool, error)
	// KeepsCachesAtPromotion reports whether the sessions that a standby has prepared keep their plans when it is promoted.
	KeepsCachesAtPromotion() bool
}
