package rendezvous

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/test/knownbug"
)

func (q *HoldQueue) tryAdmit(now time.Time, request api.RendezvousRequest) bool {
	q.ObserveRequest(now, request)
	q.AdmitWaiting(now)
	return q.IsAdmitted(request.Resource)
}

func TestARendezvousCompletesOnceEachResourceOfItsGenerationHasCalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		isCompleteAfter := func(generation domain.Generation, resource string) bool {
			select {
			case <-table.submitRequest(api.RendezvousRequest{Generation: generation, Resource: resource, Count: 2}):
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
	})
}

func TestAHoldQueueWaitsNeitherForAMissingHandoffNorForADeadOne(t *testing.T) {
	queue, now := &HoldQueue{}, time.Now()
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
		queue, now, admittedCount := &HoldQueue{}, time.Now(), 0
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
		random, queue, now := rand.New(rand.NewPCG(seed, 0)), &HoldQueue{}, time.Now()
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
			waiting = slices.DeleteFunc(waiting, func(request api.RendezvousRequest) bool { return queue.IsAdmitted(request.Resource) })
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

func TestAHandoffThatHasEndedOrFallenSilentIsNotReady(t *testing.T) {
	queue, now := &HoldQueue{}, time.Now()
	tryAdmit := func(resource string, hasEnded bool) bool {
		return queue.tryAdmit(now, api.RendezvousRequest{Resource: resource, Count: 3, Timeout: time.Minute, HasEnded: hasEnded})
	}
	tryAdmit("declined", true)
	tryAdmit("deposed", false)
	require.False(t, tryAdmit("orders", false))
	tryAdmit("deposed", true)
	require.False(t, tryAdmit("declined", false))
	now = now.Add(2 * renewalTimeout)
	require.False(t, tryAdmit("deposed", false))
	require.False(t, tryAdmit("orders", false))
	require.True(t, tryAdmit("declined", false))
	tryAdmit("orders", true)
	require.True(t, tryAdmit("orders", false), "a later attempt waits for no other")
}

func TestAHoldQueueWaitsForAsLongAsAHandoffReportsItsPreparation(t *testing.T) {
	queue, now := &HoldQueue{}, time.Now()
	request := api.RendezvousRequest{Resource: "orders", Count: 2, Timeout: 2 * time.Second}
	for range 100 {
		now = now.Add(time.Second)
		require.False(t, queue.tryAdmit(now, request))
		queue.ObservePreparation(now, "large")
	}
	queue.ObservePreparation(now.Add(time.Second), request.Resource)
	require.True(t, queue.tryAdmit(now.Add(request.Timeout), request))
}

func TestAHandoffThatHasGoneOnAloneEndsTheWaitOfTheOthers(t *testing.T) {
	queue, now := &HoldQueue{}, time.Now()
	require.False(t, queue.tryAdmit(now, api.RendezvousRequest{Resource: "orders", Count: 2, Timeout: time.Minute}))
	queue.tryAdmit(now, api.RendezvousRequest{Resource: "payments", HasEnded: true})
	require.True(t, queue.IsAdmitted("orders"))
}

func TestHoldsOverlapOnIdleCoresAndStartWithoutPolling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const resourceCount = 5
		var table Table
		startedAt, delays := time.Now(), make(chan time.Duration)
		for index := range resourceCount {
			go func() {
				request := &api.RendezvousRequest{Resource: fmt.Sprint(index), Count: resourceCount, Hosts: []string{"host"}, IdleCoreCount: 3}
				for response := (&api.RendezvousResponse{IsQueued: true}); response.IsQueued; {
					response, _ = table.AwaitRendezvous(t.Context(), request)
				}
				delays <- time.Since(startedAt)
			}()
		}
		for _, expected := range []time.Duration{0, holdSpacing, 2 * holdSpacing, admissionTimeout, admissionTimeout + holdSpacing} {
			require.Equal(t, expected, <-delays)
		}
	})
}

func TestKnownBugAHoldGroupStartsAtOnceOnAHostWithoutAnIdleCore(t *testing.T) {
	var queue HoldQueue
	now := time.Unix(1, 0)
	for index := range maxGroupHoldCount {
		queue.ObserveRequest(now, api.RendezvousRequest{Resource: fmt.Sprint(index), Count: maxGroupHoldCount, Group: "checkout", Hosts: []string{"saturated"}})
	}
	queue.AdmitWaiting(now)
	knownbug.Expect(t, "T71", len(queue.admitted) == maxGroupHoldCount, "the host drains and seals all of them together")
}
