package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/agent/postgres/checkpoint"
	"siteshift.example/siteshift/internal/control/audit"
)

const (
	minSampleCount = 9
	// walQuantity cycles through a few multiples of two segments, so its median jumps by that much and its mean does not.
	walQuantity = "postgres wal_mib"
	// preallocatedQuantity follows the estimated request rate before a handoff, and is judged by its limit alone. The log advances by two
	// segments in each cycle, so a faster leak soon exceeds the limit, and a slower one becomes part of walQuantity.
	preallocatedQuantity = "postgres preallocated_wal_mib"
	// historyQuantity must grow, and is judged by surplusHistoryQuantity.
	historyQuantity        = "postgres history_files"
	surplusHistoryQuantity = "postgres surplus_history_files"
	// auditLogQuantity must grow, and is judged by its limit alone.
	auditLogQuantity = "store audit_log_mib"

	segmentMiB, walKeepMiB, maxWALMiB, maxSpareMiB = 16, 64, 128, 512
)

// limits maps a quantity to the value that no sample may exceed.
var limits = map[string]float64{
	auditLogQuantity:     1.1 * audit.DefaultMaxByteCount / mebibyte,
	walQuantity:          walKeepMiB + maxWALMiB + (checkpoint.MaxPromotionCount+1)*segmentMiB,
	preallocatedQuantity: maxSpareMiB + maxWALMiB + segmentMiB,
}

// tolerances maps a quantity to the increase that counts as noise, from the second third of a run to
// the last. The first third is the warm-up.
var tolerances = map[string]float64{
	"goroutines": 15, "file_descriptors": 10, "heap_goal_mib": 8, "rss_mib": 16, "state_directory_mib": 8,
	"replication_slots": 0, "backends": 5, "wal_mib": 17, "other_wal_files_mib": 17, "surplus_history_files": 4, "other_content_mib": 0.05,
}

// trend holds the levels of the process in which a quantity has grown most.
type trend struct {
	quantity, process string
	middle, last      float64
	// peak is the highest value of any process in the whole run.
	peak float64
}

// findTrends also returns an error for each quantity that is growing or has exceeded its limit.
func findTrends(samples []sample) (trends []trend, err error) {
	if len(samples) < minSampleCount {
		return nil, fmt.Errorf("the run has %d cycles, but judging growth needs %d", len(samples), minSampleCount)
	}
	third, last := len(samples)/3, samples[len(samples)-1]
	for _, quantity := range slices.Sorted(maps.Keys(last)) {
		if quantity == historyQuantity {
			continue
		}
		var worst trend
		for _, process := range slices.Sorted(maps.Keys(last[quantity])) {
			next := trend{quantity: quantity, process: process, middle: computeLevel(samples[third:2*third],
				quantity, process), last: computeLevel(samples[2*third:], quantity, process)}
			if worst.process == "" || next.last-next.middle > worst.last-worst.middle {
				worst = next
			}
		}
		_, name, _ := strings.Cut(quantity, " ")
		for _, taken := range samples {
			worst.peak = slices.Max(slices.AppendSeq([]float64{worst.peak}, maps.Values(taken[quantity])))
		}
		trends = append(trends, worst)
		if limit, hasLimit := limits[quantity]; hasLimit && worst.peak > limit {
			err = errors.Join(err, fmt.Errorf("%s has reached %.1f, expected at most %.1f", name, worst.peak, limit))
		}
		if quantity != auditLogQuantity && quantity != preallocatedQuantity && worst.last-worst.middle > tolerances[name] {
			err = errors.Join(err, fmt.Errorf("%s of %s has grown from %.1f to %.1f", name, worst.process, worst.middle, worst.last))
		}
	}
	return trends, err
}

// computeLevel returns the median, or the mean of walQuantity. It skips the samples that lack quantity, and returns 0 if all do.
func computeLevel(samples []sample, quantity, process string) float64 {
	var values []float64
	for _, taken := range samples {
		if taken[quantity] != nil {
			values = append(values, taken[quantity][process])
		}
	}
	if len(values) == 0 {
		return 0
	}
	if quantity == walQuantity {
		var sum float64
		for _, value := range values {
			sum += value
		}
		return sum / float64(len(values))
	}
	slices.Sort(values)
	return values[len(values)/2]
}

func printTrends(writer io.Writer, trends []trend) {
	fmt.Fprintf(writer, "%-32s %8s %8s %8s  %s\n", "quantity", "peak", "middle", "last", "process with the largest increase")
	for _, next := range trends {
		fmt.Fprintf(writer, "%-32s %8.2f %8.2f %8.2f  %s\n", next.quantity, next.peak, next.middle, next.last, next.process)
	}
}
