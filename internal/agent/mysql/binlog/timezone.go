package binlog

import (
	"encoding/binary"
	"slices"

	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

const (
	typeTableMap, typeRowsQuery = 19, 29

	// The body of a query event has the size of its schema and that of its status variables at these offsets, and then those variables.
	schemaSizeOffset, statusSizeOffset, statusOffset = headerSize + 8, headerSize + 11, headerSize + 13
	catalogCode, timeZoneCode                        = 6, 5
)

// statusSizes has those of the status variables that can precede the time zone, except the catalog.
var statusSizes = map[uint64]uint64{0: 4, sqlModeCode: 8, 3: 4, 4: 6}

// GetConnectionID needs an event with a statement.
func (e Event) GetConnectionID() uint32 { return uint32(e.decodeBody().ReadInteger(4)) }

// HasTimeZone needs an event with a statement.
func (e Event) HasTimeZone() bool {
	d := e.decodeBody()
	d.ReadBytes(statusSizeOffset - headerSize)
	for d.Rest = d.ReadBytes(d.ReadInteger(2)); len(d.Rest) > 0 && d.Err == nil; {
		code := d.ReadInteger(1)
		size, isKnown := statusSizes[code]
		if code == catalogCode {
			size = d.ReadInteger(1)
		} else if !isKnown {
			return code == timeZoneCode
		}
		d.ReadBytes(size)
	}
	return false
}

// WithTimeZone returns a copy of e, which has a statement and no time zone, with zone and the statement text.
func (e Event) WithTimeZone(zone, text string) Event {
	statusSize := binary.LittleEndian.Uint16(e[statusSizeOffset:])
	statusEnd := statusOffset + int(statusSize)
	added := append(Event{timeZoneCode, byte(len(zone))}, zone...)
	e = slices.Concat(e[:statusEnd], added, e[statusEnd:statusEnd+int(e[schemaSizeOffset])+1], Event(text), make(Event, checksumSize))
	binary.LittleEndian.PutUint16(e[statusSizeOffset:], statusSize+uint16(len(added)))
	return e.updateSize()
}

// PrecedesRows reports whether e has the text or a table of a statement whose rows follow.
func (e Event) PrecedesRows() bool {
	return e.GetType() == typeTableMap || e.GetType() == typeRowsQuery
}

// GetTableKey returns the encoded schema and name of a table map, and nil for any other event.
func (e Event) GetTableKey() []byte {
	const tableIDAndFlagsSize = 8
	if e.GetType() != typeTableMap {
		return nil
	}
	d := e.decodeBody()
	d.ReadBytes(tableIDAndFlagsSize)
	start := d.Rest
	for range 2 {
		d.ReadBytes(d.ReadLength() + 1)
	}
	return start[:len(start)-len(d.Rest)]
}

// SplitTableKey takes a result of GetTableKey.
func SplitTableKey(key []byte) (schema, name string) {
	d := mysqlwire.Decoder{Rest: key}
	schema = string(d.ReadText())
	d.ReadBytes(1)
	return schema, string(d.ReadText())
}
