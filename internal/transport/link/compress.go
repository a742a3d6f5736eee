package link

import (
	"io"
	"net"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

const (
	compressionBlockSize = 128 << 10
	// zstdWindowSize is part of the protocol, since a receiver refuses a larger one.
	zstdWindowSize = 256 << 10
)

type compressedConnection struct {
	net.Conn
	reader io.Reader
	writer interface {
		io.Writer
		Flush() error
	}
}

func newS2Reader(source io.Reader) *s2.Reader {
	return s2.NewReader(source, s2.ReaderMaxBlockSize(compressionBlockSize))
}

func newS2Writer(destination io.Writer) *s2.Writer {
	return s2.NewWriter(destination, s2.WriterConcurrency(1), s2.WriterBlockSize(compressionBlockSize))
}

// CompressConnection compresses both directions of connection with S2. Each write is sent at once.
func CompressConnection(connection net.Conn) net.Conn {
	return &compressedConnection{Conn: connection, reader: newS2Reader(connection), writer: newS2Writer(connection)}
}

// SendZstd is CompressConnection with zstd for the writes. The other end uses ReceiveZstd.
func SendZstd(connection net.Conn) net.Conn {
	// Only an invalid option fails. Without concurrency, neither end has a goroutine to close.
	writer, _ := zstd.NewWriter(connection, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithWindowSize(zstdWindowSize), zstd.WithEncoderCRC(false), zstd.WithLowerEncoderMem(true))
	return &compressedConnection{Conn: connection, reader: newS2Reader(connection), writer: writer}
}

// ReceiveZstd is CompressConnection with zstd for the reads.
func ReceiveZstd(connection net.Conn) net.Conn {
	reader, _ := zstd.NewReader(connection, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(zstdWindowSize))
	return &compressedConnection{Conn: connection, reader: reader, writer: newS2Writer(connection)}
}

func (c *compressedConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func (c *compressedConnection) Write(data []byte) (int, error) {
	count, err := c.writer.Write(data)
	if err != nil {
		return count, err
	}
	return count, c.writer.Flush()
}
