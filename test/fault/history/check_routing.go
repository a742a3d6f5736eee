package history

import (
	"fmt"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
)

// checkRouting requires both sites to acknowledge the weight of each rollback in time, and the source site to
// answer the HTTP requests of each proxy in time.
func (r *Report) checkRouting(h *History) {
	for _, command := range h.Commands {
		if command.Command.Kind != api.CommandRollback || h.hasFault(command.Interval, func(fault Fault) bool { return fault.ExemptsRouting }) {
			continue
		}
		duration := command.RoutedAt - command.Start
		r.MaxRoutingDuration = max(r.MaxRoutingDuration, duration)
		if command.RoutedAt == 0 || duration > MaxRoutingDuration {
			r.addViolation(RuleRouting, "rollback of %s at %s: routed at %s, outcome %q, unrouted sites %v: %s%s", command.Command.Batch, command.Interval,
				command.RoutedAt, command.Result.Outcome, command.Result.UnroutedSites, command.Result.Reason, command.Error)
		}
	}
	for _, route := range h.listRolledBackRoutes() {
		r.checkRolledBackRoute(route)
	}
}

func (r *Report) checkRolledBackRoute(route rolledBackRoute) {
	rollback := route.rollback
	switch {
	case route.kind == KindRequest && route.lastAtTarget != nil && rollback.RoutedAt != 0 && route.lastAtTarget.Start > rollback.RoutedAt:
		r.addViolation(RuleStaleRouting, "%s: %s started after the acknowledgement at %s", route, route.lastAtTarget, rollback.RoutedAt)
	case route.firstAtSource == nil:
		if route.getDuration() > MaxRoutingDuration {
			r.addViolation(RuleRouting, "%s: the source site did not take over in %s", route, route.Interval)
		}
	default:
		duration := route.firstAtSource.End - route.Start
		r.MaxRoutingDuration = max(r.MaxRoutingDuration, duration)
		if duration > MaxRoutingDuration {
			r.addViolation(RuleRouting, "%s: the source site took over with %s", route, route.firstAtSource)
		}
	}
}

// routeID identifies the requests of one Route.
type routeID struct {
	batch, address string
	kind           Kind
}

// rolledBackRoute describes the requests of one route after one rollback to weight 0.
type rolledBackRoute struct {
	routeID
	rollback Command
	// Interval starts with the rollback, or when the faults that exempt the route are healed. It ends with
	// the history, or with a command that may send the route to the target site again.
	Interval
	// firstAtSource is the first answer of the source site after lastAtTarget. Either may be nil.
	lastAtTarget, firstAtSource *Operation
}

func (r rolledBackRoute) String() string {
	return fmt.Sprintf("%s via %s after the rollback of %s at %s", r.kind, r.address, r.batch, r.rollback.Interval)
}

// listRolledBackRoutes describes each route after each rollback that a control node may have taken.
func (h *History) listRolledBackRoutes() (routes []rolledBackRoute) {
	requests := map[routeID][]*Operation{}
	for index := range h.Operations {
		if o := &h.Operations[index]; o.isRequest() {
			id := routeID{o.Resource, o.Address, o.Kind}
			requests[id] = append(requests[id], o)
		}
	}
	for _, rollback := range h.Commands {
		order := rollback.Command
		if order.Kind != api.CommandRollback || order.Weight != nil && *order.Weight != 0 || rollback.Error != "" {
			continue
		}
		for id, operations := range requests {
			if id.batch == order.Batch {
				route := rolledBackRoute{routeID: id, rollback: rollback}
				route.Interval = Interval{h.findRoutingStart(id, rollback), min(h.Duration, h.findSupersedingTime(id, rollback))}
				route.findSiteChange(operations, string(h.SourceSite))
				routes = append(routes, route)
			}
		}
	}
	return routes
}

func (r *rolledBackRoute) findSiteChange(requests []*Operation, sourceSite string) {
	for _, request := range requests {
		switch {
		case request.Start < r.rollback.Start || request.End > r.End || !isAcknowledged(request):
		case request.Server != sourceSite:
			r.lastAtTarget, r.firstAtSource = request, nil
		case r.firstAtSource == nil:
			r.firstAtSource = request
		}
	}
}

// findRoutingStart returns the time from which route has MaxRoutingDuration to follow rollback.
func (h *History) findRoutingStart(route routeID, rollback Command) time.Duration {
	start, host := rollback.Start, getHost(route.address)
	for _, fault := range h.Faults {
		isExempt := slices.Contains(fault.ProxyHosts, host) || slices.Contains(fault.StoreSites, h.ProxySites[host]) ||
			fault.ExemptsRouting && len(fault.ProxyHosts)+len(fault.StoreSites) == 0 ||
			fault.CutsLink && (route.kind == KindPinnedRequest || h.ProxySites[host] != h.SourceSite)
		if isExempt && fault.Start <= start+MaxRoutingDuration {
			start = max(start, fault.getHealTime())
		}
	}
	return start
}

// findSupersedingTime returns the start of the first command that may move route to the target site after rollback.
func (h *History) findSupersedingTime(route routeID, rollback Command) time.Duration {
	earliest := never
	for _, other := range h.Commands {
		order := other.Command
		movesRoute := order.Kind == api.CommandAdvance && order.Batch == route.batch ||
			order.Kind == api.CommandHandoff && order.Site != h.SourceSite && route.kind == KindPinnedRequest
		isPreempted := other.Start < rollback.Start && other.Result.Outcome == api.CommandAborted
		if movesRoute && other.End > rollback.Start && !isPreempted && other.Result.Outcome != api.CommandDeclined {
			earliest = min(earliest, other.Start)
		}
	}
	return earliest
}
