package servicetls

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/transport/link"
	"siteshift.example/siteshift/internal/transport/tlsserver"
)

// The ALPN protocols.
const (
	ProtocolHTTP1 = "http/1.1"
	ProtocolHTTP2 = "h2"
)

const recordTypeHandshake = 22

var refusalLog = rate.Sometimes{Interval: 10 * time.Second}

// Connection is TLS over a TCP socket. An accepted one is cleartext if its client has started without TLS, so that it can be told why it is refused.
type Connection struct {
	// Conn is the socket.
	net.Conn
	socket    *net.TCPConn
	transport pollingSocket
	// startOnce, unless nil, performs the server's handshake.
	startOnce func() error
	secured   atomic.Pointer[tls.Conn]
	caller    string
	guard     atomic.Pointer[tlsserver.RevocationGuard]
	isReset   atomic.Bool
}

// pollingSocket is what TLS reads and writes.
type pollingSocket struct {
	net.Conn
	// isPolling makes a Read fail as at a deadline instead of waiting.
	isPolling atomic.Bool
}

func (s *pollingSocket) Read(buffer []byte) (int, error) {
	if s.isPolling.Load() && link.IsIdle(s.Conn) {
		return 0, os.ErrDeadlineExceeded
	}
	return s.Conn.Read(buffer)
}

func newConnection(socket net.Conn) *Connection {
	return &Connection{Conn: socket, socket: socket.(*net.TCPConn), transport: pollingSocket{Conn: link.NewRawSocket(socket)}}
}

// Accept returns the server's end of socket. Its first Read performs the handshake, whose duration the caller must limit.
// getLoader returns the listener's present loader, or nil. Its revocation lists also apply to the open connection.
func (l *Loader) Accept(socket net.Conn, getLoader func() *Loader) *Connection {
	c := newConnection(socket)
	c.startOnce = sync.OnceValue(func() error {
		if !c.startsWithHandshake() {
			return nil
		}
		config, problem := l.GetConfig()
		if config == nil {
			return problem
		}
		secured := tls.Server(&c.transport, config)
		err := secured.Handshake()
		if err == nil {
			c.caller = describeCaller(secured.ConnectionState())
			c.guard.Store(tlsserver.NewRevocationGuard(secured.ConnectionState(), func() *tls.Config { return getLoader().getRevokingConfig() }))
			c.secured.Store(secured)
		} else if !errors.Is(err, io.EOF) && !errors.Is(err, net.ErrClosed) {
			refusalLog.Do(func() {
				slog.Warn("TLS handshake failed", "listener", socket.LocalAddr(), "client", socket.RemoteAddr(), "error", fmt.Sprintf("%.200s", err))
			})
		}
		return err
	})
	return c
}

// startsWithHandshake waits for the first byte. After a failure of the socket it returns true, and the handshake reports that.
func (c *Connection) startsWithHandshake() bool {
	first := [1]byte{recordTypeHandshake}
	if raw, err := c.socket.SyscallConn(); err == nil {
		_ = raw.Read(func(descriptor uintptr) bool {
			_, _, err := unix.Recvfrom(int(descriptor), first[:], unix.MSG_PEEK)
			return !errors.Is(err, unix.EAGAIN)
		})
	}
	return first[0] == recordTypeHandshake
}

// Connect performs the client's handshake on socket, which it closes if that fails. protocols are offered by ALPN.
func Connect(ctx context.Context, socket net.Conn, settings inventory.InstanceTLS, protocols ...string) (net.Conn, error) {
	config, err := GetClientLoader(settings).GetConfig()
	if config != nil {
		c, config := newConnection(socket), config.Clone()
		config.ServerName, config.InsecureSkipVerify, config.NextProtos = settings.ServerName, settings.InsecureSkipVerify, protocols
		c.secured.Store(tls.Client(&c.transport, config))
		if err = c.secured.Load().HandshakeContext(ctx); err == nil {
			return c, nil
		}
	}
	_ = socket.Close()
	return nil, fmt.Errorf("TLS handshake: %w", err)
}

// IsSecured reports whether the handshake has succeeded. c may be nil.
func (c *Connection) IsSecured() bool { return c != nil && c.secured.Load() != nil }

// GetCaller describes the client's verified certificate, or returns "". c may be nil.
func (c *Connection) GetCaller() string {
	if !c.IsSecured() {
		return ""
	}
	return c.caller
}

func (c *Connection) getStream() net.Conn {
	if secured := c.secured.Load(); secured != nil {
		return secured
	}
	return &c.transport
}

func (c *Connection) Read(buffer []byte) (int, error) {
	if c.startOnce != nil {
		if err := c.startOnce(); err != nil {
			return 0, err
		}
	}
	return c.guard.Load().ReadChecked(c.getStream(), buffer)
}

func (c *Connection) Write(data []byte) (int, error) {
	return c.guard.Load().WriteChecked(c.getStream(), data)
}

// IsIdle reports whether the peer has neither sent data nor closed the connection, which is unusable otherwise. The socket
// cannot tell: it also receives session tickets, and TLS may have buffered a record.
func (c *Connection) IsIdle() bool {
	c.transport.isPolling.Store(true)
	defer c.transport.isPolling.Store(false)
	size, err := c.Read(make([]byte, 1))
	return size == 0 && errors.Is(err, os.ErrDeadlineExceeded)
}

// CloseWrite ends the peer's input and keeps the other direction open.
func (c *Connection) CloseWrite() error {
	if secured := c.secured.Load(); secured != nil {
		_ = secured.CloseWrite() // The socket repeats any lasting error.
	}
	return c.socket.CloseWrite()
}

// SetLinger is that of the socket. With 0 seconds, Close also omits the alert that marks an orderly end.
func (c *Connection) SetLinger(seconds int) error {
	c.isReset.Store(seconds == 0)
	return c.socket.SetLinger(seconds)
}

// Close does not wait for its alert, which may be behind unsent data for some seconds.
func (c *Connection) Close() error {
	secured := c.secured.Load()
	if secured == nil || c.isReset.Load() {
		return c.socket.Close()
	}
	go func() { _ = secured.Close() }()
	return nil
}

// SyscallConn implements syscall.Conn.
func (c *Connection) SyscallConn() (syscall.RawConn, error) { return c.socket.SyscallConn() }
