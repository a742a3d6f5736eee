package main

import (
	"fmt"
	"io"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/generated"
	"siteshift.example/siteshift/internal/lab/load"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/test/fault/history"
)

func buildWindow(startSeconds, endSeconds float64) window {
	return window{time.UnixMilli(int64(startSeconds * 1000)), time.UnixMilli(int64(endSeconds * 1000))}
}

// buildRollbackResults returns the results of one rollback, from second 100 to 110.
func buildRollbackResults() *results {
	r := &results{
		deployment: &deployment{workload: &generated.Workload{Databases: []generated.Database{{Name: generated.CheckoutDatabase}}}},
		verdict:    load.Report{ViolationCounts: map[load.ViolationKind]int{}}, writeProbes: map[string][]sample{},
		commands: []command{{buildWindow(100, 110), history.Command{Command: api.Command{Kind: api.CommandRollback, Batch: "first", Weight: new(domain.Weight)}}}},
	}
	r.plan.Batches = []domain.Batch{{Name: "first", Members: []string{generated.CheckoutService, generated.CheckoutDatabase}}}
	return r
}

func TestReportAddsUpTheHoldsOfOneCommand(t *testing.T) {
	for holdSeconds, expectedCount := range map[float64]int{2: 0, 3: 1} {
		r := buildRollbackResults()
		for second := 99.0; second < 121; second += 0.02 {
			isHeld := second > 101 && second < 101+holdSeconds || second > 106 && second < 106+holdSeconds
			r.writeProbes[generated.CheckoutDatabase] = append(r.writeProbes[generated.CheckoutDatabase],
				sample{window: buildWindow(second, second+0.005), isAcknowledged: !isHeld})
		}
		r.writeCommands(io.Discard)
		require.Equal(t, expectedCount, r.verdict.ViolationCounts[stallExceeded], "two holds of %g s", holdSeconds)
	}
}

// simulateProbes returns the probes of two connections at each interval, with writes held or refused during outage.
func simulateProbes(interval time.Duration, outage window, isRefused bool) (probes []sample) {
	heldCount := 0
	for start := buildWindow(99, 0).Start; start.Before(buildWindow(121, 0).Start); start = start.Add(interval) {
		switch latency := 5 * time.Millisecond; {
		case !outage.contains(start) || isRefused:
			probes = append(probes, sample{window: window{start, start.Add(latency)}, isAcknowledged: !outage.contains(start)})
		case heldCount < probeConnectionCount:
			heldCount++
			probes = append(probes, sample{window: window{start, outage.End}, isAcknowledged: true})
		}
	}
	return probes
}

func TestReportFailsAWriteThatIsHeldOrRefusedForOverFiveSeconds(t *testing.T) {
	for _, interval := range []time.Duration{20 * time.Millisecond, maxWriteProbeInterval} {
		for seconds, isViolation := range map[float64]bool{4.4: false, 5.01: true} {
			for _, c := range []struct{ isRefused, affectsOneSite bool }{{false, false}, {true, false}, {false, true}} {
				r := buildRollbackResults()
				r.WriteProbeInterval, r.routes = interval, make([]map[int64]routeTotals, 3)
				r.commands[0].record.Result.Handoffs = []api.HandoffReport{buildHandoff(generated.CheckoutDatabase, "hold", time.Second)}
				// The outage begins just after a probe.
				probes := simulateProbes(interval, buildWindow(101.006, 101.006+seconds), c.isRefused)
				if c.affectsOneSite {
					probes = append(probes, simulateProbes(interval, window{}, false)...)
				}
				r.writeProbes[generated.CheckoutDatabase] = probes
				r.writeCommands(io.Discard)
				require.Equal(t, isViolation, r.verdict.ViolationCounts[stallExceeded] > 0, "interval %s, outage of %g s, %+v", interval, seconds, c)
			}
		}
	}
}

func TestReportAddsUpHoldsThatAreTooShortForTheProbes(t *testing.T) {
	for holdCount, expectedCount := range map[int]int{18: 0, 19: 1} {
		r := buildRollbackResults()
		r.WriteProbeInterval, r.routes = maxWriteProbeInterval, make([]map[int64]routeTotals, 3)
		r.commands[0].record.Result.Handoffs = slices.Repeat([]api.HandoffReport{buildHandoff(generated.CheckoutDatabase, "hold", 270*time.Millisecond)}, holdCount)
		r.writeProbes[generated.CheckoutDatabase] = simulateProbes(maxWriteProbeInterval, window{}, false)
		r.writeCommands(io.Discard)
		require.Equal(t, expectedCount, r.verdict.ViolationCounts[stallExceeded], "%d holds", holdCount)
	}
}

func TestReportFailsAnOutageThatNoCommandOrFaultExplains(t *testing.T) {
	for _, c := range []struct {
		outage        window
		faults        []window
		expectedCount int
	}{{buildWindow(101, 105), nil, 0}, {buildWindow(101, 107), nil, 1}, {buildWindow(115, 122), nil, 1}, {buildWindow(101, 107), []window{buildWindow(100, 111)}, 0}} {
		r := buildRollbackResults()
		r.commands, r.faults = nil, c.faults
		r.writeProbes[generated.CheckoutDatabase] = simulateProbes(maxWriteProbeInterval, c.outage, true)
		r.writeOutages(io.Discard)
		require.Equal(t, c.expectedCount, r.verdict.ViolationCounts[stallExceeded], "%+v", c)
	}
}

func buildHandoff(resource, phase string, duration time.Duration) api.HandoffReport {
	return api.HandoffReport{Resource: resource, HandoffResult: ownership.HandoffResult{
		Outcome: ownership.OutcomeMoved, HoldDuration: duration, Phases: []ownership.PhaseDuration{{Phase: phase, Duration: duration}},
	}}
}

func TestReportListsTheMedianTheNinthDecileAndTheLastOfAPhase(t *testing.T) {
	r := buildRollbackResults()
	result := &r.commands[0].record.Result
	for index := 1; index <= 20; index++ {
		result.Handoffs = append(result.Handoffs, buildHandoff(fmt.Sprint("db-", index), "warm", time.Duration(index)*time.Second))
	}
	result.Handoffs = append(result.Handoffs, api.HandoffReport{Resource: "declined", HandoffResult: ownership.HandoffResult{Outcome: ownership.OutcomeDeclined}})
	var output strings.Builder
	r.writePhases(&output)
	require.Contains(t, output.String(), "warm\t20\t10000\t18000\t20000\tdb-20 in first@0\n")
}

func TestReportRequiresEveryClientToReturnAfterARollback(t *testing.T) {
	shifted := sample{window: buildWindow(50, 50.01), isServedByTarget: true}
	r := buildRollbackResults()
	r.siteChanges = [][]sample{{shifted, {window: buildWindow(100.2, 100.21)}}, {shifted}, {shifted, {window: buildWindow(131, 131.01)}}, {}}
	r.checkouts = []sample{{window: buildWindow(102, 103), isAcknowledged: true}}
	r.writeRollbacks(io.Discard)
	require.Equal(t, 3, r.verdict.ViolationCounts[rollbackExceeded])
}

func TestReportRequiresPinnedCallsToReturnAfterARollback(t *testing.T) {
	for _, c := range []struct {
		targetSecond, sourceSecond float64
		expectedCount              int
	}{{101, 102, 0}, {102, 101, 1}, {131, 132, 1}} {
		r := buildRollbackResults()
		r.checkouts = []sample{
			{window: buildWindow(c.targetSecond, c.targetSecond+0.1), isAcknowledged: true, isServedByTarget: true},
			{window: buildWindow(c.sourceSecond, c.sourceSecond+0.1), isAcknowledged: true},
		}
		r.writeRollbacks(io.Discard)
		require.Equal(t, c.expectedCount, r.verdict.ViolationCounts[rollbackExceeded], "%+v", c)
	}
}

func TestUsageCountsOnlyNewBytesToTheOtherSite(t *testing.T) {
	s := &usageSampler{remoteHosts: map[netip.Addr]bool{netip.MustParseAddr("10.2.0.1"): true}, sentBytes: map[string]int64{"10.1.0.1:2004 10.2.0.1:40000": 100}}
	var used usageSample
	s.addSentBytes(&used, `0 0 10.1.0.1:2004 10.2.0.1:40000 cubic bytes_sent:130 bytes_acked:130
0 0 10.1.0.1:40001 10.2.0.1:2005 cubic bytes_sent:7 bytes_acked:8
0 0 10.1.0.1:40002 10.2.0.1:2008 cubic bytes_acked:1
0 0 10.1.0.1:2004 10.1.0.2:40000 cubic bytes_sent:1000 bytes_acked:1000
`)
	require.Equal(t, usageSample{RequestBytes: 30, ReplicationBytes: 7}, used)
}
