// Package pgproxy is the proxy's PostgreSQL listener. It declines encryption, forwards cancel
// requests, and relays each session to the gate of the current primary.
package pgproxy

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"siteshift.example/siteshift/internal/protocol/pgwire"
	"siteshift.example/siteshift/internal/proxy/relay"
)

const (
	startupTimeout = 10 * time.Second
	// maxStartupPacketCount allows for a GSS request, an SSL request and the startup message.
	maxStartupPacketCount = 3
)

// Serve accepts the PostgreSQL clients of one resource. It stops as relay.Serve does.
func Serve(ctx context.Context, listener net.Listener, config relay.Config) {
	relay.Serve(ctx, listener, config, pgwire.EncodeRetryableError, serveClient)
}

func serveClient(sessions *relay.Relay, client net.Conn) {
	_ = client.SetDeadline(time.Now().Add(startupTimeout))
	for range maxStartupPacketCount {
		packet, err := readStartupPacket(client)
		if err != nil {
			if !errors.Is(err, io.EOF) {
				_, _ = client.Write(pgwire.EncodeFatalError(pgwire.CodeProtocolViolation, err.Error()))
			}
			return
		}
		switch binary.BigEndian.Uint32(packet[4:]) {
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

func readStartupPacket(client io.Reader) ([]byte, error) {
	packet := make([]byte, pgwire.StartupHeaderSize)
	if _, err := io.ReadFull(client, packet); err != nil {
		return nil, err
	}
	size, err := pgwire.GetStartupSize(packet)
	if err != nil {
		return nil, err
	}
	packet = append(packet, make([]byte, size-len(packet))...)
	_, err = io.ReadFull(client, packet[pgwire.StartupHeaderSize:])
	return packet, err
}
