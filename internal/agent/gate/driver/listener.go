package driver

import "io"

// Listener is a Session whose client can depend on the server without sending or receiving anything.
type Listener interface {
	// IsListening reports whether the client may have asked for messages.
	IsListening() bool
	// TakeListenerCheck returns nil unless IsListening may be outdated. The result corrects that in the idle session.
	TakeListenerCheck() func(server io.ReadWriter) error
}
