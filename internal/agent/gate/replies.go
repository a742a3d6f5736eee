package gate

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"

	"siteshift.example/siteshift/internal/agent/gate/admission"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/transport/eventloop"
)

var errParked = errors.New("session is parked")

// replyForwarder takes the replies of an active session through the barrier to the proxy. It runs on
// the event loop, and its goroutine wakes only for what would block there.
type replyForwarder struct {
	session *session
	server  *serverConnection
	// withheld is the reply that is passing the barrier. readSize is its size in server.reader.
	withheld       []byte
	readSize       int
	confirmsCommit bool
	// delays come from driver.ReplyDelayer.
	delays []<-chan struct{}
	// wait is the barrier's answer, once isBarrierPending is false.
	wait             func(context.Context) error
	isBarrierPending atomic.Bool
	finishBarrier    func(wait func(context.Context) error)
	// isBatching is set while withheld waits for extendReply.
	isBatching bool
	// spool, unless nil, precedes withheld. The session's mutex guards isWithholding and isSpooling.
	spool                     *replySpool
	isWithholding, isSpooling bool
	// err ends the forwarding after withheld.
	err error
}

// forwardReplies runs until the session is parked or ends. deferred precedes the server's replies.
func (s *session) forwardReplies(server *serverConnection, deferred []byte) (err error) {
	eventloop.Unwrap(server.Conn).Follow(eventloop.Unwrap(s.proxy))
	f := &replyForwarder{session: s, server: server}
	f.finishBarrier = func(wait func(context.Context) error) {
		f.wait = wait
		f.isBarrierPending.Store(false)
		server.reader.Resume()
	}
	f.withholdReply(deferred, len(deferred) > 0)
	for err == nil {
		err = server.reader.Consume(f.handleServerInput)
		switch {
		case err != nil:
		case len(f.withheld) == 0:
			err = f.err
		case f.isBatching:
			f.extendReply()
		case f.wait != nil:
			err = f.awaitBarrier()
		case len(f.delays) > 0:
			err = f.awaitDelay()
		default:
			err = f.awaitProxy()
		}
	}
	if f.spool != nil {
		<-f.spool.done
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.state != stateActive {
		return nil
	}
	return err
}

func (f *replyForwarder) awaitBarrier() error {
	s := f.session
	err := f.wait(s.ctx)
	f.wait = nil
	if err != nil && s.ctx.Err() == nil {
		slog.Warn("closing a session whose reply is not proved to be saved", "resource", s.gate.config.Resource, "address", s.client.Address, "error", err)
	}
	return err
}

func (f *replyForwarder) awaitDelay() error {
	select {
	case <-f.delays[0]:
		f.delays = f.delays[1:]
		return nil
	case <-f.session.ctx.Done():
		return f.session.ctx.Err()
	}
}

func (f *replyForwarder) handleServerInput() eventloop.Action {
	for {
		switch {
		case len(f.withheld) == 0 && f.err != nil:
			return eventloop.Stop
		case len(f.withheld) == 0 && f.server.reader.Buffered() == 0:
			return eventloop.ReadMore
		case len(f.withheld) == 0:
			f.scanReply()
		case f.isBarrierPending.Load():
			return eventloop.Suspend
		case f.isBatching || f.wait != nil || len(f.delays) > 0 || f.spool != nil || eventloop.Unwrap(f.session.proxy).IsCongested():
			return eventloop.Stop
		default:
			f.releaseReply()
		}
	}
}

// scanReply withholds the buffered input. It leaves that of a parked session unread.
func (f *replyForwarder) scanReply() {
	readSize := f.server.reader.Buffered()
	reply, revealsData := f.observeInput(f.server.reader.Bytes())
	if f.err == nil {
		f.readSize = readSize
		f.isBatching = len(reply) > 0 && f.session.releaseQueuedRequest()
		f.withholdReply(reply, revealsData && len(reply) > 0 && !f.isBatching)
		if len(reply) == 0 {
			f.releaseReply()
		}
	} else if final, isFinal := errors.AsType[*gatewire.FinalReplyError](f.err); isFinal {
		gatewire.CloseWrite(f.server.Conn)
		f.withholdReply(final.Reply, true)
	}
}

// observeInput passes reply to the protocol, and returns what the client is sent for it. It sets f.err.
func (f *replyForwarder) observeInput(reply []byte) (_ []byte, revealsData bool) {
	s := f.session
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.state != stateActive {
		f.err = errParked
		return nil, false
	}
	s.isReplying, f.isWithholding = true, true
	revealsData, f.err = s.protocol.ScanReplies(reply)
	s.gate.queue.updateTicket((*admission.Queue).Finish, &s.ticket)
	if rewriter := s.protocol.ReplyRewriter; rewriter != nil {
		reply = rewriter.TakeRewrittenReplies(reply)
	}
	if delayer := s.protocol.ReplyDelayer; delayer != nil {
		f.delays = append(f.delays, delayer.TakeReplyDelays()...)
	}
	reporter := s.protocol.CommitReporter
	f.confirmsCommit = reporter != nil && reporter.TakeCommitConfirmation()
	if len(s.refill.filled) > 0 {
		s.finishFillsLocked()
	}
	return reply, revealsData
}

func (f *replyForwarder) withholdReply(reply []byte, needsBarrier bool) {
	f.withheld = reply
	if needsBarrier {
		f.isBarrierPending.Store(true)
		f.session.gate.config.StartBarrier(f.confirmsCommit, f.finishBarrier)
	}
}

func (f *replyForwarder) releaseReply() {
	f.err = cmp.Or(f.err, f.session.writeReply(f.withheld))
	f.finishReply()
}

func (f *replyForwarder) finishReply() {
	s := f.session
	f.server.reader.Discard(f.readSize)
	f.withheld, f.readSize = nil, 0
	if f.err != nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	f.isWithholding = false
	f.updateSessionLocked()
}

func (f *replyForwarder) updateSessionLocked() {
	s := f.session
	s.isReplying = f.isWithholding || f.isSpooling
	unblocker := s.protocol.Unblocker
	staysQueued := s.awaitsReply && unblocker != nil && unblocker.DelaysNextRequest()
	s.observeReplyLocked()
	s.awaitsReply = staysQueued
	if !s.isSteady() {
		s.wakeUp()
	}
}
