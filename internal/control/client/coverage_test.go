package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"siteshift.example/siteshift/api"
)

func TestAMeasurementIsCompleteOnlyWithEveryReportOfOneRun(t *testing.T) {
	buildRange := func(runID string, first, last uint64) api.ReportRange {
		return api.ReportRange{RunID: runID, First: first, Last: last}
	}
	for name, test := range map[string]struct {
		ranges     []api.ReportRange
		isComplete bool
	}{
		"in order":                 {[]api.ReportRange{buildRange("a", 7, 7), buildRange("a", 8, 8)}, true},
		"out of order":             {[]api.ReportRange{buildRange("a", 7, 7), buildRange("a", 9, 9), buildRange("a", 8, 8)}, true},
		"repeated after a failure": {[]api.ReportRange{buildRange("a", 7, 7), buildRange("a", 8, 8), buildRange("a", 8, 10)}, true},
		"of an earlier release":    {[]api.ReportRange{{}, {}}, true},
		"one is lost":              {[]api.ReportRange{buildRange("a", 7, 7), buildRange("a", 9, 9)}, false},
		"a restart":                {[]api.ReportRange{buildRange("a", 7, 7), buildRange("b", 8, 8)}, false},
		"a restart at the start":   {[]api.ReportRange{buildRange("b", 1, 1), buildRange("b", 2, 2)}, false},
	} {
		coverage, now := &reportCoverage{}, time.Now()
		for _, received := range test.ranges {
			coverage.addReport(received, now, now)
		}
		assert.Equal(t, test.isComplete, coverage.isComplete(now), name)
		assert.False(t, coverage.isComplete(now.Add(api.MaxReportGap+1)), name)
	}
}
