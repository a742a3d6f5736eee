package ownership

import "time"

// TransactionWait is how long one order waits for long transactions in a phase. A longer wait takes several orders.
const TransactionWait = 10 * time.Second

// runTransactions precedes the phases that load a host, whose work would be outdated by the end of a dump.
// The timeouts of the order count from its end.
func (n *Node) runTransactions(h *handoff) {
	if n.hasAwaitedTransactions(h, TaskAwaitTransactions) {
		h.startedAt += n.now - h.phaseAt
		n.enterPhase(phaseWarm)
	}
}

// runGap comes as late as it can, since long transactions do not start between its end and the hold.
func (n *Node) runGap(h *handoff) {
	if n.hasAwaitedTransactions(h, TaskAwaitGap) {
		h.startTask(TaskSample)
		n.enterPhase(phaseCatchUp)
	}
}

func (n *Node) hasAwaitedTransactions(h *handoff, kind TaskKind) bool {
	return !h.order.AwaitsTransactions || !n.config.HasLongTransactions || h.runTask(kind) || n.now-h.phaseAt >= TransactionWait+responseTimeout
}
