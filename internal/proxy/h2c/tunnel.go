package h2c

import (
	"io"

	"golang.org/x/net/http2"
)

// CloseWrite ends the output of a tunnel.
func (s *stream) CloseWrite() error {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	return s.sendDataLocked(nil, true)
}

// serverTunnel is the stream of an accepted CONNECT.
type serverTunnel struct{ *stream }

// AcceptTunnel answers a CONNECT with status 200, and returns both directions of its stream.
func (s *serverStream) AcceptTunnel() (io.ReadWriteCloser, error) {
	return serverTunnel{&s.stream}, s.FlushError()
}

func (t serverTunnel) Read(buffer []byte) (int, error) { return t.readInput(buffer) }

// Close resets the stream unless both directions have ended.
func (t serverTunnel) Close() error {
	t.reset(http2.ErrCodeConnect)
	return nil
}
