package gate

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"siteshift.example/siteshift/internal/eventloop"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/pgwire"
)

var errParked = errors.New("session is parked")

// replyForwarder takes the replies of an active session through the barrier to the proxy. It runs on
// the event loop, and its goroutine wakes only for what would block there.
type replyForwarder struct {
	session *session
	server  *serverConnection
	// withheld is the reply that is passing the barrier. readSize is its size in server.reader.
	withheld      []byte
	readSize      int
	needsWholeLog bool
	// wait is the barrier's answer, once isBarrierPending is false.
	wait             func(context.Context) error
	isBarrierPending atomic.Bool
	finishBarrier    func(wait func(context.Context) error)
	// err ends the forwarding after withheld.
	err error
}

// forwardReplies runs until the session is parked or ends. deferred precedes the server's replies.
func (s *session) forwardReplies(server *serverConnection, deferred []byte) (err error) {
	f := &replyForwarder{session: s, server: server}
	f.finishBarrier = func(wait func(context.Context) error) {
		f.wait = wait
		f.isBarrierPending.Store(false)
		server.reader.Resume()
	}
	f.withholdReply(deferred, len(deferred) > 0)
	for err == nil {
		switch err = server.reader.Consume(f.handleServerInput); {
		case err != nil:
		case len(f.withheld) == 0:
			err = f.err
		case f.wait != nil:
			err, f.wait = f.wait(s.ctx), nil
		default:
			err = eventloop.Unwrap(s.proxy).Flush()
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isActive {
		return nil
	}
	return err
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
		case f.wait != nil || eventloop.Unwrap(f.session.proxy).IsCongested():
			return eventloop.Stop
		default:
			f.releaseReply()
		}
	}
}

// scanReply withholds the buffered input. It leaves that of a parked session unread.
func (f *replyForwarder) scanReply() {
	s, reply, revealsData := f.session, f.server.reader.Bytes(), false
	s.mutex.Lock()
	if f.err = errParked; s.isActive {
		s.isReplying = true
		revealsData, f.err = s.protocol.ScanReplies(reply)
		postgres, isPostgres := s.protocol.(*pgwire.Session)
		f.needsWholeLog = isPostgres && postgres.TakeSequenceDependency()
		if len(s.refill.filled) > 0 {
			s.finishFillsLocked()
		}
	}
	s.mutex.Unlock()
	if f.err == nil {
		f.readSize = len(reply)
		f.withholdReply(reply, revealsData)
	} else if final, isFinal := errors.AsType[*gatewire.FinalReplyError](f.err); isFinal {
		gatewire.CloseWrite(f.server.Conn)
		f.withholdReply(final.Reply, true)
	}
}

func (f *replyForwarder) withholdReply(reply []byte, needsBarrier bool) {
	if f.withheld = reply; needsBarrier {
		f.isBarrierPending.Store(true)
		if config := &f.session.gate.config; f.needsWholeLog && config.StartLogBarrier != nil {
			config.StartLogBarrier(f.finishBarrier)
		} else {
			config.StartBarrier(f.finishBarrier)
		}
	}
}

func (f *replyForwarder) releaseReply() {
	s := f.session
	f.err = cmp.Or(f.err, s.writeReply(f.withheld))
	f.server.reader.Discard(f.readSize)
	if f.withheld, f.readSize = nil, 0; f.err != nil {
		return
	}
	s.mutex.Lock()
	s.isReplying = false
	s.observeReplyLocked()
	s.mutex.Unlock()
	if !s.isSteady() {
		s.wakeUp()
	}
}
