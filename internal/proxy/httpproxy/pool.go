package httpproxy

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/proxy/http1"
	"siteshift.example/siteshift/internal/proxy/httpmessage"
	"siteshift.example/siteshift/internal/transport/link"
)

const (
	maxIdleConnectionCount = 1024

	// A request that is written while the upstream closes an idle connection fails with an unknown
	// outcome. defaultIdleLimit is therefore below the idle timeouts of common servers. If an upstream
	// closes a connection sooner, the pool uses half of that time for observedTimeoutLifetime. After a close within
	// minIdleTimeout, it reuses no connection until one has stayed open for that long.
	defaultIdleLimit        = time.Second
	minIdleTimeout          = 50 * time.Millisecond
	observedTimeoutLifetime = time.Minute
	// With many proxies and instances, most pairs have less than one call a second. The pool therefore keeps
	// its newest connections for longer, and reuses one for half of the longest time that one has stayed open.
	retainedConnectionCount = 2
	maxRetentionTime        = 30 * time.Second
)

// connectionPool is an HTTP/1.1 transport to one upstream. It replaces http.Transport, which resends
// a GET, or a request with an Idempotency-Key, that the upstream may already have processed.
type connectionPool struct {
	dial func(context.Context) (net.Conn, error)

	mutex sync.Mutex
	// idle is a stack, so the connection with the shortest idle time is reused first.
	idle              []*pooledConnection
	isSweepScheduled  bool
	observedTimeout   time.Duration
	observationExpiry time.Time
	// longestIdleTime is the longest that a connection has stayed open since the upstream last closed one.
	longestIdleTime time.Duration
	// closesAtOnce is set while the upstream seems to close each connection after its response, without "Connection: close".
	closesAtOnce bool
	acceptQueue  acceptQueue
}

type pooledConnection struct {
	*http1.ClientConnection
	idleSince, busySince time.Time
}

// sendRequest returns an error that wraps errNotSent if it wrote no byte.
func (p *connectionPool) sendRequest(request httpmessage.Outbound) (*http.Response, error) {
	for {
		connection := p.takeIdleConnection()
		isNew := connection == nil
		var response *http.Response
		var err error
		if !isNew {
			response, err = connection.SendRequest(request)
		} else if connection, err = p.openConnection(request.Context()); err == nil {
			response, err = p.sendFirstRequest(connection, request)
		}
		if !errors.Is(err, http1.ErrStale) {
			return response, err
		}
		p.mutex.Lock()
		p.closeIdleConnectionLocked(connection)
		p.mutex.Unlock()
		if isNew {
			return nil, err
		}
	}
}

func (p *connectionPool) openConnection(ctx context.Context) (*pooledConnection, error) {
	socket, err := p.dial(ctx)
	if err != nil {
		return nil, err
	}
	connection := &pooledConnection{busySince: getMonotonicTime()}
	connection.ClientConnection = http1.NewClientConnection(socket, func() { p.releaseConnection(connection) })
	return connection, nil
}

func (p *connectionPool) takeIdleConnection() *pooledConnection {
	now := getMonotonicTime()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.closesAtOnce && len(p.idle) > 0 && now.Sub(p.idle[0].idleSince) >= minIdleTimeout {
		p.closeOldestConnectionLocked()
	}
	lastIndex := len(p.idle) - 1
	if lastIndex < 0 || p.closesAtOnce || now.Sub(p.idle[lastIndex].idleSince) > p.getIdleLimitLocked(now) {
		return nil
	}
	connection := p.idle[lastIndex]
	p.idle = slices.Delete(p.idle, lastIndex, lastIndex+1)
	connection.busySince = now
	return connection
}

// isFresh reports whether connection has been idle for no longer than one that p would reuse.
func (p *connectionPool) isFresh(connection *pooledConnection) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !p.closesAtOnce && time.Since(connection.idleSince) <= p.getIdleLimitLocked(time.Now())
}

func (p *connectionPool) getIdleLimitLocked(now time.Time) time.Duration {
	if now.Before(p.observationExpiry) {
		return p.observedTimeout / 2
	}
	return max(defaultIdleLimit, min(p.longestIdleTime, maxRetentionTime)/2)
}

func (p *connectionPool) releaseConnection(connection *pooledConnection) {
	connection.idleSince = getMonotonicTime()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.acceptQueue.recordBusyTime(connection.idleSince.Sub(connection.busySince))
	// One idle connection suffices to test closesAtOnce.
	if p.acceptQueue.dueCloseCount > 0 || p.closesAtOnce && len(p.idle) > 0 {
		p.acceptQueue.dueCloseCount = max(p.acceptQueue.dueCloseCount-1, 0)
		_ = connection.Close()
		return
	}
	if len(p.idle) == maxIdleConnectionCount {
		p.closeOldestConnectionLocked()
	}
	p.idle = append(p.idle, connection)
	p.scheduleSweepLocked()
}

func (p *connectionPool) closeOldestConnectionLocked() {
	p.closeIdleConnectionLocked(p.idle[0])
	p.idle = slices.Delete(p.idle, 0, 1)
}

// closeIdleConnectionLocked observes the upstream's idle timeout if the upstream has closed first.
func (p *connectionPool) closeIdleConnectionLocked(connection *pooledConnection) {
	if connection.IsIdle() {
		p.longestIdleTime = max(p.longestIdleTime, time.Since(connection.idleSince))
		p.closesAtOnce = p.closesAtOnce && time.Since(connection.idleSince) < minIdleTimeout
	} else {
		p.longestIdleTime = 0
		if idleTime := time.Since(connection.idleSince) - link.GetTimeSinceLastSegment(connection.Conn); idleTime < minIdleTimeout {
			p.closesAtOnce = true
		} else if idleTime < 2*defaultIdleLimit {
			p.observedTimeout, p.observationExpiry = idleTime, time.Now().Add(observedTimeoutLifetime)
		}
	}
	_ = connection.Close()
}

func (p *connectionPool) scheduleSweepLocked() {
	if !p.isSweepScheduled && len(p.idle) > 0 {
		p.isSweepScheduled = true
		idleTime := max(defaultIdleLimit, p.getIdleLimitLocked(time.Now()))
		time.AfterFunc(idleTime, func() { p.closeIdleConnections(idleTime) })
	}
}

// closeIdleConnections closes the connections that have been idle for at least idleTime, and the
// newest ones after four times that.
func (p *connectionPool) closeIdleConnections(idleTime time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	newerCount := len(p.idle)
	p.idle = slices.DeleteFunc(p.idle, func(connection *pooledConnection) bool {
		limit := idleTime
		newerCount--
		if newerCount < retainedConnectionCount {
			limit = min(4*idleTime, maxRetentionTime)
		}
		isExpired := time.Since(connection.idleSince) >= limit
		if isExpired {
			p.closeIdleConnectionLocked(connection)
		}
		return isExpired
	})
	p.isSweepScheduled = false
	p.scheduleSweepLocked()
}
