package mysqlwire

import (
	"encoding/binary"
	"fmt"
	"io"
)

// The status flags of a server.
const (
	StatusInTransaction = 0x0001
	StatusAutocommit    = 0x0002
	StatusMoreResults   = 0x0008
	StatusCursorExists  = 0x0040
	StatusLastRowSent   = 0x0080
	// StatusNoBackslashEscapes tells a driver how to escape a string.
	StatusNoBackslashEscapes = 0x0200
	StatusStateChanged       = 0x4000
)

// The error codes that siteshift sends or interprets.
const (
	CodeTooManyConnections = 1040
	CodeBadHandshake       = 1043
	CodeAccessDenied       = 1045
	CodeServerShutdown     = 1053
	CodeNotSupported       = 1235
)

// Error is an ERR packet.
type Error struct {
	Code           uint16
	State, Message string
}

func (e *Error) Error() string { return fmt.Sprintf("error %d (%s): %s", e.Code, e.State, e.Message) }

// Encode returns the packet with the number sequence.
func (e *Error) Encode(sequence byte) []byte {
	payload := binary.LittleEndian.AppendUint16([]byte{ReplyError}, e.Code)
	return AppendMessage(nil, sequence, append(payload, "#"+e.State+e.Message...))
}

// DecodeError reads the payload of an ERR packet. One that replaces a greeting has no SQLSTATE.
func DecodeError(payload []byte) *Error {
	d := Decoder{Rest: payload[1:]}
	failure := &Error{Code: uint16(d.ReadInteger(2)), State: "HY000"}
	if len(d.Rest) >= 6 && d.Rest[0] == '#' {
		failure.State = string(d.ReadBytes(6)[1:])
	}
	failure.Message = string(d.Rest)
	return failure
}

// NewRetryableError is for a request that has not run. Drivers and pools discard a connection after SQLSTATE 08S01.
func NewRetryableError(message string) *Error {
	return &Error{Code: CodeServerShutdown, State: "08S01", Message: "siteshift: " + message}
}

// OK is an OK or EOF packet.
type OK struct {
	Status, WarningCount uint16
	// RowCount is the number of affected rows.
	RowCount uint64
	// Changes holds the entries of the session trackers. It is set only with ClientSessionTrack.
	Changes []byte
	// statusOffset and infoEnd locate the parts that RemoveChanges changes.
	statusOffset, infoEnd int
}

// DecodeOK reads the payload of an OK packet, or of an EOF packet if isLegacyEOF.
func DecodeOK(payload []byte, isLegacyEOF bool) (ok OK, err error) {
	d := Decoder{Rest: payload[1:]}
	if isLegacyEOF {
		ok.WarningCount, ok.Status = uint16(d.ReadInteger(2)), uint16(d.ReadInteger(2))
		return ok, d.Err
	}
	ok.RowCount = d.ReadLength()
	d.ReadLength() // last insert id
	ok.statusOffset = len(payload) - len(d.Rest)
	ok.Status, ok.WarningCount = uint16(d.ReadInteger(2)), uint16(d.ReadInteger(2))
	if ok.Status&StatusStateChanged != 0 {
		ok.infoEnd = len(payload) - len(d.Rest)
		if len(d.ReadText()) > 0 {
			ok.infoEnd = len(payload) - len(d.Rest)
		}
		ok.Changes = d.ReadText()
	}
	return ok, d.Err
}

// RemoveChanges edits payload, from which ok was decoded, into what a client without ClientSessionTrack expects.
func (ok OK) RemoveChanges(payload []byte) []byte {
	if ok.infoEnd == 0 {
		return payload
	}
	binary.LittleEndian.PutUint16(payload[ok.statusOffset:], ok.Status&^StatusStateChanged)
	return payload[:ok.infoEnd]
}

// EncodeOK returns an OK packet of a session in autocommit mode.
func EncodeOK(sequence byte) []byte {
	return AppendMessage(nil, sequence, []byte{ReplyOK, 0, 0, StatusAutocommit, 0, 0, 0})
}

// IsEndOfRows reports whether a message that begins with first and has size bytes ends a list of rows or columns.
// A row with that first byte has at least 16 MiB.
func IsEndOfRows(first byte, size int) bool { return first == ReplyEOF && size < MaxPacketSize }

// EncodeValue returns a result with one text value, for a client with capabilities.
func EncodeValue(capabilities uint32, value string) []byte {
	const typeVarString, binaryCollation = 0xFD, 63
	column := append(AppendText(nil, "def"), 0, 0, 0, 0, 0, 0x0C, binaryCollation, 0, 0xFF, 0, 0, 0, typeVarString, 0, 0, 0, 0, 0)
	legacyEOF := []byte{ReplyEOF, 0, 0, StatusAutocommit, 0}
	messages := [][]byte{{1}, column, legacyEOF, AppendText(nil, value), legacyEOF}
	if capabilities&ClientDeprecateEOF != 0 {
		messages = [][]byte{{1}, column, AppendText(nil, value), {ReplyEOF, 0, 0, StatusAutocommit, 0, 0, 0}}
	}
	var output []byte
	for index, message := range messages {
		output = AppendMessage(output, byte(index+1), message)
	}
	return output
}

// The column types that a user variable can have, besides strings.
const (
	TypeDouble   = 0x05
	TypeLongLong = 0x08
	TypeDecimal  = 0xF6
)

// Column describes one column of a result.
type Column struct {
	Type       byte
	IsUnsigned bool
	Collation  uint16
}

// Result is the reply to a COM_QUERY with one statement. A NULL is nil.
type Result struct {
	Columns []Column
	Rows    [][][]byte
	OK
}

// readReply returns an ERR packet as an *Error.
func readReply(server io.Reader) (payload []byte, sequence byte, err error) {
	payload, sequence, err = ReadMessage(server, MaxMessageSize)
	switch {
	case err != nil:
		return nil, 0, err
	case len(payload) == 0:
		return nil, 0, ErrMalformed
	case payload[0] == ReplyError:
		return nil, 0, DecodeError(payload)
	}
	return payload, sequence, nil
}

// ReadResult reads the reply to a COM_QUERY on a connection with capabilities. The server's error is an *Error.
func ReadResult(server io.Reader, capabilities uint32) (result Result, err error) {
	const nullValue, unsignedFlag = 0xFB, 0x20
	payload, _, err := readReply(server)
	if err != nil {
		return result, err
	}
	if payload[0] == ReplyOK {
		result.OK, err = DecodeOK(payload, false)
		return result, err
	}
	definitions, err := readDefinitions(server, capabilities, (&Decoder{Rest: payload}).ReadLength())
	for _, definition := range definitions {
		// The collation, the length, the type, the flags, the scale and two reserved bytes end a definition.
		d := Decoder{Rest: definition[max(0, len(definition)-12):]}
		collation, _ := uint16(d.ReadInteger(2)), d.ReadInteger(4)
		result.Columns = append(result.Columns, Column{Collation: collation, Type: byte(d.ReadInteger(1)), IsUnsigned: d.ReadInteger(2)&unsignedFlag != 0})
	}
	for err == nil {
		if payload, _, err = readReply(server); err != nil {
			break
		}
		if IsEndOfRows(payload[0], len(payload)) {
			result.OK, err = DecodeOK(payload, capabilities&ClientDeprecateEOF == 0)
			break
		}
		d, row := Decoder{Rest: payload}, make([][]byte, len(definitions))
		for index := range row {
			if len(d.Rest) > 0 && d.Rest[0] == nullValue {
				d.ReadBytes(1)
			} else {
				row[index] = d.ReadText()
			}
		}
		result.Rows, err = append(result.Rows, row), d.Err
	}
	return result, err
}

// readDefinitions reads a list of count columns or parameters.
func readDefinitions(server io.Reader, capabilities uint32, count uint64) (definitions [][]byte, err error) {
	for range count {
		definition, _, err := readReply(server)
		if err != nil {
			return nil, err
		}
		definitions = append(definitions, definition)
	}
	if count > 0 && capabilities&ClientDeprecateEOF == 0 {
		_, _, err = readReply(server)
	}
	return definitions, err
}

// Prepared is the first packet of the reply to a COM_STMT_PREPARE.
type Prepared struct {
	ID                                        uint32
	ColumnCount, ParameterCount, WarningCount int
}

// DecodePrepared reads the payload of that packet.
func DecodePrepared(payload []byte) (Prepared, error) {
	d := Decoder{Rest: payload[1:]}
	prepared := Prepared{ID: uint32(d.ReadInteger(4)), ColumnCount: int(d.ReadInteger(2)), ParameterCount: int(d.ReadInteger(2))}
	d.ReadBytes(1)
	prepared.WarningCount = int(d.ReadInteger(2))
	return prepared, d.Err
}

// ReadPrepared reads the whole reply to a COM_STMT_PREPARE.
func ReadPrepared(server io.Reader, capabilities uint32) (prepared Prepared, err error) {
	payload, _, err := readReply(server)
	if err == nil {
		prepared, err = DecodePrepared(payload)
	}
	for _, count := range []int{prepared.ParameterCount, prepared.ColumnCount} {
		if err == nil {
			_, err = readDefinitions(server, capabilities, uint64(count))
		}
	}
	return prepared, err
}
