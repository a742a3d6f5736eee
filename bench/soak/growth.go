package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/audit"
)

const (
	minSampleCount = 9
	// auditLogQuantity must grow, and is judged by its retention limit.
	auditLogQuantity = "audit_log_mib"
	maxAuditLogSize  = 1.1 * audit.DefaultMaxByteCount / mebibyte
)

// tolerances maps a quantity to the increase that counts as noise, from the second third of a run to
// the last. The first third is the warm-up.
var tolerances = map[string]float64{
	"goroutines": 15, "file_descriptors": 10, "heap_goal_mib": 8, "rss_mib": 16, "state_directory_mib": 8,
	"replication_slots": 0, "backends": 5, "wal_mib": 17, "surplus_history_files": 4, "other_content_mib": 0.05,
}

// trend holds the medians of the process in which a quantity has grown most.
type trend struct {
	quantity, process string
	middle, last      float64
	isGrowing         bool
}

// findTrends also returns an error for each quantity that is growing.
func findTrends(samples []sample) (trends []trend, err error) {
	if len(samples) < minSampleCount {
		return nil, fmt.Errorf("the run has %d cycles, but judging growth needs %d", len(samples), minSampleCount)
	}
	third := len(samples) / 3
	for _, quantity := range slices.Sorted(maps.Keys(samples[0])) {
		var worst trend
		for _, process := range slices.Sorted(maps.Keys(samples[0][quantity])) {
			next := trend{quantity: quantity, process: process, middle: computeMedian(samples[third:2*third], quantity, process), last: computeMedian(samples[2*third:], quantity, process)}
			if worst.process == "" || next.last-next.middle > worst.last-worst.middle {
				worst = next
			}
		}
		_, name, _ := strings.Cut(quantity, " ")
		if worst.isGrowing = worst.last-worst.middle > tolerances[name]; name == auditLogQuantity {
			worst.isGrowing = worst.last > maxAuditLogSize
		}
		if trends = append(trends, worst); worst.isGrowing {
			err = errors.Join(err, fmt.Errorf("%s of %s has grown from %.1f to %.1f", name, worst.process, worst.middle, worst.last))
		}
	}
	return trends, err
}

func computeMedian(samples []sample, quantity, process string) float64 {
	values := make([]float64, len(samples))
	for index, taken := range samples {
		values[index] = taken[quantity][process]
	}
	slices.Sort(values)
	return values[len(values)/2]
}

func printTrends(writer io.Writer, trends []trend) {
	fmt.Fprintf(writer, "%-32s %8s %8s  %s\n", "quantity", "middle", "last", "process with the largest increase")
	for _, next := range trends {
		fmt.Fprintf(writer, "%-32s %8.2f %8.2f  %s\n", next.quantity, next.middle, next.last, next.process)
	}
}
