package demo

import (
	"fmt"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/load"
	"siteshift.example/siteshift/internal/ownership"
)

const rollbackLimit = 30 * time.Second

// The violations that a scenario adds to those of the checker.
const (
	// StallExceeded is a probe that took longer than ownership.StallLimit.
	StallExceeded load.ViolationKind = "stall_exceeded"
	// RollbackExceeded is a rollback that took longer than 30 s.
	RollbackExceeded load.ViolationKind = "rollback_exceeded"
	// StepFailed is a command that did not reach its state.
	StepFailed load.ViolationKind = "step_failed"
)

// interval is a period on the clock of the load generator.
type interval struct{ start, end time.Duration }

// state is a period without a command.
type state struct {
	name string
	interval
}

type command struct {
	result api.CommandResult
	interval
}

// timeline lists what a scenario did. The first state is the one before the move.
type timeline struct {
	states   []state
	commands []command
}

// Report is the result of a scenario. Times are in milliseconds.
type Report struct {
	Environment Environment `json:"environment"`
	Handoffs    []Handoff   `json:"handoffs"`
	// WriteStall summarizes the stalls of Handoffs.
	WriteStall load.Latency `json:"write_stall"`
	// States starts with the state before the move.
	States []State `json:"states"`
	// CheckoutP99Added is the checkout p99 of WorstState minus that of the first state.
	CheckoutP99Added float64      `json:"checkout_p99_added_ms"`
	WorstState       string       `json:"worst_state"`
	Rollbacks        []Rollback   `json:"rollbacks"`
	Load             *load.Report `json:"load"`
}

// Handoff is the move of one database.
type Handoff struct {
	Database    string      `json:"database"`
	Destination domain.Site `json:"destination"`
	// WriteStall is the longest latency of a probe that overlapped the command.
	WriteStall float64 `json:"write_stall_ms"`
	ProbeCount int     `json:"probe_count"`
	// Hold and Phases are the agent's own measurements.
	Hold   float64                   `json:"hold_ms"`
	Phases []ownership.PhaseDuration `json:"phases,omitempty"`
}

// State holds the latency of the checkouts that were due in one state.
type State struct {
	Name     string       `json:"name"`
	Checkout load.Latency `json:"checkout"`
}

// Rollback is the rollback of one batch. Routing and Ownership are the control nodes' measurements,
// and Total is the command's duration at the operator.
type Rollback struct {
	Batch     string  `json:"batch"`
	Routing   float64 `json:"routing_ms"`
	Ownership float64 `json:"ownership_ms"`
	Total     float64 `json:"total_ms"`
}

// buildReport adds the violations of the time limits to checked.
func buildReport(t timeline, history *load.History, checked *load.Report) *Report {
	report := &Report{Load: checked}
	for index, s := range t.states {
		checkout := history.MeasureLatency(func(operation load.Operation) bool {
			return operation.Kind == load.KindCheckout && operation.IntendedStart >= s.start && operation.IntendedStart < s.end
		})
		report.States = append(report.States, State{s.name, checkout})
		if added := checkout.P99 - report.States[0].Checkout.P99; index == 1 || index > 1 && added > report.CheckoutP99Added {
			report.CheckoutP99Added, report.WorstState = added, s.name
		}
	}
	var stalls []float64
	for _, c := range t.commands {
		for _, handoff := range measureHandoffs(c, history) {
			report.Handoffs, stalls = append(report.Handoffs, handoff), append(stalls, handoff.WriteStall)
		}
		if c.result.Kind == api.CommandRollback {
			report.addRollback(c)
		}
	}
	report.WriteStall = load.SummarizeLatencies(stalls)
	for _, operation := range history.Operations {
		if latency := operation.GetLatency(); operation.Kind == load.KindProbe && latency > ownership.StallLimit {
			checked.AddViolation(load.Violation{Kind: StallExceeded, Detail: fmt.Sprintf("probe %s of %s took %s, expected at most %s",
				operation.ID, operation.Database, latency, ownership.StallLimit)})
		}
	}
	return report
}

// measureHandoffs omits caches, which have no probes.
func measureHandoffs(c command, history *load.History) []Handoff {
	var handoffs []Handoff
	for _, handoff := range c.result.Handoffs {
		probes := history.MeasureLatency(func(operation load.Operation) bool {
			return operation.Database == handoff.Resource && operation.End >= c.start && operation.IntendedStart <= c.end
		})
		if probes.SampleCount > 0 && handoff.Outcome == ownership.OutcomeMoved {
			handoffs = append(handoffs, Handoff{
				Database: handoff.Resource, Destination: handoff.Destination, WriteStall: probes.Max, ProbeCount: probes.SampleCount,
				Hold: load.ConvertToMilliseconds(handoff.HoldDuration), Phases: handoff.Phases,
			})
		}
	}
	return handoffs
}

func (r *Report) addRollback(c command) {
	total := c.end - c.start
	r.Rollbacks = append(r.Rollbacks, Rollback{
		Batch: c.result.Batch, Total: load.ConvertToMilliseconds(total),
		Routing: load.ConvertToMilliseconds(c.result.RoutingDuration), Ownership: load.ConvertToMilliseconds(c.result.OwnershipDuration),
	})
	if total > rollbackLimit {
		r.Load.AddViolation(load.Violation{Kind: RollbackExceeded, Detail: fmt.Sprintf("the rollback of %s took %s, expected at most %s", c.result.Batch, total, rollbackLimit)})
	}
}
