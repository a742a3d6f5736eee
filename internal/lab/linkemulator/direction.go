package linkemulator

import (
	"context"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/domain"
)

const (
	// A chunk occupies the direction for about chunkDuration, so that flows interleave finely.
	chunkDuration = 250 * time.Microsecond
	minChunkSize  = 1460
	maxChunkSize  = 32 << 10
	// bufferDuration is the size of the transmitter's FIFO queue. Like loss-based TCP at a router, flows
	// that send without a limit keep it full, and everything else waits behind them.
	bufferDuration = 50 * time.Millisecond
)

// direction is the transmitter that every flow from one site shares.
type direction struct {
	emulator    *emulator
	senderIndex int
	datagrams   chan datagram

	mutex sync.Mutex
	// idleTime is when the last scheduled byte leaves the transmitter.
	idleTime time.Time
}

func (d *direction) getChunkSize() int {
	byteCount := d.emulator.bandwidth.Load() / 8 / uint64(time.Second/chunkDuration)
	return int(min(max(byteCount, minChunkSize), maxChunkSize))
}

func (d *direction) getQueueDelay() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return time.Until(d.idleTime)
}

// scheduleBytes queues byteCount bytes, and returns when the last one leaves and when it arrives.
func (d *direction) scheduleBytes(byteCount int) (departure, arrival time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if now := time.Now(); now.After(d.idleTime) {
		d.idleTime = now
	}
	d.idleTime = d.idleTime.Add(domain.Bandwidth(d.emulator.bandwidth.Load()).ComputeTransmissionTime(byteCount))
	return d.idleTime, d.idleTime.Add(d.emulator.getRTT() / 2)
}

func (d *direction) deliverDatagrams(ctx context.Context, timer *preciseTimer) {
	for {
		select {
		case <-ctx.Done():
			return
		case queued := <-d.datagrams:
			if timer.sleepUntil(queued.arrival) == nil && !queued.relay.path.isCutFrom[d.senderIndex].Load() {
				byteCount, _ := queued.send(queued.payload) // An undeliverable datagram is lost.
				queued.relay.sentBytes[d.senderIndex].Add(uint64(max(byteCount, 0)))
			}
		}
	}
}
