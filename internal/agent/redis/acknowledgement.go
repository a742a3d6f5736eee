package redis

import (
	"context"
	"io"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/internal/protocol/resp"
)

// After each part of the stream, a standby's offset is read at intervals that grow from
// minOffsetPollDelay to maxOffsetPollDelay, since the server may answer before it has applied that part.
const (
	minOffsetPollDelay = 250 * time.Microsecond
	maxOffsetPollDelay = 64 * time.Millisecond
)

// acknowledger is a standby's end of one replication connection. Redis acknowledges what it has in memory,
// once a second. The acknowledger reports what it has on disk instead, and does so at once.
type acknowledger struct {
	engine *Engine
	// forwarded is signalled when the server's offset may have changed.
	forwarded     chan struct{}
	durableOffset atomic.Uint64
	writeMutex    sync.Mutex
}

func (a *acknowledger) requestPoll() {
	select {
	case a.forwarded <- struct{}{}:
	default:
	}
}

// Write observes a part of the stream that the server has been given.
func (a *acknowledger) Write(part []byte) (int, error) {
	a.requestPoll()
	return len(part), nil
}

// forwardStream is the engine.CopyFunc toward the standby. No offset is read before the reply to PSYNC, so
// none can stem from an earlier connection.
func (a *acknowledger) forwardStream(_ context.Context, server io.Writer, upstream io.Reader) error {
	stream, err := forwardHandshake(server, upstream, func(start streamStart) {
		if start.isFull {
			a.engine.persistence.invalidate()
		}
	})
	if err != nil {
		return err
	}
	a.requestPoll()
	_, err = io.Copy(io.MultiWriter(server, a), stream)
	return err
}

// forwardAcknowledgements is the engine.CopyFunc toward the upstream.
func (a *acknowledger) forwardAcknowledgements(ctx context.Context, upstream io.Writer, server io.Reader) error {
	send := func(command []byte) error {
		a.writeMutex.Lock()
		defer a.writeMutex.Unlock()
		_, err := upstream.Write(command)
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return a.pollOffset(ctx, send) })
	group.Go(func() error {
		return readReplicaCommands(server, func(command resp.Value) error {
			if ctx.Err() != nil {
				return ctx.Err() // pollOffset has failed
			}
			offset, isAcknowledgement := parseAcknowledgement(command)
			if !isAcknowledgement {
				return send(command)
			}
			if uint64(offset) > a.durableOffset.Load() {
				a.requestPoll()
			}
			return send(a.encodeAcknowledgement())
		})
	})
	return group.Wait()
}

// encodeAcknowledgement includes FACK, which WAITAOF counts and Redis 7.0 ignores.
func (a *acknowledger) encodeAcknowledgement() []byte {
	offset := strconv.FormatUint(a.durableOffset.Load(), 10)
	return resp.EncodeCommand("REPLCONF", "ACK", offset, "FACK", offset)
}

// pollOffset relies on appendfsync always: the server syncs what it has applied before it sends any reply.
func (a *acknowledger) pollOffset(ctx context.Context, send func([]byte) error) error {
	var delay time.Duration
	var retry <-chan time.Time
	for {
		select {
		case <-a.forwarded:
			delay = minOffsetPollDelay
		case <-retry:
			delay = min(4*delay, maxOffsetPollDelay)
		case <-ctx.Done():
			return ctx.Err()
		}
		progress, err := a.engine.ReadProgress(ctx)
		if err := a.engine.checkRuntimeDamage(); err != nil {
			return err
		}
		if offset := uint64(progress.Position.LSN); err == nil && progress.IsSynchronized && offset > a.durableOffset.Load() {
			a.durableOffset.Store(offset)
			if err := send(a.encodeAcknowledgement()); err != nil {
				return err
			}
		}
		retry = nil
		if delay < maxOffsetPollDelay || !progress.IsSynchronized || err != nil {
			retry = time.After(delay)
		}
	}
}
