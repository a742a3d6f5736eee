package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

func TestARendezvousCompletesOnceEachResourceOfItsGenerationHasCalled(t *testing.T) {
	var table rendezvousTable
	isCompleteAfter := func(generation domain.Generation, resource string) bool {
		select {
		case <-table.addResource(&api.RendezvousRequest{Generation: generation, Resource: resource, Count: 2}):
			return true
		default:
			return false
		}
	}
	require.False(t, isCompleteAfter(1, "orders"))
	require.False(t, isCompleteAfter(1, "orders"))
	require.False(t, isCompleteAfter(2, "payments"))
	require.True(t, isCompleteAfter(1, "payments"))
	require.True(t, isCompleteAfter(1, "orders"))
}
