package main

import (
	"fmt"
	"io"
	"iter"
	"math"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/generated"
	"siteshift.example/siteshift/internal/lab/load"
	"siteshift.example/siteshift/test/fault/history"
)

const (
	// backlogTime extends a command, so that its stall includes the backlog and the clean-up.
	backlogTime = 10 * time.Second
	// A time without an acknowledged probe counts toward the limit on stalls from minGap and two probe intervals on.
	minGap = 100 * time.Millisecond
	// maxClockSkew is how far the hosts' clocks may differ.
	maxClockSkew = 250 * time.Millisecond
)

// writeCommands reports each command that moved a database or was not done, and checks the limit on stalls.
func (r *results) writeCommands(output io.Writer) {
	var stalls, ingressStalls, controlStalls []float64
	var longestGap, longestControlGap time.Duration
	faultyCount := 0
	fmt.Fprintln(output, "\nCOMMAND\tAT\tTOOK\tDATABASES\tMEDIAN STALL\tWORST\tOTHER DATABASES\tWORST\tERRORS\tSTILL SEEDING\tOUTCOME")
	for _, c := range r.commands {
		measured := window{c.Start, c.End.Add(backlogTime)}
		seconds := window{c.Start.Truncate(time.Second), measured.End.Add(time.Second)}
		var commandStalls, commandIngressStalls, commandControlStalls []float64
		for index, database := range r.workload.Databases {
			probes := measureLatency(r.writeProbes[database.Name], measured)
			gap := sumGaps(r.writeProbes[database.Name], measured, max(minGap, 2*r.WriteProbeInterval))
			holdDuration := sumHolds(c.record.Result.Handoffs, database.Name)
			isHandedOver := holdDuration > 0
			if isHandedOver {
				writes, _ := r.sumRoutes(seconds, getRouteIndex(kindWrite, index))
				commandStalls, commandIngressStalls = append(commandStalls, probes.Max), append(commandIngressStalls, writes.getMaxMilliseconds())
			} else if !r.isInBatch(database.Name, c.record.Command.Batch) && probes.SampleCount > 0 {
				commandControlStalls = append(commandControlStalls, probes.Max)
				longestControlGap = max(longestControlGap, gap)
			}
			// A hold can begin one interval before the first probe that it delays.
			if isHandedOver && probes.Max > load.ConvertToMilliseconds(history.MaxStall-r.WriteProbeInterval) && !r.hasFault(measured) {
				r.verdict.AddViolation(load.Violation{Kind: stallExceeded, Detail: fmt.Sprintf("a probe of %s took %.0f ms during %s, without a fault",
					database.Name, probes.Max, describeCommand(c.record.Command))})
			}
			// The check does not depend on the handoffs that the command reports.
			weight := c.record.Command.Weight
			if isHandedOver || weight != nil && *weight%100 == 0 && r.isInBatch(database.Name, c.record.Command.Batch) && probes.SampleCount > 0 {
				// The reported holds include those that are too short for the probes.
				gap = max(gap, holdDuration)
				longestGap = max(longestGap, gap)
				if gap > history.MaxStall {
					r.verdict.AddViolation(load.Violation{
						Kind: stallExceeded, Detail: fmt.Sprintf("%s acknowledged no probe for %s during %s", database.Name, gap, describeCommand(c.record.Command)),
					})
				}
			}
		}
		outcome := fmt.Sprintf("%s %.200s", c.record.Result.Outcome, c.record.Result.Reason+" "+c.record.Error)
		if r.hasFault(measured) {
			faultyCount, outcome = faultyCount+len(commandStalls), "fault; "+outcome
		} else {
			stalls, ingressStalls = append(stalls, commandStalls...), append(ingressStalls, commandIngressStalls...)
			if len(commandStalls) > 0 {
				controlStalls = append(controlStalls, commandControlStalls...)
			}
		}
		if stall := load.SummarizeLatencies(commandStalls); stall.SampleCount > 0 || c.record.Result.Outcome != api.CommandDone {
			requests, _ := r.sumRoutes(seconds)
			control := load.SummarizeLatencies(commandControlStalls)
			fmt.Fprintf(output, "%s\t%s\t%.1f s\t%d\t%.0f ms\t%.0f ms\t%.0f ms\t%.0f ms\t%d\t%d\t%s\n",
				describeCommand(c.record.Command), c.Start.Format(time.TimeOnly), c.End.Sub(c.Start).Seconds(), stall.SampleCount, stall.Median, stall.Max,
				control.Median, control.Max, requests.ErrorCount, r.countSeedingResources(c.End), outcome)
		}
	}
	fmt.Fprintf(output, "\nStall of a write at a database proxy, without a fault: %s\n", formatLatencies(stalls))
	fmt.Fprintf(output, "The same for the databases of other batches, which shows the hosts' own delay: %s\n", formatLatencies(controlStalls))
	fmt.Fprintf(output, "Stall of a write request at the ingress, without a fault: %s\n", formatLatencies(ingressStalls))
	fmt.Fprintf(output, "Longest time without an acknowledged write in one command, with the %d handoffs near faults: %s; in other batches: %s\n",
		faultyCount, longestGap.Round(time.Millisecond), longestControlGap.Round(time.Millisecond))
}

// writeOutages checks the limit on stalls for every database, whether or not a command runs.
func (r *results) writeOutages(output io.Writer) {
	var longest time.Duration
	for _, database := range r.workload.Databases {
		probes := r.writeProbes[database.Name]
		if len(probes) == 0 {
			continue
		}
		first := slices.MinFunc(probes, func(a, b sample) int { return a.Start.Compare(b.Start) })
		last := slices.MaxFunc(probes, func(a, b sample) int { return a.End.Compare(b.End) })
		for gap := range iterateGaps(probes, window{first.Start, last.End}) {
			if r.hasFault(gap) {
				continue
			}
			duration := gap.End.Sub(gap.Start)
			if longest = max(longest, duration); duration > history.MaxStall {
				r.verdict.AddViolation(load.Violation{Kind: stallExceeded, Detail: fmt.Sprintf("%s acknowledged no probe for %s from %s, without a fault",
					database.Name, duration, gap.Start.Format(time.TimeOnly))})
			}
		}
	}
	fmt.Fprintf(output, "Longest single time without an acknowledged write, of any database and without a fault: %s\n", longest.Round(time.Millisecond))
}

// sumHolds returns the time for which handoffs report to have held the writes of resource.
func sumHolds(handoffs []api.HandoffReport, resource string) (total time.Duration) {
	for _, handoff := range handoffs {
		if handoff.Resource == resource {
			total += handoff.HoldDuration
		}
	}
	return total
}

func formatLatencies(milliseconds []float64) string {
	latency := load.SummarizeLatencies(milliseconds)
	return fmt.Sprintf("median %.0f ms, p99 %.0f ms, worst %.0f ms of %d", latency.Median, latency.P99, latency.Max, latency.SampleCount)
}

// sumGaps returns the time in w for which no probe was acknowledged, in gaps of at least minDuration.
func sumGaps(probes []sample, w window, minDuration time.Duration) (total time.Duration) {
	for gap := range iterateGaps(probes, w) {
		if duration := gap.End.Sub(gap.Start); duration >= minDuration {
			total += duration
		}
	}
	return total
}

// iterateGaps divides w at the end of each acknowledged probe.
func iterateGaps(probes []sample, w window) iter.Seq[window] {
	ends := []time.Time{w.Start, w.End}
	for _, probe := range probes {
		if probe.isAcknowledged && w.contains(probe.End) {
			ends = append(ends, probe.End)
		}
	}
	slices.SortFunc(ends, time.Time.Compare)
	return func(yield func(window) bool) {
		for index := 1; index < len(ends); index++ {
			if !yield(window{ends[index-1], ends[index]}) {
				return
			}
		}
	}
}

func (r *results) isInBatch(node, batchName string) bool {
	return slices.ContainsFunc(r.plan.Batches, func(batch domain.Batch) bool { return batch.Name == batchName && slices.Contains(batch.Members, node) })
}

// writeRollbacks judges each rollback by the sites that answered the clients.
func (r *results) writeRollbacks(output io.Writer) {
	for index, c := range r.commands {
		if c.record.Command.Kind != api.CommandRollback || !r.isInBatch(generated.CheckoutService, c.record.Command.Batch) {
			continue
		}
		observed := window{c.Start, c.Start.Add(math.MaxInt64)}
		if next := slices.IndexFunc(r.commands[index:], func(other command) bool { return other.record.Command.Kind != api.CommandRollback }); next >= 0 {
			observed.End = r.commands[index+next].Start.Add(-maxClockSkew)
		}
		addViolation := func(format string, values ...any) {
			detail := fmt.Sprintf("after the rollback at %s, ", c.Start) + fmt.Sprintf(format, values...)
			r.verdict.AddViolation(load.Violation{Kind: rollbackExceeded, Detail: detail})
		}
		var delays []float64
		for _, changes := range r.siteChanges {
			count, _ := slices.BinarySearchFunc(changes, observed.End, func(s sample, end time.Time) int { return s.End.Compare(end) })
			if count == 0 {
				addViolation("a client never saw the target site, so its return is unchecked")
				continue
			}
			if last := changes[count-1]; last.isServedByTarget || last.Start.Sub(c.Start) > history.MaxRoutingDuration {
				addViolation("a client's last change of site is %+v", last)
			} else if last.End.After(c.Start.Add(-maxClockSkew)) {
				delays = append(delays, load.ConvertToMilliseconds(last.End.Sub(c.Start)))
			}
		}
		lastCheckout, hasReturned := r.measureCheckoutReturn(observed)
		if !hasReturned || lastCheckout > history.MaxRoutingDuration {
			addViolation("the target site still served the checkouts %s later", lastCheckout)
		}
		fmt.Fprintf(output,
			"Rollback at %s, until a load generator's probe is answered by the source site: %s (reported: %s); until the last checkout at the target site: %s\n",
			c.Start.Format(time.TimeOnly), formatLatencies(delays), c.record.Result.RoutingDuration.Round(time.Millisecond), lastCheckout.Round(time.Millisecond))
	}
}

// measureCheckoutReturn returns the time from the start of w to that of the target site's last checkout in it,
// and whether the source site answered a later one.
func (r *results) measureCheckoutReturn(w window) (lastAtTarget time.Duration, hasReturned bool) {
	var lastAtSource time.Duration
	for _, checkout := range r.checkouts {
		switch {
		case !w.contains(checkout.End):
		case checkout.isServedByTarget:
			lastAtTarget = max(lastAtTarget, checkout.Start.Sub(w.Start))
		case checkout.isAcknowledged:
			lastAtSource = max(lastAtSource, checkout.Start.Sub(w.Start))
		}
	}
	return lastAtTarget, lastAtSource > lastAtTarget
}
