package fallback

import (
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

// FailureKind separates the failures that are tested apart. An operation for which 404 is normal can still break with 500.
type FailureKind int

// The kinds of failure.
const (
	NoFailure FailureKind = iota - 1
	ErrorFailure
	NotFoundFailure
	FailureKindCount
)

// FindFailureKind returns the kind of outcome.
func FindFailureKind(outcome api.Outcome) FailureKind {
	switch {
	case outcome.IsError():
		return ErrorFailure
	case outcome == api.OutcomeNotFound:
		return NotFoundFailure
	default:
		return NoFailure
	}
}

// CallCounts counts calls, and the failures among them.
type CallCounts struct {
	CallCount     uint32                   `json:"calls"`
	FailureCounts [FailureKindCount]uint32 `json:"failures,omitzero"`
}

// RecordCall counts one call.
func (c *CallCounts) RecordCall(kind FailureKind) {
	c.CallCount++
	if kind != NoFailure {
		c.FailureCounts[kind]++
	}
}

// Counts holds the calls of one pinned operation that one proxy has finished since its last report.
type Counts struct {
	Key domain.OperationKey `json:"key"`
	// Baseline ran at the source site before the cutover, and Fallback after it.
	Baseline CallCounts `json:"baseline,omitzero"`
	Target   CallCounts `json:"target,omitzero"`
	Fallback CallCounts `json:"fallback,omitzero"`
}

// Notice makes every proxy send an operation's calls to the source site for Duration. A Duration of 0 cancels
// the notice with the same ID.
type Notice struct {
	Key      domain.OperationKey `json:"key"`
	ID       int64               `json:"id"`
	Duration time.Duration       `json:"duration_ns"`
}

// GetReportIntervals returns the shortest time between two reports of a proxy, which applies after a failure, and the
// time between them otherwise. They limit the detector's load to 4,000 and 200 reports a second.
func GetReportIntervals(proxyCount int) (minInterval, interval time.Duration) {
	count := time.Duration(proxyCount)
	return max(10*time.Millisecond, count*time.Second/4000), max(time.Second, count*time.Second/200)
}
