package pacing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

// walSender is an agent with one stream that lags.
type walSender struct {
	demand                   domain.Bandwidth
	isCatchingUp, isYielding bool
}

// runOverload returns the rates of senders, and the 90th percentile of the queue delay, on a link that is configured with
// 1 Gbit/s. Like TCP, a sender stops while the queue is full.
func runOverload(capacity domain.Bandwidth, senders ...walSender) (rates []domain.Bandwidth, queueDelay time.Duration) {
	const step, rtt, maxQueue, warmUp, duration = 250 * time.Microsecond, 9 * time.Millisecond, 50 * time.Millisecond, 5 * time.Second, 60 * time.Second
	var pacers []*Pacer
	for _, sender := range senders {
		pacer := NewPacer(inventory.Link{})
		pacer.SetWALDemand(sender.demand)
		pacer.SetYielding(sender.isYielding)
		pacers = append(pacers, pacer)
	}
	var queue time.Duration
	var queueDelays []time.Duration
	start, sentBytes, replies := time.Now(), make([]uint64, len(senders)), map[time.Duration]time.Duration{}
	for elapsed := time.Duration(0); elapsed < warmUp+duration; elapsed += step {
		now := start.Add(elapsed)
		for offset := range pacers {
			index := (offset + len(queueDelays) + int(sentBytes[0]>>12)) % len(pacers)
			class := &pacers[index].wal
			if senders[index].isCatchingUp {
				class = &pacers[index].catchUp
			}
			for elapsed > time.Second && queue < maxQueue && !class.nextSendTime.After(now) {
				count, _ := class.reserveBytes(now, maxChunkSize)
				if queue += capacity.ComputeTransmissionTime(count); elapsed >= warmUp {
					sentBytes[index] += uint64(count)
				}
			}
			class.hasWaited = class.hasWaited || class.nextSendTime.After(now)
			if sample, found := replies[elapsed]; found {
				pacers[index].observeRTT(now, sample)
			}
		}
		if queue = max(queue-step, 0); elapsed%activeProbeInterval == 0 {
			replies[(elapsed + rtt + queue).Truncate(step)] = rtt + queue
		}
		if elapsed >= warmUp {
			queueDelays = append(queueDelays, queue)
		}
	}
	for _, count := range sentBytes {
		rates = append(rates, domain.ComputeBandwidth(count, duration))
	}
	slices.Sort(queueDelays)
	return rates, queueDelays[len(queueDelays)*9/10]
}

func TestWALAboveTheLinksRateFillsTheLinkButNotItsQueue(t *testing.T) {
	for name, test := range map[string]struct {
		capacity domain.Bandwidth
		senders  []walSender
	}{
		"one agent":        {domain.Gbit, []walSender{{demand: 1500 * domain.Mbit}}},
		"three agents":     {domain.Gbit, slices.Repeat([]walSender{{demand: 500 * domain.Mbit}}, 3)},
		"degraded link":    {100 * domain.Mbit, []walSender{{demand: 150 * domain.Mbit}}},
		"lagging handoff":  {100 * domain.Mbit, []walSender{{isCatchingUp: true}}},
		"several handoffs": {domain.Gbit, slices.Repeat([]walSender{{isCatchingUp: true}}, 8)},
	} {
		rates, queueDelay := runOverload(test.capacity, test.senders...)
		var total domain.Bandwidth
		for _, rate := range rates {
			total += rate
		}
		t.Log(name, rates, queueDelay)
		require.Greater(t, total, scaleBandwidth(test.capacity, 0.85), name)
		require.Less(t, queueDelay, severeDelay, name)
	}
}

func TestYieldingWALLeavesTheLinkToAReturn(t *testing.T) {
	other := walSender{demand: 400 * domain.Mbit, isYielding: true}
	rates, queueDelay := runOverload(domain.Gbit, walSender{isCatchingUp: true}, other, other)
	t.Log(rates, queueDelay)
	require.Greater(t, rates[0], 800*domain.Mbit)
	require.Less(t, queueDelay, severeDelay)
}

func TestLaggingReturnsTakeTheLinkInTheOrderOfTheirWAL(t *testing.T) {
	var inv inventory.Inventory
	for _, name := range []string{"returning", "other"} {
		inv.Agents = append(inv.Agents, inventory.Agent{Node: inventory.Node{Name: name, Site: "ridge"}})
	}
	allocator, now := NewAllocator(&inv, "ridge"), time.Now()
	sendReport := func(agent string, handoffs ...api.HandoffDemand) api.LinkGrant {
		grant, err := allocator.GrantBandwidth(now, api.LinkReport{Agent: agent, Handoffs: handoffs}, nil)
		require.NoError(t, err)
		return grant
	}
	sendReport("returning", api.HandoffDemand{Resource: "cutover", WALRate: domain.Gbit})
	require.False(t, sendReport("other").IsWALYielding)
	grant := sendReport("returning",
		api.HandoffDemand{Resource: "large", WALRate: 600 * domain.Mbit, IsLaggingReturn: true},
		api.HandoffDemand{Resource: "small", WALRate: 100 * domain.Mbit, IsLaggingReturn: true},
		api.HandoffDemand{Resource: "medium", WALRate: 500 * domain.Mbit, IsLaggingReturn: true})
	require.Equal(t, []string{"large"}, grant.DeferredReturns)
	require.True(t, sendReport("other").IsWALYielding)
	sendReport("returning", api.HandoffDemand{Resource: "large", WALRate: domain.Gbit, IsAdmitted: true, IsLagging: true})
	require.Equal(t, map[string]string{"idle": ""}, sendReport("other", api.HandoffDemand{Resource: "idle"}).HandoffBlockers)
	sendReport("returning")
	require.False(t, sendReport("other").IsWALYielding)
}
