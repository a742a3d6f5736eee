package pgdata

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/durable"
)

// PrepareSegment returns the LSN before which the file of requested is complete, given that the standby
// has replayed up to replayed. For a new timeline, it copies that part from the parent's file.
func (l Log) PrepareSegment(requested Segment, replayed domain.Position) domain.LSN {
	if replayed.LSN <= requested.Start+PageSize || replayed.LSN > requested.Start+l.SegmentSize || replayed.Timeline > requested.Timeline {
		return requested.Start
	}
	// The last replayed page is sent again, so that the receiver always has something to acknowledge.
	start := (replayed.LSN - 1) / PageSize * PageSize
	source := l.NewReader(replayed.Timeline)
	defer source.Close()
	if !source.loadPage(requested.Start) || !source.loadPage(start) {
		return requested.Start
	}
	if replayed.Timeline == requested.Timeline {
		return start
	}
	existing := l.NewReader(requested.Timeline)
	defer existing.Close()
	// Records that are in the file but not replayed yet may have been acknowledged.
	if _, end := existing.scanSegment(requested.Start, requested.Start); end > replayed.LSN || existing.err != nil ||
		l.copySegmentPrefix(source.file, l.GetPath(requested), start-requested.Start) != nil {
		return requested.Start
	}
	return start
}

func (l Log) copySegmentPrefix(source *os.File, path string, length domain.LSN) error {
	temporaryPath := filepath.Join(filepath.Dir(path), temporarySegmentName)
	info, err := source.Stat()
	if err != nil {
		return err
	}
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, info.Mode())
	if err != nil {
		return err
	}
	_, err = io.CopyN(file, source, int64(length))
	err = errors.Join(err, unix.Fallocate(int(file.Fd()), 0, 0, int64(l.SegmentSize)), file.Sync(), file.Close())
	if err != nil {
		return errors.Join(err, os.Remove(temporaryPath))
	}
	return errors.Join(os.Rename(temporaryPath, path), durable.SyncDirectory(filepath.Dir(path)))
}
