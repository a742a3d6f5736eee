package seeding

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/filestream"
)

const (
	walPollInterval = 50 * time.Millisecond
	// maxMissingCount is the number of failed reads after which a segment counts as removed, and not as
	// being renamed by a promotion.
	maxMissingCount = 3
)

// ErrWALRemoved reports a copy that has fallen further behind than the source retains WAL.
var ErrWALRemoved = errors.New("the upstream has removed WAL that the copy needs; raise wal_keep_size if this repeats")

// sendWAL sends the WAL after received.WAL until ctx ends. An empty chunk follows each poll.
func (s Source) sendWAL(ctx context.Context, received request, send sendFunc) error {
	if err := s.sendSummaries(ctx, received.Redo, send); err != nil {
		return err
	}
	sent := received.WAL
	buffer := make([]byte, filestream.MaxChunkSize)
	var historyTimeline domain.Timeline
	for missingCount := 0; ; {
		if !received.SendsReports {
			// The receiver is of release cc449ca or earlier.
			s.releaseWAL(sent)
		}
		log, err := s.Server.ReadLog(ctx)
		for err == nil && historyTimeline < log.Position.Timeline {
			historyTimeline++
			err = s.sendHistory(historyTimeline, send)
		}
		for err == nil && sent.LSN < log.Position.LSN {
			err = s.sendWALChunk(log, &sent, buffer, send)
			if err == nil {
				missingCount = 0
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			missingCount++
			if missingCount == maxMissingCount {
				return fmt.Errorf("%w: %w", ErrWALRemoved, err)
			}
		} else if err != nil {
			return err
		}
		if err := errors.Join(send(header{}, nil), clock.Sleep(ctx, walPollInterval)); err != nil {
			return err
		}
	}
}

// sendHistory also sends the files of timelines that are not ancestors, because recovery finds the
// newest timeline by probing consecutive numbers.
func (s Source) sendHistory(timeline domain.Timeline, send sendFunc) error {
	return s.sendSmallFile(pgdata.GetHistoryPath("", timeline), send)
}

// sendSummaries lets an incremental backup of the copy build on a backup that precedes the copy.
func (s Source) sendSummaries(ctx context.Context, redo domain.LSN, send sendFunc) error {
	if err := s.Server.WaitForSummaries(ctx, redo); err != nil {
		return err
	}
	names, err := pgdata.ListSummaries(filepath.Join(s.DataDirectory, walDirectoryName), redo)
	for _, name := range names {
		if err := s.sendSmallFile(name, send); err != nil {
			return err
		}
	}
	return ignoreNotExist(err)
}

// sendSmallFile sends a file in pg_wal that is not a segment, if it exists.
func (s Source) sendSmallFile(name string, send sendFunc) error {
	content, err := os.ReadFile(filepath.Join(s.DataDirectory, walDirectoryName, name))
	if err != nil {
		return ignoreNotExist(err)
	}
	for offset := 0; offset < len(content); offset += filestream.MaxChunkSize {
		if err := send(header{Path: name, Offset: int64(offset)}, content[offset:min(len(content), offset+filestream.MaxChunkSize)]); err != nil {
			return err
		}
	}
	return nil
}

func (s Source) sendWALChunk(log Log, sent *domain.Position, buffer []byte, send sendFunc) error {
	start := *sent
	segmentEnd := start.LSN - start.LSN%log.SegmentSize + log.SegmentSize
	// The file of the newest timeline that begins in a segment holds the whole segment.
	timeline := log.Position.Timeline
	for _, end := range log.History {
		if end.LSN >= segmentEnd {
			timeline = min(timeline, end.Timeline)
		}
	}
	if timeline != start.Timeline {
		start = domain.Position{Timeline: timeline, LSN: segmentEnd - log.SegmentSize}
	}
	segment := pgdata.Segment{Timeline: timeline, Start: segmentEnd - log.SegmentSize}
	name, offset := segment.FormatName(log.SegmentSize), int64(start.LSN-segment.Start)
	data := buffer[:min(domain.LSN(len(buffer)), segmentEnd-start.LSN, log.Position.LSN-start.LSN)]
	file, err := os.Open(filepath.Join(s.DataDirectory, walDirectoryName, name))
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.ReadAt(data, offset); err != nil {
		return err
	}
	// A segment is renamed before it is reused, so the read was valid if the name still exists.
	if _, err := os.Stat(file.Name()); err != nil {
		return err
	}
	*sent = domain.Position{Timeline: timeline, LSN: start.LSN + domain.LSN(len(data))}
	return send(header{Path: name, Offset: offset}, data)
}
