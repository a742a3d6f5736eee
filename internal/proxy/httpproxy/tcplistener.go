package httpproxy

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/proxy/http1"
	"siteshift.example/siteshift/internal/proxy/httpmessage"
	"siteshift.example/siteshift/internal/transport/link"
)

// unrecognizedNameAlert is a TLS record with the fatal alert unrecognized_name.
var unrecognizedNameAlert = []byte{21, 3, 3, 0, 2, 2, 112}

var refusalLog = rate.Sometimes{Interval: 10 * time.Second}

// ServeTCP passes each connection to handler as a CONNECT to the service. It drains and aborts as Serve does.
func ServeTCP(ctx context.Context, listener net.Listener, serviceName string, handler http.HandlerFunc) {
	link.ServeConnections(ctx, budgetedListener{listener}, func(ctx context.Context, socket net.Conn) {
		serveSocket(ctx, &prefixedSocket{Conn: link.NewRawSocket(socket)}, serviceName, handler)
	})
}

// ServePassthrough is ServeTCP for the service that each client's SNI names.
func (p *Proxy) ServePassthrough(ctx context.Context, listener net.Listener, handler http.HandlerFunc) {
	link.ServeConnections(ctx, budgetedListener{listener}, func(ctx context.Context, socket net.Conn) {
		serverName, input := readServerName(socket)
		if service := p.findService(serverName); service != nil && service.Protocol == inventory.ProtocolTLSPassthrough {
			serveSocket(ctx, &prefixedSocket{link.NewRawSocket(socket), input}, service.Name, handler)
		} else if len(input) > 0 {
			logRefusal(socket, fmt.Sprintf("server name is %.255q, expected a service with protocol tls_passthrough", serverName))
			_, _ = socket.Write(unrecognizedNameAlert) // The connection is closed in any case.
		}
	})
}

func logRefusal(socket net.Conn, reason string) {
	refusalLog.Do(func() {
		slog.Warn("refused a connection", "listener", socket.LocalAddr(), "client", socket.RemoteAddr(), "reason", reason)
	})
}

// recordingSocket keeps what is read, and sends nothing.
type recordingSocket struct {
	net.Conn
	input []byte
}

func (s *recordingSocket) Read(buffer []byte) (int, error) {
	size, err := s.Conn.Read(buffer)
	s.input = append(s.input, buffer[:size]...)
	return size, err
}

func (s *recordingSocket) Write([]byte) (int, error) { return 0, errors.ErrUnsupported }

// readServerName lets crypto/tls parse the ClientHello, whose size that limits to 64 KiB. It returns "" for any other input.
func readServerName(socket net.Conn) (serverName string, input []byte) {
	_ = socket.SetReadDeadline(time.Now().Add(readHeaderTimeout))
	recorder := &recordingSocket{Conn: socket}
	_ = tls.Server(recorder, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		serverName = hello.ServerName
		return nil, errors.ErrUnsupported
	}}).Handshake() // It always fails.
	_ = socket.SetReadDeadline(time.Time{})
	return serverName, recorder.input
}

// prefixedSocket is a client's connection, of which prefix has already been read.
type prefixedSocket struct {
	net.Conn
	prefix []byte
}

func (s *prefixedSocket) Read(buffer []byte) (int, error) {
	if size := copy(buffer, s.prefix); size > 0 {
		s.prefix = s.prefix[size:]
		return size, nil
	}
	return s.Conn.Read(buffer)
}

func (s *prefixedSocket) CloseWrite() error { return http1.CloseWrite(s.Conn) }

func (s *prefixedSocket) SetLinger(seconds int) error {
	http1.SetResetOnClose(s.Conn, seconds == 0)
	return nil
}

// socketWriter answers the CONNECT that stands for a TCP connection.
type socketWriter struct {
	// Buffer receives the text of a refusal.
	bytes.Buffer
	socket *prefixedSocket
}

func (w *socketWriter) Header() http.Header { return http.Header{} }

func (w *socketWriter) WriteHeader(int) {}

func (w *socketWriter) AcceptTunnel() (io.ReadWriteCloser, error) { return w.socket, nil }

// serveSocket turns a refusal into a reset.
func serveSocket(ctx context.Context, socket *prefixedSocket, serviceName string, handler http.HandlerFunc) {
	httpmessage.GrowStack[httpmessage.SmallFrame]()
	writer := &socketWriter{socket: socket}
	handler(writer, newTunnelRequest(ctx, serviceName, socket.RemoteAddr().String()))
	if writer.Len() > 0 {
		logRefusal(socket, string(bytes.TrimSpace(writer.Bytes())))
		http1.SetResetOnClose(socket, true)
	}
}
