package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net/netip"
	"slices"
	"text/tabwriter"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/bench/internal/fleet"
	"siteshift.example/siteshift/internal/lab/generated"
	"siteshift.example/siteshift/internal/planner"
	"siteshift.example/siteshift/test/fault/history"
)

const (
	// baselineStateCount is the length of the baseline in states. It ends at the first command.
	baselineStateCount = 5
	// minRouteSampleCount is the number of requests that a route needs in a state to count as the worst.
	minRouteSampleCount = 50
)

// writeReport returns an error if a promise was broken.
func writeReport(destination io.Writer, d *deployment, o options) error {
	r, err := readResults(d, o.outputDirectory)
	if err != nil {
		return err
	}
	output := tabwriter.NewWriter(destination, 0, 0, 2, ' ', 0)
	fmt.Fprintf(output, "%d hosts, %d services, %d databases, %d caches, %d batches, %d affinity rules, %d faults\n",
		len(d.Hosts), len(d.workload.Services), len(d.workload.Databases), len(d.workload.Caches), len(r.plan.Batches), len(r.plan.Affinity), len(r.faults))
	r.writeSeconds(output, o.listsSeconds)
	if len(r.commands) > 0 && len(r.plan.States) > 0 {
		baseline := window{r.commands[0].Start.Add(-baselineStateCount * o.stateDuration), r.commands[0].Start}
		r.writeStates(output, baseline, o.stateDuration)
		r.writeCommands(output)
		r.writeOutages(output)
		r.writePhases(output)
		r.writeRollbacks(output)
		r.writeUsage(output, "Before the move", baseline)
		r.writeUsage(output, "During the move", window{baseline.End, r.commands[len(r.commands)-1].End})
	}
	r.verdict.WriteVerdict(output)
	epochReport := history.Check(r.histories...)
	fmt.Fprintln(output, "Recorders with epochs:", epochReport)
	if epochReport.HasViolations() {
		err = errors.New("the recorders' history violates a promise")
	}
	return errors.Join(output.Flush(), r.verdict.GetError(), err)
}

// writeSeconds counts the errors, and optionally lists each second.
func (r *results) writeSeconds(output io.Writer, listsSeconds bool) {
	if listsSeconds {
		fmt.Fprintln(output, "\nSECOND\tREQUESTS\tERRORS\tAT TARGET\tMEAN MS\tMAX MS\tBUSY CORES\tBUSIEST HOST\tREQUEST MBIT/S\tREPLICATION MBIT/S\tFAULT")
	}
	var errorCounts [3]int64
	seconds := map[int64]routeTotals{}
	for _, route := range r.routes {
		maps.Copy(seconds, route)
	}
	for _, second := range slices.Sorted(maps.Keys(seconds)) {
		w := window{time.Unix(second, 0), time.Unix(second+1, 0)}
		totals, _ := r.sumRoutes(w)
		// A request can still be open when a fault begins in the next second.
		hasFault := r.hasFault(window{w.Start, w.End.Add(time.Second)})
		switch {
		case hasFault:
			errorCounts[1] += totals.ErrorCount
		case r.hasFault(window{End: w.Start}):
			errorCounts[2] += totals.ErrorCount
		default:
			errorCounts[0] += totals.ErrorCount
		}
		if listsSeconds && totals.Count > 0 {
			used := r.measureUsage(w)
			fmt.Fprintf(output, "%s\t%d\t%d\t%d\t%.1f\t%.0f\t%.0f\t%s %.0f%%\t%.0f\t%.0f\t%t\n",
				w.Start.Format(time.TimeOnly), totals.Count, totals.ErrorCount, totals.TargetCount,
				totals.getMeanMilliseconds(), totals.getMaxMilliseconds(), used.busyCores, used.busiestHost,
				100*used.busiestShare, used.requestMegabits, used.replicationMegabits, hasFault)
		}
	}
	fmt.Fprintf(output, "Failed requests: %d before the first fault, %d within %s of one, %d later\n",
		errorCounts[0], errorCounts[1], recoveryTime, errorCounts[2])
}

// listRouteNames returns the planner's name of each route, in the order of getRouteIndex.
func (r *results) listRouteNames() []string {
	names := []string{generated.CheckoutService + " POST " + checkoutPath}
	for _, database := range r.workload.Databases {
		names = append(names, database.Entry.Node+" GET /"+database.Name, database.Entry.Node+" POST /"+database.Name)
	}
	return names
}

// writeStates compares the state after each command with the baseline. The predictions are relative to
// the planner's first state, in which half of the requests cross the link once.
func (r *results) writeStates(output io.Writer, baseline window, stateDuration time.Duration) {
	names, start := r.listRouteNames(), r.plan.States[0]
	measureAddedMean := func(w window, routeIndexes ...int) (milliseconds float64, sampleCount int64) {
		before, _ := r.sumRoutes(baseline, routeIndexes...)
		after, _ := r.sumRoutes(w, routeIndexes...)
		return after.getMeanMilliseconds() - before.getMeanMilliseconds(), min(before.Count, after.Count)
	}
	fmt.Fprintln(output,
		"\nSTATE\tCHECKOUTS\tMEDIAN MS\tP99 MS\tADDED MEAN MS (PLAN)\tPLAN'S WORST ROUTE\tADDED MS (PLAN)\tREQUEST MBIT/S (PLAN)\tREPLICATION MBIT/S\tFAULT")
	writeState := func(name string, w window, predicted planner.State) {
		checkout, used := measureLatency(r.checkouts, w), r.measureUsage(w)
		mean, _ := measureAddedMean(w)
		worst, _ := measureAddedMean(w, max(0, slices.Index(names, predicted.WorstRoute)))
		fmt.Fprintf(output, "%s\t%d\t%.0f\t%.0f\t%.1f (%.1f)\t%s\t%.1f (%.1f)\t%.0f (%.0f)\t%.0f\t%t\n", name, checkout.SampleCount, checkout.Median, checkout.P99,
			mean, predicted.MeanMilliseconds-start.MeanMilliseconds, predicted.WorstRoute, worst, predicted.WorstRouteMilliseconds-start.MeanMilliseconds,
			used.requestMegabits, predicted.LinkBytesPerSecond*8e-6, used.replicationMegabits, r.hasFault(w))
	}
	writeState(start.Name, baseline, start)
	baselineP99 := measureLatency(r.checkouts, baseline).P99
	var addedP99s []float64
	var worstMean float64
	worstRoute := "none is slower than before"
	for _, c := range r.commands {
		order := c.record.Command
		if order.Weight == nil || c.record.Result.Outcome != api.CommandDone {
			continue
		}
		w := window{c.End, c.End.Add(stateDuration)}
		index := slices.IndexFunc(r.plan.States, func(s planner.State) bool { return s.Name == fmt.Sprintf("%s@%d", order.Batch, max(5, *order.Weight)) })
		if order.Kind == api.CommandRollback {
			index--
		}
		writeState(describeCommand(order), w, r.plan.States[max(0, index)])
		if r.hasFault(w) {
			continue
		}
		addedP99s = append(addedP99s, measureLatency(r.checkouts, w).P99-baselineP99)
		for _, predicted := range r.plan.Routes {
			if routeIndex := slices.Index(names, predicted.Route); routeIndex > 0 {
				if mean, count := measureAddedMean(w, routeIndex); count >= minRouteSampleCount && mean > worstMean {
					worstMean, worstRoute = mean, fmt.Sprintf("%s in %s, %.1f ms over %d requests (plan, in its worst state: %.1f ms)",
						predicted.Route, describeCommand(order), mean, count, predicted.MeanMilliseconds-start.MeanMilliseconds)
				}
			}
		}
	}
	fmt.Fprintf(output, "\nAdded checkout p99 in the states without a fault: %s\n", formatLatencies(addedP99s))
	fmt.Fprintf(output, "Highest added mean of another route: %s. The plan's highest is %.1f ms.\n",
		worstRoute, r.plan.WorstRouteMilliseconds-start.MeanMilliseconds)
}

// usageRates holds means over a window. The link's rates are the sums of both directions.
type usageRates struct {
	cores, maxCores                      map[fleet.Role]float64
	maxResidentBytes                     map[fleet.Role]int
	busyCores, totalCores                float64
	busiestHost                          netip.Addr
	busiestShare, maxStealShare          float64
	requestMegabits, replicationMegabits float64
}

func (r *results) measureUsage(w window) usageRates {
	hosts := map[netip.Addr][]*usageSample{}
	for index := range r.usage {
		if s := &r.usage[index]; w.contains(s.Window.Start.Add(s.Window.End.Sub(s.Window.Start) / 2)) {
			hosts[s.Host] = append(hosts[s.Host], s)
		}
	}
	rates := usageRates{cores: map[fleet.Role]float64{}, maxCores: map[fleet.Role]float64{}, maxResidentBytes: map[fleet.Role]int{}}
	for address, samples := range hosts {
		seconds := samples[len(samples)-1].Window.End.Sub(samples[0].Window.Start).Seconds()
		var busy, idle, steal float64
		cores := map[fleet.Role]float64{}
		for _, s := range samples {
			busy, idle, steal = busy+s.BusySeconds/seconds, idle+s.IdleSeconds/seconds, steal+s.StealSeconds/seconds
			rates.requestMegabits += float64(s.RequestBytes) * 8e-6 / seconds
			rates.replicationMegabits += float64(s.ReplicationBytes) * 8e-6 / seconds
			for name, used := range s.CPUSeconds {
				cores[name], rates.maxResidentBytes[name] = cores[name]+used/seconds, max(rates.maxResidentBytes[name], s.ResidentBytes[name])
			}
		}
		for name, used := range cores {
			rates.cores[name], rates.maxCores[name] = rates.cores[name]+used, max(rates.maxCores[name], used)
		}
		rates.busyCores, rates.totalCores = rates.busyCores+busy, rates.totalCores+busy+idle
		rates.maxStealShare = max(rates.maxStealShare, steal/(busy+idle))
		if share := busy / (busy + idle); share > rates.busiestShare {
			rates.busiestHost, rates.busiestShare = address, share
		}
	}
	return rates
}

func (r *results) writeUsage(output io.Writer, title string, w window) {
	used := r.measureUsage(w)
	measureRate := func(routeIndexes ...int) float64 {
		totals, secondCount := r.sumRoutes(w, routeIndexes...)
		return float64(totals.Count-totals.ErrorCount) / float64(secondCount)
	}
	requestRate, writeRate, hottestRate := measureRate(), measureRate(0), 0.0
	for index := range r.workload.Databases {
		rate := measureRate(getRouteIndex(kindWrite, index))
		writeRate, hottestRate = writeRate+rate, max(hottestRate, rate)
	}
	requests, _ := r.sumRoutes(w)
	fmt.Fprintf(output,
		"\n%s (%s): %d of %d requests failed; %.0f requests/s answered, %.0f writes/s, %.0f on the busiest database; "+
			"%.0f of %.0f cores busy, %.0f%% on %s, up to %.0f%% steal\n",
		title, w.End.Sub(w.Start).Round(time.Second), requests.ErrorCount, requests.Count, requestRate, writeRate, hottestRate,
		used.busyCores, used.totalCores, 100*used.busiestShare, used.busiestHost, 100*used.maxStealShare)
	fmt.Fprintln(output, "ROLE\tCORES\tPER 10,000 REQUESTS/S\tMOST CORES OF A PROCESS\tMOST MEMORY")
	for _, name := range []fleet.Role{fleet.RoleProxy, fleet.RoleAgent, fleet.RoleControl, roleServices} {
		fmt.Fprintf(output, "%s\t%.1f\t%.2f\t%.2f\t%d MiB\n",
			name, used.cores[name], used.cores[name]*10_000/requestRate, used.maxCores[name], used.maxResidentBytes[name]>>20)
	}
	r.writeHostTime(output, w)
}
