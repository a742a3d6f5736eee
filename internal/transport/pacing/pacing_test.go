package pacing

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

// simulation is a FIFO link of 1 Gbit/s and 9 ms RTT, in steps of 250 us.
type simulation struct {
	foreignRate domain.Bandwidth
	// walRate, unless 0, is the rate at which a backlog of WAL grows.
	walRate domain.Bandwidth
	jitter  time.Duration
	// stallDuration is the part of each second in which the copy has nothing to send.
	stallDuration time.Duration
}

type simulationResult struct {
	seedingRate, walRate domain.Bandwidth
	p99QueueDelay        time.Duration
}

func (s simulation) run(seedingLimit domain.Bandwidth) simulationResult {
	const step, rtt, warmUp, duration = 250 * time.Microsecond, 9 * time.Millisecond, 2 * time.Second, 60 * time.Second
	pacer, start := NewPacer(inventory.Link{}), time.Now()
	pacer.SetSeedingLimit(seedingLimit)
	pacer.SetWALDemand(s.walRate)
	var queue time.Duration
	var queueDelays []time.Duration
	var seedingBytes, walBytes, walBacklog uint64
	replies := map[time.Duration]time.Duration{}
	for elapsed := time.Duration(0); elapsed < warmUp+duration; elapsed += step {
		now := start.Add(elapsed)
		sendBytes := func(class *limiter, available uint64) (sent uint64) {
			for sent < available && !class.nextSendTime.After(now) {
				count, _ := class.reserveBytes(now, int(min(available-sent, maxChunkSize)))
				sent += uint64(count)
			}
			class.hasWaited = class.hasWaited || sent < available
			return sent
		}
		walBacklog += uint64(float64(s.walRate) / 8 * step.Seconds())
		var readyBytes uint64
		if elapsed%time.Second >= s.stallDuration {
			readyBytes = 1 << 30
		}
		sentSeeding, sentWAL := sendBytes(&pacer.seeding, readyBytes), sendBytes(&pacer.wal, walBacklog)
		walBacklog -= sentWAL
		foreignBytes := uint64(float64(s.foreignRate) / 8 * step.Seconds())
		queue = max(queue+domain.Gbit.ComputeTransmissionTime(int(sentSeeding+sentWAL+foreignBytes))-step, 0)
		if elapsed%activeProbeInterval == 0 {
			delay := rtt + queue
			if elapsed > warmUp {
				delay += s.jitter
			}
			replies[(elapsed + delay).Truncate(step)] = delay
		}
		if sample, found := replies[elapsed]; found {
			pacer.observeRTT(now, sample)
		}
		if elapsed >= warmUp {
			seedingBytes, walBytes, queueDelays = seedingBytes+sentSeeding, walBytes+sentWAL, append(queueDelays, queue)
		}
	}
	slices.Sort(queueDelays)
	return simulationResult{domain.ComputeBandwidth(seedingBytes, duration), domain.ComputeBandwidth(walBytes, duration), queueDelays[len(queueDelays)*99/100]}
}

func TestSeedingTakesWhatOtherTrafficLeavesAndKeepsTheQueueShort(t *testing.T) {
	const limit = 800 * domain.Mbit
	for _, link := range []simulation{
		{}, {foreignRate: 500 * domain.Mbit}, {foreignRate: 850 * domain.Mbit}, {foreignRate: 300 * domain.Mbit, walRate: 400 * domain.Mbit},
	} {
		t.Run(fmt.Sprintf("foreign %s, WAL %s", link.foreignRate, link.walRate), func(t *testing.T) {
			result := link.run(limit)
			t.Logf("%+v", result)
			available := min(limit, domain.Gbit-link.foreignRate-link.walRate)
			require.InDelta(t, 0.95, float64(result.seedingRate)/float64(available), 0.051)
			require.GreaterOrEqual(t, float64(result.walRate), 0.99*float64(link.walRate))
			require.Less(t, result.p99QueueDelay, 2*time.Millisecond)
		})
	}
}

func TestSeedingMakesUpForShortStallsWithoutExceedingItsLimit(t *testing.T) {
	result := simulation{stallDuration: 100 * time.Millisecond}.run(500 * domain.Mbit)
	require.InDelta(t, 0.99, float64(result.seedingRate)/float64(500*domain.Mbit), 0.015)
}

func TestADelayThatIsNotAQueueStarvesNeitherClass(t *testing.T) {
	result := simulation{walRate: 200 * domain.Mbit, jitter: 5 * time.Millisecond}.run(500 * domain.Mbit)
	require.Greater(t, result.seedingRate, 250*domain.Mbit, "the base RTT adapts within half of the run")
	require.Greater(t, result.walRate, 199*domain.Mbit)
}

func TestPausedSeedingSendsNothingWhileUrgentWALIsNotDelayed(t *testing.T) {
	pacer := NewPacer(inventory.Link{Bandwidth: domain.Kbit})
	pacer.SetSeedingLimit(domain.Gbit)
	sender, receiver := net.Pipe()
	defer sender.Close()
	go func() { _, _ = io.Copy(io.Discard, receiver) }()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := pacer.PaceWAL(ctx, sender, func() Priority { return PriorityUrgent }).Write(make([]byte, 1<<20))
	require.NoError(t, err)

	var pollCount atomic.Int32
	count, err := pacer.PaceSeeding(ctx, sender, func() bool {
		if pollCount.Add(1) == 3 {
			cancel()
		}
		return true
	}).Write([]byte("data"))
	require.Equal(t, []any{0, context.Canceled}, []any{count, err})
}

func TestAChangedLinkAppliesToAnOpenConnection(t *testing.T) {
	pacer := NewPacer(inventory.Link{})
	sender, receiver := net.Pipe()
	defer sender.Close()
	go func() { _, _ = io.Copy(io.Discard, receiver) }()
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	paused := pacer.PaceSeeding(ended, sender, func() bool { return true })
	_, err := paused.Write([]byte("page"))
	require.ErrorIs(t, err, context.Canceled)

	pacer.SetLink(inventory.Link{Bandwidth: domain.Mbit, DisablePacing: true})
	_, err = paused.Write([]byte("page"))
	require.NoError(t, err)
	require.Less(t, pacer.wal.getRate(), domain.Mbit)
}
