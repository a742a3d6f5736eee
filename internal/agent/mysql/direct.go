package mysql

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/platform/tcplistener"
	"siteshift.example/siteshift/internal/transport/link"
)

const directLoginTimeout = 10 * time.Second

// directListener holds the replica's address, since the server listens only on a private one.
type directListener struct {
	mutex    sync.Mutex
	listener net.Listener
	stop     context.CancelFunc
	isClosed bool
	lastID   int64
	clients  map[int64]directClient
}

type directClient struct {
	engine.Connection
	socket net.Conn
}

// RefreshListener binds the replica's address, unless it is bound.
func (e *Engine) RefreshListener() error {
	d := &e.direct
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.listener != nil || d.isClosed {
		return nil
	}
	listener, err := tcplistener.Listen("tcp", e.Replica.Address)
	if err != nil {
		return err
	}
	var ctx context.Context
	ctx, d.stop = context.WithCancel(context.Background())
	d.listener, d.clients = listener, map[int64]directClient{}
	go link.ServeConnections(ctx, listener, e.serveDirectClient)
	return nil
}

// close is closeListener for good.
func (d *directListener) close() {
	d.mutex.Lock()
	d.isClosed = true
	d.mutex.Unlock()
	d.closeListener()
}

func (d *directListener) closeListener() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.listener != nil {
		_ = d.listener.Close()
		d.stop()
		d.listener = nil
	}
}

func (d *directListener) addClient(client directClient) (remove func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.lastID++
	client.ID = d.lastID
	d.clients[client.ID] = client
	return func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		delete(d.clients, client.ID)
	}
}

func (d *directListener) closeConnections() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, client := range d.clients {
		_ = client.socket.Close()
	}
}

// serveDirectClient relays a client of the primary for one epoch. Each reply passes the barrier and the lease check.
func (e *Engine) serveDirectClient(ctx context.Context, socket net.Conn) {
	c := e.capture.Load()
	isOpened := func() bool { return c == nil && e.capture.Load() == nil && e.IsDeposed != nil && e.IsDeposed() }
	awaitRelease := func(ctx context.Context) error {
		if isOpened() {
			return nil
		}
		if err := engine.RepeatBarrier(ctx, e.AwaitRelease); err != nil || e.capture.Load() == c {
			return err
		}
		return errNotPrimary
	}
	_ = socket.SetDeadline(time.Now().Add(directLoginTimeout))
	relayed, err := e.Driver.AcceptDirect(ctx, socket, c != nil || isOpened(), func() (net.Conn, error) {
		return link.DialFrom(ctx, link.FindSourceAddress(e.Replica.Address), e.GetServerAddress())
	})
	if err != nil {
		slog.Debug("a direct client has not logged in", "resource", e.Resource.Name, "error", err)
		return
	}
	_ = socket.SetDeadline(time.Time{})
	defer e.direct.addClient(directClient{socket: socket, Connection: engine.Connection{
		Address: socket.RemoteAddr().String(), User: relayed.User, Application: relayed.Application, StartedAt: time.Now(),
	}})()
	_ = engine.Relay(ctx, relayed.Client, relayed.Server, relayed.CopyRequests, func(ctx context.Context, client io.Writer, server io.Reader) error {
		return engine.CopyAfterBarrier(ctx, client, relayed.RewriteReplies(server), awaitRelease)
	})
}

func (d *directListener) listConnections() (connections []engine.Connection) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, client := range d.clients {
		connections = append(connections, client.Connection)
	}
	return connections
}

func (d *directListener) closeConnection(id int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if client, isOpen := d.clients[id]; isOpen {
		_ = client.socket.Close()
	}
}
