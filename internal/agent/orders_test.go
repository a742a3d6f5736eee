package agent

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/ownership"
)

func TestAnOrderDoesNotGetTheUndeliveredResultOfAnother(t *testing.T) {
	var queue orderQueue
	node := ownership.NewNode(ownership.Config{Agent: "north-1"}, 0)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	first, second := queue.addOrder(t.Context(), ownership.HandoffOrder{}), queue.addOrder(t.Context(), ownership.HandoffOrder{})
	canceled := queue.addOrder(ctx, ownership.HandoffOrder{})
	for _, expected := range []<-chan ownership.HandoffResult{first, second} {
		queue.startOrders(node, 0, api.ManagementManaged)
		cancel()
		require.NotNil(t, node.Step(0).Result)
		waiters := queue.takeWaiters()
		require.Len(t, waiters, 1)
		require.True(t, waiters[0] == expected)
	}
	require.Contains(t, (<-canceled).Reason, "canceled")
	require.Empty(t, queue.pending)
}
