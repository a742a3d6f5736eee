package postgres

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
)

const (
	tunnelBufferSize = 64 << 10
	// maxInspectedSize is how much of a message's body an inspector sees.
	maxInspectedSize = 256
	// walHeaderSize is the part of an XLogData message that precedes the WAL.
	walHeaderSize = 25
	// feedbackSize is the part of a standby status update that ends with the replay position.
	feedbackSize = 25
)

// errOmitMessage makes an inspector's message disappear from the connection.
var errOmitMessage = errors.New("the message is omitted")

// inspector sees each protocol message before it is forwarded. It may block, and any error but
// errOmitMessage ends the connection.
type inspector func(ctx context.Context, messageType byte, prefix []byte, bodySize int) error

// forwardMessages returns a function that forwards one direction of a pgwire connection. The
// client's direction starts with a packet that has no type.
func forwardMessages(fromClient bool, inspect inspector) engine.CopyFunc {
	return func(ctx context.Context, destination io.Writer, source io.Reader) error {
		reader, writer := bufio.NewReaderSize(source, tunnelBufferSize), bufio.NewWriterSize(destination, tunnelBufferSize)
		typeSize := 1
		if fromClient {
			typeSize = 0
		}
		for ; ; typeSize = 1 {
			headerSize := typeSize + 4
			header, err := reader.Peek(headerSize)
			if err != nil {
				return err
			}
			bodySize := int(binary.BigEndian.Uint32(header[typeSize:])) - 4
			if bodySize < 0 {
				return fmt.Errorf("protocol message has length %d, expected at least 4", bodySize+4)
			}
			message, err := reader.Peek(headerSize + min(bodySize, maxInspectedSize))
			if err == nil && typeSize == 1 {
				err = inspect(ctx, message[0], message[headerSize:], bodySize)
			}
			if errors.Is(err, errOmitMessage) {
				_, err = reader.Discard(headerSize + bodySize)
			} else if err == nil {
				// Hiding ReadFrom keeps small messages in the buffer, so that they share a write.
				_, err = io.CopyN(struct{ io.Writer }{writer}, reader, int64(headerSize+bodySize))
			}
			if err == nil && reader.Buffered() == 0 {
				err = writer.Flush()
			}
			if err != nil {
				return err
			}
		}
	}
}

// ServeDownstream implements engine.Engine. It records what the downstream has flushed, and passes
// WAL to the other site only once it is on a majority here, so that no election can strand it.
func (e *Engine) ServeDownstream(ctx context.Context, connection net.Conn, downstream *engine.Downstream) error {
	server, err := (&net.Dialer{}).DialContext(ctx, "unix", e.getSocketPath(e.port))
	if err != nil {
		return err
	}
	var isStreaming atomic.Bool
	var sentLSN atomic.Uint64
	inspectFeedback := func(_ context.Context, messageType byte, prefix []byte, _ int) error {
		if messageType == 'Q' {
			// The server streams only from a position that is in its history.
			var high, low uint64
			_, _ = fmt.Sscanf(string(prefix), "START_REPLICATION %X/%X", &high, &low)
			sentLSN.Store(high<<32 | low)
		}
		if isStreaming.Load() && messageType == 'd' && len(prefix) >= feedbackSize && prefix[0] == 'r' {
			// A standby first reports its own replay position, which may lie on an abandoned branch.
			downstream.Acknowledge(domain.LSN(min(binary.BigEndian.Uint64(prefix[9:]), sentLSN.Load())))
			downstream.ReportReplay(domain.LSN(binary.BigEndian.Uint64(prefix[17:])))
		}
		return nil
	}
	inspectWAL := func(ctx context.Context, messageType byte, prefix []byte, bodySize int) error {
		if messageType == 'W' || messageType == 'Z' {
			isStreaming.Store(messageType == 'W')
		}
		if !isStreaming.Load() || messageType != 'd' || len(prefix) < walHeaderSize || prefix[0] != 'w' {
			return nil
		}
		end := binary.BigEndian.Uint64(prefix[1:]) + uint64(bodySize-walHeaderSize)
		sentLSN.Store(end)
		if downstream.IsRemote {
			if err := e.Downstreams.WaitForMajority(ctx, domain.LSN(end)); err != nil {
				return err
			}
		}
		return downstream.WaitToForward(ctx, domain.LSN(end))
	}
	return engine.Relay(ctx, connection, server, forwardMessages(true, inspectFeedback), forwardMessages(false, inspectWAL))
}
