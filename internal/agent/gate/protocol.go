package gate

import (
	"context"
	"fmt"
	"io"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/pgwire"
	"siteshift.example/siteshift/internal/protocol/resp"
)

// protocol follows one session's requests and replies. Only Capture and Restore perform I/O.
type protocol interface {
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
	// Restore recreates the captured state on a new server connection.
	Restore(server io.ReadWriter) error
	// EncodeError returns a retryable error for an idle session.
	EncodeError(message string) []byte
	// EncodeRequestError returns the error for a request that ScanRequest has rejected.
	EncodeRequestError(message string) []byte
}

func (g *Gate) newProtocol(ctx context.Context, client gatewire.Client, encodedState []byte) (protocol, error) {
	switch g.config.Kind {
	case domain.KindPostgres:
		return pgwire.NewSession(encodedState, pgwire.Config{
			Client: client, ReadPolicy: g.config.ReadPolicy, GateAddress: g.getOwnAddress(),
			WatchCatalog: func(database string) *pgwire.Catalog { return g.config.Catalogs.WatchCatalog(ctx, database) },
		})
	case domain.KindRedis:
		session, err := resp.NewSession(encodedState)
		session.Scripts = g.config.Scripts
		return session, err
	}
	return nil, fmt.Errorf("resource %q has unknown kind %q", g.config.Resource, g.config.Kind)
}
