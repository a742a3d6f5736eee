package relay

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"syscall"
	"time"

	"siteshift.example/siteshift/internal/proxy/handover"
	"siteshift.example/siteshift/internal/transport/eventloop"
)

// movedSession is the state of a session between two gates, which a successor needs besides the
// client's socket.
type movedSession struct {
	State, Unsent    []byte
	HeldFor, Age     time.Duration
	StartupSize      int
	ClientName       string
	ReconnectsAtOnce bool
}

// receiveSessions continues the sessions of a predecessor, until the listener is closed.
func (r *Relay) receiveSessions(_ context.Context, predecessor net.Conn) {
	client, moved, err := receiveSession(predecessor.(*net.UnixConn))
	_ = predecessor.Close()
	if err == nil {
		client, err = r.loop.Attach(client)
	}
	if err != nil {
		slog.Warn("cannot take over a session", "resource", r.Resource, "error", err)
		return
	}
	defer client.Close()
	defer context.AfterFunc(r.ctx, func() { _ = client.Close() })()
	r.resumeSession(client, moved)
}

func receiveSession(predecessor *net.UnixConn) (client net.Conn, moved movedSession, err error) {
	_ = predecessor.SetDeadline(time.Now().Add(handover.Timeout))
	if err := gob.NewDecoder(predecessor).Decode(&moved); err != nil {
		return nil, moved, err
	}
	if _, err := predecessor.Write([]byte{0}); err != nil {
		return nil, moved, err
	}
	var file *os.File
	if _, file, err = handover.ReceiveDescriptor(predecessor); err != nil {
		return nil, moved, err
	}
	defer file.Close()
	client, err = net.FileConn(file)
	return client, moved, err
}

// sendToSuccessor passes the session on. The socket goes last, so after an error the session is
// still this process's alone.
func (s *session) sendToSuccessor() error {
	client, isSocket := s.client.(syscall.Conn)
	if s.Handover == nil || !isSocket {
		return errors.ErrUnsupported
	}
	if size := s.unsent.Len() + s.input.Buffered() + int(s.spool.getSize()); size > maxReplaySize {
		return fmt.Errorf("%d bytes of requests exceed the limit of %d bytes", size, maxReplaySize)
	}
	if _, err := s.input.Peek(s.input.Buffered() + int(s.spool.getSize())); err != nil {
		return err
	}
	for s.input.Buffered() > 0 {
		s.takeRequests()
	}
	if err := eventloop.Unwrap(s.client).Flush(); err != nil {
		return err
	}
	successor, err := net.DialUnix("unix", nil, s.Handover.Addr().(*net.UnixAddr))
	if err != nil {
		return err
	}
	defer successor.Close()
	_ = successor.SetDeadline(time.Now().Add(handover.Timeout))
	moved := movedSession{State: s.state, Unsent: s.unsent.Bytes(), HeldFor: time.Since(s.heldSince), StartupSize: s.startupSize, ClientName: s.clientName}
	moved.ReconnectsAtOnce, moved.Age = s.reconnectsAtOnce, time.Since(s.connectedAt)
	if err := gob.NewEncoder(successor).Encode(moved); err != nil {
		return err
	}
	if _, err := io.ReadFull(successor, make([]byte, 1)); err != nil {
		return err
	}
	return handover.SendDescriptor(successor, s.Resource, client)
}
