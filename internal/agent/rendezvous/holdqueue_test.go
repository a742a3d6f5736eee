package rendezvous

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

func TestARendezvousCompletesOnceEachResourceOfItsGenerationHasCalled(t *testing.T) {
	var table Table
	isCompleteAfter := func(generation domain.Generation, resource string) bool {
		return table.tryAdmit(api.RendezvousRequest{Generation: generation, Resource: resource, Count: 2})
	}
	require.False(t, isCompleteAfter(1, "orders"))
	require.False(t, isCompleteAfter(1, "orders"))
	require.False(t, isCompleteAfter(2, "payments"))
	require.True(t, isCompleteAfter(1, "payments"))
	require.True(t, isCompleteAfter(1, "orders"))
}

func TestAHoldQueueWaitsNeitherForAMissingHandoffNorForADeadOne(t *testing.T) {
	queue, now := newHoldQueue(), time.Now()
	tryAdmit := func(index int) bool {
		return queue.tryAdmit(now, api.RendezvousRequest{Resource: fmt.Sprint(index), Count: 100, Timeout: time.Second, Hosts: []string{"host"}})
	}
	for index := range maxHoldCount + 1 {
		require.False(t, tryAdmit(index))
	}
	now = now.Add(time.Second)
	require.True(t, tryAdmit(0))
	require.False(t, tryAdmit(maxHoldCount))
	now = now.Add(admissionTimeout)
	require.True(t, tryAdmit(maxHoldCount))
}

func TestAHostWithMoreCoresRunsMoreHolds(t *testing.T) {
	for coreCount, expectedCount := range map[int]int{0: 1, 4: 1, 15: 1, 16: 2, 32: 4} {
		queue, now, admittedCount := newHoldQueue(), time.Now(), 0
		for index := range 10 {
			if queue.tryAdmit(now, api.RendezvousRequest{Resource: fmt.Sprint(index), Hosts: []string{"host"}, CoreCount: coreCount}) {
				admittedCount++
			}
		}
		require.Equal(t, expectedCount, admittedCount, "%d cores", coreCount)
	}
}

func TestAHoldQueueBoundsEachHostAndKeepsGroupsTogether(t *testing.T) {
	const resourceCount = 60
	for seed := range uint64(30) {
		random, queue, now := rand.New(rand.NewPCG(seed, 0)), newHoldQueue(), time.Now()
		groupSize := []int{1, 3, resourceCount}[seed%3]
		var waiting []api.RendezvousRequest
		for _, index := range random.Perm(resourceCount) {
			waiting = append(waiting, api.RendezvousRequest{
				Resource: fmt.Sprint(index), Count: resourceCount, Timeout: time.Second, Group: fmt.Sprint(index / groupSize),
				Hosts: []string{fmt.Sprint("north-", random.IntN(3)), fmt.Sprint("ridge-", random.IntN(3))},
			})
			queue.tryAdmit(now, waiting[len(waiting)-1])
		}
		for len(waiting) > 0 {
			admitted := slices.DeleteFunc(slices.Clone(waiting), func(request api.RendezvousRequest) bool { return !queue.tryAdmit(now, request) })
			require.NotEmpty(t, admitted, "seed %d", seed)
			waiting = slices.DeleteFunc(waiting, func(request api.RendezvousRequest) bool { return queue.isAdmitted(request.Resource) })
			holdCounts := map[string]int{}
			for _, request := range admitted {
				isSplit := slices.ContainsFunc(waiting, func(other api.RendezvousRequest) bool { return other.Group == request.Group })
				require.False(t, isSplit && groupSize <= maxGroupHoldCount, "seed %d", seed)
				for _, host := range request.Hosts {
					holdCounts[host]++
					require.LessOrEqual(t, holdCounts[host], max(maxHoldCount, min(groupSize, maxGroupHoldCount)), "seed %d", seed)
				}
				request.HasEnded = true
				queue.tryAdmit(now, request)
			}
			now = now.Add(backlogAllowance)
		}
	}
}
