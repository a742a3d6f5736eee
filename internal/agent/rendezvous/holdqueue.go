package rendezvous

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
)

const (
	// maxHoldCount limits the concurrent seals and promotions of a host, in a return for each coreGroupSize of its cores; see journal/placement.md. The stores
	// that one request uses may take maxGroupHoldCount of an idle host, since that request would wait for each in turn.
	maxHoldCount      = 1
	coreGroupSize     = 8
	maxGroupHoldCount = 6
	// admissionTimeout frees the share of a handoff that is slow, or whose agent has died.
	admissionTimeout = time.Second
	// backlogAllowance is how long a handoff still counts after its end, while the new primary runs the held requests.
	backlogAllowance = 30 * time.Millisecond
)

// holdQueue decides when each handoff of one generation may hold writes: none while the others still load the
// hosts with their preparation, and then a few at a time on each host. It is not safe for concurrent use.
type holdQueue struct {
	prepared map[string]bool
	// opensAt is when the first request stops waiting for the rest of its batch.
	opensAt  time.Time
	waiting  []api.RendezvousRequest
	admitted map[string]admittedHold
}

type admittedHold struct {
	hosts     []string
	expiresAt time.Time
	hasEnded  bool
}

func newHoldQueue() *holdQueue {
	return &holdQueue{prepared: map[string]bool{}, admitted: map[string]admittedHold{}}
}

// tryAdmit queues request unless it is known, and reports whether its handoff may go on.
func (q *holdQueue) tryAdmit(now time.Time, request api.RendezvousRequest) bool {
	q.prepared[request.Resource] = true
	if len(q.prepared) >= request.Count && request.Count > 0 {
		q.opensAt = now
	}
	isSameResource := func(other api.RendezvousRequest) bool { return other.Resource == request.Resource }
	if request.HasEnded {
		q.waiting = slices.DeleteFunc(q.waiting, isSameResource)
		q.admitted[request.Resource] = admittedHold{hosts: q.admitted[request.Resource].hosts, expiresAt: now.Add(backlogAllowance), hasEnded: true}
		return true
	}
	if !q.isAdmitted(request.Resource) && !slices.ContainsFunc(q.waiting, isSameResource) {
		q.waiting = append(q.waiting, request)
	}
	if q.opensAt.IsZero() && request.Timeout > 0 {
		q.opensAt = now.Add(request.Timeout)
	}
	if request.Count == 0 || !q.opensAt.IsZero() && !now.Before(q.opensAt) {
		q.admitWaiting(now)
	}
	return q.isAdmitted(request.Resource)
}

func (q *holdQueue) isAdmitted(resource string) bool {
	hold, found := q.admitted[resource]
	return found && !hold.hasEnded
}

func (q *holdQueue) admitWaiting(now time.Time) {
	holdCounts := map[string]int{}
	for _, hold := range q.admitted {
		for _, host := range hold.hosts {
			if now.Before(hold.expiresAt) {
				holdCounts[host]++
			}
		}
	}
	for _, group := range splitIntoGroups(q.waiting) {
		holdLimit := maxHoldCount * max(1, group.requests[0].CoreCount/coreGroupSize)
		isOverloaded := func(host string) bool {
			return holdCounts[host] > 0 && holdCounts[host]+group.holdCounts[host] > holdLimit
		}
		if slices.ContainsFunc(slices.Collect(maps.Keys(group.holdCounts)), isOverloaded) {
			continue
		}
		for host, count := range group.holdCounts {
			holdCounts[host] += count
		}
		for _, request := range group.requests {
			q.admitted[request.Resource] = admittedHold{hosts: request.Hosts, expiresAt: now.Add(admissionTimeout)}
		}
	}
	q.waiting = slices.DeleteFunc(q.waiting, func(request api.RendezvousRequest) bool { return q.isAdmitted(request.Resource) })
}

// holdGroup is admitted as a whole. holdCounts counts its requests by host.
type holdGroup struct {
	requests   []api.RendezvousRequest
	holdCounts map[string]int
}

// splitIntoGroups keeps the order of arrival, and cuts a group where it would exceed maxGroupHoldCount.
func splitIntoGroups(requests []api.RendezvousRequest) (groups []*holdGroup) {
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
