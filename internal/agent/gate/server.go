package gate

import (
	"context"
	"fmt"
	"io"
	"net"
	"time"

	"siteshift.example/siteshift/internal/eventloop"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/pgwire"
	"siteshift.example/siteshift/internal/protocol/resp"
)

const (
	// serverTimeout bounds each of the gate's own exchanges with the server.
	serverTimeout = 2 * time.Second
	// unblockInterval is how long a Redis command may stay unanswered during a drain before it is
	// treated as blocked.
	unblockInterval = 2 * time.Millisecond
)

// serverConnection is a buffered connection to the local server.
type serverConnection struct {
	net.Conn
	reader *eventloop.Reader
	// detachCount is the gate's status.detachCount when the connection was opened.
	detachCount  int
	stopWatching func() bool
	// isProvisional marks a connection that was opened before a promotion or a seal, and is not yet checked.
	isProvisional bool
}

// dialServer opens a connection that closes when ctx ends, with a deadline of serverTimeout.
func (g *Gate) dialServer(ctx context.Context) (*serverConnection, error) {
	connection, err := (&net.Dialer{Timeout: serverTimeout}).DialContext(ctx, "tcp", g.config.BackendAddress)
	if err == nil {
		connection, err = g.config.Loop.Attach(connection)
	}
	if err != nil {
		return nil, err
	}
	if g.config.ObserveDial != nil {
		g.config.ObserveDial(connection.LocalAddr())
	}
	_ = connection.SetDeadline(time.Now().Add(serverTimeout))
	return &serverConnection{
		Conn: connection, reader: eventloop.NewReader(connection),
		stopWatching: context.AfterFunc(ctx, func() { _ = connection.Close() }),
	}, nil
}

func (c *serverConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func (c *serverConnection) close() {
	c.stopWatching()
	_ = c.Close()
}

// abortIfInFlight closes the session without a reply if the outcome of a request is open, and
// reports whether it did.
func (s *session) abortIfInFlight() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isInFlightLocked() || s.ctx.Err() != nil {
		return false
	}
	s.stop(errAborted)
	_ = s.server.SetDeadline(gatewire.ExpiredDeadline) // no admitted request is written after this returns
	if postgres, isPostgres := s.protocol.(*pgwire.Session); isPostgres {
		// PostgreSQL does not notice a closed connection while it runs a query.
		go s.gate.sendCancelRequest(context.WithoutCancel(s.ctx), postgres.EncodeCancelRequest())
	}
	return true
}

// cancelQuery cancels the running query of the PostgreSQL session whose client knows key.
func (g *Gate) cancelQuery(ctx context.Context, key []byte) {
	var request []byte
	g.mutex.Lock()
	for s := range g.sessions {
		s.mutex.Lock()
		if postgres, isPostgres := s.protocol.(*pgwire.Session); isPostgres && s.isInFlightLocked() && postgres.MatchesCancelKey(key) {
			request = postgres.EncodeCancelRequest()
		}
		s.mutex.Unlock()
	}
	g.mutex.Unlock()
	if request != nil {
		g.sendCancelRequest(ctx, request)
	}
}

// sendCancelRequest returns once the server has handled request. Cancellation is best effort.
func (g *Gate) sendCancelRequest(ctx context.Context, request []byte) {
	server, err := g.dialServer(ctx)
	if err != nil {
		return
	}
	defer server.close()
	if _, err := server.Write(request); err == nil {
		_, _ = io.Copy(io.Discard, server)
	}
}

// unblockCommand ends the wait of a blocking Redis command, which would otherwise prevent the
// drain. It reports whether the session has such a command. If the client's user may not unblock
// it, the session is closed.
func (s *session) unblockCommand() bool {
	redis, isRedis := s.protocol.(*resp.Session)
	if !isRedis {
		return false
	}
	s.mutex.Lock()
	unblock := redis.PrepareUnblock(s.server.LocalAddr().String())
	s.mutex.Unlock()
	if unblock == nil {
		return false
	}
	select {
	case <-s.wakeup:
		return true
	case <-time.After(unblockInterval):
	}
	second, err := s.gate.dialServer(s.ctx)
	if err == nil {
		defer second.close()
		err = unblock(second)
	}
	if err != nil {
		s.stop(fmt.Errorf("unblock a blocking command: %w", err))
	}
	return true
}
