// Package gatewire defines the protocol between a proxy and a gate. The proxy opens one stream of
// a shared connection for each client session, and sends a Hello, the session's state and then the client's
// bytes unchanged. The gate answers with frames: replies for the client, and at most one redirect. Each
// frame says how many of the client's bytes the gate has passed to the server, so after a redirect
// the proxy sends exactly the remaining bytes, and the state from the redirect, to the next gate.
package gatewire

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/transport/link"
)

const (
	// Version is the protocol version that this build speaks.
	Version = 1
	// HoldTimeout is the longest time that a request waits for a primary, summed over all gates
	// and the proxy. The rest of the stall limit is for delivering the error.
	HoldTimeout = ownership.StallLimit - 200*time.Millisecond
	// AbandonAge is the time after which a request counts as held although it has waited only for new connections. A held
	// request is dropped if its client has closed the connection. Any other may be that of a client which only sends no more.
	AbandonAge = 500 * time.Millisecond
	// HelloTimeout is how long a gate waits for the Hello of an authenticated proxy.
	HelloTimeout = 2 * time.Minute
	// MaxStateSize is the largest encoded session state, in bytes.
	MaxStateSize = 16 << 20
	// FrameHeaderSize is the size of an encoded Frame.
	FrameHeaderSize = 13
)

// Purpose says what a connection to a gate is for.
type Purpose string

// The purposes of a connection.
const (
	// PurposeMultiplex makes the connection an eventloop.Multiplexer, after an empty FrameReply. Each of
	// its streams starts with a Hello of another purpose.
	PurposeMultiplex Purpose = "multiplex"
	// PurposeSession carries a client session.
	PurposeSession Purpose = "session"
	// PurposeRoute asks for the route that the gate knows. The answer is a redirect.
	PurposeRoute Purpose = "route"
	// PurposeCancel cancels the running query of the PostgreSQL session with Hello.CancelKey.
	PurposeCancel Purpose = "cancel"
	// PurposeShutdown redirects each session of Hello.RelayID at its next transaction boundary.
	PurposeShutdown Purpose = "shutdown"
)

// Hello is the first message on a connection to a gate.
type Hello struct {
	Version  int     `json:"version"`
	Purpose  Purpose `json:"purpose"`
	Resource string  `json:"resource"`
	// RelayID identifies the proxy's listener for as long as it runs.
	RelayID string `json:"relay_id,omitempty"`
	// ConnectionID identifies a shared connection, in PurposeMultiplex and PurposeAbort. Release 8fd8432b sends none.
	ConnectionID string `json:"connection_id,omitempty"`
	// Route is the route that the proxy followed. The gate admits the session only in Route.Epoch.
	Route     domain.Route `json:"route"`
	CancelKey []byte       `json:"cancel_key,omitempty"`
	Client    Client       `json:"client,omitzero"`
	// WasHeld is set if the request that follows has waited at the proxy or at another gate.
	WasHeld bool `json:"was_held,omitempty"`
	Transfer
}

// Redirect tells the proxy to continue the session at another gate or in another epoch.
type Redirect struct {
	// Route is the newest route that the gate knows. It may be older than the proxy's.
	Route domain.Route `json:"route"`
	// IsForwarded says, in the answer to a route query, that Route leads to the primary of an unmanaged resource.
	IsForwarded bool `json:"is_forwarded,omitempty"`
	Transfer
}

// Transfer is the part of a session that travels from one gate to the next.
type Transfer struct {
	// HeldFor is how long the session's next request has already waited, without Pace.QueueWait.
	HeldFor time.Duration `json:"held_for,omitempty"`
	// ReconnectsAtOnce asks the proxy to continue the session without waiting for a request. In a Hello,
	// it says that no request follows.
	ReconnectsAtOnce bool `json:"reconnects_at_once,omitempty"`
	// ReconnectAfter, unless zero, asks for an attempt at that after each such time without a request.
	ReconnectAfter time.Duration `json:"reconnect_after,omitempty"`
	// State is opaque to the proxy, and empty for a session that has not started. It contains
	// credentials. It follows the JSON message as raw bytes.
	State []byte `json:"-"`
	// Suffix, if set, is the omitted end of State.
	Suffix *StateSuffix `json:"suffix,omitempty"`
	Pace   Pace         `json:"pace,omitzero"`
}

// Pace holds the means of SampleCount round trips of a session.
type Pace struct {
	// Interval runs from one request to the next, and Pause from a reply to the next request.
	Interval    time.Duration `json:"interval"`
	Pause       time.Duration `json:"pause"`
	SampleCount uint16        `json:"sample_count"`
	// The other fields are those of demand.Pace. Release cc449ca drops them.
	PeriodCount uint8         `json:"period_count,omitempty"`
	ClientWait  time.Duration `json:"client_wait,omitempty"`
	Spread      time.Duration `json:"spread,omitempty"`
	QueueWait   time.Duration `json:"queue_wait,omitempty"`
}

// FrameKind identifies the payload of a frame from the gate.
type FrameKind byte

// The frame kinds.
const (
	// FrameReply holds bytes for the client. An empty one only reports Frame.ConsumedCount.
	FrameReply FrameKind = 'D'
	// FrameRedirect holds a Redirect, and is the last frame of a connection.
	FrameRedirect FrameKind = 'R'
	// FrameNextGate names the agent that a running handoff will probably redirect the session to.
	FrameNextGate FrameKind = 'N'
	// FrameUnanswered is empty, and says that the session's last request, its transaction or its subscription has been open for another second.
	FrameUnanswered FrameKind = 'U'
	// FrameRefusal holds the reason why the gate does not accept the Hello, as text.
	FrameRefusal FrameKind = 'E'
)

// Frame is the header of one message from the gate. PayloadSize bytes follow it.
type Frame struct {
	Kind FrameKind
	// ConsumedCount is the number of client bytes on this connection that may have reached the
	// server. After a redirect or a refusal, no later byte has reached it or ever will.
	ConsumedCount uint64
	PayloadSize   int
}

// WriteHello sends hello, followed by the first bytes of the client's requests, in one write.
func WriteHello(writer io.Writer, hello Hello, requests []byte) error {
	hello.Version = Version
	message, err := encodeWithState(hello, hello.State)
	if err != nil {
		return err
	}
	_, err = writer.Write(append(message, requests...))
	return err
}

// ReadHello reads a Hello and checks its version.
func ReadHello(reader io.Reader) (hello Hello, err error) {
	if err := link.ReadFrame(reader, &hello); err != nil {
		return hello, err
	}
	if hello.Version != Version {
		return hello, fmt.Errorf("gate protocol version is %d, expected %d", hello.Version, Version)
	}
	hello.State, err = readState(reader)
	return hello, err
}

var frameBuffers = sync.Pool{New: func() any { return new([]byte) }}

// WriteFrame sends one frame in one write, so concurrent calls do not interleave.
func WriteFrame(writer io.Writer, kind FrameKind, consumedCount uint64, payload []byte) error {
	buffer := frameBuffers.Get().(*[]byte)
	defer frameBuffers.Put(buffer)
	header := binary.BigEndian.AppendUint64(append((*buffer)[:0], byte(kind)), consumedCount)
	*buffer = append(binary.BigEndian.AppendUint32(header, uint32(len(payload))), payload...)
	_, err := writer.Write(*buffer)
	return err
}

// ReadFrame reads the header of the next frame.
func ReadFrame(reader io.Reader) (Frame, error) {
	var header [FrameHeaderSize]byte
	_, err := io.ReadFull(reader, header[:])
	return DecodeFrame(header[:]), err
}

// DecodeFrame decodes the first FrameHeaderSize bytes of header.
func DecodeFrame(header []byte) Frame {
	return Frame{
		Kind:          FrameKind(header[0]),
		ConsumedCount: binary.BigEndian.Uint64(header[1:]),
		PayloadSize:   int(binary.BigEndian.Uint32(header[9:])),
	}
}

// WriteRedirect sends a FrameRedirect.
func WriteRedirect(writer io.Writer, consumedCount uint64, redirect Redirect) error {
	payload, err := encodeWithState(redirect, redirect.State)
	if err != nil {
		return err
	}
	return WriteFrame(writer, FrameRedirect, consumedCount, payload)
}

// ReadRedirect reads the payload of frame. For a FrameRefusal it returns the reason as an error.
func ReadRedirect(reader io.Reader, frame Frame) (redirect Redirect, err error) {
	if frame.Kind != FrameRedirect {
		reason, _ := io.ReadAll(io.LimitReader(reader, int64(min(frame.PayloadSize, link.MaxFrameSize))))
		return redirect, fmt.Errorf("gate answered with frame %q: %s", frame.Kind, reason)
	}
	if err := link.ReadFrame(reader, &redirect); err != nil {
		return redirect, err
	}
	redirect.State, err = readState(reader)
	return redirect, err
}

func encodeWithState(message any, state []byte) ([]byte, error) {
	var buffer bytes.Buffer
	err := link.WriteFrame(&buffer, message)
	return append(binary.BigEndian.AppendUint32(buffer.Bytes(), uint32(len(state))), state...), err
}

func readState(reader io.Reader) ([]byte, error) {
	var size uint32
	if err := binary.Read(reader, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	if size > MaxStateSize {
		return nil, fmt.Errorf("session state of %d bytes exceeds the limit of %d bytes", size, MaxStateSize)
	}
	state := make([]byte, size)
	_, err := io.ReadFull(reader, state)
	return state, err
}
