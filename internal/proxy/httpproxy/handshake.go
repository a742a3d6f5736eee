package httpproxy

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"golang.org/x/net/http2"
)

// dialPeerConnection returns an HTTP/2 connection on which the peer has answered. A relay or a load
// balancer on the path accepts connections even if the peer is dead or cut off, and a request that
// was written to such a connection could not be sent elsewhere.
func (u *upstream) dialPeerConnection(ctx context.Context) (net.Conn, error) {
	connection, err := u.dialConnection(ctx)
	if err != nil {
		return nil, err
	}
	_ = connection.SetDeadline(time.Now().Add(probeTimeout))
	firstByte := make([]byte, 1)
	if _, err = io.WriteString(connection, http2.ClientPreface); err == nil {
		_, err = io.ReadFull(connection, firstByte)
	}
	if err != nil {
		u.setEjection(err)
		return nil, errors.Join(fmt.Errorf("%w: HTTP/2 handshake: %w", errNotSent, err), connection.Close())
	}
	_ = connection.SetDeadline(time.Time{})
	return &prefacedConnection{Conn: connection, reader: io.MultiReader(bytes.NewReader(firstByte), connection), skipCount: len(http2.ClientPreface)}, nil
}

// prefacedConnection hides from the transport that the client preface has been sent, and that the
// first byte of the answer has been read.
type prefacedConnection struct {
	net.Conn
	reader    io.Reader
	skipCount int
}

func (c *prefacedConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func (c *prefacedConnection) Write(buffer []byte) (int, error) {
	skippedCount := min(c.skipCount, len(buffer))
	c.skipCount -= skippedCount
	count, err := c.Conn.Write(buffer[skippedCount:])
	return skippedCount + count, err
}
