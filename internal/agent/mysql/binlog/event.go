// Package binlog reads and builds the few events of MySQL's binary log that the agent needs. All others are opaque.
package binlog

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"
	"slices"

	"siteshift.example/siteshift/internal/agent/mysql/gtid"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

const (
	// FirstOffset is that of a file's format description.
	FirstOffset  = 4
	headerSize   = 19
	checksumSize = 4

	typeOffset, serverIDOffset, sizeOffset, endOffset, flagsOffset = 4, 5, 9, 13, 17
	flagInUse, flagArtificial                                      = 0x01, 0x20
)

// The types of event.
const (
	TypeRotate            = 4
	TypeFormatDescription = 15
	TypeHeartbeat         = 27
	TypeGTID              = 33
	TypeAnonymousGTID     = 34
	TypePreviousGTIDs     = 35
	TypeTaggedGTID        = 42
)

// Event is one event with its header and its CRC32. Its methods need one that has passed Check.
type Event []byte

// Check verifies the size and the checksum.
func (e Event) Check() error {
	if len(e) < headerSize+checksumSize || int(binary.LittleEndian.Uint32(e[sizeOffset:])) != len(e) {
		return fmt.Errorf("a binary log event of %d bytes has another size in its header", len(e))
	}
	if e.computeChecksum() != binary.LittleEndian.Uint32(e[len(e)-checksumSize:]) {
		return fmt.Errorf("a binary log event of type %d has a wrong checksum; binlog_checksum must be CRC32", e.GetType())
	}
	return nil
}

// computeChecksum ignores flagInUse, which a server changes in place.
func (e Event) computeChecksum() uint32 {
	content := e[:len(e)-checksumSize]
	if e.GetType() == TypeFormatDescription {
		content = slices.Clone(content)
		content[flagsOffset] &^= flagInUse
	}
	return crc32.ChecksumIEEE(content)
}

func (e Event) updateChecksum() Event {
	binary.LittleEndian.PutUint32(e[len(e)-checksumSize:], e.computeChecksum())
	return e
}

// updateSize also updates the checksum.
func (e Event) updateSize() Event {
	binary.LittleEndian.PutUint32(e[sizeOffset:], uint32(len(e)))
	return e.updateChecksum()
}

// GetType returns the type code.
func (e Event) GetType() byte { return e[typeOffset] }

// GetServerID returns the server_id of the event's first writer.
func (e Event) GetServerID() uint32 { return binary.LittleEndian.Uint32(e[serverIDOffset:]) }

// IsInFile is false for an event that a dump thread has made up or repeated, which advances no offset.
func (e Event) IsInFile() bool {
	isRepeated := e.GetType() == TypeFormatDescription && binary.LittleEndian.Uint32(e[endOffset:]) == 0
	return e[flagsOffset]&flagArtificial == 0 && e.GetType() != TypeHeartbeat && !isRepeated
}

func (e Event) decodeBody() *mysqlwire.Decoder {
	return &mysqlwire.Decoder{Rest: e[headerSize : len(e)-checksumSize]}
}

// DecodeRotate returns where the stream continues after an event of TypeRotate.
func (e Event) DecodeRotate() (fileName string, offset int64) {
	d := e.decodeBody()
	offset = int64(d.ReadInteger(8))
	return string(d.Rest), offset
}

// NewRotate returns the artificial event with which a source begins the file fileName.
func NewRotate(serverID uint32, fileName string) Event {
	e := make(Event, headerSize, headerSize+8+len(fileName)+checksumSize)
	e[typeOffset], e[flagsOffset] = TypeRotate, flagArtificial
	binary.LittleEndian.PutUint32(e[serverIDOffset:], serverID)
	binary.LittleEndian.PutUint32(e[sizeOffset:], uint32(cap(e)))
	e = append(binary.LittleEndian.AppendUint64(e, FirstOffset), fileName...)
	return e[:cap(e)].updateChecksum()
}

// CopyFormat returns the format description e as the source serverID would send it after a rotation, not after a restart.
func (e Event) CopyFormat(serverID uint32) Event {
	const createdOffset = headerSize + 2 + 50
	e = slices.Clone(e)
	e[flagsOffset] &^= flagInUse
	binary.LittleEndian.PutUint32(e[serverIDOffset:], serverID)
	binary.LittleEndian.PutUint32(e[createdOffset:], 0)
	return e.updateChecksum()
}

// Transaction is the content of the event that begins one.
type Transaction struct {
	ID gtid.ID
	// SequenceNumber counts the transactions of one file.
	SequenceNumber uint64
	// Size is that of all its events.
	Size uint64
}

// BeginsTransaction reports whether DecodeTransaction applies.
func (e Event) BeginsTransaction() bool {
	return e.GetType() == TypeGTID || e.GetType() == TypeTaggedGTID
}

// DecodeTransaction reads a GTID event.
func (e Event) DecodeTransaction() (transaction Transaction, err error) {
	const hasOriginalTimestamp = 1 << 55
	d := e.decodeBody()
	switch e.GetType() {
	case TypeGTID:
		d.ReadBytes(1)
		transaction.ID = gtid.ID{Source: formatUUID(d.ReadBytes(16)), Number: d.ReadInteger(8)}
		d.ReadBytes(1 + 8) // the kind of logical clock, and last_committed
		transaction.SequenceNumber = d.ReadInteger(8)
		if d.ReadInteger(7)&hasOriginalTimestamp != 0 {
			d.ReadBytes(7)
		}
		transaction.Size = d.ReadLength()
	case TypeTaggedGTID:
		transaction = decodeTagged(d)
	default:
		return transaction, fmt.Errorf("a transaction begins with an event of type %d, expected a GTID; gtid_mode must be ON", e.GetType())
	}
	if d.Err == nil && transaction.Size < uint64(len(e)) {
		return transaction, errors.New("a GTID event has no transaction length")
	}
	return transaction, d.Err
}

// WithDependency returns e, which begins a transaction, or a copy that an applier starts only after the one with sequenceNumber
// and all earlier ones have committed. It leaves a tagged GTID, whose fields have no fixed size.
func (e Event) WithDependency(sequenceNumber uint64) Event {
	const lastCommittedOffset = headerSize + 1 + 16 + 8 + 1
	if e.GetType() != TypeGTID || binary.LittleEndian.Uint64(e[lastCommittedOffset:]) >= sequenceNumber {
		return e
	}
	e = slices.Clone(e)
	binary.LittleEndian.PutUint64(e[lastCommittedOffset:], sequenceNumber)
	return e.updateChecksum()
}

// decodeTagged reads numbered fields of variable length, up to the transaction's size.
func decodeTagged(d *mysqlwire.Decoder) (transaction Transaction) {
	const fieldUUID, fieldNumber, fieldTag, fieldSequenceNumber, fieldSize = 1, 2, 3, 5, 8
	for range 3 { // the version, the size and the last required field
		readVarint(d)
	}
	for d.Err == nil && transaction.Size == 0 {
		switch readVarint(d) {
		case fieldUUID:
			var uuid [16]byte
			for index := range uuid {
				uuid[index] = byte(readVarint(d))
			}
			transaction.ID.Source = formatUUID(uuid[:])
		case fieldNumber: // The lowest bit is the sign.
			transaction.ID.Number = readVarint(d) >> 1
		case fieldTag:
			transaction.ID.Source += ":" + gtid.Source(d.ReadBytes(readVarint(d)))
		case fieldSequenceNumber:
			transaction.SequenceNumber = readVarint(d) >> 1
		case fieldSize:
			transaction.Size = readVarint(d)
		default:
			readVarint(d)
		}
	}
	return transaction
}

// readVarint reads an integer whose trailing ones count its further bytes.
func readVarint(d *mysqlwire.Decoder) uint64 {
	first := byte(d.ReadInteger(1))
	extraCount := uint64(bits.TrailingZeros8(^first))
	if extraCount == 8 {
		return d.ReadInteger(8)
	}
	return (d.ReadInteger(extraCount)<<8 | uint64(first)) >> (extraCount + 1)
}

func formatUUID(uuid []byte) gtid.Source {
	text := hex.EncodeToString(uuid)
	if len(text) != 32 {
		return ""
	}
	return gtid.Source(text[:8] + "-" + text[8:12] + "-" + text[12:16] + "-" + text[16:20] + "-" + text[20:])
}
