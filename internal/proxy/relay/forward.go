package relay

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/processors"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/transport/eventloop"
)

// maxAgentNameSize limits the payload of a gatewire.FrameNextGate.
const maxAgentNameSize = 1 << 10

// maxReadAheadSize covers all that a gate can still have for a parked session: a stream's window and one more read.
const maxReadAheadSize = 4 << 20

// maxChunkSize limits the part of a spooled input that is forwarded in one write.
const maxChunkSize = 256 << 10

// streamCountInterval is the minimum time between two counts of a session that only receives messages.
const streamCountInterval = time.Second

// countOpenStream adds a session that has sent no request to the residual traffic.
func (s *session) countOpenStream() {
	s.Table.Inbound.GetEdgeCounter(api.CallerOpenStream, strings.TrimSuffix(s.Resource, inventory.ReadOnlySuffix)).Add(1)
}

func (s *session) peekChunk() []byte { return s.input.Bytes()[:min(s.input.Buffered(), maxChunkSize)] }

// takeRequests moves the result of peekChunk to s.unsent.
func (s *session) takeRequests() {
	if requests := s.peekChunk(); len(requests) > 0 {
		s.readCount.Add(1)
		s.unsent.append(requests)
		s.input.Discard(len(requests))
	}
}

// uploadRequests returns an error only if the session has to end. After a failed write, a redirect may still be waiting to be read.
func (s *session) uploadRequests(gate net.Conn, hello gatewire.Hello, monitor *uploadMonitor, consumedCount *atomic.Uint64) (err error) {
	if s.unsent.Len()+s.input.Buffered() >= minBacklogSize || hello.WasHeld && s.spool.hasBacklog() {
		monitor.reportBacklog()
	}
	_ = gatewire.WriteHello(gate, hello, s.unsent.Bytes()) // flushRequests reports a failure.
	forwardInput := func() eventloop.Action { return s.forwardInput(monitor, consumedCount.Load()) }
	for err == nil {
		if err = monitor.flushRequests(); err != nil {
			break
		}
		if s.spool.getSize() == 0 {
			err = s.input.Consume(forwardInput)
		} else if _, err = s.input.Peek(1); err == nil { // The event loop must not wait for the disk.
			forwardInput()
		}
	}
	switch {
	case errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET):
		gatewire.CloseWrite(gate)
	case errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, errUploadInterrupted):
	default:
		if !errors.Is(err, net.ErrClosed) {
			slog.Info("closing a session whose requests cannot be forwarded", "resource", s.Resource, "error", err)
		}
		_ = gate.Close()
		return err
	}
	return nil
}

// forwardInput does not block.
func (s *session) forwardInput(monitor *uploadMonitor, consumedCount uint64) eventloop.Action {
	if s.input.Buffered() >= minBacklogSize {
		monitor.reportBacklog()
	}
	// A refusing proxy closes its clients asynchronously, and must forward nothing until then.
	s.isRefused = s.isRefused || s.input.Buffered() > 0 && s.Table.Refusal.IsActive()
	if s.isRefused && s.input.Buffered() > 0 {
		s.readCount.Add(1)
		s.input.Discard(s.input.Buffered())
	}
	for s.input.Buffered() > 0 {
		s.unsent.discardUpTo(consumedCount)
		_, err := monitor.gate.Write(s.peekChunk())
		s.takeRequests()
		if err != nil || monitor.gate.IsCongested() {
			return eventloop.Stop
		}
	}
	if monitor.hasPendingCheck() {
		return eventloop.Stop
	}
	return eventloop.ReadMore
}

func (s *session) downloadReplies(gate net.Conn, routeChanged <-chan struct{}, consumedCount *atomic.Uint64, hasAnswered *atomic.Bool) (redirect gatewire.Redirect, err error) {
	reader, output := eventloop.NewReader(gate), eventloop.Unwrap(s.client)
	// frame.PayloadSize counts down while a reply is forwarded.
	frame := gatewire.Frame{Kind: gatewire.FrameReply}
	var writeErr error
	// A reply that does not raise answeredCount follows no new request, like a subscriber's message.
	var answeredCount uint64
	var countedAt time.Time
	defer func() {
		if s.Table.Refusal.IsActive() {
			s.countOpenStream()
		}
	}()
	forwardInput := func() eventloop.Action {
		for frame.Kind == gatewire.FrameReply {
			input := reader.Bytes()
			if size := min(frame.PayloadSize, len(input)); size > 0 {
				s.hasReceivedInput.Store(true)
				_, writeErr = s.client.Write(input[:size])
				reader.Discard(size)
				frame.PayloadSize -= size
				if writeErr != nil || output.IsCongested() {
					break
				}
				continue
			}
			if frame.PayloadSize > 0 || len(input) < gatewire.FrameHeaderSize {
				return eventloop.ReadMore
			}
			frame = gatewire.DecodeFrame(input)
			if frame.Kind == gatewire.FrameUnanswered {
				// A deposed primary sends these too, so they do not count as input.
				s.countOpenStream()
				frame = gatewire.Frame{Kind: gatewire.FrameReply}
				reader.Discard(gatewire.FrameHeaderSize)
				continue
			}
			s.hasReceivedInput.Store(true)
			if frame.Kind != gatewire.FrameNextGate && frame.Kind != gatewire.FrameBaseState {
				consumedCount.Store(max(consumedCount.Load(), frame.ConsumedCount))
				hasAnswered.Store(true)
			}
			if frame.Kind == gatewire.FrameReply && frame.PayloadSize > 0 {
				if now := time.Now(); frame.ConsumedCount > answeredCount {
					answeredCount, countedAt = frame.ConsumedCount, now
				} else if now.Sub(countedAt) >= streamCountInterval {
					countedAt = now
					s.countOpenStream()
				}
			}
			reader.Discard(gatewire.FrameHeaderSize)
		}
		return eventloop.Stop
	}
	for err == nil {
		err = reader.Consume(forwardInput)
		err = cmp.Or(err, writeErr)
		switch {
		case err != nil:
		case frame.Kind == gatewire.FrameReply:
			err = s.awaitClient(routeChanged)
		case frame.Kind == gatewire.FrameNextGate:
			err, frame = s.prepareNextGate(reader, frame.PayloadSize), gatewire.Frame{Kind: gatewire.FrameReply}
		case frame.Kind == gatewire.FrameBaseState:
			err, frame = s.readBaseState(reader, frame.PayloadSize), gatewire.Frame{Kind: gatewire.FrameReply}
		default:
			redirect, err = gatewire.ReadRedirect(reader, frame)
			err = cmp.Or(err, redirect.RestoreSuffix(s.baseState))
			if err == nil || frame.Kind == gatewire.FrameRefusal {
				return redirect, err
			}
		}
	}
	return gatewire.Redirect{}, fmt.Errorf("%w: %w", errOutcomeUnknown, err)
}

// awaitClient returns once the client can take more replies. After routeChanged, the proxy buffers the rest of
// them instead, since the former primary's agent may exit before a slow client has read them.
func (s *session) awaitClient(routeChanged <-chan struct{}) error {
	s.awaitsClient.Store(true)
	defer s.awaitsClient.Store(false)
	output := eventloop.Unwrap(s.client)
	if output.GetUnsentSize() > maxReadAheadSize {
		routeChanged = nil
	}
	if s.flushResult == nil {
		result := make(chan error, 1)
		s.flushResult = result
		go func() { result <- output.Flush() }()
	}
	select {
	case err := <-s.flushResult:
		s.flushResult = nil
		return err
	case <-routeChanged:
		return nil
	}
}

// prepareNextGate reads the payload of a gatewire.FrameNextGate, and connects to that agent while
// requests still flow. That takes three round trips of the link out of the write stall.
func (s *session) prepareNextGate(reader io.Reader, payloadSize int) error {
	agent := make([]byte, min(payloadSize, maxAgentNameSize))
	if _, err := io.ReadFull(reader, agent); err != nil || payloadSize > maxAgentNameSize {
		return errors.Join(errors.New("the name of the next gate is truncated or too long"), err)
	}
	if next, isKnown := s.findGateClient(string(agent)); isKnown {
		processors.ExpectBurst()
		next.prepareConnection()
	}
	return nil
}

func (s *session) readBaseState(reader io.Reader, payloadSize int) error {
	if payloadSize > gatewire.MaxStateSize {
		return fmt.Errorf("base state of %d bytes exceeds the limit of %d bytes", payloadSize, gatewire.MaxStateSize)
	}
	content := make([]byte, payloadSize)
	_, err := io.ReadFull(reader, content)
	s.baseState = gatewire.NewBaseState(content)
	return err
}
