// Package txlog stores the transaction log of one MySQL replica: the primary's binary log events, and the agents' markers.
// Every replica has the same bytes at the same LSN, which binary logs do not, so a byte offset orders the logs of one epoch.
//
// A record is a 4-byte size, a kind, a byte that is 1 in the last record of an entry, the payload, and a CRC-32C of all the log
// before that checksum. An entry is a transaction, an epoch's start or a marker. Only whole entries are readable.
package txlog

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"siteshift.example/siteshift/internal/agent/mysql/binlog"
	"siteshift.example/siteshift/internal/agent/mysql/gtid"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

const (
	headerSize, checksumSize = 6, 4
	// readStep keeps a damaged size from allocating much.
	readStep = 16 << 20
)

var (
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	// ErrDamaged reports a record that does not continue the log.
	ErrDamaged = errors.New("a record of the transaction log is damaged")
)

// Kind is that of a record's payload.
type Kind byte

// The kinds.
const (
	// KindBegin has the GTID event of a transaction, and KindEvent each further one.
	KindBegin Kind = iota + 1
	KindEvent
	// KindEpoch has an Epoch as JSON.
	KindEpoch
	// KindMarker is empty, or has JSON that may include a PropertyChange. It is an entry of its own, or the first record of a transaction's.
	KindMarker
)

// Record is one encoded record.
type Record []byte

// GetKind returns the kind.
func (r Record) GetKind() Kind { return Kind(r[4]) }

// IsLast reports whether the record ends an entry.
func (r Record) IsLast() bool { return r[5] == 1 }

// GetPayload returns the payload.
func (r Record) GetPayload() []byte { return r[headerSize : len(r)-checksumSize] }

func (r Record) getChecksum() uint32 { return binary.LittleEndian.Uint32(r[len(r)-checksumSize:]) }

func appendRecord(output []byte, previous uint32, kind Kind, isLast bool, payload []byte) []byte {
	start := len(output)
	output = append(binary.LittleEndian.AppendUint32(output, uint32(len(payload))), byte(kind), 0)
	if isLast {
		output[len(output)-1] = 1
	}
	output = append(output, payload...)
	return binary.LittleEndian.AppendUint32(output, crc32.Update(previous, checksumTable, output[start:]))
}

// Scanner reads records, and verifies that they continue a log with Checksum.
type Scanner struct {
	Source   io.Reader
	Checksum uint32
	buffer   []byte
}

// ReadRecord returns a record that is valid until the next call.
func (s *Scanner) ReadRecord() (Record, error) {
	if cap(s.buffer) > readStep {
		s.buffer = nil
	}
	s.buffer = slices.Grow(s.buffer[:0], headerSize)[:headerSize]
	if _, err := io.ReadFull(s.Source, s.buffer); err != nil {
		return nil, err
	}
	size := headerSize + int(binary.LittleEndian.Uint32(s.buffer)) + checksumSize
	if kind := Record(s.buffer).GetKind(); kind < KindBegin || kind > KindMarker || size > mysqlwire.MaxMessageSize {
		return nil, ErrDamaged
	}
	for offset := headerSize; offset < size; offset = len(s.buffer) {
		step := min(size-offset, readStep)
		s.buffer = slices.Grow(s.buffer, step)[:offset+step]
		if _, err := io.ReadFull(s.Source, s.buffer[offset:]); err != nil {
			return nil, err
		}
	}
	record := Record(s.buffer)
	if crc32.Update(s.Checksum, checksumTable, record[:size-checksumSize]) != record.getChecksum() {
		return nil, ErrDamaged
	}
	s.Checksum = record.getChecksum()
	return record, nil
}

// Epoch describes one primary.
type Epoch struct {
	Number domain.Epoch `json:"number"`
	// Start is the LSN of its first record.
	Start      domain.LSN `json:"start"`
	ServerUUID string     `json:"server_uuid"`
}

// State summarizes a log up to LSN.
type State struct {
	// SystemID is random, and shared by all copies of the data.
	SystemID uint64     `json:"system_id,string"`
	LSN      domain.LSN `json:"lsn"`
	Checksum uint32     `json:"checksum"`
	Epochs   []Epoch    `json:"epochs"`
	// GTIDs includes what the data had before the log began.
	GTIDs gtid.Set `json:"gtids"`
	// Properties is the result of every PropertyChange.
	Properties Properties `json:"properties,omitempty"`
}

func (s State) clone() State {
	s.Epochs, s.GTIDs = slices.Clip(s.Epochs), s.GTIDs.Clone()
	return s
}

// GetPosition returns the position of lsn, which must not exceed s.LSN.
func (s State) GetPosition(lsn domain.LSN) domain.Position {
	for _, epoch := range slices.Backward(s.Epochs) {
		if epoch.Start < lsn {
			return domain.Position{Timeline: domain.Timeline(epoch.Number), LSN: lsn}
		}
	}
	return domain.Position{LSN: lsn}
}

// GetEnd returns the position of s.LSN.
func (s State) GetEnd() domain.Position { return s.GetPosition(s.LSN) }

// GetLastEpoch returns the zero value for a log that has had no primary.
func (s State) GetLastEpoch() Epoch {
	if len(s.Epochs) == 0 {
		return Epoch{}
	}
	return s.Epochs[len(s.Epochs)-1]
}

// FindFork returns the length of the prefix that two logs of one system share, according to their epochs.
func (s State) FindFork(other State) domain.LSN {
	sharedCount := 0
	for sharedCount < min(len(s.Epochs), len(other.Epochs)) && s.Epochs[sharedCount] == other.Epochs[sharedCount] {
		sharedCount++
	}
	getEnd := func(state State) domain.LSN {
		if sharedCount < len(state.Epochs) {
			return state.Epochs[sharedCount].Start
		}
		return state.LSN
	}
	return min(getEnd(s), getEnd(other))
}

// entry is what one entry adds to a State.
type entry struct {
	id       gtid.ID
	epoch    *Epoch
	change   PropertyChange
	end      domain.LSN
	checksum uint32
}

func (e *entry) observeRecord(record Record) (err error) {
	e.end, e.checksum = e.end+domain.LSN(len(record)), record.getChecksum()
	switch record.GetKind() {
	case KindBegin:
		var transaction binlog.Transaction
		if err = binlog.Event(record.GetPayload()).Check(); err == nil {
			transaction, err = binlog.Event(record.GetPayload()).DecodeTransaction()
		}
		e.id = transaction.ID
	case KindEpoch:
		err = json.Unmarshal(record.GetPayload(), &e.epoch)
	case KindMarker:
		if len(record.GetPayload()) > 0 {
			err = json.Unmarshal(record.GetPayload(), &e.change)
		}
	}
	if err != nil {
		return fmt.Errorf("the record before %s: %w", e.end, err)
	}
	return nil
}

func (s *State) addEntry(added entry) {
	s.LSN, s.Checksum, s.Properties = added.end, added.checksum, added.change.Apply(s.Properties)
	if added.id.Number != 0 {
		s.GTIDs.Add(added.id)
	}
	if added.epoch != nil {
		s.Epochs = append(s.Epochs, *added.epoch)
	}
}
