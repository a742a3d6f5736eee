package rpc

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
)

const (
	// pathProbeDelay is the age of an unanswered call that causes a probe of the paths. A pooled connection reports no failure of its path.
	pathProbeDelay = 500 * time.Millisecond
	// pathProbeInterval separates the end of one probe from the start of the next.
	pathProbeInterval = time.Second
)

// CallNode calls the procedure on the node that has addresses, one for each path, beginning with the first that is known to work.
// It tries the next path only if the node has not answered, since every path would give the same error reply. Such a reply is
// returned as its message alone.
func (p Unary[Request, Response]) CallNode(ctx context.Context, client *Client, addresses []string, request *Request) (response *Response, err error) {
	startProbe := func() {}
	if len(addresses) > 1 {
		stored, _ := client.paths.LoadOrStore(addresses[0], &pathSelector{})
		selector, configured := stored.(*pathSelector), addresses
		startProbe = func() { selector.startProbe(configured, client.buildPathProbe(p.Path)) }
		if addresses = selector.sortAddresses(configured); addresses[0] != configured[0] {
			startProbe()
		}
		defer time.AfterFunc(pathProbeDelay, startProbe).Stop()
	}
	for _, address := range addresses {
		response, err = p.Call(ctx, client, address, request)
		if err == nil {
			return response, nil
		}
		if reply, found := errors.AsType[*connect.Error](err); found && connect.IsWireError(err) {
			return nil, errors.New(reply.Message())
		}
		startProbe()
	}
	return nil, fmt.Errorf("the node is unreachable: %w", err)
}

// buildPathProbe returns a function that completes a handshake with the server of procedurePath. The dial has its own timeouts.
func (c *Client) buildPathProbe(procedurePath string) func(address string) bool {
	return func(address string) bool {
		connection, err := c.transports[getServerRole(procedurePath)].DialContext(context.Background(), "tcp", address)
		if err == nil {
			_ = connection.Close()
		}
		return err == nil
	}
}

// pathSelector remembers which path to one node works, so that no call inside a hold waits for one that has failed.
type pathSelector struct {
	mutex sync.Mutex
	// workingAddress is the first that has answered the last probe to which any did, or empty.
	workingAddress string
	isProbing      bool
	probedAt       time.Time
}

func (s *pathSelector) sortAddresses(addresses []string) []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.Index(addresses, s.workingAddress); index > 0 {
		return slices.Concat(addresses[index:], addresses[:index])
	}
	return addresses
}

// startProbe does nothing during another probe, or within pathProbeInterval of it.
func (s *pathSelector) startProbe(addresses []string, isWorking func(address string) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isProbing || time.Since(s.probedAt) < pathProbeInterval {
		return
	}
	s.isProbing = true
	go func() {
		index := slices.IndexFunc(addresses, isWorking)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.isProbing, s.probedAt = false, time.Now(); index >= 0 {
			s.workingAddress = addresses[index]
		}
	}()
}
