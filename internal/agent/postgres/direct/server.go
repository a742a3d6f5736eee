// Package direct serves the clients that connect to a private PostgreSQL server without a proxy, such as backup tools, exporters and
// pg_cron. The agent binds the addresses and Unix sockets that the server would have, applies pg_hba.conf to the real client (login.go),
// and then relays bytes. A primary's output passes the same barrier and lease check as a reply of the gate (relay.go). Such a
// connection is never held or moved: it ends with its server or its agent.
package direct

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/access"
	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/platform/files"
	"siteshift.example/siteshift/internal/platform/tcplistener"
	"siteshift.example/siteshift/internal/transport/link"
)

// refreshInterval is how soon a new address of the host is bound for listen_addresses = '*'.
const refreshInterval = 2 * time.Second

// Hooks are the agent's decisions about direct clients. They are set before any address is bound.
type Hooks struct {
	// AwaitBarrier returns nil once all that the primary had made visible before the call is saved, and its lease is valid.
	// With includesFlushedLog, the WAL that it had flushed is saved too.
	AwaitBarrier func(ctx context.Context, includesFlushedLog bool) error
	// MayShowUnsavedWrites, if set, reports whether a standby must not answer yet.
	MayShowUnsavedWrites func() bool
	// IsDetached reports whether the primary has left its majority for good.
	IsDetached func() bool
	// CopyRequests, if set, forwards the messages that follow the startup packet.
	CopyRequests func(server io.Writer, client io.Reader) error
	// CopyFeedback, if set, precedes CopyRequests on a connection for logical replication.
	CopyFeedback func(ctx context.Context, server io.Writer, client io.Reader) error
	// PrepareBackup, if set, precedes each BASE_BACKUP of a client that has logged in. hasUnmarkedBase is set if that has uploaded a
	// manifest without pgdata.ChecksumMarkerPath. An error ends the connection.
	PrepareBackup func(ctx context.Context, hasUnmarkedBase bool) error
	// IsUserRefused reports whether direct access is closed to every application of user.
	IsUserRefused func(user string) bool
	// NewReplyObserver returns a function that gets each CommandComplete and ReadyForQuery of one connection, before its barrier.
	NewReplyObserver func() func(kind byte, body []byte)
	// CheckPassword runs the exchange of a password method against secret, a pg_authid.rolpassword.
	CheckPassword func(client net.Conn, user, method, secret string, channelBinding []byte) error
}

// Server holds the public listeners of one replica. It is safe for concurrent use.
type Server struct {
	*instance.Instance
	Hooks
	Access *access.Control
	// IdentPort is that of the clients' ident servers. Zero selects the standard one.
	IdentPort int

	tls tlsCache
	// clientAddresses maps the local address of each relayed TCP connection, and the pid of each other one's server process, to its client's address.
	clientAddresses sync.Map

	mutex     sync.Mutex
	listeners map[string]net.Listener
	// failures holds the last error of each optional address, which is logged once.
	failures    map[string]string
	refreshedAt time.Time
	// isClosed is set from Close until the next PrepareStart, while the addresses belong to a released server.
	isClosed bool
	// ctx ends with Close.
	ctx    context.Context
	cancel context.CancelFunc
}

// PrepareStart precedes each start of a private server. Like PostgreSQL, it only warns of most addresses, but it needs the replica's own.
func (s *Server) PrepareStart() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = false
	_, err := s.Access.WriteRuleCopy()
	// For an adopted server, this path is a link to a public socket. The agent's own connections would reach its listener, whose logins wait for them.
	err = errors.Join(err, files.RemoveIfPresent(s.GetSocketPath(s.Port)))
	if marker := filepath.Join(s.SocketDirectory, instance.PrivateMarkerName); !files.IsPresent(marker) {
		// A full disk must not prevent the start.
		_ = os.WriteFile(marker, nil, 0o600)
	}
	// The server trusts every connection to the socket in that directory.
	return errors.Join(err, os.Chmod(s.SocketDirectory, 0o700), s.SelectPrivateHost(), s.listenLocked())
}

// RefreshListeners binds those addresses of a private server that are not bound yet. It is meant for periodic calls.
func (s *Server) RefreshListeners() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.IsPrivate() && !s.isClosed && (s.listeners == nil || time.Since(s.refreshedAt) >= refreshInterval) {
		s.reportFailureLocked(s.Replica.Address, s.listenLocked())
	}
}

func (s *Server) listenLocked() error {
	if s.listeners == nil {
		s.listeners, s.failures = map[string]net.Listener{}, map[string]string{}
		s.ctx, s.cancel = context.WithCancel(context.Background())
	}
	s.refreshedAt = time.Now()
	err := s.bindHostLocked(s.Host)
	if err == nil {
		s.IsAddressBound.Store(true)
	}
	hosts, socketPaths := s.Access.Configuration.ListPublicListeners()
	for _, host := range hosts {
		s.reportFailureLocked(host, s.bindHostLocked(host))
	}
	for _, path := range socketPaths {
		s.reportFailureLocked(path, s.bindSocketLocked(path))
	}
	return err
}

func (s *Server) reportFailureLocked(address string, err error) {
	if err != nil && s.failures[address] != err.Error() {
		s.failures[address] = err.Error()
		slog.Warn("cannot listen for direct clients", "resource", s.Resource.Name, "address", address, "error", err)
	}
}

// bindHostLocked succeeds if one of the addresses of host is bound.
func (s *Server) bindHostLocked(host string) error {
	addresses, err := engine.ResolveListenHost(host)
	isBound := false
	for _, address := range addresses {
		name := net.JoinHostPort(address.Unmap().String(), s.Port)
		if s.listeners[name] == nil {
			listener, listenErr := tcplistener.Listen("tcp", name)
			if err = errors.Join(err, listenErr); listenErr != nil {
				continue
			}
			s.serveListenerLocked(name, listener)
		}
		isBound = true
	}
	if isBound {
		return nil
	}
	return err
}

// bindSocketLocked gives the socket at path the permissions and the group that the server has given its private one.
func (s *Server) bindSocketLocked(path string) error {
	// The lock file has PostgreSQL's format, so that no other server takes the socket.
	if !files.IsPresent(path+".lock") || s.listeners[path] == nil {
		if err := os.WriteFile(path+".lock", fmt.Appendf(nil, "%d\n%s\n", os.Getpid(), s.DataDirectory), 0o600); err != nil {
			return err
		}
	}
	if listener := s.listeners[path]; listener != nil && files.IsPresent(path) {
		return nil
	} else if listener != nil {
		_ = listener.Close()
		delete(s.listeners, path)
	}
	private, err := os.Stat(s.GetSocketPath(s.Port))
	if errors.Is(err, os.ErrNotExist) {
		s.refreshedAt = time.Time{} // The server is about to start.
		return nil
	}
	if err := errors.Join(err, files.RemoveIfPresent(path)); err != nil {
		return err
	}
	listener, err := net.Listen("unix", path)
	if err != nil {
		return err
	}
	s.serveListenerLocked(path, listener)
	return errors.Join(os.Chown(path, -1, int(private.Sys().(*syscall.Stat_t).Gid)), os.Chmod(path, private.Mode().Perm()))
}

func (s *Server) serveListenerLocked(name string, listener net.Listener) {
	s.listeners[name] = listener
	go link.ServeConnections(s.ctx, listener, s.serveClient)
}

// Close frees the addresses until the next PrepareStart, and ends every connection.
func (s *Server) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	if s.listeners == nil {
		return
	}
	for name, listener := range s.listeners {
		_ = listener.Close()
		if listener.Addr().Network() == "unix" {
			_ = os.Remove(name + ".lock") // The next start removes it too.
		}
	}
	s.cancel()
	s.listeners = nil
	s.IsAddressBound.Store(false)
}
