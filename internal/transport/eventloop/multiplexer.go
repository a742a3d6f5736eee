package eventloop

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"net"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/platform/panics"
	"siteshift.example/siteshift/internal/transport/rawsocket"
)

const (
	// MaxStreamCount limits the open streams of one Multiplexer.
	MaxStreamCount = 32768

	// A frame's header holds its kind, its stream's ID and a size, which is that of the payload for frameData.
	frameHeaderSize = 9
	maxPayloadSize  = 32 << 10
	// maxBatchSize is the output that is sent without waiting for the loop's other events.
	maxBatchSize = 64 << 10
	// maxBacklogSize is the unsent output of the connection up to which small writes overtake large ones.
	maxBacklogSize = 4 << 20
)

type frameKind byte

const (
	frameOpen frameKind = iota + 1
	frameData
	// frameCredit lets the receiver send size more bytes.
	frameCredit
	// frameEnd follows the sender's last data. After frameClose, the sender does not read either.
	frameEnd
	frameClose
	// frameSignal has its value in place of a size. frameEndAhead announces a frameEnd.
	frameSignal
	frameEndAhead
)

// Multiplexer carries streams over one connection. One side opens them, and the other accepts them. The
// writes that one round of the loop's events causes share one write to the connection.
type Multiplexer struct {
	connection net.Conn
	socket     *Conn
	reader     *Reader
	// localPeer is the other end of the connection, if frames pass in memory.
	localPeer atomic.Pointer[Multiplexer]
	// sendBatchFunc saves an allocation for each batch.
	sendBatchFunc func()

	receiveCount, keepaliveCount atomic.Uint64

	// mutex is taken after that of a stream.
	mutex   sync.Mutex
	streams map[uint32]*stream
	lastID  uint32
	// isRetired admits no new stream, and closes the connection after the last one.
	isRetired bool
	// output collects frames while batch is being written.
	output, batch          Queue
	isScheduled, isSending bool
	// blocked holds the streams that wait until the connection is no longer congested.
	blocked []*stream
}

// NewMultiplexer takes over connection, which must be a socket of Attach or a layer above one.
func NewMultiplexer(connection net.Conn) *Multiplexer {
	m := &Multiplexer{connection: connection, socket: Unwrap(connection), reader: NewReader(connection), streams: map[uint32]*stream{}}
	m.sendBatchFunc = m.sendBatch
	// A small write cannot overtake what the kernel has queued.
	_ = rawsocket.Control(m.socket, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 2*maxBatchSize)
	})
	if isLocalDeliveryEnabled.Load() {
		m.pairLocally()
	}
	return m
}

// Serve receives frames until the connection ends, which ends the input of every stream. It calls
// handle in a new goroutine for each stream that the peer opens, and closes that stream afterwards.
// It returns once those calls have. handle is nil on the side that opens streams.
func (m *Multiplexer) Serve(handle func(*Conn)) error {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	defer unpairedMultiplexers.CompareAndDelete(m.getAddresses(), m)
	var frameErr error
	err := m.reader.Consume(func() Action {
		m.receiveCount.Add(1)
		frameErr = m.receiveFrames(&handlers, handle)
		if frameErr != nil {
			return Stop
		}
		return ReadMore
	})
	if frameErr == nil {
		// The end of the connection can overtake the last frames of a local peer.
		frameErr = m.receiveFrames(&handlers, handle)
	}
	_ = m.connection.Close()
	m.mutex.Lock()
	streams := m.streams
	m.streams, m.isRetired = nil, true
	m.mutex.Unlock()
	for _, s := range streams {
		_ = s.receiveFrame(frameClose, 0, nil)
	}
	return cmp.Or(frameErr, err)
}

// receiveFrames consumes the whole frames of the input.
func (m *Multiplexer) receiveFrames(handlers *sync.WaitGroup, handle func(*Conn)) (err error) {
	m.takeLocalFrames()
	for input := m.reader.Bytes(); len(input) >= frameHeaderSize && err == nil; input = m.reader.Bytes() {
		kind, id, size := frameKind(input[0]), binary.BigEndian.Uint32(input[1:]), int(binary.BigEndian.Uint32(input[5:]))
		end := frameHeaderSize
		if kind == frameData {
			end += size
		}
		switch {
		case kind < frameOpen || kind > frameEndAhead || end > frameHeaderSize+maxPayloadSize || kind == frameOpen && handle == nil:
			return fmt.Errorf("unexpected frame of kind %d and size %d", kind, size)
		case len(input) < end:
			return nil
		case kind == frameOpen:
			err = m.acceptStream(id, handlers, handle)
		case kind == frameCredit && size == 0:
			m.keepaliveCount.Add(1)
		default:
			err = m.findStream(id).receiveFrame(kind, size, input[frameHeaderSize:end])
		}
		m.reader.Discard(end)
	}
	return err
}

func (m *Multiplexer) acceptStream(id uint32, handlers *sync.WaitGroup, handle func(*Conn)) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.streams[id] != nil || len(m.streams) >= 2*MaxStreamCount { // Handlers end after the peer has closed their streams.
		return fmt.Errorf("stream %d is open already, or exceeds the limit of %d streams", id, MaxStreamCount)
	}
	accepted := m.addStreamLocked(id).conn
	handlers.Go(func() {
		defer accepted.Close()
		defer panics.Recover(func(error) {})
		handle(accepted)
	})
	return nil
}

// OpenStream returns a new stream without waiting for the peer.
func (m *Multiplexer) OpenStream() (*Conn, error) {
	hasEnded := m.socket.HasInputEnded()
	m.mutex.Lock()
	if hasEnded || m.isRetired || len(m.streams) >= MaxStreamCount {
		m.mutex.Unlock()
		return nil, fmt.Errorf("the connection to %s has ended, or has %d streams", m.socket.remoteAddress, MaxStreamCount)
	}
	for m.lastID++; m.streams[m.lastID] != nil; {
		m.lastID++
	}
	s := m.addStreamLocked(m.lastID)
	// The frame leaves with the stream's first write.
	m.appendFrameLocked(frameOpen, s.id, 0, nil)
	m.mutex.Unlock()
	return s.conn, nil
}

func (m *Multiplexer) addStreamLocked(id uint32) *stream {
	s := &stream{multiplexer: m, id: id, credit: windowSize}
	s.conn, m.streams[id] = newConn(s, m.socket), s
	s.conn.loop.Store(m.socket.loop.Load())
	s.notifyPostedFunc = s.notifyPosted
	return s
}

// CountStreams returns the number of streams that are open on this side.
func (m *Multiplexer) CountStreams() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.streams)
}

// GetReceiveCount returns a number that grows whenever input arrives.
func (m *Multiplexer) GetReceiveCount() uint64 { return m.receiveCount.Load() }

// IsBehind reports whether input or frames wait for this side's event loop.
func (m *Multiplexer) IsBehind() (isBehind bool) {
	_ = rawsocket.Control(m.socket, func(descriptor int) { isBehind = rawsocket.HasEvent(descriptor, unix.POLLIN) }) // A closed socket has no input.
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return isBehind || m.isScheduled
}

// SendKeepalive tells the peer that its output arrives. It is an empty credit, which every version accepts.
func (m *Multiplexer) SendKeepalive() { m.sendFrame(frameCredit, 0, 0, nil) }

// GetKeepaliveCount returns the number of the peer's calls of SendKeepalive that have arrived.
func (m *Multiplexer) GetKeepaliveCount() uint64 { return m.keepaliveCount.Load() }

// Abort ends every stream, and discards the output that the peer has not received.
func (m *Multiplexer) Abort() {
	_ = rawsocket.Control(m.socket, func(descriptor int) {
		_ = unix.SetsockoptLinger(descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	})
	_ = m.socket.Close()
}

// GetRemoteAddress returns the peer's address.
func (m *Multiplexer) GetRemoteAddress() string { return m.socket.RemoteAddr().String() }

func (m *Multiplexer) findStream(id uint32) *stream {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.streams[id]
}

// Retire admits no new stream, and closes the connection once the open ones are closed.
func (m *Multiplexer) Retire() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isRetired = true
	m.closeIfUnusedLocked()
}

func (m *Multiplexer) removeStream(id uint32) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.streams, id)
	m.closeIfUnusedLocked()
}

func (m *Multiplexer) closeIfUnusedLocked() {
	if m.isRetired && len(m.streams) == 0 {
		_ = m.socket.Close()
	}
}

func (m *Multiplexer) appendFrameLocked(kind frameKind, id uint32, size int, payload []byte) {
	frame := m.output.reserveSpace(frameHeaderSize + len(payload))
	frame[0] = byte(kind)
	binary.BigEndian.PutUint32(frame[1:], id)
	binary.BigEndian.PutUint32(frame[5:], uint32(size))
	copy(frame[frameHeaderSize:], payload)
	m.output.extendContent(len(frame))
}

func (m *Multiplexer) sendFrame(kind frameKind, id uint32, size int, payload []byte) {
	m.mutex.Lock()
	m.appendFrameLocked(kind, id, size, payload)
	isFull, wasScheduled := m.output.Len() >= maxBatchSize, m.isScheduled
	m.isScheduled = true
	m.mutex.Unlock()
	switch peer := m.localPeer.Load(); {
	case isFull && peer == nil:
		m.sendBatch()
	case wasScheduled:
	case peer != nil:
		peer.notifyLocally()
	default:
		m.socket.loop.Load().RunAfterEvents(m.sendBatchFunc)
	}
}

// sendBatch also sends the frames that other goroutines add meanwhile. It leaves a failure for Serve to
// find, which first delivers what the peer has sent.
func (m *Multiplexer) sendBatch() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isSending {
		return
	}
	for m.isSending = true; m.output.Len() > 0; {
		m.output, m.batch = m.batch, m.output
		m.mutex.Unlock()
		// TLS makes one write for each record of 16 KiB.
		m.socket.setCorked(true)
		_, _ = m.connection.Write(m.batch.Bytes())
		m.socket.setCorked(false)
		m.mutex.Lock()
		m.batch.Discard(m.batch.Len())
		// Workers may add frames for as long as the loop sends, and it has to receive too.
		if size := m.output.Len(); size > 0 && size < maxBatchSize && m.socket.loop.Load().deferAction(m.sendBatchFunc) {
			m.isSending = false
			return
		}
	}
	m.isScheduled, m.isSending = false, false
}

// admitWrite reports whether s may write size bytes now. If not, it resumes s later.
func (m *Multiplexer) admitWrite(s *stream, size int) bool {
	if backlogSize := m.socket.GetUnsentSize(); backlogSize == 0 || size <= smallSize && backlogSize < maxBacklogSize {
		return true
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !s.isBlocked {
		s.isBlocked, m.blocked = true, append(m.blocked, s)
		if len(m.blocked) == 1 {
			go m.resumeStreams()
		}
	}
	return false
}

// resumeStreams gives the blocked streams one turn after another, until none is left.
func (m *Multiplexer) resumeStreams() {
	for hasMore := true; hasMore; {
		_ = m.socket.Flush()
		m.mutex.Lock()
		s := m.blocked[0]
		s.isBlocked = false
		m.mutex.Unlock()
		s.conn.resumeOutput()
		m.mutex.Lock()
		m.blocked = m.blocked[1:]
		hasMore = len(m.blocked) > 0
		m.mutex.Unlock()
	}
}
