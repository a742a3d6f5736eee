package driver

import (
	"context"
	"io"
)

// Listener is a Session whose client can depend on the server without sending or receiving anything.
type Listener interface {
	// IsListening reports whether the client may have asked for messages.
	IsListening() bool
	// TakeListenerCheck returns nil unless IsListening may be outdated. The result corrects that in the idle session.
	TakeListenerCheck() func(server io.ReadWriter) error
}

// MessageWatcher is a Driver whose server can send messages to a Listener while the gate holds every session.
type MessageWatcher interface {
	// WatchMessages returns the server's position among its messages, or earlierMark if that is from the same server.
	// hasNewMessage reports whether one may have followed that position, also once the server is sealed.
	WatchMessages(ctx context.Context, earlierMark string) (mark string, hasNewMessage func() bool, err error)
}
