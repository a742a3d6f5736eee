package mysqlwire

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"errors"
	mathrand "math/rand/v2"
	"net"
	"sync"
	"time"
)

// MinClientID is the lowest connection id that a client is told. A session keeps that id on every server, whose own ids count from 1.
// It stays below 2^31, since some drivers read a signed integer.
const MinClientID = 1 << 30

// Startup is what a listener has learned before it reaches a gate, which continues the authentication.
type Startup struct {
	ClientID uint32
	Nonce    []byte
	// Sequence is the number of the client's last packet.
	Sequence byte
	Login    Login
	// Collation and Status are those of the greeting. Collation is 0 if that was not built from a server's.
	Collation byte
	Status    uint16
}

// Encode returns a packet.
func (s Startup) Encode() []byte {
	payload := append(binary.LittleEndian.AppendUint32(nil, s.ClientID), s.Nonce...)
	// A gate of release 8fd8432b ignores what follows the login.
	payload = append(append(payload, s.Login.Encode()...), s.Collation)
	return AppendMessage(nil, s.Sequence, binary.LittleEndian.AppendUint16(payload, s.Status))
}

// DecodeStartup reverses Encode.
func DecodeStartup(payload []byte, sequence byte) (startup Startup, err error) {
	d := Decoder{Rest: payload}
	startup = Startup{ClientID: uint32(d.ReadInteger(4)), Nonce: d.ReadBytes(nonceSize), Sequence: sequence}
	if startup.Login, err = readLogin(&d); len(d.Rest) > 0 {
		startup.Collation, startup.Status = byte(d.ReadInteger(1)), uint16(d.ReadInteger(2))
	}
	return startup, errors.Join(d.Err, err)
}

// AcceptStartup greets client as the server has that sent greeting, and reads its login. It returns the connection to continue on, also after an error.
func AcceptStartup(client net.Conn, greeting Greeting, acceptTLS func(net.Conn) (net.Conn, error)) (net.Conn, Startup, error) {
	startup := Startup{ClientID: MinClientID + mathrand.Uint32N(MinClientID), Nonce: NewNonce(), Collation: greeting.Collation, Status: greeting.Status}
	greeting.ConnectionID, greeting.Capabilities, greeting.Nonce = startup.ClientID, OfferedCapabilities|ClientSSL, startup.Nonce
	if greeting.Plugin != PluginNative {
		greeting.Plugin = PluginCachingSHA2
	}
	if _, err := client.Write(greeting.Encode()); err != nil {
		return client, startup, err
	}
	payload, sequence, err := ReadMessage(client, MaxLoginMessageSize)
	if err == nil && IsTLSRequest(payload) {
		var encrypted net.Conn
		if encrypted, err = acceptTLS(client); err == nil {
			client = encrypted
			payload, sequence, err = ReadMessage(client, MaxLoginMessageSize)
		}
	}
	if err != nil {
		return client, startup, err
	}
	startup.Sequence = sequence
	if startup.Login, err = DecodeLogin(payload); err != nil {
		_, _ = client.Write((&Error{Code: CodeBadHandshake, State: "08S01", Message: "siteshift: " + err.Error()}).Encode(sequence + 1))
	}
	return client, startup, err
}

// GetSelfSignedConfig is for a listener without a certificate. A stock server generates one too, and most drivers
// send a password only over TLS.
var GetSelfSignedConfig = sync.OnceValues(func() (*tls.Config, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	now := time.Now()
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "siteshift"}, NotBefore: now.AddDate(-1, 0, 0), NotAfter: now.AddDate(10, 0, 0)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	leaf, err := x509.ParseCertificate(certificate)
	return &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key, Leaf: leaf}}}, err
})
