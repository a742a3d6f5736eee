package seeding

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"siteshift.example/siteshift/internal/clock"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/filestream"
)

const (
	walPollInterval = 50 * time.Millisecond
	// maxMissingCount is the number of failed reads after which a segment counts as removed, and not as
	// being renamed by a promotion.
	maxMissingCount = 3
)

// ErrWALRemoved reports a copy that has fallen further behind than the source retains WAL.
var ErrWALRemoved = errors.New("the upstream has removed WAL that the copy needs; raise wal_keep_size if this repeats")

// sendWAL sends the WAL after sent until ctx ends. An empty chunk follows each poll.
func (s Source) sendWAL(ctx context.Context, sent domain.Position, send sendFunc) error {
	buffer := make([]byte, filestream.MaxChunkSize)
	var historyTimeline domain.Timeline
	for missingCount := 0; ; {
		log, err := s.Server.ReadLog(ctx)
		for err == nil && historyTimeline < log.Position.Timeline {
			historyTimeline++
			err = s.sendHistory(historyTimeline, send)
		}
		for err == nil && sent.LSN < log.Position.LSN {
			if err = s.sendWALChunk(log, &sent, buffer, send); err == nil {
				missingCount = 0
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			if missingCount++; missingCount == maxMissingCount {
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
	name := fmt.Sprintf("%08X.history", uint64(timeline))
	content, err := os.ReadFile(filepath.Join(s.DataDirectory, walDirectoryName, name))
	if err != nil {
		return ignoreNotExist(err)
	}
	return send(header{Path: name}, content)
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
	name, offset := formatSegmentName(start, log.SegmentSize), int64(start.LSN%log.SegmentSize)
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
