package agent

import (
	"context"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/ownership"
)

// orderQueue gives each handoff order the result of its own handoff.
type orderQueue struct {
	// waiters get the node's next result. The orders in pending start after it.
	waiters []chan ownership.HandoffResult
	pending []pendingOrder
}

type pendingOrder struct {
	ownership.HandoffOrder
	callerDone <-chan struct{}
	waiter     chan ownership.HandoffResult
}

// startHandoff returns the channel of the result. The order does not start once ctx has ended.
func (r *replica) startHandoff(ctx context.Context, order ownership.HandoffOrder) (result <-chan ownership.HandoffResult) {
	r.updateNode(func(node *ownership.Node, now time.Duration) {
		result = r.orders.addOrder(ctx, order)
		r.orders.startOrders(node, now, r.management.Get().GetState())
	})
	return result
}

func (q *orderQueue) addOrder(ctx context.Context, order ownership.HandoffOrder) <-chan ownership.HandoffResult {
	waiter := make(chan ownership.HandoffResult, 1)
	q.pending = append(q.pending, pendingOrder{HandoffOrder: order, callerDone: ctx.Done(), waiter: waiter})
	return waiter
}

// startOrders follows addOrder and takeWaiters.
func (q *orderQueue) startOrders(node *ownership.Node, now time.Duration, state api.ManagementState) {
	q.pending = slices.DeleteFunc(q.pending, func(order pendingOrder) bool {
		select {
		case <-order.callerDone:
			order.waiter <- ownership.HandoffResult{Outcome: ownership.OutcomeDeclined, Reason: "the order was canceled before its start"}
			return true
		default:
		}
		if state != api.ManagementManaged {
			order.waiter <- ownership.HandoffResult{Outcome: ownership.OutcomeDeclined, Reason: "the resource is " + string(state)}
			return true
		}
		isAccepted := node.StartHandoff(now, order.HandoffOrder)
		if isAccepted {
			q.waiters = append(q.waiters, order.waiter)
		}
		return isAccepted
	})
}

// takeWaiters follows each ownership.Output that has a Result.
func (q *orderQueue) takeWaiters() (waiters []chan ownership.HandoffResult) {
	waiters, q.waiters = q.waiters, nil
	return waiters
}
