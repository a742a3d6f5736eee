package driver

// Listener is a Session whose client can depend on the server without sending or receiving anything.
type Listener interface {
	// IsListening reports whether the client has asked for messages.
	IsListening() bool
}
