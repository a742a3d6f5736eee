package pgdata

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"path"
	"slices"
	"strconv"
	"strings"

	"siteshift.example/siteshift/internal/domain"
)

// The layout of PageHeaderData.
const (
	pageChecksumOffset = 8
	pageLowerOffset    = 12
	pageUpperOffset    = 14
	pageSpecialOffset  = 16
	pageVersionEnd     = 20
	firstItemOffset    = 24
	itemPointerSize    = 4
)

// checksumSeeds are the initial values of the lanes of PostgreSQL's page checksum.
var checksumSeeds = [32]uint32{
	0x5B1F36E9, 0xB8525960, 0x02AB50AA, 0x1DE66D2A, 0x79FF467A, 0x9BB9F8A3, 0x217E7CD2, 0x83E13D2C,
	0xF8D4474F, 0xE39EB970, 0x42C6AE16, 0x993216FA, 0x7B093B5D, 0x98DAFF3C, 0xF718902A, 0x0B1C9CDB,
	0xE58F764B, 0x187636BC, 0x5D7B3BB1, 0xE73DE7DE, 0x92BEC979, 0xCCA6C0B2, 0x304A0979, 0x85AA43D4,
	0x783125BB, 0x6CA8EAA2, 0xE407EAC6, 0x4B5CFC3E, 0x9FBF8C76, 0x15CA20BE, 0xF2CA9FD3, 0x959BD756,
}

var zeroPage [PageSize]byte

// Page is one block of a relation.
type Page []byte

func (p Page) getField(offset int) int { return int(binary.NativeEndian.Uint16(p[offset:])) }

// GetLSN returns the end of the last record that has changed the page.
func (p Page) GetLSN() domain.LSN {
	return domain.LSN(binary.NativeEndian.Uint32(p))<<32 | domain.LSN(binary.NativeEndian.Uint32(p[4:]))
}

// IsZero reports whether the page is as a relation's extension leaves it.
func (p Page) IsZero() bool { return bytes.Equal(p, zeroPage[:]) }

// HasValidHeader reports whether the offsets in the header are in order.
func (p Page) HasValidHeader() bool {
	return slices.IsSorted([]int{firstItemOffset, p.getField(pageLowerOffset), p.getField(pageUpperOffset), p.getField(pageSpecialOffset), PageSize})
}

// HasValidChecksum takes the number of the block in its fork.
func (p Page) HasValidChecksum(block uint32) bool {
	return int(p.computeChecksum(block)) == p.getField(pageChecksumOffset)
}

func (p Page) computeChecksum(block uint32) uint16 {
	const rowSize, prime, shift = 4 * len(checksumSeeds), 16777619, 17
	lanes := checksumSeeds
	mixRow := func(row *[rowSize]byte) {
		for index := range lanes {
			mixed := lanes[index] ^ binary.NativeEndian.Uint32(row[4*index:])
			lanes[index] = mixed*prime ^ mixed>>shift
		}
	}
	firstRow := [rowSize]byte(p)
	binary.NativeEndian.PutUint16(firstRow[pageChecksumOffset:], 0)
	mixRow(&firstRow)
	for _, rows := range [][]byte{p[rowSize:], zeroPage[:2*rowSize]} {
		for row := range slices.Chunk(rows, rowSize) {
			mixRow((*[rowSize]byte)(row))
		}
	}
	for _, lane := range lanes {
		block ^= lane
	}
	return uint16(block%0xFFFF + 1)
}

// HashItems returns a hash of the tuples of a heap or B-tree page with a valid header. It omits every field that can differ between
// replicas after the same record: hint bits, command IDs, speculative tokens and free space. hasItems is false for any other page.
func (p Page) HashItems() (hash uint32, hasItems bool) {
	const (
		treeSpecialSize, treeFlagsOffset, treeCycleOffset = 16, PageSize - 4, PageSize - 2
		// Hash and GiST indexes have the same special size, and a constant above maxCycleID in that field.
		maxCycleID = 0xFF7F
		// A deleted page, the metapage and a half-dead page hold no tuples.
		treeFlagsWithoutTuples = 0x1C
		// The header of a heap tuple begins with xmin and xmax, and ends with the offset of its data.
		transactionFieldsEnd, dataOffsetField = 8, 22
		itemOffsetMask, itemLengthShift       = 0x7FFF, 17
	)
	special := p.getField(pageSpecialOffset)
	isTree := special == PageSize-treeSpecialSize && p.getField(treeCycleOffset) <= maxCycleID && p.getField(treeFlagsOffset)&treeFlagsWithoutTuples == 0
	if special != PageSize && !isTree {
		return 0, false
	}
	hash = crc32.Checksum(p[pageSpecialOffset:pageVersionEnd], castagnoliTable)
	for offset := firstItemOffset; offset+itemPointerSize <= p.getField(pageLowerOffset); offset += itemPointerSize {
		pointer := int(binary.NativeEndian.Uint32(p[offset:]))
		start, length := pointer&itemOffsetMask, pointer>>itemLengthShift
		if length == 0 || start < p.getField(pageUpperOffset) || start+length > special {
			continue
		}
		tuple := p[start : start+length]
		hash, hasItems = hash+uint32(offset), true
		if !isTree && length > dataOffsetField {
			hash, tuple = crc32.Update(hash, castagnoliTable, tuple[:transactionFieldsEnd]), tuple[dataOffsetField:]
		}
		hash = crc32.Update(hash, castagnoliTable, tuple)
	}
	return hash, hasItems
}

// FindFirstBlock returns the number of the first block in the relation's file name.
func (c ControlFile) FindFirstBlock(name string) uint32 {
	// The first segment has no suffix.
	segment, _ := strconv.ParseUint(strings.TrimPrefix(path.Ext(name), "."), 10, 32)
	return uint32(segment) * c.FileBlockCount
}

// SetChecksums gives each complete page in content its checksum.
func SetChecksums(content []byte, firstBlock uint32) {
	for block := firstBlock; len(content) >= PageSize; block, content = block+1, content[PageSize:] {
		if page := Page(content[:PageSize]); !page.IsZero() {
			binary.NativeEndian.PutUint16(page[pageChecksumOffset:], page.computeChecksum(block))
		}
	}
}
