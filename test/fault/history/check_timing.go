package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	// MaxStall is the promised limit on the time for which one cutover holds or refuses writes.
	MaxStall = 5 * time.Second
	// MaxRoutingDuration is the promised limit on the time in which a rollback restores the routing.
	MaxRoutingDuration = 30 * time.Second
	// minGap is the shortest time without an acknowledged write that counts toward a database's stall. The
	// workload's own pauses are shorter. checkSessionStalls covers shorter holds and refusals.
	minGap = 300 * time.Millisecond
)

// cutover is a time in which a database may have been handed over.
type cutover struct {
	Interval
	description string
}

// checkStalls adds up, for each cutover, the times in which the database acknowledged no write through
// any proxy, to any recorder. If all faults are known, it also judges each proxy and each session.
func (c *resourceChecker) checkStalls() {
	writes := c.addOtherRecordersWrites(c.selectOperations(isAcknowledged, KindAppend, KindTransfer))
	gaps, cutovers := c.listGaps(writes), c.listCutovers(writes)
	for _, gap := range gaps {
		c.MaxWriteGap = max(c.MaxWriteGap, gap.getDuration())
	}
	gaps = slices.DeleteFunc(gaps, func(gap Interval) bool { return c.history.hasFault(gap, c.isStallExempt) })
	for _, step := range cutovers {
		stall, counted := sumOverlapping(gaps, step.Interval)
		c.MaxCutoverStall = max(c.MaxCutoverStall, stall)
		if stall > MaxStall {
			c.addViolation(RuleStall, "%s at %s: no write was acknowledged for %s, in %v", step.description, step.Interval, stall, counted)
		}
	}
	if c.history.ListsAllFaults {
		c.checkProxyStalls(cutovers)
		c.checkSessionStalls(cutovers, gaps)
		c.checkLoadStalls(cutovers)
	}
}

// sumOverlapping returns the intervals that overlap window, and the sum of their whole durations.
func sumOverlapping(intervals []Interval, window Interval) (total time.Duration, overlapping []Interval) {
	for _, interval := range intervals {
		if interval.overlaps(window) {
			total, overlapping = total+interval.getDuration(), append(overlapping, interval)
		}
	}
	return total, overlapping
}

// checkProxyStalls limits the longest time without an acknowledged write at each proxy.
func (c *resourceChecker) checkProxyStalls(cutovers []cutover) {
	proxyWrites := map[string][]*Operation{}
	for _, operation := range c.selectOperations(nil, KindAppend, KindTransfer) {
		proxyWrites[operation.Address] = append(proxyWrites[operation.Address], operation)
	}
	for _, address := range slices.Sorted(maps.Keys(proxyWrites)) {
		for _, gap := range c.listGaps(slices.DeleteFunc(proxyWrites[address], func(o *Operation) bool { return !isAcknowledged(o) })) {
			for _, step := range cutovers {
				if gap.getDuration() > MaxStall && gap.overlaps(step.Interval) && !c.isProxyExempt(getHost(address), gap) {
					c.addViolation(RuleStall, "%s at %s: no write was acknowledged via %s in %s", step.description, step.Interval, address, gap)
				}
			}
		}
	}
}

func (c *resourceChecker) isStallExempt(fault Fault) bool {
	return fault.ExemptsStall && (len(fault.ExemptResources) == 0 || slices.Contains(fault.ExemptResources, c.name))
}

// addOtherRecordersWrites returns writes together with those that other recorders saw acknowledged during
// this history, ordered by their end. A recorder that is cut off from the owner sees a gap, although the
// database has none.
func (c *resourceChecker) addOtherRecordersWrites(writes []*Operation) []*Operation {
	for _, other := range c.histories {
		offset := other.StartedAt.Sub(c.history.StartedAt)
		for index := 0; other != c.history && index < len(other.Operations); index++ {
			o := &other.Operations[index]
			end := o.End + offset
			if o.Resource == c.name && isAcknowledged(o) && (o.Kind == KindAppend || o.Kind == KindTransfer) && 0 <= end && end <= c.history.Duration {
				writes = append(writes, &Operation{Interval: Interval{End: end}, Server: o.Server})
			}
		}
	}
	slices.SortStableFunc(writes, func(a, b *Operation) int { return cmp.Compare(a.End, b.End) })
	return writes
}

func (c *resourceChecker) listGaps(writes []*Operation) (gaps []Interval) {
	var previous time.Duration
	addGap := func(end time.Duration) {
		if end-previous >= minGap {
			gaps = append(gaps, Interval{previous, end})
		}
		previous = end
	}
	for _, write := range writes {
		addGap(write.End)
	}
	addGap(c.history.Duration)
	return gaps
}

// listCutovers returns the recorded commands that can move the database, and each observed change of
// its site, which covers the handoffs that another operator ordered.
func (c *resourceChecker) listCutovers(writes []*Operation) (cutovers []cutover) {
	for _, command := range c.history.Commands {
		if order := command.Command; order.Resource == c.name || order.Batch != "" {
			cutovers = append(cutovers, cutover{command.Interval, fmt.Sprintf("%s %s%s", order.Kind, order.Batch, order.Resource)})
		}
	}
	for index := 1; index < len(writes); index++ {
		previous, next := writes[index-1], writes[index]
		if site := c.history.ServerSites[next.Server]; site != c.history.ServerSites[previous.Server] {
			cutovers = append(cutovers, cutover{Interval{previous.End, next.End}, fmt.Sprintf("the move to %s", site)})
		}
	}
	return cutovers
}
