package binlog

import (
	"bytes"
	"encoding/binary"
	"slices"

	"siteshift.example/siteshift/internal/agent/mysql/session/sqltext"
)

const (
	typeQuery = 2
	// These types precede or replace a query event only under binlog_format = STATEMENT or MIXED.
	typeIntvar, typeRand, typeUserVariable, typeExecuteLoad = 5, 13, 14, 18

	// The status variables of a query event begin with the flags and the SQL mode.
	sqlModeCode, sqlModeCodeOffset         = 1, 1 + 4
	modeANSIQuotes, modeNoBackslashEscapes = 1 << 2, 1 << 20
)

// Query is the content of an event with a statement.
type Query struct {
	ConnectionID uint32
	Schema, Text string
	Mode         sqltext.Mode
}

// IsBegin reports whether e is the statement BEGIN.
func (e Event) IsBegin() bool {
	return e.GetType() == typeQuery && bytes.HasSuffix(e[:len(e)-checksumSize], []byte("\x00BEGIN"))
}

// IsStatementContext reports whether e belongs to a data change that was logged as a statement.
func (e Event) IsStatementContext() bool {
	kind := e.GetType()
	return kind == typeIntvar || kind == typeRand || kind == typeUserVariable || kind == typeExecuteLoad
}

// DecodeQuery returns false for any other type of event, and for BEGIN.
func (e Event) DecodeQuery() (query Query, isQuery bool) {
	if e.GetType() != typeQuery || e.IsBegin() {
		return query, false
	}
	d := e.decodeBody()
	query.ConnectionID = uint32(d.ReadInteger(4))
	d.ReadBytes(4) // the duration
	schemaSize := d.ReadInteger(1)
	d.ReadBytes(2) // the error code
	if status := d.ReadBytes(d.ReadInteger(2)); len(status) >= sqlModeCodeOffset+1+8 && status[sqlModeCodeOffset] == sqlModeCode {
		mode := binary.LittleEndian.Uint64(status[sqlModeCodeOffset+1:])
		query.Mode = sqltext.Mode{ANSIQuotes: mode&modeANSIQuotes != 0, NoBackslashEscapes: mode&modeNoBackslashEscapes != 0}
	}
	query.Schema = string(d.ReadBytes(schemaSize))
	d.ReadBytes(1)
	query.Text = string(d.Rest)
	return query, d.Err == nil
}

// ReplaceText returns a copy of e with another statement. query is the result of DecodeQuery.
func (e Event) ReplaceText(query Query, text string) Event {
	e = slices.Concat(e[:len(e)-checksumSize-len(query.Text)], Event(text), make(Event, checksumSize))
	return e.updateSize()
}
