package binlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"

	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

const (
	// typePayload has all the events of a transaction after its GTID, under binlog_transaction_compression. They have no checksums.
	typePayload                       = 40
	payloadEndField, compressionField = 0, 2
	compressionZstd                   = 0
)

// decoders has instances of zstd.Decoder that run no goroutine, and so need no Close.
var decoders = sync.Pool{New: func() any {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1)) // The option is valid.
	return decoder
}}

// readEvent returns io.EOF at the end of source. It appends addedSize zeros to the event.
func readEvent(source io.Reader, addedSize int) (Event, error) {
	var header [headerSize]byte
	if _, err := io.ReadFull(source, header[:]); err != nil {
		return nil, err
	}
	size := int(binary.LittleEndian.Uint32(header[sizeOffset:]))
	if size+addedSize < headerSize+checksumSize || size > mysqlwire.MaxMessageSize {
		return nil, fmt.Errorf("a binary log event has the invalid size %d", size)
	}
	event := make(Event, size+addedSize)
	if _, err := io.ReadFull(source, event[copy(event, header[:]):size]); err != nil {
		return nil, fmt.Errorf("%w: %s", errTornEvent, err.Error())
	}
	return event, nil
}

// Expand calls visit for each event in e if that is a compressed transaction, and otherwise for e. It stops at an error.
func (e Event) Expand(visit func(event Event, isLast bool) error) error {
	if e.GetType() != typePayload {
		return visit(e, true)
	}
	d, isCompressed := e.decodeBody(), false
	for field := d.ReadLength(); field != payloadEndField; field = d.ReadLength() {
		if value := (mysqlwire.Decoder{Rest: d.ReadText()}); field == compressionField {
			isCompressed = value.ReadLength() == compressionZstd
		}
	}
	var source io.Reader = bytes.NewReader(d.Rest)
	if isCompressed {
		decoder := decoders.Get().(*zstd.Decoder)
		defer decoders.Put(decoder)
		defer func() { _ = decoder.Reset(nil) }() // That releases e.
		if err := decoder.Reset(source); err != nil {
			return err
		}
		source = decoder
	}
	event, err := readEvent(source, checksumSize)
	for isLast := false; err == nil && !isLast; {
		var next Event
		next, err = readEvent(source, checksumSize)
		if isLast = errors.Is(err, io.EOF); err == nil || isLast {
			event, err = next, visit(event.updateSize(), isLast)
		}
	}
	return err
}

// ScanQueries calls visit for each statement among the events of source, until that returns true.
func ScanQueries(source io.Reader, visit func(Query) (isLast bool)) error {
	for {
		next, err := readEvent(source, 0)
		if err == nil {
			err = next.Expand(func(event Event, _ bool) error {
				if query, isQuery := event.DecodeQuery(); isQuery && visit(query) {
					return io.EOF
				}
				return nil
			})
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}
