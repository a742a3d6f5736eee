package main

import (
	"cmp"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/bench/internal/fleet"
	"siteshift.example/siteshift/internal/ownership"
)

// The rows that follow those of the phases.
const (
	rowHeld    = "from hold to the end"
	rowHandoff = "the whole handoff"
)

// phaseSample is the time that the handoff of label spent in one phase, over all its attempts.
type phaseSample struct {
	duration time.Duration
	label    string
}

// writePhases reports where the time of the handoffs went, for the cutovers and for the rollbacks.
func (r *results) writePhases(output io.Writer) {
	for _, kind := range []api.CommandKind{api.CommandAdvance, api.CommandRollback} {
		var rows []string
		samples := map[string][]phaseSample{}
		for _, c := range r.commands {
			for _, handoff := range c.record.Result.Handoffs {
				if c.record.Command.Kind != kind || handoff.Outcome != ownership.OutcomeMoved {
					continue
				}
				durations := map[string]time.Duration{rowHeld: handoff.HoldDuration}
				for _, entry := range handoff.Phases {
					durations[entry.Phase] += entry.Duration
					durations[rowHandoff] += entry.Duration
					if !slices.Contains(rows, entry.Phase) {
						rows = append(rows, entry.Phase)
					}
				}
				for row, duration := range durations {
					samples[row] = append(samples[row], phaseSample{duration, handoff.Resource + " in " + describeCommand(c.record.Command)})
				}
			}
		}
		if len(rows) == 0 {
			continue
		}
		fmt.Fprintf(output, "\nPHASE (%s)\tHANDOFFS\t50%% MS\t90%% MS\tLAST MS\tTHE LAST\n", kind)
		for _, row := range append(rows, rowHeld, rowHandoff) {
			sorted := slices.SortedFunc(slices.Values(samples[row]), func(a, b phaseSample) int { return cmp.Compare(a.duration, b.duration) })
			getPercentile := func(percent int) int64 { return sorted[(len(sorted)*percent-1)/100].duration.Milliseconds() }
			fmt.Fprintf(output, "%s\t%d\t%d\t%d\t%d\t%s\n", row, len(sorted), getPercentile(50), getPercentile(90), getPercentile(100), sorted[len(sorted)-1].label)
		}
	}
	fmt.Fprintln(output)
}

// writeHostTime reports how the cores of each role's hosts spent their time in w.
func (r *results) writeHostTime(output io.Writer, w window) {
	fmt.Fprintln(output, "HOSTS\tUSER\tKERNEL\tDISK WAIT\tSTOLEN\tIDLE")
	for _, role := range []fleet.Role{fleet.RoleAgent, roleDedicated, roleServices, fleet.RoleControl} {
		hasRole := map[netip.Addr]bool{}
		for _, h := range r.Hosts {
			hasRole[h.Address] = h.hasRole(role)
		}
		var busy, idle, kernel, diskWait, steal float64
		for _, s := range r.usage {
			if hasRole[s.Host] && w.overlaps(s.Window) {
				busy, idle, steal = busy+s.BusySeconds, idle+s.IdleSeconds, steal+s.StealSeconds
				kernel, diskWait = kernel+s.KernelSeconds, diskWait+s.DiskWaitSeconds
			}
		}
		if percent := (busy + idle) / 100; percent > 0 {
			fmt.Fprintf(output, "%s\t%.0f%%\t%.0f%%\t%.0f%%\t%.0f%%\t%.0f%%\n",
				role, (busy-kernel-steal)/percent, kernel/percent, diskWait/percent, steal/percent, (idle-diskWait)/percent)
		}
	}
}
