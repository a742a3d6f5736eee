// Package mysqlwire encodes and decodes the MySQL client/server protocol, version 10 with CLIENT_PROTOCOL_41.
package mysqlwire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

const (
	// HeaderSize is that of a packet: 3 bytes of length and a sequence number.
	HeaderSize = 4
	// MaxPacketSize is the payload size of a packet whose message continues in the next one.
	MaxPacketSize = 1<<24 - 1
	// MaxMessageSize is the highest max_allowed_packet, with room for the header of a binary log event.
	MaxMessageSize = 1<<30 + 1<<10
	// MaxLoginMessageSize leaves room for the 64 KiB of connection attributes that a server accepts.
	MaxLoginMessageSize = 128 << 10
)

// The first bytes of the replies.
const (
	ReplyOK       = 0x00
	ReplyMoreAuth = 0x01
	ReplyInfile   = 0xFB
	ReplyEOF      = 0xFE
	ReplyError    = 0xFF
)

// The commands.
const (
	CommandQuit             = 0x01
	CommandInitDB           = 0x02
	CommandQuery            = 0x03
	CommandFieldList        = 0x04
	CommandStatistics       = 0x09
	CommandDebug            = 0x0D
	CommandPing             = 0x0E
	CommandBinlogDump       = 0x12
	CommandPrepare          = 0x16
	CommandExecute          = 0x17
	CommandSendLongData     = 0x18
	CommandCloseStatement   = 0x19
	CommandResetStatement   = 0x1A
	CommandSetOption        = 0x1B
	CommandFetch            = 0x1C
	CommandBinlogDumpByGTID = 0x1E
	CommandResetConnection  = 0x1F
)

// ErrMalformed reports a message that ends before its last field.
var ErrMalformed = errors.New("malformed MySQL message")

// GetPayloadSize reads the length of the packet that begins with header.
func GetPayloadSize(header []byte) int {
	return int(header[0]) | int(header[1])<<8 | int(header[2])<<16
}

// AppendMessage appends payload in as many packets as it needs, numbered from sequence.
func AppendMessage(output []byte, sequence byte, payload []byte) []byte {
	for {
		size := min(len(payload), MaxPacketSize)
		output = append(append(output, byte(size), byte(size>>8), byte(size>>16), sequence), payload[:size]...)
		if size < MaxPacketSize {
			return output
		}
		payload, sequence = payload[size:], sequence+1
	}
}

// AppendCommand appends the request for command.
func AppendCommand(output []byte, command byte, argument string) []byte {
	return AppendMessage(output, 0, append([]byte{command}, argument...))
}

// ReadMessage reads one message of at most maxSize bytes, and nothing after it. It returns the sequence number of its last packet.
func ReadMessage(source io.Reader, maxSize int) (payload []byte, sequence byte, err error) {
	var header [HeaderSize]byte
	for {
		if _, err := io.ReadFull(source, header[:]); err != nil {
			return nil, 0, err
		}
		size, offset := GetPayloadSize(header[:]), len(payload)
		if offset+size > maxSize {
			return nil, 0, fmt.Errorf("a message has %d bytes or more, expected at most %d", offset+size, maxSize)
		}
		payload = slices.Grow(payload, size)[:offset+size]
		if _, err := io.ReadFull(source, payload[offset:]); err != nil || size < MaxPacketSize {
			return payload, header[3], err
		}
	}
}

// AppendLength appends a length-encoded integer.
func AppendLength(output []byte, value uint64) []byte {
	switch {
	case value < 251:
		return append(output, byte(value))
	case value < 1<<16:
		return append(output, 0xFC, byte(value), byte(value>>8))
	case value < 1<<24:
		return append(output, 0xFD, byte(value), byte(value>>8), byte(value>>16))
	}
	return binary.LittleEndian.AppendUint64(append(output, 0xFE), value)
}

// AppendText appends a length-encoded string.
func AppendText(output []byte, text string) []byte {
	return append(AppendLength(output, uint64(len(text))), text...)
}

// Decoder reads the fields of one message. After the end of the message it returns zeros, and sets Err.
type Decoder struct {
	Rest []byte
	Err  error
}

// ReadBytes reads count bytes.
func (d *Decoder) ReadBytes(count uint64) []byte {
	if count > uint64(len(d.Rest)) {
		d.Rest, d.Err = nil, ErrMalformed
		return nil
	}
	field := d.Rest[:count:count]
	d.Rest = d.Rest[count:]
	return field
}

// ReadInteger reads a little-endian integer of size bytes.
func (d *Decoder) ReadInteger(size uint64) (value uint64) {
	for index, digit := range d.ReadBytes(size) {
		value |= uint64(digit) << (8 * index)
	}
	return value
}

// ReadLength reads a length-encoded integer.
func (d *Decoder) ReadLength() uint64 {
	switch first := d.ReadInteger(1); first {
	case 0xFC:
		return d.ReadInteger(2)
	case 0xFD:
		return d.ReadInteger(3)
	case 0xFE:
		return d.ReadInteger(8)
	default:
		return first
	}
}

// ReadText reads a length-encoded string.
func (d *Decoder) ReadText() []byte { return d.ReadBytes(d.ReadLength()) }

// ReadTerminated reads up to a zero byte or the end of the message.
func (d *Decoder) ReadTerminated() (text []byte) {
	text, d.Rest, _ = bytes.Cut(d.Rest, []byte{0})
	return text
}
