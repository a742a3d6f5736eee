package pgwire

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/jackc/pgx/v5/pgproto3"
)

// Request codes that take the position of the protocol version in a startup packet.
const (
	CancelRequestCode = 80877102
	SSLRequestCode    = 80877103
	GSSRequestCode    = 80877104
)

// SQLSTATE codes of the errors that siteshift itself reports.
const (
	// CodeCannotConnectNow means that the request was not executed and may be retried.
	CodeCannotConnectNow = "57P03"
	// CodeProtocolViolation means that the client sent a malformed or unsupported message.
	CodeProtocolViolation = "08P01"
)

const (
	// StartupHeaderSize is the size of a startup packet's length and request code, in bytes.
	StartupHeaderSize = 8

	maxStartupSize = 10000 // PostgreSQL's MAX_STARTUP_PACKET_LENGTH
	headerSize     = 5
)

// The types of the messages that a client sends.
const (
	requestBind         = 'B'
	requestClose        = 'C'
	requestCopyData     = 'd'
	requestCopyDone     = 'c'
	requestCopyFail     = 'f'
	requestDescribe     = 'D'
	requestExecute      = 'E'
	requestFlush        = 'H'
	requestFunctionCall = 'F'
	requestParse        = 'P'
	requestPassword     = 'p'
	requestQuery        = 'Q'
	requestSync         = 'S'
)

// The types of the messages that a server sends.
const (
	replyAuthentication  = 'R'
	replyBackendKey      = 'K'
	replyBindComplete    = '2'
	replyCloseComplete   = '3'
	replyCommandComplete = 'C'
	replyCopyIn          = 'G'
	replyDataRow         = 'D'
	replyEmptyQuery      = 'I'
	replyError           = 'E'
	replyNoData          = 'n'
	replyNotification    = 'A'
	replyParseComplete   = '1'
	replyPortalSuspended = 's'
	replyReadyForQuery   = 'Z'
	replyRowDescription  = 'T'
)

// The bodies of a ReadyForQuery message.
const (
	statusIdle          = "I"
	statusInTransaction = "T"
)

// EncodeFatalError returns an ErrorResponse that ends the connection.
func EncodeFatalError(code, message string) []byte {
	return encodeMessages(&pgproto3.ErrorResponse{
		Severity: "FATAL", SeverityUnlocalized: "FATAL", Code: code, Message: "siteshift: " + message,
	})
}

// EncodeRetryableError returns the fatal error for a request that did not reach the server.
func EncodeRetryableError(message string) []byte {
	return EncodeFatalError(CodeCannotConnectNow, message)
}

// GetStartupSize returns the size of the startup packet that begins with header.
func GetStartupSize(header []byte) (int, error) {
	size := int(binary.BigEndian.Uint32(header))
	if size < StartupHeaderSize || size > maxStartupSize {
		return 0, fmt.Errorf("startup packet has %d bytes, expected %d to %d", size, StartupHeaderSize, maxStartupSize)
	}
	return size, nil
}

// encodeMessages concatenates messages. Encoding fails only above 1 GiB or 65,535 parameters,
// which the limits on session state and the server's own limits exclude.
func encodeMessages(messages ...pgproto3.Message) (encoded []byte) {
	for _, message := range messages {
		encoded, _ = message.Encode(encoded)
	}
	return encoded
}

func appendMessage(destination []byte, kind byte, body []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(destination, kind), uint32(len(body)+4)), body...)
}

func getBodySize(header []byte) (int, error) {
	size := int(int32(binary.BigEndian.Uint32(header[1:]))) - 4
	if size < 0 {
		return 0, fmt.Errorf("message %q has length %d, expected at least 4", header[0], size+4)
	}
	return size, nil
}

// readMessage reads one whole message. PostgreSQL limits a message to 1 GiB.
func readMessage(reader io.Reader) (kind byte, body []byte, err error) {
	var header [headerSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return 0, nil, err
	}
	size, err := getBodySize(header[:])
	if err != nil {
		return 0, nil, err
	}
	body = make([]byte, size)
	_, err = io.ReadFull(reader, body)
	return header[0], body, err
}

// framer finds the message boundaries in a byte stream without buffering the bodies.
type framer struct {
	header         [headerSize]byte
	headerCount    int
	remainingCount int
}

// fragment is the part of one message that one input slice contains.
type fragment struct {
	kind    byte // zero until the header is complete
	body    []byte
	isFirst bool
	isLast  bool
}

func (f *framer) isAtBoundary() bool { return f.headerCount == 0 }

// scanFragment consumes input up to the end of the current message.
func (f *framer) scanFragment(input []byte) (consumedCount int, part fragment, err error) {
	if f.headerCount < headerSize {
		consumedCount = copy(f.header[f.headerCount:], input)
		if f.headerCount += consumedCount; f.headerCount < headerSize {
			return consumedCount, part, nil
		}
		if f.remainingCount, err = getBodySize(f.header[:]); err != nil {
			return 0, part, err
		}
		part.isFirst = true
	}
	part.kind = f.header[0]
	part.body = input[consumedCount:min(len(input), consumedCount+f.remainingCount)]
	if f.remainingCount -= len(part.body); f.remainingCount == 0 {
		f.headerCount, part.isLast = 0, true
	}
	return consumedCount + len(part.body), part, nil
}
