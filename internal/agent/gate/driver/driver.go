// Package driver defines what the gate needs from a database engine. An engine implements Driver and
// Session, and lists the optional interfaces that its protocol has a use for in Capabilities.
package driver

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// Driver creates the sessions of one server. It is safe for concurrent use.
type Driver interface {
	// NewSession continues the session that Capture encoded, or starts one if encodedState is empty. ctx
	// ends with the session.
	NewSession(ctx context.Context, endpoints Endpoints, encodedState []byte) (Session, error)
	GetTraits() Traits
	// GetCapturePreparer returns nil if the sessions share no reads.
	GetCapturePreparer() CapturePreparer
	// RedactError returns the text of err for a log. A server's message can quote the client's values, so
	// only its code remains.
	RedactError(err error) string
}

// Endpoints describes the two connections of a session.
type Endpoints struct {
	Client gatewire.Client
	// GateAddress is the address from which the server sees the gate connect.
	GateAddress netip.Addr
	// IsFromAgent reports whether a gate has sent the state too. That from a proxy alone proves no login.
	IsFromAgent func() bool
	// Epoch is the one in which the gate admits the session. It is zero for a prepared connection.
	Epoch domain.Epoch
}

// Traits are the properties of an engine that change what the gate does.
type Traits struct {
	// CapturesWithoutServer is set if Capture performs no I/O, so that it works after a failover too.
	CapturesWithoutServer bool
	// KeepsConnections is set if a server connection can outlive a seal that is undone, or a promotion.
	KeepsConnections bool
	// HasProcessPerSession makes the gate limit the concurrency of the backlog after a hold.
	HasProcessPerSession bool
	// AnswersOnlyRequests is set if a client would take an unrequested error for the reply to its next request.
	AnswersOnlyRequests bool
}

// Dialer replaces the session's server connection with a new one. options may be nil.
type Dialer func(options *DialOptions) (io.ReadWriter, error)

// DialOptions select another transport than plain TCP.
type DialOptions struct {
	// SocketPath, if set, names a Unix socket of the server.
	SocketPath string
	// Negotiate, if set, runs first, and returns the connection to use, such as an encrypted one.
	Negotiate func(net.Conn) (net.Conn, error)
}

// ErrServerFull matches the error of a Restore for which the server has no free connection slot.
var ErrServerFull = errors.New("the server has no free connection slot")

// ErrServerUnavailable matches the error of a Restore that may succeed when it is repeated.
var ErrServerUnavailable = errors.New("the server is unavailable")

// ErrRedirected is the cause that ends the context of a session which returns to its proxy.
var ErrRedirected = errors.New("session was redirected")

// ErrReplyPending from ScanRequest makes the gate send the output, and call again after the next reply.
var ErrReplyPending = errors.New("the request waits for a reply")

// Session follows one client's requests and replies. The gate never calls its methods concurrently, and
// only those that take a server or a Dialer perform I/O.
type Session interface {
	// GetCapabilities is called once for each session. A wrapper that overrides the method of a capability must override this too.
	GetCapabilities() Capabilities
	// ScanRequest consumes at most one request from the non-empty input, and returns the bytes for
	// the server. It consumes nothing if it needs more input.
	ScanRequest(input []byte) (consumedCount int, output []byte, err error)
	// ScanReplies observes bytes from the server, and reports whether they need a barrier.
	ScanReplies(input []byte) (revealsData bool, err error)
	// IsIdle reports whether the session is between transactions.
	IsIdle() bool
	// NeedsRequest reports whether the next request certainly belongs to the open transaction.
	NeedsRequest() bool
	// Capture encodes an idle session's state. A *gatewire.ImmovableError leaves the session usable.
	Capture(server io.ReadWriter) ([]byte, error)
	// TakeDeferredReplies returns the bytes for the client that Capture or Restore has read.
	TakeDeferredReplies() []byte
	// Restore recreates the captured state on a connection from dial.
	Restore(dial Dialer) error
	// EncodeError returns a retryable error for an idle session.
	EncodeError(message string) []byte
	// EncodeRequestError returns the error for a request that ScanRequest has rejected.
	EncodeRequestError(message string) []byte
}
