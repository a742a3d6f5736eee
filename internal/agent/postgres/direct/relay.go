package direct

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/files"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/hba"
	"siteshift.example/siteshift/internal/protocol/pgwire"
	"siteshift.example/siteshift/internal/transport/link"
	"siteshift.example/siteshift/internal/transport/tlsserver"
)

const (
	// loginTimeout equals the default of PostgreSQL's authentication_timeout.
	loginTimeout = time.Minute
	// streamBarrierInterval bounds the queries that one replication connection causes.
	streamBarrierInterval = 5 * time.Millisecond
)

var (
	errOtherCertificate = errors.New("the server has not loaded the certificate that the client has seen")
	errFormerPrimary    = errors.New("it is a standby now, and has not compared its log with its successor's")
	errServerReplaced   = errors.New("the server has exited")
)

// connection is one client's.
type connection struct {
	*Server
	client net.Conn
	// identity has no address on a Unix socket.
	identity gatewire.Client
	// serverCertificate is the one that the client has seen.
	serverCertificate *x509.Certificate
	// clientCertificate is set if identity has one.
	clientCertificate *x509.Certificate
	startupPacket     []byte
	user, database    string
	isReplication     bool
	// needsChallenge is set if the server is to check the client's credential.
	needsChallenge bool
	// serverPID is that of the postmaster.
	serverPID  int
	releasedAt time.Time
	// serverKey is the key in clientAddresses.
	serverKey any
}

func getIPAddress(address net.Addr) netip.Addr {
	parsed, _ := netip.ParseAddrPort(address.String())
	if address.Network() != "tcp" { // A client chooses the name of its Unix socket.
		return netip.Addr{}
	}
	return parsed.Addr().Unmap()
}

// getClientAddress returns an engine.Connection.Address.
func (c *connection) getClientAddress() string {
	if !c.identity.Address.IsValid() {
		return ""
	}
	return c.client.RemoteAddr().String()
}

// ResolveClient gives a connection that the agent relays the address of its client.
func (s *Server) ResolveClient(relayed engine.Connection) engine.Connection {
	for _, key := range []any{relayed.Address, relayed.ID} {
		if address, isFound := s.clientAddresses.Load(key); isFound {
			relayed.Address = address.(string)
			break
		}
	}
	return relayed
}

func (s *Server) serveClient(ctx context.Context, client net.Conn) {
	c := &connection{Server: s, client: client, serverPID: s.Process.GetPID()}
	if c.serverPID == 0 && !s.IsDetached() || !s.IsPrivate() {
		return
	}
	defer func() { _ = c.client.Close() }()
	server, err := c.acceptLogin(ctx)
	if server != nil {
		defer server.Close()
		defer context.AfterFunc(ctx, func() { _ = server.Close() })()
		err = c.relayBytes(ctx, server)
	}
	if err == nil || c.startupPacket == nil || !c.releasedAt.IsZero() {
		return
	}
	reply := pgwire.EncodeRetryableError("the server cannot answer now; see the agent's log")
	if refusal, isRefusal := errors.AsType[*pgconn.PgError](err); isRefusal {
		reply = pgwire.EncodeFatalError(refusal.Code, refusal.Message)
	}
	slog.Info("refused a direct login", "resource", s.Resource.Name, "address", c.getClientAddress(), "reason", err)
	_ = c.client.SetDeadline(time.Now().Add(loginTimeout))
	_, _ = c.client.Write(reply)
}

// acceptLogin returns no connection after an error or a cancel request.
func (c *connection) acceptLogin(ctx context.Context) (server net.Conn, err error) {
	ctx, cancel := context.WithTimeout(ctx, loginTimeout)
	defer cancel()
	_ = c.client.SetDeadline(time.Now().Add(loginTimeout))
	defer func() { _ = c.client.SetDeadline(time.Time{}) }()
	address := getIPAddress(c.client.RemoteAddr())
	var config *tls.Config
	hasTLS := func() bool {
		if address.IsValid() {
			config = c.getTLSConfig(ctx)
		}
		return config != nil
	}
	c.client, c.startupPacket, err = pgwire.AcceptStartup(c.client, hasTLS, func(client net.Conn) (pgwire.TLSConnection, error) {
		encrypted, err := tlsserver.Accept(client, config)
		if err == nil {
			c.identity, c.serverCertificate = encrypted.Client, config.Certificates[0].Leaf
			if c.identity.HasCertificate {
				c.clientCertificate = encrypted.ConnectionState().PeerCertificates[0]
			}
		}
		return encrypted, err
	})
	if err != nil {
		return nil, err
	}
	c.identity.Address = address
	if pgwire.GetRequestCode(c.startupPacket) == pgwire.CancelRequestCode {
		c.forwardCancelRequest(ctx)
		return nil, nil
	}
	if err := c.readStartup(); err != nil {
		return nil, err
	}
	return c.connectServer(ctx)
}

// forwardCancelRequest returns once the server has handled the request. Cancellation is best effort.
func (c *connection) forwardCancelRequest(ctx context.Context) {
	server, err := c.DialSocket(ctx)
	if err != nil {
		return
	}
	defer server.Close()
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if _, err := server.Write(c.startupPacket); err == nil {
		_, _ = io.Copy(io.Discard, server)
	}
}

// dialTCP uses TLS if the client does. With the same certificate on both connections, channel binding passes through.
func (c *connection) dialTCP(ctx context.Context, source netip.Addr) (net.Conn, error) {
	server, err := link.DialFrom(ctx, source, c.GetServerAddress())
	if err != nil || !c.identity.IsTLS {
		return server, err
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	encrypted, err := pgwire.RequestTLS(server)
	if err == nil {
		err = encrypted.Handshake()
	}
	if err != nil || !encrypted.ConnectionState().PeerCertificates[0].Equal(c.serverCertificate) {
		return nil, errors.Join(errOtherCertificate, err, server.Close())
	}
	return encrypted, nil
}

func (c *connection) relayBytes(ctx context.Context, server net.Conn) error {
	defer func() { c.clientAddresses.CompareAndDelete(c.serverKey, c.getClientAddress()) }()
	if local := server.LocalAddr(); local.Network() == "tcp" {
		c.serverKey = local.String()
		c.clientAddresses.Store(c.serverKey, c.getClientAddress())
	}
	if _, err := server.Write(c.startupPacket); err != nil {
		return err
	}
	greeting, err := c.readGreeting(server)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	loggedIn := make(chan struct{})
	go func() {
		var requests io.Reader = c.client
		if filter := c.selectRequestFilter(loggedIn); filter != nil {
			reader, writer := io.Pipe()
			defer reader.Close()
			go func() { _ = writer.CloseWithError(filter(ctx, writer, c.client)) }()
			requests = reader
		}
		if c.CopyRequests == nil {
			_, _ = io.Copy(server, requests)
		} else {
			_ = c.CopyRequests(server, requests)
		}
		_ = server.(interface{ CloseWrite() error }).CloseWrite()
	}()
	replies := &replyObserver{source: server, observe: c.NewReplyObserver(), onReady: sync.OnceFunc(func() { close(loggedIn) })}
	return engine.CopyAfterBarrier(ctx, c.client, io.MultiReader(bytes.NewReader(greeting), replies), c.awaitRelease)
}

// selectRequestFilter returns what precedes CopyRequests, or nil. loggedIn is closed at the first ReadyForQuery.
func (c *connection) selectRequestFilter(loggedIn <-chan struct{}) func(ctx context.Context, server io.Writer, client io.Reader) error {
	switch {
	case c.isReplication && c.database != hba.PhysicalReplication:
		return c.CopyFeedback
	case !c.isReplication || c.PrepareBackup == nil:
		return nil
	}
	return func(ctx context.Context, server io.Writer, client io.Reader) error {
		return copyBackupRequests(ctx, server, client, func(ctx context.Context, hasUnmarkedBase bool) error {
			select {
			case <-loggedIn:
				return c.PrepareBackup(ctx, hasUnmarkedBase)
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	}
}

// readGreeting reads up to the server's first challenge, its refusal or the pid of its process.
func (c *connection) readGreeting(server io.Reader) (greeting []byte, err error) {
	for {
		kind, body, err := pgwire.ReadMessage(server)
		if err != nil {
			return nil, err
		}
		greeting = pgwire.AppendMessage(greeting, kind, body)
		switch {
		case kind == pgwire.ReplyError || len(body) < 4:
			return greeting, nil
		case kind == pgwire.ReplyAuthentication && binary.BigEndian.Uint32(body) != pgproto3.AuthTypeOk:
			return greeting, nil
		case kind == pgwire.ReplyAuthentication && c.needsChallenge:
			return nil, newRefusal(codeInvalidAuthorization, "the server has not checked the credential of user %q; reload its pg_hba.conf", c.user)
		case kind == pgwire.ReplyBackendKey:
			if c.serverKey == nil {
				c.serverKey = int64(binary.BigEndian.Uint32(body))
				c.clientAddresses.Store(c.serverKey, c.getClientAddress())
			}
			return greeting, nil
		}
	}
}

func (c *connection) awaitRelease(ctx context.Context) error {
	if c.isReplication {
		_ = clock.Sleep(ctx, time.Until(c.releasedAt.Add(streamBarrierInterval))) // AwaitRelease reports the end of ctx.
	}
	err := c.AwaitRelease(ctx, c.serverPID, c.isReplication)
	if err == nil {
		c.releasedAt = time.Now()
		return nil
	}
	const format = "the primary cannot prove that its data is saved and current (%v); an administrator can connect to the socket in %s"
	return newRefusal(pgwire.CodeCannotConnectNow, format, err, c.SocketDirectory)
}

// AwaitRelease returns nil once the output that the server serverPID has produced before the call may leave the host. A standby has
// only WAL that its upstream has flushed too, unless it has been a primary.
func (s *Server) AwaitRelease(ctx context.Context, serverPID int, includesFlushedLog bool) error {
	// pg_promote removes the file before the server accepts a write.
	isStandby := func() bool {
		return s.StandbyPID.Load() == int64(serverPID) && files.IsPresent(s.GetStandbySignalPath())
	}
	isSavedStandby := func() bool { return isStandby() && (s.MayShowUnsavedWrites == nil || !s.MayShowUnsavedWrites()) }
	if isSavedStandby() {
		return nil
	}
	isReplaced := func() bool { return s.Process.GetPID() != serverPID && !s.IsDetached() }
	err := engine.RepeatBarrier(ctx, func(ctx context.Context) error {
		switch {
		case s.IsDetached() || isReplaced() || isSavedStandby():
			return nil
		case isStandby():
			return errFormerPrimary
		}
		return s.AwaitBarrier(ctx, includesFlushedLog)
	})
	if isReplaced() {
		return errServerReplaced
	}
	return err
}
