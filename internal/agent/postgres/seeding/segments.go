package seeding

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/filestream"
	"siteshift.example/siteshift/internal/transport/link"
)

const reportInterval, reportTimeout = 500 * time.Millisecond, 10 * time.Second

// DialFunc opens a connection to a Source.
type DialFunc func(context.Context, engine.CopyPart) (net.Conn, engine.Description, error)

// walStream is a connection for the WAL. The source retains what is in flight or not synced, however long an interruption lasts,
// since it releases only the positions that markDurable receives.
type walStream struct {
	*filestream.Reader[header]
	durable atomic.Pointer[domain.Position]
	close   func()
}

// openWALStream requests the WAL after start, which must be durable. redo selects the WAL summaries.
func openWALStream(ctx context.Context, dial DialFunc, start domain.Position, redo, segmentSize domain.LSN) (*walStream, error) {
	connection, _, err := dial(ctx, engine.CopyWAL)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	var reporter sync.WaitGroup
	stream := &walStream{Reader: filestream.NewReader[header](connection), close: func() { cancel(); _ = connection.Close(); reporter.Wait() }}
	stream.markDurable(start)
	if err := link.WriteFrame(connection, request{WAL: start, Redo: redo, SendsReports: true}); err != nil {
		stream.close()
		return nil, err
	}
	reporter.Go(func() {
		for reported := start; clock.Sleep(ctx, reportInterval) == nil; {
			if next := *stream.durable.Load(); next.LSN >= reported.LSN+segmentSize && sendReport(ctx, dial, next) == nil {
				reported = next
			}
		}
	})
	return stream, nil
}

func (s *walStream) markDurable(position domain.Position) { s.durable.Store(&position) }

// sendReport uses a connection of its own, since a source of release cc449ca reads only flow control from the stream's.
func sendReport(ctx context.Context, dial DialFunc, position domain.Position) error {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	connection, _, err := dial(ctx, engine.CopyWAL)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	if err := link.WriteFrame(connection, request{WAL: position, IsReport: true}); err != nil {
		return err
	}
	// The source closes the connection, or begins to send WAL if it is of that release.
	if _, err := connection.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// ReceiveSegments passes each complete segment of the source to install, beginning with the one that holds start. install
// must make it durable, and must not keep content. The result is nil at the first segment of another timeline.
func ReceiveSegments(ctx context.Context, dial DialFunc, start domain.Position, segmentSize domain.LSN, install func(pgdata.Segment, []byte) error) error {
	start.LSN -= start.LSN % segmentSize
	stream, err := openWALStream(ctx, dial, start, 0, segmentSize)
	if err != nil {
		return err
	}
	defer stream.close()
	var content []byte
	for {
		next, data, err := readChunk(stream.Reader)
		segment, isSegment := pgdata.ParseSegmentName(next.Path, segmentSize)
		switch {
		case err != nil:
			return err
		case !isSegment:
			continue
		case segment.Timeline != start.Timeline:
			return nil
		case segment.Start != start.LSN || next.Offset != int64(len(content)):
			return fmt.Errorf("the upstream has sent offset %d of %s, expected the WAL at %s", next.Offset, next.Path, start.LSN+domain.LSN(len(content)))
		}
		if content = append(content, data...); domain.LSN(len(content)) < segmentSize {
			continue
		}
		if err := install(segment, content); err != nil {
			return err
		}
		content, start.LSN = content[:0], start.LSN+segmentSize
		stream.markDurable(start)
	}
}
