// Package instance gives access to one PostgreSQL replica, whatever its role: the data directory, the installed
// programs, the server's process and the agent's own connections to it. The other parts of the engine build on it.
package instance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgxpool"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/adminpool"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/platform/files"
)

const (
	defaultAdminUser = "postgres"
	// StreamTunnelPort names the socket of the tunnel for replication like that of a server on this port.
	StreamTunnelPort = "1"
	// CopyTunnelPort does so for the tunnel of a rewind.
	CopyTunnelPort = "2"
)

// Instance locates one replica's files, programs and server. It is safe for concurrent use.
type Instance struct {
	engine.Config
	addressState
	Host, Port                  string
	DataDirectory, WALDirectory string
	SocketDirectory             string
	Pool                        *pgxpool.Pool
	Connector                   *adminpool.Connector
	// OnFindServer tells that the server may have been started or configured by someone else.
	OnFindServer func()
	// OnDisconnect must close the long-lived connections that came from ConnectDatabase.
	OnDisconnect func()
	logs         pgdata.LogCache
}

// New neither starts the server nor connects to it.
func New(config engine.Config) (*Instance, error) {
	config.Resource.AdminUser = cmp.Or(config.Resource.AdminUser, defaultAdminUser)
	host, port, err := net.SplitHostPort(config.Replica.Address)
	if err != nil {
		return nil, err
	}
	i := &Instance{
		Config:          config,
		Host:            host,
		Port:            port,
		DataDirectory:   config.Replica.DataDirectory,
		WALDirectory:    filepath.Join(config.Replica.DataDirectory, "pg_wal"),
		SocketDirectory: filepath.Join(config.Agent.SocketDirectory, config.Resource.Name),
		OnFindServer:    func() {},
		OnDisconnect:    func() {},
	}
	if maxLength := len(syscall.RawSockaddrUnix{}.Path) - 1; len(i.GetSocketPath(port)) > maxLength {
		return nil, fmt.Errorf("socket path %s is longer than %d bytes; set a shorter socket_directory", i.GetSocketPath(port), maxLength)
	}
	return i, i.createPool()
}

// GetSocketPath returns the path of the server's own socket or a tunnel's.
func (i *Instance) GetSocketPath(port string) string {
	return filepath.Join(i.SocketDirectory, ".s.PGSQL."+port)
}

// DialSocket connects to the server's Unix socket.
func (i *Instance) DialSocket(ctx context.Context) (net.Conn, error) {
	return (&net.Dialer{}).DialContext(ctx, "unix", i.GetSocketPath(i.Port))
}

// FindServer returns the server that runs in the data directory, or an error that wraps
// os.ErrNotExist. It links that server's socket to the path at which the engine expects it.
func (i *Instance) FindServer() (engine.ProcessID, error) {
	i.logs.Invalidate()
	i.OnFindServer()
	pidFile, err := pgdata.LoadPIDFile(i.DataDirectory)
	if pgdata.IsTransient(err) {
		return engine.ProcessID{}, err
	}
	id, err := i.Process.Identify(pidFile.PID)
	if err != nil {
		return id, err
	}
	i.observeServerAddress(id.PID)
	port, socketDirectory := pidFile.Port, pidFile.SocketDirectory
	switch {
	case port != i.Port:
		return id, fmt.Errorf("the server has port %s, but its address in the inventory is %s", port, i.Replica.Address)
	case !filepath.IsAbs(socketDirectory):
		return id, fmt.Errorf("the server's first socket directory is %q; set unix_socket_directories to an absolute path and restart it", socketDirectory)
	case socketDirectory == i.SocketDirectory:
		return id, nil
	}
	linkPath, target := i.GetSocketPath(i.Port), filepath.Join(socketDirectory, ".s.PGSQL."+port)
	if current, _ := os.Readlink(linkPath); current == target {
		return id, nil
	}
	i.Pool.Reset()
	return id, errors.Join(os.MkdirAll(i.SocketDirectory, 0o700), files.RemoveIfPresent(linkPath), os.Symlink(target, linkPath))
}

// Ping implements engine.Engine. It asks for TLS, which a new server process answers before the login. The
// answer thus needs no connection slot, and none of the locks that a user's statement can hold.
func (i *Instance) Ping(ctx context.Context) error {
	connection, err := i.DialSocket(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	frontend := pgproto3.NewFrontend(connection, connection)
	frontend.Send(&pgproto3.SSLRequest{})
	if err := frontend.Flush(); err != nil {
		return err
	}
	_, err = connection.Read(make([]byte, 1))
	return err
}
