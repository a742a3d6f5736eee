package linkemulator

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// windowSize and maxQueuedChunkCount bound what one flow has in flight.
	windowSize          = 16 << 20
	maxQueuedChunkCount = 1024
)

// chunk is a part of a TCP stream. The last one holds the error that ended the stream.
type chunk struct {
	payload *bytes.Buffer
	end     error
	arrival time.Time
}

// payloads keeps bulk traffic from causing garbage collections, whose pauses delay every flow.
var payloads = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// flow is one direction of one TCP connection.
type flow struct {
	relay               *relay
	direction           *direction
	source, destination *net.TCPConn
	chunks              chan chunk
	window              *semaphore.Weighted
}

func (r *relay) relayConnection(ctx context.Context, accepted net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	client := accepted.(*net.TCPConn)
	forwardTimer, forwardError := newPreciseTimer(ctx)
	backwardTimer, backwardError := newPreciseTimer(ctx)
	if err := errors.Join(forwardError, backwardError); err != nil {
		slog.Warn("connection dropped", "route", r.route.Name, "error", err)
		return
	}
	// The kernel has completed the handshake at once, so its round trip is charged here.
	if forwardTimer.sleepUntil(time.Now().Add(r.forward.emulator.getRTT())) != nil || r.path.waitUntilConnected(ctx) != nil {
		return
	}
	dialed, err := new(net.Dialer).DialContext(ctx, "tcp", r.route.ServerAddress)
	if err != nil {
		_ = client.SetLinger(0)
		return
	}
	server := dialed.(*net.TCPConn)
	context.AfterFunc(ctx, func() { _ = server.Close() })

	var flows sync.WaitGroup
	startFlow := func(d *direction, timer *preciseTimer, source, destination *net.TCPConn) {
		f := &flow{relay: r, direction: d, source: source, destination: destination,
			chunks: make(chan chunk, maxQueuedChunkCount), window: semaphore.NewWeighted(windowSize)}
		go f.readChunks(ctx)
		flows.Go(func() {
			if wasReset := f.deliverChunks(ctx, timer); wasReset {
				_ = destination.SetLinger(0)
				_ = destination.Close()
				cancel()
			}
		})
	}
	startFlow(r.forward, forwardTimer, client, server)
	startFlow(r.backward, backwardTimer, server, client)
	flows.Wait()
}

func (f *flow) readChunks(ctx context.Context) {
	buffer := make([]byte, maxChunkSize)
	for {
		byteCount, end := f.source.Read(buffer[:f.direction.getChunkSize()])
		if f.window.Acquire(ctx, int64(byteCount)) != nil || f.relay.path.waitUntilConnected(ctx) != nil {
			return
		}
		departure, arrival := f.direction.scheduleBytes(byteCount)
		payload := payloads.Get().(*bytes.Buffer)
		payload.Reset()
		payload.Write(buffer[:byteCount])
		select {
		case f.chunks <- chunk{payload: payload, end: end, arrival: arrival}:
		case <-ctx.Done():
			return
		}
		if end != nil {
			return
		}
		// While the queue is full, each flow adds one chunk in turn.
		time.Sleep(time.Until(departure) - bufferDuration)
	}
}

// deliverChunks returns when the flow has ended, and reports whether the source reset it. If the
// destination has gone, the opposite flow carries that to the source, after the data in flight.
func (f *flow) deliverChunks(ctx context.Context, timer *preciseTimer) (wasReset bool) {
	for {
		var next chunk
		select {
		case next = <-f.chunks:
		case <-ctx.Done():
			return false
		}
		if timer.sleepUntil(next.arrival) != nil || f.relay.path.waitUntilConnected(ctx) != nil {
			return false
		}
		if errors.Is(next.end, io.EOF) {
			_ = f.destination.CloseWrite()
			return false
		}
		if next.end != nil {
			return true
		}
		f.relay.sentBytes[f.direction.senderIndex].Add(uint64(next.payload.Len()))
		if _, err := f.destination.Write(next.payload.Bytes()); err != nil {
			return false
		}
		f.window.Release(int64(next.payload.Len()))
		payloads.Put(next.payload)
	}
}
