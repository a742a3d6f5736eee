package pgdata

import (
	"encoding/binary"
	"slices"
)

const (
	resourceManagerTransaction = 1
	resourceManagerMessage     = 21
	transactionOperationMask   = 0x70
	transactionCommit          = 0x00
	transactionPrepare         = 0x10
	transactionAbort           = 0x20
	transactionCommitPrepared  = 0x30
	transactionAbortPrepared   = 0x40
	transactionHasFlags        = 0x80
	// These three are flags in the record's data.
	transactionHasDatabase        = 1 << 0
	transactionHasSubtransactions = 1 << 1
	transactionHasInvalidations   = 1 << 3
	maxEndRecordSize              = 40_000
)

// mainDataHeaderSizes is indexed by the first byte of the short and of the long header.
var mainDataHeaderSizes = map[byte]int{0xFF: 2, 0xFE: 5}

// IsTransactionRecord reports whether the record commits, aborts, prepares or otherwise describes a transaction.
func (r Record) IsTransactionRecord() bool { return r.resourceManager == resourceManagerTransaction }

func (r Record) hasTransactionOperation(operations ...byte) bool {
	return r.IsTransactionRecord() && slices.Contains(operations, r.info&transactionOperationMask)
}

// IsTransactionEnd reports whether the record commits or aborts a transaction that was not prepared.
func (r Record) IsTransactionEnd() bool {
	return r.hasTransactionOperation(transactionCommit, transactionAbort)
}

// IsCommit reports whether the record commits a transaction that was not prepared.
func (r Record) IsCommit() bool { return r.hasTransactionOperation(transactionCommit) }

// IsTwoPhaseRecord reports whether the record prepares a transaction, or commits or aborts a prepared one.
func (r Record) IsTwoPhaseRecord() bool {
	return r.hasTransactionOperation(transactionPrepare, transactionCommitPrepared, transactionAbortPrepared)
}

// IsDecodable reports whether logical decoding returns changes once the record is flushed, even if no query sees them yet.
func (r Record) IsDecodable() bool {
	return r.IsCommit() || r.resourceManager == resourceManagerMessage
}

// ReadSubtransactions returns the subtransactions that a commit or abort record ends, as far as they lie
// within maxEndRecordSize.
func (r *Reader) ReadSubtransactions(record Record) (ids []uint32) {
	if record.info&transactionHasFlags == 0 {
		return nil
	}
	var data []byte
	r.readBytes(record.start, min(int(record.End-record.start), maxEndRecordSize), func(chunk []byte) { data = append(data, chunk...) })
	skipBytes := func(size int) { data = data[min(size, len(data)):] }
	takeWord := func() (word uint32) {
		if len(data) >= 4 {
			word = binary.NativeEndian.Uint32(data)
		}
		skipBytes(4)
		return word
	}
	// The main data starts with a timestamp. A record with another header before it is left to a marker.
	skipBytes(recordHeaderSize)
	if len(data) == 0 || mainDataHeaderSizes[data[0]] == 0 {
		return nil
	}
	skipBytes(mainDataHeaderSizes[data[0]] + 8)
	flags := takeWord()
	if flags&transactionHasDatabase != 0 {
		skipBytes(8)
	}
	for count := takeWord(); flags&transactionHasSubtransactions != 0 && count > 0 && len(data) >= 4; count-- {
		ids = append(ids, takeWord())
	}
	return ids
}

// extraHeaderSizes has the headers of the top-level transaction and of the replication origin, which precede that of the main data.
var extraHeaderSizes = map[byte]int{0xFC: 5, 0xFD: 3}

// ReadChangedDatabase returns the OID of the database whose catalog a commit record changes, or 0.
func (r *Reader) ReadChangedDatabase(record Record) uint32 {
	const timestampSize, maxPrefixSize = 8, 64
	if !record.hasTransactionOperation(transactionCommit, transactionCommitPrepared) || record.info&transactionHasFlags == 0 {
		return 0
	}
	var prefix [maxPrefixSize]byte
	size := 0
	r.readBytes(record.start, min(int(record.size), maxPrefixSize), func(chunk []byte) { size += copy(prefix[size:], chunk) })
	data := prefix[recordHeaderSize:]
	for range len(extraHeaderSizes) {
		data = data[extraHeaderSizes[data[0]]:]
	}
	data = data[mainDataHeaderSizes[data[0]]+timestampSize:]
	// A record with invalidations always names its database.
	if binary.NativeEndian.Uint32(data)&transactionHasInvalidations == 0 {
		return 0
	}
	return binary.NativeEndian.Uint32(data[4:])
}
