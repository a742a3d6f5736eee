package rollout

import (
	"reflect"
	"slices"

	"siteshift.example/siteshift/api"
)

// maxAuditLogLength is the number of events that the audit log keeps.
const maxAuditLogLength = 500

// DiffState returns next without the plan and events that previous, an earlier state of the same
// epoch, already holds.
func DiffState(previous, next State) State {
	if reflect.DeepEqual(previous.Plan, next.Plan) {
		next.Plan = nil
	}
	lastSequence := previous.getLastSequence()
	next.AuditLog = slices.DeleteFunc(slices.Clone(next.AuditLog), func(event api.Event) bool { return event.Sequence <= lastSequence })
	return next
}

// MergeState is the inverse of DiffState.
func MergeState(previous, delta State) State {
	if delta.Plan == nil {
		delta.Plan = previous.Plan
	}
	delta.AuditLog = keepLast(slices.Concat(previous.AuditLog, delta.AuditLog), maxAuditLogLength)
	return delta
}

func (s State) getLastSequence() uint64 {
	if len(s.AuditLog) == 0 {
		return 0
	}
	return s.AuditLog[len(s.AuditLog)-1].Sequence
}

func keepLast[Item any](items []Item, count int) []Item { return items[max(0, len(items)-count):] }
