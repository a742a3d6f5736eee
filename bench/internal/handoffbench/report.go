package handoffbench

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/lab/load"
)

// baselineDuration is the time before a command whose slowest write is reported beside the stall.
const baselineDuration = time.Second

// report prints each handoff as soon as its window has ended, and collects the figures of the last line.
type report struct {
	phases, figures                  map[string][]float64
	handoffCount, failedCommandCount int
}

func newReport() *report {
	return &report{phases: map[string][]float64{}, figures: map[string][]float64{}}
}

// addHandoff takes the writes that were due from baselineDuration before the command until windowEnd.
func (r *report) addHandoff(h handoff, windowEnd time.Time, writes []write) {
	r.handoffCount++
	slowest := findSlowestWrite(writes, h.start, windowEnd)
	fmt.Printf("%s to %s:", h.start.Format("15:04:05.000"), h.site)
	printAndCollect(map[string]time.Duration{"write_stall": slowest.latency}, r.figures)
	fmt.Printf(" (due at %s) errors %d;", slowest.intendedStart.Format("05.000"), countFailures(writes))
	figures := map[string]time.Duration{"command": h.end.Sub(h.start), "slowest_before": findSlowestWrite(writes, time.Time{}, h.start).latency}
	maps.Copy(figures, h.figures)
	if delay, isFound := findFirstAcknowledgement(writes, h.abortedAt); !h.abortedAt.IsZero() && isFound {
		figures["abort_to_write"] = delay
	}
	printAndCollect(figures, r.figures)
	fmt.Print(";")
	printAndCollect(h.phases, r.phases)
	fmt.Print("\n  slowest by second:")
	for from := h.start; from.Before(windowEnd); from = from.Add(time.Second) {
		fmt.Printf(" %d", findSlowestWrite(writes, from, from.Add(time.Second)).latency.Milliseconds())
	}
	fmt.Println()
	if h.commandError != nil {
		r.failedCommandCount++
		fmt.Println("  failed:", h.commandError)
	}
}

func (r *report) printSummary(writes []write, failoverCount int) {
	fmt.Print("median phases, ms:")
	for _, name := range slices.Sorted(maps.Keys(r.phases)) {
		fmt.Printf(" %s %.1f", name, load.SummarizeLatencies(r.phases[name]).Median)
	}
	fmt.Printf("\nhandoff_count=%d failed_command_count=%d write_count=%d error_count=%d failover_count=%d",
		r.handoffCount, r.failedCommandCount, len(writes), countFailures(writes), failoverCount)
	for _, name := range slices.Sorted(maps.Keys(r.figures)) {
		summary := load.SummarizeLatencies(r.figures[name])
		fmt.Printf(" %[1]s_median_ms=%.1[2]f %[1]s_max_ms=%.1[3]f", name, summary.Median, summary.Max)
	}
	fmt.Println()
}

func countFailures(writes []write) (count int) {
	for _, w := range writes {
		if w.err != nil {
			count++
		}
	}
	return count
}

// findSlowestWrite returns the slowest of the short writes that were due between from and to.
func findSlowestWrite(writes []write, from, to time.Time) (slowest write) {
	for _, w := range writes {
		if !w.isLong && w.latency > slowest.latency && !w.intendedStart.Before(from) && w.intendedStart.Before(to) {
			slowest = w
		}
	}
	return slowest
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
