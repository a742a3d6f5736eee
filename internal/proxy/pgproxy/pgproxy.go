// Package pgproxy is the proxy's PostgreSQL listener. It negotiates TLS, forwards cancel
// requests, and relays each session to the gate of the current primary.
package pgproxy

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"siteshift.example/siteshift/internal/protocol/pgwire"
	"siteshift.example/siteshift/internal/proxy/relay"
)

const startupTimeout = 10 * time.Second

// Serve accepts the PostgreSQL clients of one resource. It stops as relay.Serve does.
func Serve(ctx context.Context, listener net.Listener, config relay.Config) {
	relay.Serve(ctx, listener, config, pgwire.EncodeRetryableError, serveClient)
}

func serveClient(sessions *relay.Relay, client net.Conn) {
	_ = client.SetDeadline(time.Now().Add(startupTimeout))
	hasTLS := func() bool { return sessions.TLS != nil }
	client, packet, err := pgwire.AcceptStartup(client, hasTLS, func(client net.Conn) (pgwire.TLSConnection, error) {
		return sessions.TLS.Accept(client, func(config *tls.Config) { config.NextProtos = []string{pgwire.ApplicationProtocol} })
	})
	if _, isEncrypted := client.(pgwire.TLSConnection); isEncrypted {
		defer client.Close()
	}
	switch {
	case err != nil:
		slog.Debug("a client has sent no startup message", "resource", sessions.Resource, "error", err)
	case pgwire.GetRequestCode(packet) == pgwire.CancelRequestCode:
		sessions.CancelQuery(packet[pgwire.StartupHeaderSize:])
	default:
		_ = client.SetDeadline(time.Time{})
		// The gate answers a malformed packet.
		var startup pgproto3.StartupMessage
		_ = startup.Decode(packet[4:])
		sessions.RunSession(client, packet, startup.Parameters["application_name"])
	}
}
