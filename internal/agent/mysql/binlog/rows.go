package binlog

import (
	"bytes"
	"encoding/binary"
	"slices"

	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

// The types of the events with rows.
const (
	TypeWriteRows         = 30
	TypeUpdateRows        = 31
	TypeDeleteRows        = 32
	typePartialUpdateRows = 39
)

// The flags of an event with rows. An applier takes all but the first from a statement's first event.
const (
	FlagStatementEnd       = 1
	FlagNoForeignKeyChecks = 2
)

const tableIDSize, rowFlagsOffset = 6, headerSize + tableIDSize

// The types of column that have metadata.
const (
	columnFloat, columnDouble, columnVarchar, columnBit = 4, 5, 15, 16
	columnTimestamp, columnDatetime, columnTime         = 17, 18, 19
	columnJSON, columnDecimal, columnEnum, columnSet    = 245, 246, 247, 248
	columnBlob, columnString, columnGeometry            = 252, 254, 255
)

var (
	// fixedSizes has the types without metadata: the integers, DATE and YEAR.
	fixedSizes = map[byte]uint64{1: 1, 2: 2, 9: 3, 3: 4, 8: 8, 10: 3, 13: 1}
	// secondsSizes has the size of a temporal value without its fraction.
	secondsSizes = map[byte]uint64{columnTimestamp: 4, columnDatetime: 5, columnTime: 3}
)

// columnFormat has the size of a value, or with hasPrefix that of the length that precedes it.
type columnFormat struct {
	size              uint64
	hasPrefix, isJSON bool
}

// RowFormat describes the columns of a table map.
type RowFormat []columnFormat

// HasRows reports whether e inserts, updates or deletes rows.
func (e Event) HasRows() bool {
	return slices.Contains([]byte{TypeWriteRows, TypeUpdateRows, TypeDeleteRows, typePartialUpdateRows}, e.GetType())
}

// GetTableID needs a table map or an event with rows.
func (e Event) GetTableID() uint64 { return e.decodeBody().ReadInteger(tableIDSize) }

// GetRowFlags needs an event with rows.
func (e Event) GetRowFlags() uint16 { return binary.LittleEndian.Uint16(e[rowFlagsOffset:]) }

// WithStatementEnd returns e, which has rows, or a copy with FlagStatementEnd.
func (e Event) WithStatementEnd() Event {
	if e.GetRowFlags()&FlagStatementEnd != 0 {
		return e
	}
	e = slices.Clone(e)
	e[rowFlagsOffset] |= FlagStatementEnd
	return e.updateChecksum()
}

// DecodeRowFormat needs a table map. It returns nil if a column has a type that MySQL 8.4 cannot create.
func (e Event) DecodeRowFormat() (format RowFormat) {
	d := e.decodeBody()
	d.ReadBytes(tableIDSize + 2 + uint64(len(e.GetTableKey())))
	types := d.ReadText()
	metadata := &mysqlwire.Decoder{Rest: d.ReadText()}
	for _, columnType := range types {
		column, isKnown := readColumnFormat(columnType, metadata)
		if !isKnown {
			return nil
		}
		format = append(format, column)
	}
	if d.Err != nil || metadata.Err != nil || len(metadata.Rest) > 0 {
		return nil
	}
	return format
}

func readColumnFormat(columnType byte, metadata *mysqlwire.Decoder) (column columnFormat, isKnown bool) {
	getTextFormat := func(maxSize uint64) columnFormat { return columnFormat{size: 1 + min(1, maxSize>>8), hasPrefix: true} }
	switch columnType {
	case columnFloat, columnDouble:
		return columnFormat{size: metadata.ReadInteger(1)}, true
	case columnBlob, columnJSON, columnGeometry:
		return columnFormat{size: metadata.ReadInteger(1), hasPrefix: true, isJSON: columnType == columnJSON}, true
	case columnTimestamp, columnDatetime, columnTime:
		return columnFormat{size: secondsSizes[columnType] + (metadata.ReadInteger(1)+1)/2}, true
	case columnVarchar:
		return getTextFormat(metadata.ReadInteger(2)), true
	case columnBit:
		bitCount, byteCount := metadata.ReadInteger(1), metadata.ReadInteger(1)
		return columnFormat{size: byteCount + min(1, bitCount)}, true
	case columnDecimal:
		measureDigits := func(count uint64) uint64 { return count/9*4 + (count%9+1)/2 }
		precision, scale := metadata.ReadInteger(1), metadata.ReadInteger(1)
		return columnFormat{size: measureDigits(precision-scale) + measureDigits(scale)}, true
	case columnString:
		// Two bits of the real type are those of the size above its first byte, inverted.
		const sizeBits = 0x30
		realType, size := metadata.ReadInteger(1), metadata.ReadInteger(1)
		if realType == columnEnum || realType == columnSet {
			return columnFormat{size: size}, true
		}
		return getTextFormat((^realType&sizeBits)<<4 | size), true
	}
	column.size, isKnown = fixedSizes[columnType]
	return column, isKnown
}

func isBitSet(bitmap []byte, index int) bool {
	return index/8 < len(bitmap) && bitmap[index/8]>>(index%8)&1 != 0
}

// readImage replaces the values of the columns in the bitmap selection. NULL is nil.
func (f RowFormat) readImage(d *mysqlwire.Decoder, selection []byte, values [][]byte) {
	count := 0
	for index := range f {
		if isBitSet(selection, index) {
			count++
		}
	}
	nulls, nullIndex := d.ReadBytes(uint64(count+7)/8), 0
	for index, column := range f {
		if !isBitSet(selection, index) {
			continue
		}
		if values[index] = nil; !isBitSet(nulls, nullIndex) {
			size := column.size
			if column.hasPrefix {
				size += (&mysqlwire.Decoder{Rest: d.Rest}).ReadInteger(column.size)
			}
			values[index] = d.ReadBytes(size)
		}
		nullIndex++
	}
}

// readPartialFlags reads what precedes a new image in an event of typePartialUpdateRows.
func (f RowFormat) readPartialFlags(d *mysqlwire.Decoder) (hasDifference bool) {
	if d.ReadLength() == 0 {
		return false
	}
	count := 0
	for _, column := range f {
		if column.isJSON {
			count++
		}
	}
	return slices.ContainsFunc(d.ReadBytes(uint64(count+7)/8), func(flags byte) bool { return flags != 0 })
}

func encodeImage(values [][]byte) string {
	image := make([]byte, (len(values)+7)/8)
	for index, value := range values {
		if image = append(image, value...); value == nil {
			image[index/8] |= 1 << (index % 8)
		}
	}
	return string(image)
}

// RowChange has images with all columns. After is "" for a deletion.
type RowChange struct{ Before, After string }

// DecodeChanges returns nil unless e is an update or a deletion that has all the old values, as it does for a table without a key.
// It also returns nil if a new value is a difference, which binlog_row_value_options = PARTIAL_JSON allows.
func (f RowFormat) DecodeChanges(e Event) (changes []RowChange) {
	isUpdate, d := e.GetType() == TypeUpdateRows || e.GetType() == typePartialUpdateRows, e.decodeBody()
	d.ReadBytes(tableIDSize + 2)
	d.ReadBytes(d.ReadInteger(2) - 2) // the partitions, whose size includes itself
	if !isUpdate && e.GetType() != TypeDeleteRows || len(f) == 0 || d.ReadLength() != uint64(len(f)) {
		return nil
	}
	bitmapSize := uint64(len(f)+7) / 8
	before, after, values := d.ReadBytes(bitmapSize), []byte(nil), make([][]byte, len(f))
	for index := range f {
		if !isBitSet(before, index) {
			return nil
		}
	}
	if isUpdate {
		after = d.ReadBytes(bitmapSize)
	}
	for len(d.Rest) > 0 {
		f.readImage(d, before, values)
		change := RowChange{Before: encodeImage(values)}
		if e.GetType() == typePartialUpdateRows && f.readPartialFlags(d) {
			return nil
		}
		if isUpdate {
			f.readImage(d, after, values)
			change.After = encodeImage(values)
		}
		changes = append(changes, change)
	}
	if d.Err != nil {
		return nil
	}
	return changes
}

// EncodeRows returns an event of TypeWriteRows or TypeDeleteRows, with the header and the table of template. images are those of RowChange.
func (f RowFormat) EncodeRows(template Event, eventType byte, flags uint16, images []byte) Event {
	e := binary.LittleEndian.AppendUint16(slices.Clone(template[:rowFlagsOffset]), flags)
	e = mysqlwire.AppendLength(binary.LittleEndian.AppendUint16(e, 2), uint64(len(f)))
	e = slices.Concat(e, bytes.Repeat([]byte{0xFF}, (len(f)+7)/8), images, make([]byte, checksumSize))
	e[typeOffset] = eventType
	return Event(e).updateSize()
}
