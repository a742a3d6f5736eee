package driver

import (
	"context"
	"io"
)

// Greeter is a Driver whose server speaks first, so that a proxy has to know what it would say.
type Greeter interface {
	// GetGreeting returns that message. A connection from dial closes when ctx ends.
	GetGreeting(ctx context.Context, dial func() (io.Reader, error)) ([]byte, error)
}
