package ownership

import (
	"time"

	"siteshift.example/siteshift/internal/domain"
)

// TaskKind names the work that a handoff asks of its primary's agent.
type TaskKind string

// The task kinds, in the order of a handoff.
const (
	// TaskCheck runs the preflight checks.
	TaskCheck TaskKind = "check"
	// TaskAwaitTransactions waits, for at most TransactionWait, until the transactions that are open have ended.
	TaskAwaitTransactions TaskKind = "await_transactions"
	// TaskWarm fills the target's buffers, and opens the sessions' connections there.
	TaskWarm TaskKind = "warm"
	// TaskAdmit waits until the link has capacity for the handoff.
	TaskAdmit TaskKind = "admit"
	// TaskCheckpoint prepares the primary for the seal.
	TaskCheckpoint TaskKind = "checkpoint"
	// TaskRendezvous waits for the other handoffs of the batch, and for its turn on the hosts.
	TaskRendezvous TaskKind = "rendezvous"
	// TaskAwaitGap waits, for at most TransactionWait, for a time without long transactions.
	TaskAwaitGap TaskKind = "await_gap"
	// TaskSample returns a position that is not yet at the other site.
	TaskSample TaskKind = "sample"
	// TaskRecheckDrained finds what has changed since TaskCheck, while the server still answers.
	TaskRecheckDrained TaskKind = "recheck_drained"
	// TaskRecheckSealed finds what has changed between the drain and the seal.
	TaskRecheckSealed TaskKind = "recheck_sealed"
)

// Task is work that the caller runs and answers through ObserveTask. The caller cancels it when ID
// changes, and frees what the tasks of a handoff share when HandoffID changes.
type Task struct {
	HandoffID, ID uint64
	Kind          TaskKind
	Order         HandoffOrder
	// DeferralLimit is the most that TaskResult.Deferral may become.
	DeferralLimit time.Duration
}

// TaskResult answers a Task.
type TaskResult struct {
	ID uint64
	// Position answers TaskSample.
	Position domain.Position
	// ClientDelay answers TaskSample too. It is what the backlog and the current latency will add to the stall.
	ClientDelay time.Duration
	DelayCause  string
	// CaptureDuration answers TaskSample too. It is what reading the sessions' state will add to a drain.
	CaptureDuration time.Duration
	// IsPromotionTooSlow answers TaskSample too. It says that the target's disk alone makes the stall exceed StallLimit.
	IsPromotionTooSlow bool
	// Deferral is the total time for which the handoff has kept long transactions from starting.
	Deferral time.Duration
	// Blocker, if set, is the reason that the resource cannot be handed over.
	Blocker string
	// These become the fields of the HandoffResult.
	HasLongTransaction, IsOverloaded bool
}

// startTask replaces the running task.
func (h *handoff) startTask(kind TaskKind) {
	h.task.ID++
	h.task.Kind, h.task.DeferralLimit = kind, h.getDeferralLimit()
}

// runTask starts the task of kind, unless that is the current one, and reports whether it has succeeded.
func (h *handoff) runTask(kind TaskKind) (isDone bool) {
	if h.task.Kind != kind {
		h.startTask(kind)
	}
	return h.taskResult.ID == h.task.ID && h.taskResult.Blocker == ""
}

// MaxPreparationDuration is the age of an order after which ObserveProgress no longer extends its timeouts.
const MaxPreparationDuration = 10 * time.Minute

// ObserveProgress reports that a task whose duration grows with the database is still advancing.
func (n *Node) ObserveProgress(now time.Duration) {
	if h := n.handoff; h != nil && (h.phase == phaseWarm || h.phase == phaseCheckpoint) {
		h.startedAt = max(h.startedAt, min(now, h.orderedAt+MaxPreparationDuration))
	}
}
