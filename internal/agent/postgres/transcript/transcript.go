// Package transcript records one connection between a deterministic client and its server in a temporary file, and later plays the
// server's part for a second run of that client. That run then depends on no other host.
package transcript

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"sync"

	"siteshift.example/siteshift/internal/platform/durable"
)

const (
	bufferSize = 1 << 20
	// spaceCheckInterval is the number of bytes between two checks of the disk.
	spaceCheckInterval = 16 << 20
)

// ErrNoSpace reports that the disk cannot hold both the transcript and the same amount of data from the second run.
var ErrNoSpace = errors.New("the disk has no space for the transcript")

// chunkHeader precedes the bytes of one write.
type chunkHeader struct {
	IsRequest bool
	Size      uint32
}

// Transcript keeps the chunks of both directions in the order in which they were forwarded.
type Transcript struct {
	directory string
	file      *os.File

	mutex               sync.Mutex
	writer              *bufio.Writer
	size, nextCheckSize uint64
	err                 error
}

// Create returns an empty transcript on the disk of directory. Its file has no name, so a crash leaves nothing behind.
func Create(directory string) (*Transcript, error) {
	file, err := os.CreateTemp(directory, "pgsql_tmp")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Transcript{directory: directory, file: file, writer: bufio.NewWriterSize(file, bufferSize)}, nil
}

// Close frees the disk space.
func (t *Transcript) Close() error { return t.file.Close() }

// RecordRequests returns a writer that records each chunk before it passes it to server.
func (t *Transcript) RecordRequests(server io.Writer) io.Writer {
	return io.MultiWriter(recorder{t, true}, server)
}

// RecordReplies returns a writer that records each chunk before it passes it to client.
func (t *Transcript) RecordReplies(client io.Writer) io.Writer {
	return io.MultiWriter(recorder{t, false}, client)
}

type recorder struct {
	*Transcript
	isRequest bool
}

func (r recorder) Write(chunk []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.size += uint64(len(chunk)); r.err == nil && r.size >= r.nextCheckSize {
		r.nextCheckSize, r.err = r.size+spaceCheckInterval, r.checkSpaceLocked()
	}
	if r.err == nil {
		headerErr := binary.Write(r.writer, binary.BigEndian, chunkHeader{r.isRequest, uint32(len(chunk))})
		_, err := r.writer.Write(chunk)
		r.err = errors.Join(headerErr, err)
	}
	return len(chunk), r.err
}

func (t *Transcript) checkSpaceLocked() error {
	space, err := durable.ReadDiskSpace(t.directory)
	if err == nil && (space.FreeSize < 2*t.size || durable.CheckFreeSpace(t.directory) != nil) {
		return fmt.Errorf("%w: %s has %d MiB free after %d MiB", ErrNoSpace, t.directory, space.FreeSize>>20, t.size>>20)
	}
	return err
}

// FinishRecording returns an error if the transcript is incomplete.
func (t *Transcript) FinishRecording() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.err != nil {
		return t.err
	}
	return t.writer.Flush()
}

// Replay sends each reply once client has repeated the requests before it, and returns at the first byte that differs.
// After the last chunk, it waits for client to close the connection.
func (t *Transcript) Replay(client io.ReadWriter) error {
	reader := bufio.NewReaderSize(io.NewSectionReader(t.file, 0, math.MaxInt64), bufferSize)
	for {
		var header chunkHeader
		err := binary.Read(reader, binary.BigEndian, &header)
		switch {
		case errors.Is(err, io.EOF):
			return expectEnd(client)
		case err != nil:
		case header.IsRequest:
			_, err = io.CopyN(requestMatcher{reader}, client, int64(header.Size))
		default:
			_, err = io.CopyN(client, reader, int64(header.Size))
		}
		if err != nil {
			return err
		}
	}
}

// expectEnd returns at the client's next byte. The recording may have ended before the client's last message, which has no reply.
func expectEnd(client io.Reader) error {
	if _, err := client.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// requestMatcher fails for bytes other than the next ones of recorded.
type requestMatcher struct{ recorded io.Reader }

func (m requestMatcher) Write(chunk []byte) (int, error) {
	expected := make([]byte, len(chunk))
	if _, err := io.ReadFull(m.recorded, expected); err != nil {
		return 0, err
	}
	if !bytes.Equal(chunk, expected) {
		return 0, errors.New("a request differs from the recorded one")
	}
	return len(chunk), nil
}
