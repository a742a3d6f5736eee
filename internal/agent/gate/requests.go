package gate

import (
	"context"
	"errors"
	"io"
	"os"
	"time"

	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/transport/eventloop"
)

// progressInterval is the number of consumed bytes after which the proxy is told to free them.
const progressInterval = 1 << 20

// forwardRequests sends the admissible buffered requests to the server, or waits for some.
func (s *session) forwardRequests() error {
	consumedCount, reason, err := s.sendRequests()
	if eventloop.Unwrap(s.server.Conn).Flush() != nil {
		// The reply goroutine still has to deliver the server's reason for closing.
		return s.awaitServerClose()
	}
	switch {
	case err != nil && s.tryPark():
		return s.rejectRequest(err)
	case err != nil || consumedCount > 0:
		return err
	case s.gate.status.Load().mode == modeHolding && s.unblockCommand():
		return nil
	case reason != waitNone:
		s.awaitRelease(reason)
		return nil
	case s.endEmptyTransaction():
		return nil
	}
	if s.input.Buffered() == 0 && s.isSteady() {
		err = s.ignoreWakeUp(s.input.Consume(s.forwardSteadily))
	} else {
		err = s.awaitInputOrExpiry()
	}
	if errors.Is(err, io.EOF) {
		gatewire.CloseWrite(s.server.Conn)
		return s.awaitServerClose()
	}
	return err
}

// rejectRequest ends a parked session with an error that is not retryable.
func (s *session) rejectRequest(reason error) error {
	s.leaveGate(reason)
	return errors.Join(reason, s.writeReply(s.protocol.EncodeRequestError(reason.Error())))
}

// isSteady is false while the request goroutine has to see each transaction boundary. Whatever makes
// it false must call wakeUp.
func (s *session) isSteady() bool {
	return s.gate.status.Load().admitsEpoch(s.route.Epoch) && !s.isClosing.Load() && s.task.Load() == nil
}

// forwardSteadily is the handler of the proxy's input, for as long as every request passes at once.
func (s *session) forwardSteadily() eventloop.Action {
	for s.input.Buffered() > 0 {
		if consumedCount, _, err := s.sendRequests(); consumedCount == 0 || err != nil || eventloop.Unwrap(s.server.Conn).IsCongested() {
			return eventloop.Stop
		}
	}
	return eventloop.ReadMore
}

// sendRequests does not block. The server's Flush reports a failed write.
func (s *session) sendRequests() (consumedCount int, reason waitReason, err error) {
	consumedCount, reason = s.admitRequests()
	if consumedCount > 0 || len(s.output) > 0 {
		s.heldSince, s.queueWait, s.wasHeld = time.Time{}, 0, false
		s.encodedState, s.stateErr = nil, errNotCaptured
		_, _ = s.server.Write(s.output)
		s.reportProgress(consumedCount)
	}
	return consumedCount, reason, s.requestErr
}

// awaitInput returns once more input is buffered or wakeUp has been called.
func (s *session) awaitInput() error {
	_, err := s.input.Peek(s.input.Buffered() + 1)
	return s.ignoreWakeUp(err)
}

// awaitInputOrExpiry is awaitInput, but also returns when a transaction that the gate waits for expires.
func (s *session) awaitInputOrExpiry() error {
	var idleTime time.Time
	if expirer := s.protocol.Expirer; expirer != nil && !s.isSteady() {
		s.mutex.Lock()
		if !s.isReplying {
			idleTime = expirer.GetIdleTime()
		}
		s.mutex.Unlock()
	} else if !s.isSteady() {
		s.mutex.Lock()
		idleTime = s.getEmptyTransactionDeadlineLocked()
		s.mutex.Unlock()
	}
	if !idleTime.IsZero() {
		defer time.AfterFunc(time.Until(idleTime), s.wakeUp).Stop()
	}
	return s.awaitInput()
}

func (s *session) ignoreWakeUp(err error) error {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return s.proxy.SetReadDeadline(time.Time{})
	}
	return err
}

// awaitServerClose lets the replies to the last requests reach a client that has stopped sending.
func (s *session) awaitServerClose() error {
	<-s.ctx.Done()
	return context.Cause(s.ctx)
}

// reportProgress lets the proxy free its copy of a long upload.
func (s *session) reportProgress(addedCount int) {
	if total := s.consumedCount.Load(); total/progressInterval != (total-uint64(addedCount))/progressInterval {
		_ = s.writeReply(nil)
	}
}

func (s *session) writeReply(reply []byte) error {
	return gatewire.WriteFrame(s.proxy, gatewire.FrameReply, s.consumedCount.Load(), reply)
}
