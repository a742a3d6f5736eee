package postgres

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"siteshift.example/siteshift/internal/domain"
)

const (
	// maxScanSize is the most WAL, in bytes, that one sample reads before a marker is cheaper.
	maxScanSize = 2 << 20
	// maxTransactionCount is the most transactions that one sample checks.
	maxTransactionCount = 10_000

	resourceManagerTransaction = 1
	transactionOperationMask   = 0x70
	transactionCommit          = 0x00
	transactionAbort           = 0x20
)

// snapshot is a pg_snapshot: every transaction below xmax has ended, except the running ones.
type snapshot struct {
	xmax    uint64
	running []uint64
}

func parseSnapshot(text string) (snapshot, error) {
	var ids []uint64
	for field := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ':' || r == ',' }) {
		id, err := strconv.ParseUint(field, 10, 64)
		if err != nil {
			return snapshot{}, fmt.Errorf("snapshot %q: %w", text, err)
		}
		ids = append(ids, id)
	}
	if len(ids) < 2 {
		return snapshot{}, fmt.Errorf("snapshot %q has no xmax", text)
	}
	return snapshot{xmax: ids[1], running: ids[2:]}, nil
}

func (s snapshot) hasEnded(id uint64) bool {
	_, isRunning := slices.BinarySearch(s.running, id)
	return id < s.xmax && !isRunning
}

// widenID returns the 64-bit transaction ID nearest to xmax whose low bits are id.
func (s snapshot) widenID(id uint32) uint64 {
	return s.xmax + uint64(int32(id-uint32(s.xmax)))
}

// visibilityProof shows, without waiting, that the transactions which have ended in a snapshot are
// saved: it finds their commit records in the part of the WAL that is on a majority. That succeeds
// for every commit that has waited for a standby, since the agent sees each acknowledgement before
// PostgreSQL does.
type visibilityProof struct {
	reader walReader
	// cursor is the start of the first record that has not been read, or 0 before the first marker.
	cursor domain.LSN
	// Every transaction that has ended in proven is saved once provenLSN is on a majority.
	proven    snapshot
	provenLSN domain.LSN
	// saved holds the transactions that need no further proof and have not ended in proven.
	saved map[uint64]struct{}
}

// extendByWAL reports whether the WAL up to majorityLSN proves next.
func (p *visibilityProof) extendByWAL(next snapshot, majorityLSN domain.LSN) bool {
	if p.cursor == 0 || majorityLSN > p.cursor+maxScanSize || next.xmax-p.proven.xmax > maxTransactionCount {
		p.cursor = 0
		return false
	}
	// The page that was read last may have grown since.
	p.reader.pageLSN = 0
	for p.cursor < majorityLSN {
		record, ok := p.reader.readRecord(p.cursor)
		if !ok || record.end > majorityLSN {
			break
		}
		p.cursor = record.end
		if operation := record.info & transactionOperationMask; record.resourceManager == resourceManagerTransaction && (operation == transactionCommit || operation == transactionAbort) {
			p.saved[next.widenID(record.transactionID)] = struct{}{}
		}
	}
	isUnproven := func(id uint64) bool {
		_, isSaved := p.saved[id]
		return next.hasEnded(id) && !isSaved
	}
	for id := p.proven.xmax; id < next.xmax; id++ {
		if isUnproven(id) {
			return false
		}
	}
	if slices.ContainsFunc(p.proven.running, isUnproven) {
		return false
	}
	p.setProven(next)
	return true
}

// extendByMarker proves next by a marker that was written after next was taken.
func (p *visibilityProof) extendByMarker(next snapshot, written marker) {
	if p.cursor == 0 {
		p.cursor, p.saved = written.position.LSN, map[uint64]struct{}{}
	}
	// Nobody can read a marker, so it need not be saved itself.
	p.saved[written.transactionID] = struct{}{}
	p.provenLSN = written.position.LSN
	p.setProven(next)
}

func (p *visibilityProof) setProven(next snapshot) {
	p.proven = next
	maps.DeleteFunc(p.saved, func(id uint64, _ struct{}) bool { return next.hasEnded(id) })
}
