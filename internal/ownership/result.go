package ownership

import (
	"time"

	"siteshift.example/siteshift/internal/domain"
)

// MinStallBudget is the smallest budget with which a handoff starts.
const MinStallBudget = minArmTimeout + reopenAllowance

// ReturnPreparationTimeout is the age of a return at which all its optional preparation ends.
const ReturnPreparationTimeout = 750 * time.Millisecond

// HandoffOrder asks the primary to hand its resource to the other site.
type HandoffOrder struct {
	Generation domain.Generation `json:"generation"`
	// StallBudget limits the total time that all attempts hold writes. Zero means half of StallLimit.
	StallBudget time.Duration `json:"stall_budget,omitempty"`
	// TotalBudget limits the sum of those holds and of the time for which long transactions are deferred. Zero means StallLimit.
	TotalBudget time.Duration `json:"total_budget,omitempty"`
	// TerminateStragglers lets the last attempt close the connections whose transactions do not end.
	TerminateStragglers bool `json:"terminate_stragglers,omitempty"`
	// AwaitsTransactions holds writes only when no long transaction is open.
	AwaitsTransactions bool `json:"awaits_transactions,omitempty"`
	// DryRun stops after the preparation, before writes are held.
	DryRun bool `json:"dry_run,omitempty"`
	// IsReturn marks a rollback or an undo, which no predicted backlog declines.
	IsReturn bool `json:"is_return,omitempty"`
	// ThrottlesWrites lets a return delay replies, beyond StallBudget, until its lag is gone, and accept a slow promotion.
	ThrottlesWrites bool `json:"throttles_writes,omitempty"`
	// IsUrgent marks the return from a primary whose backlog diverges. It holds writes once, for as long as the budget allows.
	IsUrgent bool `json:"is_urgent,omitempty"`
	// AwaitsDrain delays the result of a move, for up to DrainTimeout, until the backlog has drained or diverges.
	AwaitsDrain bool `json:"awaits_drain,omitempty"`
	// FailFast aborts as soon as the target's confirmation is overdue, because another order will follow.
	FailFast   bool       `json:"fail_fast,omitempty"`
	Rendezvous Rendezvous `json:"rendezvous,omitzero"`
	Lost       LostOrders `json:"lost,omitzero"`
}

// LostOrders describes the preceding orders whose results did not arrive. The first was sent Age ago, and the budgets assume
// that they have stopped writes for at most Charge.
type LostOrders struct {
	Age    time.Duration `json:"age"`
	Charge time.Duration `json:"charge"`
}

// AwaitsBatch reports whether the handoff holds no write until every other of its batch is ready.
func (o HandoffOrder) AwaitsBatch() bool { return o.Rendezvous.Count > 1 && !o.IsReturn }

// Rendezvous lets Count handoffs of one generation wait for each other at Agent, at the end of their preparation. Timeout counts from
// the start of a return, and otherwise from the last report of a handoff that is not ready. Agent then lets a few of them hold
// writes at a time, and those with the same Group together.
type Rendezvous struct {
	Agent   string        `json:"agent"`
	Count   int           `json:"count"`
	Timeout time.Duration `json:"timeout"`
	Group   string        `json:"group,omitempty"`
}

// Outcome is the result of a HandoffOrder.
type Outcome string

// The outcomes.
const (
	// OutcomeMoved means that the other site owns the resource.
	OutcomeMoved Outcome = "moved"
	// OutcomeReady means that a dry run found nothing that blocks the handoff.
	OutcomeReady Outcome = "ready"
	// OutcomeDeclined means that nothing changed and no write was held.
	OutcomeDeclined Outcome = "declined"
	// OutcomeAborted means that writes were held, and that the site still owns the resource.
	OutcomeAborted Outcome = "aborted"
	// OutcomeUnsettled means that the release was requested and that its fate is not known yet. The
	// agents keep settling it, and the records of the two sites show the result.
	OutcomeUnsettled Outcome = "unsettled"
)

// HandoffResult reports how a HandoffOrder ended.
type HandoffResult struct {
	Outcome Outcome `json:"outcome"`
	Reason  string  `json:"reason,omitempty"`
	// Warning, which the agent adds, names the data outside the log that a failure after the seal has lost, or may have lost.
	Warning string `json:"warning,omitempty"`
	// HasLostData says that the loss in Warning is certain.
	HasLostData bool `json:"has_lost_data,omitempty"`
	// HasLongTransaction says that the reason is one, and that another order may wait for it at no cost to the clients.
	HasLongTransaction bool `json:"has_long_transaction,omitempty"`
	// IsOverloaded says that the reason is the load of the resource's clients.
	IsOverloaded bool `json:"overloaded,omitempty"`
	// IsDiverging, which the agent adds to a move, says that the new primary is too slow for the clients.
	IsDiverging bool `json:"diverging,omitempty"`
	// IsTargetClosed says that the other site, which has accepted the move, has not reported a writable primary within StallLimit.
	IsTargetClosed bool `json:"target_closed,omitempty"`
	// Route is the owner at the end, as far as the reporting agent knows it.
	Route domain.Route `json:"route"`
	// Position is the end of the log that was handed over.
	Position domain.Position `json:"position,omitzero"`
	// HoldDuration is the total time for which writes were held, over all attempts.
	HoldDuration time.Duration `json:"hold_duration"`
	// DeferralDuration is the time before those holds for which long transactions were kept from starting.
	DeferralDuration time.Duration `json:"deferral_duration,omitempty"`
	// UnchargedDuration is the time beyond LostOrders.Charge for which a lost order, or the failover that ended it, has stopped writes.
	UnchargedDuration time.Duration `json:"uncharged_duration,omitempty"`
	// Stall, which the agent adds, is the longest wait of a request at either site, from the start of the preparation
	// to the end of the backlog. PredictedStall was expected before the last hold, or by a dry run.
	Stall          time.Duration `json:"stall,omitempty"`
	PredictedStall time.Duration `json:"predicted_stall,omitempty"`
	// Phases lists the duration of each phase, in order, over all attempts.
	Phases []PhaseDuration `json:"phases,omitempty"`
	// Sessions, which the agent adds, are those that block the handoff or that it closes. The audit log omits
	// OmittedSessionCount of them, which are in the agent's log.
	Sessions            []domain.SessionReport `json:"sessions,omitempty"`
	OmittedSessionCount int                    `json:"omitted_session_count,omitempty"`
}

// PhaseDuration is the time that a handoff spent in one phase.
type PhaseDuration struct {
	Phase    string        `json:"phase"`
	Duration time.Duration `json:"duration"`
}

// GetRendezvousDuration returns the time for which the handoff has waited for the rest of its batch.
func (r HandoffResult) GetRendezvousDuration() (total time.Duration) {
	for _, entry := range r.Phases {
		if phase(entry.Phase) == phaseRendezvous {
			total += entry.Duration
		}
	}
	return total
}
