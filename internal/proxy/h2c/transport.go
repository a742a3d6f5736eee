package h2c

import (
	"fmt"
	"net/http"
	"slices"
	"sync"

	"siteshift.example/siteshift/internal/proxy/httpmessage"
)

// Transport sends requests to one server, on as few connections as its stream limit allows. It never
// repeats a request.
type Transport struct {
	// Connect must limit its own duration.
	Connect func() (*ClientConnection, error)

	mutex       sync.Mutex
	connections []*ClientConnection
	// attempt is the running call of Connect, which all waiting requests share.
	attempt *connectionAttempt
}

type connectionAttempt struct {
	done       chan struct{}
	connection *ClientConnection
	err        error
}

// SendRequest returns the final response to request. After CONNECT, which only a server of this package accepts, its body also has Write and CloseWrite.
func (t *Transport) SendRequest(request httpmessage.Outbound) (*http.Response, error) {
	var newest *ClientConnection
	for ctx := request.Context(); ctx.Err() == nil; {
		opened, attempt := t.openStream(request, newest)
		if opened != nil {
			return opened.completeRequest(request)
		}
		if attempt == nil {
			return nil, fmt.Errorf("%w: a new connection accepts no stream", httpmessage.ErrNotSent)
		}
		select {
		case <-attempt.done:
			newest = attempt.connection
			if attempt.err != nil {
				return nil, attempt.err
			}
		case <-ctx.Done():
		}
	}
	return nil, request.Context().Err()
}

// openStream returns a stream, or an attempt to wait for. It returns neither if newest, which the
// request has already waited for, has taken no request at all.
func (t *Transport) openStream(request httpmessage.Outbound, newest *ClientConnection) (*clientStream, *connectionAttempt) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, connection := range t.connections {
		if opened := connection.openStream(request); opened != nil {
			return opened, nil
		}
	}
	if newest != nil {
		if isUsed, _ := newest.getUsage(); !isUsed {
			newest.startClosing()
			return nil, nil
		}
	}
	if t.attempt == nil {
		t.attempt = &connectionAttempt{done: make(chan struct{})}
		go t.addConnection(t.attempt)
	}
	return nil, t.attempt
}

func (t *Transport) addConnection(attempt *connectionAttempt) {
	defer close(attempt.done)
	attempt.connection, attempt.err = t.Connect()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.connections = slices.DeleteFunc(t.connections, func(connection *ClientConnection) bool {
		_, isClosing := connection.getUsage()
		return isClosing
	})
	t.attempt = nil
	if attempt.err == nil {
		t.connections = append(t.connections, attempt.connection)
	}
}

// DrainConnections closes each connection once its requests have finished.
func (t *Transport) DrainConnections() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, connection := range t.connections {
		connection.startClosing()
	}
}
