package history

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"siteshift.example/siteshift/internal/domain"
)

const (
	// MaxNormalLatency is the longest latency that an overloaded host explains. A longer one counts as a hold.
	MaxNormalLatency = time.Second
	// AftermathDuration is the time after a cutover in which a write of a Load is still attributed to it.
	AftermathDuration = 10 * time.Second
	// canceledErrorText is in the error of a statement that its own client has cancelled.
	canceledErrorText = "SQLSTATE 57014"
)

// sessionStall is one held operation of a client, or a series of its refused writes.
type sessionStall struct {
	Interval
	proxyHosts []string
}

// checkSessionStalls adds up, for each client and cutover, the times in which the client was held or refused.
func (c *resourceChecker) checkSessionStalls(cutovers []cutover, gaps []Interval) {
	sessions := map[int][]*Operation{}
	for _, operation := range c.selectOperations(func(o *Operation) bool { return !o.isLoad() }, KindAppend, KindTransfer, KindReadList, KindReadTotal) {
		sessions[operation.Client] = append(sessions[operation.Client], operation)
	}
	for _, client := range slices.Sorted(maps.Keys(sessions)) {
		var intervals []Interval
		for _, stall := range c.listSessionStalls(sessions[client], gaps) {
			if !slices.ContainsFunc(stall.proxyHosts, func(host string) bool { return c.isProxyExempt(host, stall.Interval) }) {
				intervals = append(intervals, stall.Interval)
			}
		}
		for _, step := range cutovers {
			total, counted := sumOverlapping(intervals, step.Interval)
			c.MaxSessionStall = max(c.MaxSessionStall, total)
			if total-c.history.sumOverloadedTime(counted) > MaxStall {
				c.addViolation(RuleSessionStall, "%s at %s: client %d was held or refused for %s, in %v", step.description, step.Interval, client, total, counted)
			}
		}
	}
}

// checkLoadStalls limits the latency of each write of a Load from its intended start, which includes its retries and
// its session's backlog. A saturated host is no excuse. It reports the slowest write of each cutover.
func (c *resourceChecker) checkLoadStalls(cutovers []cutover) {
	writes := c.selectOperations((*Operation).isLoad, KindAppend)
	slices.SortStableFunc(writes, func(a, b *Operation) int { return cmp.Compare(b.End-b.DueAt, a.End-a.DueAt) })
	if len(writes) > 0 {
		c.MaxLoadLatency = max(c.MaxLoadLatency, writes[0].End-writes[0].DueAt)
	}
	for _, step := range cutovers {
		index := slices.IndexFunc(writes, func(o *Operation) bool {
			wait := Interval{o.DueAt, o.End}
			return wait.getDuration() > MaxStall && wait.Start-AftermathDuration <= step.End && step.Start <= wait.End && !c.isProxyExempt(getHost(o.Address), wait)
		})
		if index >= 0 {
			c.addViolation(RuleLoadStall, "%s at %s: %s was due %s before its end", step.description, step.Interval, writes[index], writes[index].End-writes[index].DueAt)
		}
	}
}

// sumOverloadedTime returns the time of stalls in which a wait for a core cannot be told from a hold. An
// overload never excuses a single stall over MaxStall.
func (h *History) sumOverloadedTime(stalls []Interval) (total time.Duration) {
	for _, stall := range stalls {
		if stall.getDuration() <= MaxStall {
			for _, part := range stall.listIntersections(h.Overloads) {
				total += part.getDuration()
			}
		}
	}
	return total
}

// listSessionStalls returns the disjoint stalls of one client. A held read counts, because it delays the client's next write.
// An operation counts in full if it meets a hold, however short, and otherwise for its time within the database's gaps.
func (c *resourceChecker) listSessionStalls(operations []*Operation, gaps []Interval) (stalls []sessionStall) {
	// refusalIndex is the index in stalls of the first refusal since the last acknowledged write, or -1.
	refusalIndex := -1
	for _, o := range operations {
		stall := sessionStall{o.Interval, []string{getHost(o.Address)}}
		isRefused := o.isDatabaseWrite() && !isAcknowledged(o) && !strings.Contains(o.Error, canceledErrorText)
		switch {
		case isRefused && refusalIndex >= 0:
			first := stalls[refusalIndex]
			stalls = append(stalls[:refusalIndex], sessionStall{Interval{first.Start, o.End}, slices.Compact(append(first.proxyHosts, stall.proxyHosts...))})
		case isRefused:
			refusalIndex, stalls = len(stalls), append(stalls, stall)
		case o.getDuration() > MaxNormalLatency || slices.ContainsFunc(c.history.Holds[c.name], o.overlaps):
			stalls = append(stalls, stall)
			// A moving session that waits at an exempt proxy sends no write, so that time is not part of the other proxies' refusal.
			if host := getHost(o.Address); refusalIndex >= 0 && o.getDuration() > MaxNormalLatency &&
				!slices.Contains(stalls[refusalIndex].proxyHosts, host) && c.isProxyExempt(host, o.Interval) {
				refusalIndex = -1
			}
		default:
			for _, part := range o.listIntersections(gaps) {
				stalls = append(stalls, sessionStall{part, stall.proxyHosts})
			}
		}
		if o.isDatabaseWrite() && isAcknowledged(o) {
			refusalIndex = -1
		}
	}
	return stalls
}

// isProxyExempt reports whether a fault during interval is outside the promise, affects the proxy at host
// itself, or cuts it off from the owner. The proxy has MaxStall to recover.
func (c *resourceChecker) isProxyExempt(host string, interval Interval) bool {
	return c.history.hasFault(interval, func(fault Fault) bool {
		affectsProxy := slices.Contains(fault.ProxyHosts, host) || fault.CutsLink && c.history.ProxySites[host] != c.findOwnerDuringCut(fault)
		return c.isStallExempt(fault) || affectsProxy && interval.Start-MaxStall < fault.getHealTime()
	})
}

// findOwnerDuringCut returns the site of the last write before cut was healed. A Redis names no server, but
// only its own site's proxies reach it.
func (c *resourceChecker) findOwnerDuringCut(cut Fault) domain.Site {
	for _, o := range slices.Backward(c.operations) {
		if o.End < cut.getHealTime() && o.Kind == KindAppend && isAcknowledged(o) {
			return cmp.Or(c.history.ServerSites[o.Server], c.history.ProxySites[getHost(o.Address)])
		}
	}
	return ""
}
