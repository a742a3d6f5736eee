package gate

import (
	"cmp"
	"hash/maphash"
	"log/slog"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/agent/gate/driver"
)

const (
	// defaultRefillRate is the number of misses a second that an emptied cache passes to its database.
	defaultRefillRate = 1000
	// refillBurst is how much unused rate may be spent at once.
	refillBurst = 20 * time.Millisecond
	// maxRefillDelay keeps a delayed command within the clients' timeouts. A client that times out would
	// read the database anyway.
	maxRefillDelay = time.Second
	// fillTimeout is how long the readers of a key wait for the client that missed it first.
	fillTimeout = 250 * time.Millisecond
	// The limit ends once the rate has not delayed a command for refillQuietTime, or after maxRefillTime.
	refillQuietTime = 30 * time.Second
	maxRefillTime   = 10 * time.Minute
	seenBitCount    = 1 << 26
	// After longPipelineCheckCount checks under one deadline, input continues that pipeline if it arrives within
	// batchGapTime, and either has minBatchSize bytes or finds a command unanswered.
	longPipelineCheckCount = 64
	batchGapTime           = 250 * time.Millisecond
	minBatchSize           = 1 << 10
)

// refill limits the misses of a cache that was emptied. Every write since has passed the gate, so a
// key that the gate has not seen is a certain miss, and no reply has to be parsed.
type refill struct {
	interval time.Duration
	seed     maphash.Seed

	mutex sync.Mutex
	// seen has one bit for each key hash. A collision lets one miss pass early.
	seen []uint64
	// fills has a channel for each key that has missed, which closes when it is written or times out.
	fills map[uint64]chan struct{}
	// nextSlot is the earliest time of the next miss.
	nextSlot, startedAt, delayedAt time.Time
}

// refillTicket is what the next command of a session waits for.
type refillTicket struct {
	readyAt time.Time
	fills   []chan struct{}
}

// LimitRefill paces the first read of each key of a Redis that has just been emptied, and makes the
// other readers of that key wait for its fill.
func (g *Gate) LimitRefill() {
	now := time.Now()
	rate := cmp.Or(g.config.RefillRate, defaultRefillRate)
	slog.Info("limiting the refill of an emptied cache", "resource", g.config.Resource, "misses_per_second", rate)
	limit := &refill{
		interval: time.Second / time.Duration(rate), seed: maphash.MakeSeed(), seen: make([]uint64, seenBitCount/64),
		fills: map[uint64]chan struct{}{}, startedAt: now, delayedAt: now,
	}
	g.refill.Store(limit)
	g.endRefillWhenQuiet(limit)
}

func (g *Gate) endRefillWhenQuiet(r *refill) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if remaining := min(refillQuietTime-time.Since(r.delayedAt), maxRefillTime-time.Since(r.startedAt)); remaining > 0 {
		time.AfterFunc(remaining, func() { g.endRefillWhenQuiet(r) })
	} else if g.refill.CompareAndSwap(r, nil) {
		slog.Info("the refill limit has ended", "resource", g.config.Resource)
	}
}

// issueTicket schedules a command no later than deadline. It also returns the hashes of the awaited
// keys that the command may fill.
func (r *refill) issueTicket(access driver.Access, keys [][]byte, deadline time.Time) (ticket refillTicket, filled []uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	var missed []uint64
	for _, key := range keys {
		hash := maphash.Bytes(r.seed, key)
		word, mask := &r.seen[hash%seenBitCount/64], uint64(1)<<(hash%64)
		switch pending := r.fills[hash]; {
		case *word&mask == 0 && access != driver.AccessFill:
			missed = append(missed, hash)
		case pending != nil && access == driver.AccessRead:
			ticket.fills = append(ticket.fills, pending)
		case pending != nil:
			filled = append(filled, hash)
		}
		*word |= mask
	}
	if len(missed) == 0 {
		return ticket, filled
	}
	slot := now.Add(-refillBurst)
	if r.nextSlot.After(slot) {
		slot = r.nextSlot
	}
	r.nextSlot = getEarlier(slot.Add(time.Duration(len(missed))*r.interval), now.Add(maxRefillDelay))
	ticket.readyAt = getEarlier(slot, deadline)
	if slot.After(now) {
		r.delayedAt = now
	}
	// A command that misses one key waits for no other, since that fill could be waiting for this one.
	ticket.fills = nil
	if access == driver.AccessRead {
		for _, hash := range missed {
			r.fills[hash] = make(chan struct{})
		}
		time.AfterFunc(time.Until(ticket.readyAt)+fillTimeout, func() { r.finishFills(missed) })
	}
	return ticket, filled
}

func getEarlier(left, right time.Time) time.Time {
	if left.Before(right) {
		return left
	}
	return right
}

// finishFills releases the readers of the keys with hashes.
func (r *refill) finishFills(hashes []uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, hash := range hashes {
		if done, isPending := r.fills[hash]; isPending {
			close(done)
			delete(r.fills, hash)
		}
	}
}

// refillWait is a session's part in a refill.
type refillWait struct {
	// ticket belongs to the next command while hasTicket is set.
	ticket    refillTicket
	hasTicket bool
	// deadline bounds the total delay of the commands that were buffered up to the stream offset batchEnd.
	deadline time.Time
	batchEnd uint64
	// checkCount is the number of command parts that were examined under deadline, the last at checkedAt.
	checkCount int
	checkedAt  time.Time
	// filled holds the hashes of the awaited keys that unanswered commands write. session.mutex guards it.
	filled []uint64
}

// isDelayedLocked reports whether the command at the start of input, which is at offset in the
// session's stream, has to wait for the refill limit.
func (s *session) isDelayedLocked(limit *refill, input []byte, offset uint64) bool {
	wait, now := &s.refill, time.Now()
	if !wait.hasTicket {
		if offset >= wait.batchEnd {
			isPipelining := wait.checkCount >= longPipelineCheckCount && now.Sub(wait.checkedAt) < batchGapTime
			if !isPipelining || len(input) < minBatchSize && s.protocol.IsIdle() {
				wait.deadline, wait.checkCount = now.Add(maxRefillDelay), 0
			}
			wait.batchEnd = offset + uint64(len(input))
		}
		wait.checkCount++
		access, keys := s.protocol.KeyPeeker.PeekKeys(input)
		ticket, filled := limit.issueTicket(access, keys, wait.deadline)
		wait.ticket, wait.filled = ticket, append(wait.filled, filled...)
	}
	wait.checkedAt = now
	wait.hasTicket = now.Before(wait.deadline) && (now.Before(wait.ticket.readyAt) || len(wait.ticket.fills) > 0)
	return wait.hasTicket
}

// awaitTicket returns once a part of the ticket is satisfied, or wakeUp has been called.
func (s *session) awaitTicket() {
	ticket := &s.refill.ticket
	var filled <-chan struct{}
	until := ticket.readyAt
	if len(ticket.fills) > 0 {
		filled, until = ticket.fills[0], s.refill.deadline
	}
	select {
	case <-filled:
		ticket.fills = ticket.fills[1:]
	case <-time.After(time.Until(until)):
	case <-s.wakeup:
	}
}

// finishFillsLocked releases the readers of the keys that the session has written.
func (s *session) finishFillsLocked() {
	if !s.protocol.IsIdle() {
		return
	}
	if limit := s.gate.refill.Load(); limit != nil {
		limit.finishFills(s.refill.filled)
	}
	s.refill.filled = nil
}
