package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/lab/load"
)

const (
	// maxStall is the promised limit of a handoff. Clients also get this long to recover after a fault.
	maxStall = 5 * time.Second
	noFault  = "none"

	slowAnswer load.ViolationKind = "slow_answer"
)

// faultWindow lasts from a fault until all replicas are healthy, on the clock of the operations.
type faultWindow struct {
	kind       string
	start, end time.Duration
}

// availability summarizes the operations under one kind of fault.
type availability struct {
	operationCount, errorCount int
	maxLatency                 time.Duration
	// lastErrorDelay is the longest time from a fault to the start of a failed operation.
	lastErrorDelay time.Duration
}

// checkAvailability adds a violation to report for each operation that overlaps no fault, and has failed or exceeded maxStall.
func checkAvailability(writer io.Writer, operations []load.Operation, windows []faultWindow, report *load.Report) {
	summaries := map[string]availability{}
	for _, operation := range operations {
		window := faultWindow{kind: noFault, start: operation.Start}
		if index := slices.IndexFunc(windows, func(w faultWindow) bool { return operation.End >= w.start && operation.Start <= w.end+maxStall }); index >= 0 {
			window = windows[index]
		} else if operation.Outcome != load.OutcomeOK {
			report.AddViolation(load.Violation{Kind: load.ClientError, Detail: fmt.Sprintf("%s %s at %s: %s", operation.Kind, operation.ID, operation.Start, operation.Error)})
		} else if operation.GetLatency() > maxStall {
			report.AddViolation(load.Violation{Kind: slowAnswer, Detail: fmt.Sprintf("%s %s at %s took %s", operation.Kind, operation.ID, operation.Start, operation.GetLatency())})
		}
		summary := summaries[window.kind]
		summary.operationCount++
		summary.maxLatency = max(summary.maxLatency, operation.GetLatency())
		if operation.Outcome != load.OutcomeOK {
			summary.errorCount++
			summary.lastErrorDelay = max(summary.lastErrorDelay, operation.Start-window.start)
		}
		summaries[window.kind] = summary
	}
	fmt.Fprintf(writer, "%-16s %10s %8s %14s %14s\n", "fault", "operations", "errors", "max latency s", "last error s")
	for _, kind := range slices.Sorted(maps.Keys(summaries)) {
		summary := summaries[kind]
		fmt.Fprintf(writer, "%-16s %10d %8d %14.2f %14.2f\n", kind, summary.operationCount, summary.errorCount, summary.maxLatency.Seconds(), summary.lastErrorDelay.Seconds())
	}
}
