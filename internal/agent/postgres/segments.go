package postgres

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/durable"
)

const (
	segmentFileNameLength = 24
	// temporarySegmentName has the prefix of the files that PostgreSQL removes after a crash.
	temporarySegmentName = "xlogtemp.siteshift"
	spareSegmentName     = "xlogtemp.siteshift-spare"
	// sizeSampleCount is the number of files that tell the segment size. A copy can leave one incomplete.
	sizeSampleCount = 4
)

type segmentFile struct {
	timeline domain.Timeline
	start    domain.LSN
}

func parseSegmentName(name string, segmentSize domain.LSN) (segment segmentFile, isSegment bool) {
	fields, err := hex.DecodeString(name)
	if err != nil || len(name) != segmentFileNameLength {
		return segment, false
	}
	high, low := domain.LSN(binary.BigEndian.Uint32(fields[4:])), domain.LSN(binary.BigEndian.Uint32(fields[8:]))
	return segmentFile{domain.Timeline(binary.BigEndian.Uint32(fields)), high<<32 + low*segmentSize}, true
}

func (s segmentFile) getPosition() domain.Position {
	return domain.Position{Timeline: s.timeline, LSN: s.start}
}

func (s segmentFile) formatName(segmentSize domain.LSN) string {
	return fmt.Sprintf("%08X%08X%08X", uint64(s.timeline), uint64(s.start>>32), uint64((s.start&0xFFFFFFFF)/segmentSize))
}

// listSegments returns the segment files in directory, in ascending order, and their size.
func listSegments(directory string) (segments []segmentFile, segmentSize domain.LSN, err error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, 0, err
	}
	entries = slices.DeleteFunc(entries, func(entry os.DirEntry) bool { return len(entry.Name()) != segmentFileNameLength })
	for index, entry := range entries {
		if index >= sizeSampleCount && segmentSize > 0 {
			break
		}
		if info, err := entry.Info(); err == nil {
			segmentSize = max(segmentSize, domain.LSN(info.Size()))
		}
	}
	for _, entry := range entries {
		if segment, isSegment := parseSegmentName(entry.Name(), segmentSize); isSegment && segmentSize > 0 {
			segments = append(segments, segment)
		}
	}
	return segments, segmentSize, nil
}

// prepareFork provides the files of timeline, if its parent ends for good at a segment boundary.
// PostgreSQL would otherwise fill the first one with zeros, and sync each recycled one as it renames it.
func prepareFork(walDirectory string, end domain.Position, timeline domain.Timeline) error {
	segments, segmentSize, err := listSegments(walDirectory)
	first := segmentFile{timeline, end.LSN}
	if err != nil || segmentSize == 0 || end.LSN%segmentSize != 0 || slices.Contains(segments, first) {
		return err
	}
	getPath := func(segment segmentFile) string { return filepath.Join(walDirectory, segment.formatName(segmentSize)) }
	reader := walReader{directory: walDirectory, timeline: end.Timeline, segmentSize: segmentSize}
	defer reader.closeFile()
	if reader.loadPage(end.LSN) || !reader.loadPage(end.LSN-segmentSize) {
		return nil
	}
	// PostgreSQL renames or creates a file itself if this fails.
	renameSegment := func(path string, start domain.LSN) {
		_ = unix.Renameat2(unix.AT_FDCWD, path, unix.AT_FDCWD, getPath(segmentFile{timeline, start}), unix.RENAME_NOREPLACE)
	}
	unusedStart := end.LSN
	for _, segment := range segments {
		if segment.timeline == end.Timeline && segment.start == unusedStart {
			renameSegment(getPath(segment), unusedStart)
			unusedStart += segmentSize
		}
	}
	renameSegment(filepath.Join(walDirectory, spareSegmentName), unusedStart)
	// PostgreSQL syncs the directory when it writes the history file, which precedes any use of the timeline.
	if !isPresent(getHistoryPath(walDirectory, timeline)) {
		return nil
	}
	return durable.SyncDirectory(walDirectory)
}

// CreateSpareSegment writes a file for prepareFork, before writes are held. A failure only costs time.
func (e *Engine) CreateSpareSegment() {
	path := filepath.Join(e.walDirectory, spareSegmentName)
	if _, segmentSize, err := listSegments(e.walDirectory); err == nil && segmentSize > 0 && e.Process.GetPID() != 0 && !isPresent(path) {
		_ = durable.WriteFile(path, make([]byte, segmentSize))
	}
}

func copySegmentPrefix(source *os.File, path string, length, segmentSize domain.LSN) error {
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
	err = errors.Join(err, unix.Fallocate(int(file.Fd()), 0, 0, int64(segmentSize)), file.Sync(), file.Close())
	if err != nil {
		return errors.Join(err, os.Remove(temporaryPath))
	}
	return errors.Join(os.Rename(temporaryPath, path), durable.SyncDirectory(filepath.Dir(path)))
}
