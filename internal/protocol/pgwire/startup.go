package pgwire

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
)

const (
	// ApplicationProtocol is PostgreSQL's name in ALPN.
	ApplicationProtocol = "postgresql"
	// maxStartupPacketCount allows for a GSS request, an SSL request and the startup message.
	maxStartupPacketCount = 3
	tlsHandshakeRecord    = 0x16
)

// ErrTLSDeclined is an error of RequestTLS.
var ErrTLSDeclined = errors.New("the server does not accept TLS")

// TLSConnection is a client's connection after its handshake.
type TLSConnection interface {
	net.Conn
	ConnectionState() tls.ConnectionState
}

// AcceptStartup negotiates encryption as a server, and returns the client's startup message or cancel request. It calls acceptTLS if the
// client asks for TLS and hasTLS returns true. It always returns the connection that the caller must close.
func AcceptStartup(client net.Conn, hasTLS func() bool, acceptTLS func(net.Conn) (TLSConnection, error)) (_ net.Conn, packet []byte, err error) {
	for range maxStartupPacketCount {
		packet, err = readStartupPacket(client)
		_, isEncrypted := client.(TLSConnection)
		isDirect := len(packet) > 0 && packet[0] == tlsHandshakeRecord
		switch {
		case (isDirect || err == nil && GetRequestCode(packet) == SSLRequestCode) && !isEncrypted && hasTLS():
			encrypted, err := startTLS(acceptTLS, client, packet, isDirect)
			if err != nil {
				return client, nil, err
			}
			client = encrypted
		case errors.Is(err, io.EOF):
			return client, nil, err
		case err != nil:
			_, _ = client.Write(EncodeFatalError(CodeProtocolViolation, err.Error()))
			return client, nil, err
		case GetRequestCode(packet) == SSLRequestCode || GetRequestCode(packet) == GSSRequestCode:
			_, _ = client.Write([]byte("N"))
		default:
			return client, packet, nil
		}
	}
	return client, nil, fmt.Errorf("no startup message among %d packets", maxStartupPacketCount)
}

// GetRequestCode returns the request code or the protocol version of a startup packet.
func GetRequestCode(packet []byte) uint32 { return binary.BigEndian.Uint32(packet[4:]) }

// ParseStartupParameters reads a whole startup message, which must name a user.
func ParseStartupParameters(packet []byte) (map[string]string, error) {
	if version := binary.BigEndian.Uint16(packet[4:]); version != 3 {
		return nil, fmt.Errorf("protocol version is %d, expected 3", version)
	}
	parameters := map[string]string{}
	fields := strings.Split(string(packet[StartupHeaderSize:]), "\x00")
	for ; len(fields) > 2 && fields[0] != ""; fields = fields[2:] {
		parameters[fields[0]] = fields[1]
	}
	if !slices.Equal(fields, []string{"", ""}) || parameters["user"] == "" {
		return nil, fmt.Errorf("startup packet of %d bytes lacks a user name or its terminator", len(packet))
	}
	return parameters, nil
}

// prefixedConnection returns bytes that were already read before it reads on.
type prefixedConnection struct {
	net.Conn
	reader io.Reader
}

func (c prefixedConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func (c prefixedConnection) NetConn() net.Conn { return c.Conn }

// startTLS answers packet: an SSLRequest or, with sslnegotiation=direct, the start of the handshake.
func startTLS(acceptTLS func(net.Conn) (TLSConnection, error), client net.Conn, packet []byte, isDirect bool) (net.Conn, error) {
	if isDirect {
		client = prefixedConnection{client, io.MultiReader(bytes.NewReader(packet), client)}
	} else if _, err := client.Write([]byte("S")); err != nil {
		return nil, err
	}
	encrypted, err := acceptTLS(client)
	if err == nil && isDirect && encrypted.ConnectionState().NegotiatedProtocol != ApplicationProtocol {
		err = errors.New("a direct TLS connection needs the ALPN protocol " + ApplicationProtocol)
	}
	return encrypted, err
}

// readStartupPacket returns the header of a packet whose size is invalid along with the error.
func readStartupPacket(client io.Reader) ([]byte, error) {
	packet := make([]byte, StartupHeaderSize)
	if _, err := io.ReadFull(client, packet); err != nil {
		return nil, err
	}
	size, err := GetStartupSize(packet)
	if err != nil {
		return packet, err
	}
	packet = append(packet, make([]byte, size-len(packet))...)
	_, err = io.ReadFull(client, packet[StartupHeaderSize:])
	return packet, err
}

// RequestTLS encrypts a new connection to a server on the same host, whose certificate is therefore not checked.
func RequestTLS(server net.Conn) (*tls.Conn, error) {
	if _, err := server.Write(EncodeMessages(&pgproto3.SSLRequest{})); err != nil {
		return nil, err
	}
	answer := make([]byte, 1)
	if _, err := io.ReadFull(server, answer); err != nil || answer[0] != 'S' {
		return nil, errors.Join(ErrTLSDeclined, err)
	}
	return tls.Client(server, &tls.Config{InsecureSkipVerify: true}), nil
}
