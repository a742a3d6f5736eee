// Package redisproxy is the proxy's Redis listener. It relays each session to the gate of the
// current primary.
package redisproxy

import (
	"context"
	"net"

	"siteshift.example/siteshift/internal/protocol/resp"
	"siteshift.example/siteshift/internal/proxy/relay"
)

// Serve accepts the Redis clients of one resource. It stops as relay.Serve does.
func Serve(ctx context.Context, listener net.Listener, config relay.Config) {
	relay.Serve(ctx, listener, config, resp.EncodeRetryableError, func(sessions *relay.Relay, client net.Conn) {
		sessions.RunSession(client, nil, "")
	})
}
