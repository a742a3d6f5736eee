package main

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/load"
)

const (
	// backlogDuration is how long after a handoff's command a slow write still counts as its stall.
	backlogDuration = 500 * time.Millisecond
	// latencyWindow is the period before and after a handoff whose p99 is reported.
	latencyWindow = time.Second
)

// printReport counts the preparation as part of the stall. Between two handoffs, the latency depends on
// whether the owner is across the link, so it is given for each site.
func printReport(o options, handoffs []handoff, writes []write) {
	phases, figures, before, after := map[string][]float64{}, map[string][]float64{}, map[domain.Site][]float64{}, map[domain.Site][]float64{}
	for index, h := range handoffs {
		settled := h.end.Add(backlogDuration)
		if index+1 < len(handoffs) && handoffs[index+1].start.Before(settled) {
			settled = handoffs[index+1].start
		}
		stall := load.SummarizeLatencies(collectLatencies(writes, h.start, settled)).Max
		figures["write_stall"] = append(figures["write_stall"], stall)
		before[h.site] = append(before[h.site], collectLatencies(writes, h.start.Add(-latencyWindow), h.start)...)
		laterLatencies := collectLatencies(writes, settled, settled.Add(latencyWindow))
		after[h.site] = append(after[h.site], laterLatencies...)
		fmt.Printf("to %s: stall %6.1f ms;", h.site, stall)
		printAndCollect(h.phases, phases)
		printAndCollect(h.figures, figures)
		if o.scenario != scenarioRollback {
			slowest := load.SummarizeLatencies(laterLatencies).Max
			figures["slowest_after"] = append(figures["slowest_after"], slowest)
			fmt.Printf(" slowest_after %.0f", slowest)
		}
		if delay, isFound := findFirstAcknowledgement(writes, h.abortedAt); !h.abortedAt.IsZero() && isFound {
			printAndCollect(map[string]time.Duration{"abort_to_write": delay}, figures)
		}
		fmt.Println()
	}
	fmt.Print("median phases, ms:")
	for _, name := range slices.Sorted(maps.Keys(phases)) {
		fmt.Printf(" %s %.1f", name, load.SummarizeLatencies(phases[name]).Median)
	}
	fmt.Println()
	// An immediate rollback lies within the windows of its cutover.
	if o.scenario != scenarioRollback {
		for _, site := range slices.Sorted(maps.Keys(before)) {
			fmt.Printf("p99 around a handoff to %s: %.1f ms in the second before, %.1f ms in the second after\n",
				site, load.SummarizeLatencies(before[site]).P99, load.SummarizeLatencies(after[site]).P99)
		}
	}
	errorCount := len(slices.DeleteFunc(slices.Clone(writes), func(w write) bool { return w.err == nil }))
	fmt.Printf("handoff_count=%d write_count=%d error_count=%d", len(handoffs), len(writes), errorCount)
	for _, name := range slices.Sorted(maps.Keys(figures)) {
		summary := load.SummarizeLatencies(figures[name])
		fmt.Printf(" %[1]s_median_ms=%.1[2]f %[1]s_max_ms=%.1[3]f", name, summary.Median, summary.Max)
	}
	fmt.Println()
}

// collectLatencies returns the milliseconds that the short writes took which were due between from and to.
func collectLatencies(writes []write, from, to time.Time) (latencies []float64) {
	for _, w := range writes {
		if !w.isLong && !w.intendedStart.Before(from) && w.intendedStart.Before(to) {
			latencies = append(latencies, load.ConvertToMilliseconds(w.latency))
		}
	}
	return latencies
}

// findFirstAcknowledgement returns the time from start to the next success of a write.
func findFirstAcknowledgement(writes []write, start time.Time) (earliest time.Duration, isFound bool) {
	for _, w := range writes {
		if delay := w.intendedStart.Add(w.latency).Sub(start); w.err == nil && delay > 0 && (!isFound || delay < earliest) {
			earliest, isFound = delay, true
		}
	}
	return earliest, isFound
}

func printAndCollect(durations map[string]time.Duration, samples map[string][]float64) {
	for _, name := range slices.Sorted(maps.Keys(durations)) {
		milliseconds := load.ConvertToMilliseconds(durations[name])
		samples[name] = append(samples[name], milliseconds)
		fmt.Printf(" %s %.0f", name, milliseconds)
	}
}
