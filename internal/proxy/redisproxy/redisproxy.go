// Package redisproxy is the proxy's Redis listener. It relays each session to the gate of the
// current primary.
package redisproxy

import (
	"context"
	"net"

	"siteshift.example/siteshift/internal/link"
	"siteshift.example/siteshift/internal/protocol/resp"
	"siteshift.example/siteshift/internal/proxy/relay"
	"siteshift.example/siteshift/internal/proxy/routing"
)

// Serve accepts the Redis clients of one resource. It stops as relay.Serve does.
func Serve(ctx context.Context, listener net.Listener, resourceName string, table *routing.Table, secret link.Secret) {
	relay.Serve(ctx, listener, resourceName, table, secret, resp.EncodeRetryableError, func(sessions *relay.Relay, client net.Conn) {
		sessions.RunSession(client, nil)
	})
}
