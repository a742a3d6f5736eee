package rendezvous

import (
	"cmp"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
)

const (
	// maxHoldCount limits the simultaneous seals and promotions of a host, in a return for each coreGroupSize of its cores; see journal/placement.md. The stores
	// that one request uses may take maxGroupHoldCount of an idle host, since that request would wait for each in turn.
	maxHoldCount      = 1
	coreGroupSize     = 8
	maxGroupHoldCount = 6
	// holdSpacing is about the processor time of a hold. One that lasts longer is waiting for the network or a disk, so the
	// next may start beside it on an idle core; see journal/batch-barrier.md.
	holdSpacing = 100 * time.Millisecond
	// admissionTimeout frees the share of a handoff that is slow, or whose agent has died.
	admissionTimeout = time.Second
	// backlogAllowance is how long a handoff still counts after its end, while the new primary runs the held requests.
	backlogAllowance = 30 * time.Millisecond
	// renewalTimeout is how long a handoff counts as ready after its last request.
	renewalTimeout = 2 * time.Second
)

// HoldQueue decides when each handoff of one generation may hold writes: none until all are ready at the same time, and then a few
// at a time on each host. It reads no clock, and is not safe for concurrent use. The zero value is ready for use.
type HoldQueue struct {
	// isOpen is never cleared, so a handoff that fails afterwards is repeated alone.
	isOpen bool
	// activeAt is the time of the first request, or of the last report of a handoff that is not ready.
	activeAt time.Time
	waiting  []waitingHold
	admitted map[string]admittedHold
}

type waitingHold struct {
	api.RendezvousRequest
	renewedAt time.Time
}

type admittedHold struct {
	hosts                 []string
	admittedAt, expiresAt time.Time
	hasEnded              bool
}

// ObservePreparation restarts the timeout of the waiting handoffs, unless resource is one of them.
func (q *HoldQueue) ObservePreparation(now time.Time, resource string) {
	if q.findWaiting(resource) < 0 {
		q.activeAt = now
	}
}

// ObserveRequest queues, renews or ends the handoff of request. AdmitWaiting has to follow.
func (q *HoldQueue) ObserveRequest(now time.Time, request api.RendezvousRequest) {
	if q.admitted == nil {
		q.admitted, q.activeAt = map[string]admittedHold{}, now
	}
	q.isOpen = q.isOpen || request.Count == 0
	switch index := q.findWaiting(request.Resource); {
	case request.HasEnded && index >= 0:
		q.waiting = slices.Delete(q.waiting, index, index+1)
	case request.HasEnded:
		hold := q.admitted[request.Resource]
		hold.expiresAt, hold.hasEnded = now.Add(backlogAllowance), true
		q.admitted[request.Resource] = hold
	case index >= 0:
		q.waiting[index] = waitingHold{request, now}
	case !q.IsAdmitted(request.Resource):
		q.waiting = append(q.waiting, waitingHold{request, now})
	}
}

func (q *HoldQueue) findWaiting(resource string) int {
	return slices.IndexFunc(q.waiting, func(hold waitingHold) bool { return hold.Resource == resource })
}

// IsAdmitted reports whether the handoff of resource may hold writes.
func (q *HoldQueue) IsAdmitted(resource string) bool {
	hold, found := q.admitted[resource]
	return found && !hold.hasEnded
}

// AdmitWaiting admits the handoffs that may start at now. It returns the time from which it could admit another without a
// further request, or zero.
func (q *HoldQueue) AdmitWaiting(now time.Time) (nextAt time.Time) {
	considerTime := func(candidate time.Time) {
		if candidate.After(now) && (nextAt.IsZero() || candidate.Before(nextAt)) {
			nextAt = candidate
		}
	}
	q.waiting = slices.DeleteFunc(q.waiting, func(hold waitingHold) bool { return now.Sub(hold.renewedAt) > renewalTimeout })
	for _, hold := range q.waiting {
		q.isOpen = q.isOpen || len(q.waiting) >= hold.Count || hold.Timeout > 0 && now.Sub(q.activeAt) >= hold.Timeout
		considerTime(q.activeAt.Add(hold.Timeout))
	}
	if !q.isOpen {
		return nextAt
	}
	loads := hostLoads{}
	for _, hold := range q.admitted {
		if now.Before(hold.expiresAt) {
			loads.addHold(hold)
		}
	}
	for _, group := range splitIntoGroups(q.waiting) {
		if loads.canStart(now, group) {
			for _, request := range group.requests {
				q.admitted[request.Resource] = admittedHold{hosts: request.Hosts, admittedAt: now, expiresAt: now.Add(admissionTimeout)}
				loads.addHold(q.admitted[request.Resource])
			}
		}
	}
	if q.waiting = slices.DeleteFunc(q.waiting, func(hold waitingHold) bool { return q.IsAdmitted(hold.Resource) }); len(q.waiting) == 0 {
		return time.Time{}
	}
	for _, hold := range q.admitted {
		considerTime(hold.admittedAt.Add(holdSpacing))
		considerTime(hold.expiresAt)
	}
	return nextAt
}

// hostLoads maps a host to its running holds.
type hostLoads map[string]hostLoad

type hostLoad struct {
	holdCount      int
	lastAdmittedAt time.Time
}

func (l hostLoads) addHold(hold admittedHold) {
	for _, host := range hold.hosts {
		load := l[host]
		if load.holdCount++; hold.admittedAt.After(load.lastAdmittedAt) {
			load.lastAdmittedAt = hold.admittedAt
		}
		l[host] = load
	}
}

func (l hostLoads) canStart(now time.Time, group *holdGroup) bool {
	first := group.requests[0]
	for host, addedCount := range group.holdCounts {
		load, holdLimit := l[host], maxHoldCount*max(1, first.CoreCount/coreGroupSize)
		if now.Sub(load.lastAdmittedAt) >= holdSpacing {
			holdLimit = max(holdLimit, first.IdleCoreCount)
		}
		if load.holdCount > 0 && load.holdCount+addedCount > holdLimit {
			return false
		}
	}
	return true
}

// holdGroup is admitted as a whole. holdCounts counts its requests by host.
type holdGroup struct {
	requests   []waitingHold
	holdCounts map[string]int
}

// splitIntoGroups keeps the order of arrival, and cuts a group where it would exceed maxGroupHoldCount.
func splitIntoGroups(requests []waitingHold) (groups []*holdGroup) {
	groupsByName := map[string]*holdGroup{}
	for _, request := range requests {
		name := cmp.Or(request.Group, request.Resource)
		group := groupsByName[name]
		if group == nil || slices.ContainsFunc(request.Hosts, func(host string) bool { return group.holdCounts[host] >= maxGroupHoldCount }) {
			group = &holdGroup{holdCounts: map[string]int{}}
			groupsByName[name] = group
			groups = append(groups, group)
		}
		group.requests = append(group.requests, request)
		for _, host := range request.Hosts {
			group.holdCounts[host]++
		}
	}
	return groups
}
