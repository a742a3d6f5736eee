package client

import (
	"cmp"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
)

// reportCoverage decides whether the received reports of one proxy hold all its calls.
type reportCoverage struct {
	receivedAt time.Time
	hasSilence bool
	// ranges are disjoint. Reports can arrive out of order, since each control node has its own stream.
	ranges []api.ReportRange
}

// addReport takes the start of the measurement as startedAt.
func (c *reportCoverage) addReport(added api.ReportRange, startedAt, now time.Time) {
	c.hasSilence = c.hasSilence || now.Sub(cmp.Or(c.receivedAt, startedAt)) > api.MaxReportGap
	c.receivedAt = now
	if added.RunID == "" { // A proxy or a control node of an earlier release.
		return
	}
	c.ranges = slices.DeleteFunc(c.ranges, func(known api.ReportRange) bool {
		isAdjacent := known.RunID == added.RunID && known.First <= added.Last+1 && added.First <= known.Last+1
		if isAdjacent {
			added.First, added.Last = min(added.First, known.First), max(added.Last, known.Last)
		}
		return isAdjacent
	})
	c.ranges = append(c.ranges, added)
}

// isComplete is false after a silence, a missing report or a start of the proxy, whose earlier run has not reported its last calls.
func (c *reportCoverage) isComplete(now time.Time) bool {
	return c != nil && !c.hasSilence && now.Sub(c.receivedAt) <= api.MaxReportGap && (len(c.ranges) == 0 || len(c.ranges) == 1 && c.ranges[0].First > 1)
}
