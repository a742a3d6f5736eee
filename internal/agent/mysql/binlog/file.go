package binlog

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

const (
	// maxHeadSize exceeds a format description and a GTID event.
	maxHeadSize    = 4 << 10
	readBufferSize = 1 << 20
)

var errTornEvent = errors.New("the binary log ends inside an event")

// peekEvent returns the size of the next event of reader, and the event itself unless it exceeds maxHeadSize.
func peekEvent(reader *bufio.Reader) (event Event, size uint64, err error) {
	header, err := reader.Peek(headerSize)
	if err != nil {
		return nil, 0, err
	}
	if size = uint64(binary.LittleEndian.Uint32(header[sizeOffset:])); size < headerSize || size > mysqlwire.MaxMessageSize {
		return nil, 0, errTornEvent
	}
	if size > maxHeadSize {
		return nil, size, nil
	}
	if event, err = reader.Peek(int(size)); err == nil && event.Check() != nil {
		err = errTornEvent
	}
	return event, size, err
}

// ReadFormat returns the format description of the file at path.
func ReadFormat(path string) (Event, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	format, _, err := peekEvent(bufio.NewReaderSize(io.NewSectionReader(file, FirstOffset, maxHeadSize), maxHeadSize))
	if err != nil || format == nil || format.GetType() != TypeFormatDescription {
		return nil, errors.Join(fmt.Errorf("%s has no format description", path), err)
	}
	return format, nil
}

// TruncateCrashed cuts the file at path before the first transaction that its server has originated and isRemoved selects, unless
// the server has closed the file. Crash recovery then rolls back the removed transactions that were only prepared.
// It returns the number of bytes that it has removed.
func TruncateCrashed(path string, isRemoved func(offset int64, transaction Transaction) bool) (removedSize int64, err error) {
	format, err := ReadFormat(path)
	if err != nil || format[flagsOffset]&flagInUse == 0 {
		return 0, nil // The server repairs a file without a header.
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	reader := bufio.NewReaderSize(io.NewSectionReader(file, FirstOffset, info.Size()), readBufferSize)
	for offset := int64(FirstOffset); ; {
		event, size, err := peekEvent(reader)
		if err == nil && event != nil && event.BeginsTransaction() {
			var transaction Transaction
			transaction, err = event.DecodeTransaction()
			if err == nil && event.GetServerID() == format.GetServerID() && isRemoved(offset, transaction) {
				return info.Size() - offset, errors.Join(file.Truncate(offset), file.Sync())
			}
			size = transaction.Size
		}
		if err == nil {
			_, err = reader.Discard(int(size))
		}
		if errors.Is(err, io.EOF) || errors.Is(err, errTornEvent) {
			return 0, nil
		} else if err != nil {
			return 0, err
		}
		offset += int64(size)
	}
}
