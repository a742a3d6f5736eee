package main

import (
	"fmt"
	"slices"

	"github.com/prometheus/procfs"

	"siteshift.example/siteshift/internal/lab/load"
)

const rowFormat = "%-10s %-14s %-26s %-10s %-10s %s\n"

// result is one run of one workload through one system. Latencies are in microseconds.
type result struct {
	requestsPerSecond, requestsPerCPUSecond float64
	latency                                 load.Latency
}

func printTableHeader() {
	fmt.Printf(rowFormat, "WORKLOAD", "SYSTEM", "REQUESTS/CPU-S (RANGE)", "REQUESTS/S", "MEDIAN US", "P99 US")
}

// printResults prints the median of each figure over the runs.
func printResults(w workload, s system, results []result) {
	if len(results) == 0 {
		return
	}
	var efficiencies, rates, medians, p99s []float64
	for _, r := range results {
		efficiencies, rates = append(efficiencies, r.requestsPerCPUSecond), append(rates, r.requestsPerSecond)
		medians, p99s = append(medians, r.latency.Median), append(p99s, r.latency.P99)
	}
	formatMedian := func(values []float64) string { return fmt.Sprintf("%.0f", load.SummarizeLatencies(values).Median) }
	efficiency := "-"
	if len(s.processIDs) > 0 {
		efficiency = fmt.Sprintf("%s (%.0f-%.0f)", formatMedian(efficiencies), slices.Min(efficiencies), slices.Max(efficiencies))
	}
	fmt.Printf(rowFormat, w.name, s.name, efficiency, formatMedian(rates), formatMedian(medians), formatMedian(p99s))
}

func printMemory(moment string, systems []system) {
	for _, s := range systems {
		if !s.isSiteshift && s.name != haproxyName {
			continue
		}
		status := readStatus(s)
		fmt.Printf("Memory of %s %s: %.1f MB resident, %.1f MB of it anonymous, peak %.1f MB\n",
			s.name, moment, float64(status.VmRSS)/1e6, float64(status.RssAnon)/1e6, float64(status.VmHWM)/1e6)
	}
}

// readStatus returns zeros if s has no running process.
func readStatus(s system) (status procfs.ProcStatus) {
	if len(s.processIDs) == 0 {
		return status
	}
	if process, err := procfs.NewProc(s.processIDs[0]); err == nil {
		status, _ = process.NewStatus()
	}
	return status
}
