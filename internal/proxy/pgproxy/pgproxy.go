// Package pgproxy is the proxy's PostgreSQL listener. It negotiates TLS, forwards cancel
// requests, and relays each session to the gate of the current primary.
package pgproxy

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"siteshift.example/siteshift/internal/protocol/pgwire"
	"siteshift.example/siteshift/internal/proxy/clienttls"
	"siteshift.example/siteshift/internal/proxy/relay"
)

const (
	startupTimeout = 10 * time.Second
	// maxStartupPacketCount allows for a GSS request, an SSL request and the startup message.
	maxStartupPacketCount = 3
	tlsHandshakeRecord    = 0x16
	applicationProtocol   = "postgresql"
)

// Serve accepts the PostgreSQL clients of one resource. It stops as relay.Serve does.
func Serve(ctx context.Context, listener net.Listener, config relay.Config) {
	relay.Serve(ctx, listener, config, pgwire.EncodeRetryableError, serveClient)
}

func serveClient(sessions *relay.Relay, client net.Conn) {
	_ = client.SetDeadline(time.Now().Add(startupTimeout))
	for range maxStartupPacketCount {
		packet, err := readStartupPacket(client)
		_, isEncrypted := client.(*clienttls.Connection)
		canEncrypt := sessions.TLS != nil && !isEncrypted
		if isDirect := len(packet) > 0 && packet[0] == tlsHandshakeRecord; canEncrypt && (isDirect || err == nil && getRequestCode(packet) == pgwire.SSLRequestCode) {
			if client, err = startTLS(sessions.TLS, client, packet, isDirect); err != nil {
				slog.Debug("TLS handshake failed", "resource", sessions.Resource, "error", err)
				return
			}
			defer client.Close()
			continue
		}
		if err != nil {
			if !errors.Is(err, io.EOF) {
				_, _ = client.Write(pgwire.EncodeFatalError(pgwire.CodeProtocolViolation, err.Error()))
			}
			return
		}
		switch getRequestCode(packet) {
		case pgwire.SSLRequestCode, pgwire.GSSRequestCode:
			_, _ = client.Write([]byte("N"))
		case pgwire.CancelRequestCode:
			sessions.CancelQuery(packet[pgwire.StartupHeaderSize:])
			return
		default:
			_ = client.SetDeadline(time.Time{})
			// The gate answers a malformed packet.
			var startup pgproto3.StartupMessage
			_ = startup.Decode(packet[4:])
			sessions.RunSession(client, packet, startup.Parameters["application_name"])
			return
		}
	}
}

func getRequestCode(packet []byte) uint32 { return binary.BigEndian.Uint32(packet[4:]) }

// prefixedConnection returns bytes that were already read before it reads on.
type prefixedConnection struct {
	net.Conn
	reader io.Reader
}

func (c prefixedConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func (c prefixedConnection) NetConn() net.Conn { return c.Conn }

// startTLS answers packet: an SSLRequest or, with sslnegotiation=direct, the start of the handshake.
func startTLS(server *clienttls.Server, client net.Conn, packet []byte, isDirect bool) (net.Conn, error) {
	if isDirect {
		client = prefixedConnection{client, io.MultiReader(bytes.NewReader(packet), client)}
	} else if _, err := client.Write([]byte("S")); err != nil {
		return nil, err
	}
	encrypted, err := server.Accept(client, func(config *tls.Config) { config.NextProtos = []string{applicationProtocol} })
	if err == nil && isDirect && encrypted.ConnectionState().NegotiatedProtocol != applicationProtocol {
		err = errors.New("a direct TLS connection needs the ALPN protocol " + applicationProtocol)
	}
	return encrypted, err
}

// readStartupPacket returns the header of a packet whose size is invalid along with the error.
func readStartupPacket(client io.Reader) ([]byte, error) {
	packet := make([]byte, pgwire.StartupHeaderSize)
	if _, err := io.ReadFull(client, packet); err != nil {
		return nil, err
	}
	size, err := pgwire.GetStartupSize(packet)
	if err != nil {
		return packet, err
	}
	packet = append(packet, make([]byte, size-len(packet))...)
	_, err = io.ReadFull(client, packet[pgwire.StartupHeaderSize:])
	return packet, err
}
