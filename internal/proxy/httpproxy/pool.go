package httpproxy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxIdleConnectionCount = 1024
	maxResponseHeaderSize  = 1 << 20

	// A request that is written while the upstream closes an idle connection fails with an unknown
	// outcome. maxIdleTime is therefore below the idle timeouts of common servers. If an upstream
	// closes a connection sooner, the pool uses half of that time, and at least minIdleTime, for
	// observedTimeoutLifetime.
	maxIdleTime             = time.Second
	minIdleTime             = 5 * time.Millisecond
	observedTimeoutLifetime = time.Minute
)

// connectionPool is an HTTP/1.1 transport to one upstream. It replaces http.Transport, which resends
// a GET, or a request with an Idempotency-Key, that the upstream may already have processed.
type connectionPool struct {
	dial func(context.Context) (net.Conn, error)

	mutex sync.Mutex
	// idle is a stack, so the connection with the shortest idle time is reused first.
	idle             []*pooledConnection
	isSweepScheduled bool
	observedTimeout  time.Duration
	observationTime  time.Time
}

type pooledConnection struct {
	net.Conn
	pool       *connectionPool
	client     *http.ClientConn
	hasWritten atomic.Bool
	// idleSince is guarded by the pool's mutex, and is zero while the connection is in use.
	idleSince time.Time
}

// RoundTrip implements http.RoundTripper. Its error wraps errNotSent if it wrote no byte.
func (p *connectionPool) RoundTrip(request *http.Request) (*http.Response, error) {
	connection := p.takeIdleConnection()
	if connection == nil {
		var err error
		if connection, err = p.openConnection(request.Context()); err != nil {
			return nil, err
		}
	}
	connection.hasWritten.Store(false)
	response, err := connection.client.RoundTrip(request)
	if err != nil {
		_ = connection.client.Close()
		if !connection.hasWritten.Load() && request.Context().Err() == nil {
			err = fmt.Errorf("%w: %w", errNotSent, err)
		}
		return nil, err
	}
	if response.StatusCode != http.StatusSwitchingProtocols {
		body := response.Body
		response.Body = responseBody{Reader: body, closeBody: sync.OnceValue(func() error {
			defer p.releaseConnection(connection)
			return body.Close()
		})}
	}
	return response, nil
}

func (p *connectionPool) openConnection(ctx context.Context) (*pooledConnection, error) {
	socket, err := p.dial(ctx)
	if err != nil {
		return nil, err
	}
	connection := &pooledConnection{Conn: socket, pool: p}
	transport := &http.Transport{
		DialContext:            func(context.Context, string, string) (net.Conn, error) { return connection, nil },
		DisableCompression:     true,
		MaxResponseHeaderBytes: maxResponseHeaderSize,
	}
	if connection.client, err = transport.NewClientConn(ctx, "http", socket.RemoteAddr().String()); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return connection, nil
}

func (p *connectionPool) takeIdleConnection() *pooledConnection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	idleLimit := maxIdleTime
	if time.Since(p.observationTime) < observedTimeoutLifetime {
		idleLimit = max(p.observedTimeout/2, minIdleTime)
	}
	for len(p.idle) > 0 {
		lastIndex := len(p.idle) - 1
		connection := p.idle[lastIndex]
		if time.Since(connection.idleSince) > idleLimit {
			return nil
		}
		p.idle, connection.idleSince = slices.Delete(p.idle, lastIndex, lastIndex+1), time.Time{}
		if connection.client.Reserve() == nil {
			return connection
		}
		_ = connection.client.Close()
	}
	return nil
}

func (p *connectionPool) releaseConnection(connection *pooledConnection) {
	if connection.client.Available() == 0 {
		_ = connection.client.Close()
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == maxIdleConnectionCount {
		_ = p.idle[0].client.Close()
		p.idle = slices.Delete(p.idle, 0, 1)
	}
	connection.idleSince = time.Now()
	p.idle = append(p.idle, connection)
	p.scheduleSweepLocked()
}

func (p *connectionPool) scheduleSweepLocked() {
	if !p.isSweepScheduled && len(p.idle) > 0 {
		p.isSweepScheduled = true
		time.AfterFunc(maxIdleTime, func() { p.closeIdleConnections(maxIdleTime) })
	}
}

// closeIdleConnections closes the connections that have been idle for at least idleTime.
func (p *connectionPool) closeIdleConnections(idleTime time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = slices.DeleteFunc(p.idle, func(connection *pooledConnection) bool {
		isExpired := time.Since(connection.idleSince) >= idleTime
		if isExpired {
			_ = connection.client.Close()
		}
		return isExpired
	})
	p.isSweepScheduled = false
	p.scheduleSweepLocked()
}

// CloseWrite passes on the half-close of an upgraded connection.
func (c *pooledConnection) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

// Read observes the upstream's idle timeout: the HTTP client keeps reading an idle connection.
func (c *pooledConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if errors.Is(err, io.EOF) {
		c.pool.mutex.Lock()
		defer c.pool.mutex.Unlock()
		if idleTime := time.Since(c.idleSince); idleTime < 2*maxIdleTime {
			c.pool.observedTimeout, c.pool.observationTime = idleTime, time.Now()
		}
	}
	return count, err
}

func (c *pooledConnection) Write(buffer []byte) (int, error) {
	// The flag is set first, so that it is visible whenever the upstream can have seen a byte.
	hadWritten := c.hasWritten.Swap(true)
	count, err := c.Conn.Write(buffer)
	if count == 0 {
		c.hasWritten.Store(hadWritten)
	}
	return count, err
}
