// Package redisproxy is the proxy's Redis listener. With TLS configured it accepts nothing else, as
// Redis's tls-port does. It relays each session to the gate of the
// current primary.
package redisproxy

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"

	"siteshift.example/siteshift/internal/protocol/resp"
	"siteshift.example/siteshift/internal/proxy/clienttls"
	"siteshift.example/siteshift/internal/proxy/relay"
)

// Serve accepts the Redis clients of one resource. It stops as relay.Serve does.
func Serve(ctx context.Context, listener net.Listener, config relay.Config) {
	config.AnswersOnlyRequests, config.MovesRequests = true, true
	relay.Serve(ctx, listener, config, resp.EncodeRetryableError, func(sessions *relay.Relay, client net.Conn) {
		accepted, err := AcceptClient(config.TLS, client)
		if err != nil {
			slog.Debug("TLS handshake failed", "resource", config.Resource, "address", client.RemoteAddr(), "error", err)
			return
		}
		defer accepted.Close()
		sessions.RunSession(accepted, nil, "")
	})
}

// AcceptClient completes the TLS handshake of client, unless clientTLS is nil.
func AcceptClient(clientTLS *clienttls.Server, client net.Conn) (net.Conn, error) {
	if clientTLS == nil {
		return client, nil
	}
	return clientTLS.Accept(client, requireCertificateOfCA)
}

func requireCertificateOfCA(config *tls.Config) {
	if config.ClientCAs != nil {
		config.ClientAuth = tls.RequireAndVerifyClientCert
	}
}
