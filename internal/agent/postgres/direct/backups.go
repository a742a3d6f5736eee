package direct

import (
	"bufio"
	"bytes"
	"context"
	"io"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/protocol/pgwire"
)

// manifestScanner looks for pgdata.ChecksumMarkerPath in the manifest of the backup on which an incremental one builds.
type manifestScanner struct {
	hasMarker bool
	// tail is the end of the previous write.
	tail []byte
}

func (m *manifestScanner) Write(data []byte) (int, error) {
	m.tail = append(m.tail, data...)
	m.hasMarker = m.hasMarker || bytes.Contains(m.tail, []byte(pgdata.ChecksumMarkerPath))
	m.tail = append(m.tail[:0], m.tail[max(len(m.tail)-len(pgdata.ChecksumMarkerPath), 0):]...)
	return len(data), nil
}

// copyBackupRequests forwards the messages of a connection for physical replication, and calls prepareBackup before each BASE_BACKUP.
func copyBackupRequests(ctx context.Context, server io.Writer, client io.Reader, prepareBackup func(ctx context.Context, hasUnmarkedBase bool) error) error {
	var manifest *manifestScanner
	for requests := bufio.NewReader(client); ; {
		header, err := requests.Peek(pgwire.HeaderSize)
		if err != nil {
			return err
		}
		kind := header[0]
		size, err := pgwire.GetBodySize(header)
		if err != nil {
			return err
		}
		start, err := requests.Peek(min(pgwire.HeaderSize+size, requests.Size()))
		if err != nil {
			return err
		}
		// The replication grammar has no comments, and only keywords in upper case.
		isCommand := func(name string) bool {
			return kind == pgwire.RequestQuery && bytes.HasPrefix(bytes.TrimSpace(start[pgwire.HeaderSize:]), []byte(name))
		}
		var source io.Reader = requests
		switch {
		case isCommand("UPLOAD_MANIFEST"):
			manifest = &manifestScanner{}
		case isCommand("BASE_BACKUP"):
			err = prepareBackup(ctx, manifest != nil && !manifest.hasMarker)
		case kind == pgwire.RequestCopyData && manifest != nil:
			_, err = io.CopyN(server, requests, pgwire.HeaderSize)
			source, size = io.TeeReader(requests, manifest), size-pgwire.HeaderSize
		}
		if err == nil {
			_, err = io.CopyN(server, source, int64(pgwire.HeaderSize+size))
		}
		if err != nil {
			return err
		}
	}
}
