package httpproxy

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"

	"siteshift.example/siteshift/internal/platform/panics"
	"siteshift.example/siteshift/internal/proxy/http1"
)

type upgradeCloseKey struct{}

// WithUpgradeClose returns a context for Serve, and a function that ends its upgraded connections after their current message.
func WithUpgradeClose(ctx context.Context) (_ context.Context, closeUpgrades func()) {
	closing, closeUpgrades := context.WithCancel(context.Background())
	return context.WithValue(ctx, upgradeCloseKey{}, closing), closeUpgrades
}

// callAtUpgradeClose calls function when the upgraded connections and tunnels of ctx are to end, unless stop is called before.
func callAtUpgradeClose(ctx context.Context, function func()) (stop func() bool) {
	if closing, isFound := ctx.Value(upgradeCloseKey{}).(context.Context); isFound {
		return context.AfterFunc(closing, function)
	}
	return func() bool { return false }
}

// relayUpgradedConnection passes on a 101 response, and then copies both directions until both have
// ended or one fails.
func (c *call) relayUpgradedConnection() {
	requested, accepted := getUpgradeProtocol(c.request.Header), getUpgradeProtocol(c.response.Header)
	if requested == "" || !strings.EqualFold(requested, accepted) {
		c.writeDispatchError(fmt.Errorf("the instance switched to protocol %q, expected %q", accepted, requested))
		return
	}
	client, buffers, err := http.NewResponseController(c.writer).Hijack()
	if err != nil {
		c.writeDispatchError(err)
		return
	}
	defer client.Close()
	head := *c.response
	delete(head.Header, notSentHeader)
	delete(head.Header, shedHeader)
	http1.RestoreSpellings(head.Header)
	head.Body, head.Close = nil, false
	if head.Write(buffers) != nil || buffers.Flush() != nil {
		return
	}
	instance, successes := c.response.Body.(io.ReadWriter), make(chan bool, 2)
	copyDirection := func(destination io.Writer, source io.Reader) {
		defer panics.Recover(func(error) { successes <- false })
		_, err := http1.CopyBody(destination, source, func() error { return nil })
		successes <- err == nil && http1.CloseWrite(destination) == nil
	}
	// The buffer holds what the client sent directly after its request.
	go copyDirection(instance, io.MultiReader(io.LimitReader(buffers, int64(buffers.Reader.Buffered())), client))
	go copyDirection(client, instance)
	if <-successes {
		<-successes
	}
}
