package eventloop

import (
	"sync"
	"sync/atomic"
)

var (
	isLocalDeliveryEnabled atomic.Bool
	// unpairedMultiplexers maps the local and the remote address of a connection to its *Multiplexer.
	unpairedMultiplexers sync.Map
)

// EnableLocalDelivery makes two multiplexers of this process exchange their frames in memory if they are the ends of one
// connection. That connection still authenticates them, and its end is still theirs. Both must exist before the first stream.
func EnableLocalDelivery() { isLocalDeliveryEnabled.Store(true) }

func (m *Multiplexer) getAddresses() [2]string {
	return [2]string{m.socket.localAddress.String(), m.socket.remoteAddress.String()}
}

func (m *Multiplexer) pairLocally() {
	addresses := m.getAddresses()
	found, isLocal := unpairedMultiplexers.LoadAndDelete([2]string{addresses[1], addresses[0]})
	if !isLocal {
		unpairedMultiplexers.Store(addresses, m)
		return
	}
	peer := found.(*Multiplexer)
	m.localPeer.Store(peer)
	peer.localPeer.Store(m)
}

// notifyLocally never runs the handlers of m on the caller's stack, since they can reply to a stream whose mutex the caller holds.
func (m *Multiplexer) notifyLocally() {
	if !m.socket.loop.Load().deferAction(m.reader.Resume) {
		go m.reader.Resume()
	}
}

// takeLocalFrames moves the output of the local peer, if there is one, to the input of m.
func (m *Multiplexer) takeLocalFrames() {
	peer := m.localPeer.Load()
	if peer == nil {
		return
	}
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	// Only whole frames arrive, so the input is empty.
	m.reader.input, peer.output = peer.output, m.reader.input
	peer.isScheduled = false
}

// findLocalPeer returns nil unless the other end of s is in this process, and open. It needs the mutex of s.
func (s *stream) findLocalPeer() *stream {
	if peer := s.multiplexer.localPeer.Load(); peer != nil && s.localPeer == nil {
		s.localPeer = peer.findStream(s.id)
	}
	return s.localPeer
}

// deliverLocally bypasses the multiplexers, so that a session stays on one thread. It does nothing if payload would overtake
// a frame, or if it would wait for the peer's mutex, whose holder may be waiting for that of s.
func (s *stream) deliverLocally(payload []byte) (isDelivered bool) {
	peer := s.findLocalPeer()
	if peer == nil || !peer.conn.mutex.TryLock() {
		return false
	}
	defer peer.conn.mutex.Unlock()
	if peer.receivedFrameCount != s.sentFrameCount || peer.isInputEnded || peer.conn.isClosed {
		return false
	}
	if peer.isPosted = peer.isPosted || peer.conn.loop.Load().deferAction(peer.notifyPostedFunc); peer.isPosted {
		peer.input.Append(payload)
		peer.observeData(true)
	}
	return peer.isPosted
}

// findLocalPeer returns nil for a socket too.
func (c *Conn) findLocalPeer() *Conn {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s, isStream := c.transport.(*stream); isStream && s.findLocalPeer() != nil {
		return s.localPeer.conn
	}
	return nil
}
