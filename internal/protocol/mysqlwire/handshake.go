package mysqlwire

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// The capability flags.
const (
	clientLongPassword    = 1 << 0
	clientFoundRows       = 1 << 1
	clientLongFlag        = 1 << 2
	clientConnectWithDB   = 1 << 3
	clientODBC            = 1 << 6
	clientLocalFiles      = 1 << 7
	clientIgnoreSpace     = 1 << 8
	clientProtocol41      = 1 << 9
	clientInteractive     = 1 << 10
	ClientSSL             = 1 << 11
	clientTransactions    = 1 << 13
	clientSecureAuth      = 1 << 15
	ClientMultiStatements = 1 << 16
	clientMultiResults    = 1 << 17
	clientPSMultiResults  = 1 << 18
	clientPluginAuth      = 1 << 19
	clientConnectAttrs    = 1 << 20
	clientLengthAuthData  = 1 << 21
	ClientSessionTrack    = 1 << 23
	ClientDeprecateEOF    = 1 << 24

	// BaseCapabilities are those of a login by the agent.
	BaseCapabilities = clientLongPassword | clientProtocol41 | clientSecureAuth | clientPluginAuth | clientLengthAuthData
	// OfferedCapabilities lack compression, query attributes, optional metadata, expired passwords and further factors.
	OfferedCapabilities = BaseCapabilities | clientFoundRows | clientLongFlag | clientConnectWithDB | clientODBC | clientLocalFiles | clientIgnoreSpace |
		clientInteractive | clientTransactions | ClientMultiStatements | clientMultiResults | clientPSMultiResults | clientConnectAttrs |
		ClientSessionTrack | ClientDeprecateEOF
)

const (
	protocolVersion = 10
	// ServerVersion is that of a greeting which is not built from a server's.
	ServerVersion = "8.4.0-siteshift"
	// DefaultCollation is utf8mb4_0900_ai_ci.
	DefaultCollation = 255
	nonceSize        = 20
	// tlsRequestSize is that of the part of a login that precedes the TLS handshake.
	tlsRequestSize = 32
)

// Greeting is the first message of a server.
type Greeting struct {
	ConnectionID uint32
	Capabilities uint32
	Nonce        []byte
	// Drivers select their character set by Collation, and their escaping by Status.
	Version, Plugin string
	Collation       byte
	Status          uint16
}

// NewNonce returns a challenge without a zero byte.
func NewNonce() []byte { return []byte(rand.Text()[:nonceSize]) }

// Encode returns the packet. A greeting without a Version has the values of a server with default settings.
func (g Greeting) Encode() []byte {
	if g.Version == "" {
		g.Version, g.Plugin, g.Collation, g.Status = ServerVersion, PluginCachingSHA2, DefaultCollation, StatusAutocommit
	}
	payload := binary.LittleEndian.AppendUint32(append([]byte{protocolVersion}, g.Version+"\x00"...), g.ConnectionID)
	flags := binary.LittleEndian.AppendUint32(nil, g.Capabilities)
	return AppendMessage(nil, 0, slices.Concat(payload, g.Nonce[:8], []byte{0}, flags[:2], []byte{g.Collation, byte(g.Status), byte(g.Status >> 8)}, flags[2:],
		[]byte{nonceSize + 1}, make([]byte, 10), g.Nonce[8:], []byte("\x00"+g.Plugin+"\x00")))
}

// DecodeGreeting reads the payload of a greeting.
func DecodeGreeting(payload []byte) (greeting Greeting, err error) {
	d := Decoder{Rest: payload}
	if version := d.ReadInteger(1); version != protocolVersion {
		return greeting, fmt.Errorf("the protocol version is %d, expected %d", version, protocolVersion)
	}
	greeting.Version = string(d.ReadTerminated())
	greeting.ConnectionID, greeting.Nonce = uint32(d.ReadInteger(4)), d.ReadBytes(8)
	d.ReadBytes(1)
	greeting.Capabilities = uint32(d.ReadInteger(2))
	greeting.Collation, greeting.Status = byte(d.ReadInteger(1)), uint16(d.ReadInteger(2))
	greeting.Capabilities |= uint32(d.ReadInteger(2)) << 16
	d.ReadBytes(11)
	greeting.Nonce = append(greeting.Nonce, d.ReadBytes(nonceSize-8)...)
	d.ReadTerminated()
	greeting.Plugin = string(d.ReadTerminated())
	return greeting, d.Err
}

// Login is a client's handshake response.
type Login struct {
	Capabilities   uint32
	Collation      byte
	User, Database string
	// Proof is the first message of the authentication method Plugin, which is empty for a client that knows only PluginNative.
	Plugin string
	Proof  []byte
	// Attributes holds the encoded connection attributes.
	Attributes []byte
	// NativeKey, if set, is the result of RecoverNativeKey, with which LogIn needs no password. It is not encoded.
	NativeKey []byte
}

// IsTLSRequest reports whether payload asks for a TLS handshake, after which the Login follows.
func IsTLSRequest(payload []byte) bool {
	return len(payload) == tlsRequestSize && binary.LittleEndian.Uint32(payload)&ClientSSL != 0
}

// DecodeLogin reads the answer to a greeting with OfferedCapabilities. It keeps no other capability.
func DecodeLogin(payload []byte) (Login, error) { return readLogin(&Decoder{Rest: payload}) }

func readLogin(d *Decoder) (login Login, err error) {
	if login.Capabilities = uint32(d.ReadInteger(4)) & OfferedCapabilities; login.Capabilities&clientProtocol41 == 0 {
		return login, errors.New("the client lacks CLIENT_PROTOCOL_41")
	}
	d.ReadBytes(4)
	login.Collation = byte(d.ReadInteger(1))
	d.ReadBytes(23)
	login.User = string(d.ReadTerminated())
	if login.Capabilities&clientLengthAuthData != 0 {
		login.Proof = d.ReadText()
	} else {
		login.Proof = d.ReadBytes(d.ReadInteger(1))
	}
	if login.Capabilities&clientConnectWithDB != 0 {
		login.Database = string(d.ReadTerminated())
	}
	if login.Capabilities&clientPluginAuth != 0 {
		login.Plugin = string(d.ReadTerminated())
	}
	if login.Capabilities&clientConnectAttrs != 0 && len(d.Rest) > 0 {
		login.Attributes = d.ReadText()
	}
	return login, d.Err
}

// Encode returns the payload.
func (l Login) Encode() []byte {
	payload := binary.LittleEndian.AppendUint32(nil, l.Capabilities|BaseCapabilities|clientConnectWithDB|clientConnectAttrs)
	payload = append(binary.LittleEndian.AppendUint32(payload, MaxPacketSize), l.Collation)
	payload = AppendText(append(append(payload, make([]byte, 23)...), l.User+"\x00"...), string(l.Proof))
	return AppendText(append(payload, l.Database+"\x00"+l.Plugin+"\x00"...), string(l.Attributes))
}

// GetProgramName returns the attribute by which a client names its application, or "".
func (l Login) GetProgramName() string {
	for d := (Decoder{Rest: l.Attributes}); len(d.Rest) > 0; {
		if name, value := d.ReadText(), d.ReadText(); string(name) == "program_name" {
			return string(value)
		}
	}
	return ""
}
