// Package mysqlproxy is the proxy's MySQL listener. It greets each client as the primary would, negotiates TLS, and relays the
// session to the gate of the current primary.
package mysqlproxy

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"time"

	"siteshift.example/siteshift/internal/protocol/mysqlwire"
	"siteshift.example/siteshift/internal/proxy/clienttls"
	"siteshift.example/siteshift/internal/proxy/relay"
	"siteshift.example/siteshift/internal/transport/eventloop"
	"siteshift.example/siteshift/internal/transport/tlsserver"
)

// startupTimeout equals the default of connect_timeout.
const startupTimeout = 10 * time.Second

// Serve accepts the MySQL clients of one resource. It stops as relay.Serve does.
func Serve(ctx context.Context, listener net.Listener, config relay.Config) {
	config.AnswersOnlyRequests, config.AdaptError = true, continueSequence
	var greetings relay.Greetings
	relay.Serve(ctx, listener, config, func(message string) []byte { return mysqlwire.NewRetryableError(message).Encode(1) },
		func(sessions *relay.Relay, client net.Conn) { serveClient(sessions, &greetings, client) })
}

// continueSequence numbers reply after the first packet of requests. That of a login is not 0.
func continueSequence(reply, requests []byte) {
	const sequenceIndex = mysqlwire.HeaderSize - 1
	if len(requests) > sequenceIndex {
		reply[sequenceIndex] = requests[sequenceIndex] + 1
	}
}

func serveClient(sessions *relay.Relay, greetings *relay.Greetings, client net.Conn) {
	var greeting mysqlwire.Greeting
	payload, err := greetings.FetchGreeting(sessions)
	if err == nil && len(payload) > 0 {
		greeting, err = mysqlwire.DecodeGreeting(payload)
	}
	if _ = client.SetDeadline(time.Now().Add(startupTimeout)); err != nil {
		_, _ = client.Write(mysqlwire.NewRetryableError(err.Error()).Encode(0))
		_ = eventloop.Unwrap(client).Flush()
		return
	}
	client, startup, err := mysqlwire.AcceptStartup(client, greeting, func(client net.Conn) (net.Conn, error) { return acceptTLS(sessions.TLS, client) })
	if _, isEncrypted := client.(*clienttls.Connection); isEncrypted {
		defer client.Close()
	}
	if err != nil {
		slog.Debug("a client has sent no login", "resource", sessions.Resource, "error", err)
		return
	}
	_ = client.SetDeadline(time.Time{})
	sessions.RunSession(client, startup.Encode(), startup.Login.GetProgramName())
}

func acceptTLS(configured *clienttls.Server, client net.Conn) (net.Conn, error) {
	if configured != nil {
		return configured.Accept(client, func(*tls.Config) {})
	}
	config, err := mysqlwire.GetSelfSignedConfig()
	if err != nil {
		return nil, err
	}
	return tlsserver.Accept(client, config.Clone())
}
