package pgdata

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
)

// PrepareFork provides the files of timeline, if its parent ends for good at a segment boundary.
// PostgreSQL would otherwise fill the first one with zeros, and sync each recycled one as it renames it.
func (l Log) PrepareFork(end domain.Position, timeline domain.Timeline) error {
	segments, err := l.ListSegments()
	first := Segment{timeline, end.LSN}
	if err != nil || end.LSN%l.SegmentSize != 0 || slices.Contains(segments, first) {
		return err
	}
	if l.isInUse(Segment{end.Timeline, end.LSN}) || !l.isInUse(Segment{end.Timeline, end.LSN - l.SegmentSize}) {
		return nil
	}
	// PostgreSQL renames or creates a file itself if this fails.
	renameSegment := func(path string, start domain.LSN) {
		_ = unix.Renameat2(unix.AT_FDCWD, path, unix.AT_FDCWD, l.GetPath(Segment{timeline, start}), unix.RENAME_NOREPLACE)
	}
	unusedStart := end.LSN
	for _, segment := range segments {
		if segment.Timeline == end.Timeline && segment.Start == unusedStart {
			renameSegment(l.GetPath(segment), unusedStart)
			unusedStart += l.SegmentSize
		}
	}
	for index := 0; files.IsPresent(l.getSparePath(index)); index++ {
		renameSegment(l.getSparePath(index), unusedStart+domain.LSN(index)*l.SegmentSize)
	}
	// PostgreSQL cannot use a timeline without its history file, and syncs the directory when it creates that.
	if !files.IsPresent(GetHistoryPath(l.Directory, timeline)) {
		return nil
	}
	return durable.SyncDirectory(l.Directory)
}

// CreateSpareSegments allocates the files for PrepareFork that byteCount bytes of log need beyond the recycled ones.
// It writes no content, whereas PostgreSQL fills each new file with zeros while all commits wait.
func (l Log) CreateSpareSegments(byteCount uint64) error {
	// The files take at most one part in freeSpaceRatio of the free space.
	const freeSpaceRatio = 8
	var filesystem unix.Statfs_t
	segments, err := l.ListSegments()
	if err := errors.Join(err, unix.Statfs(l.Directory, &filesystem)); err != nil {
		return err
	}
	count := 1 + int(min(byteCount, filesystem.Bavail*uint64(filesystem.Bsize)/freeSpaceRatio)/uint64(l.SegmentSize))
	// The log may fill one recycled file before the fork.
	for index := len(segments) - 2; index >= 0 && count > 0 && !l.isInUse(segments[index]); index-- {
		count--
	}
	for index := 0; index < count && err == nil; index++ {
		if path := l.getSparePath(index); !files.IsPresent(path) {
			err = l.allocateSegment(path)
		}
	}
	return err
}

// RemoveSpareSegments removes the files of CreateSpareSegments that were allocated by maxTime, and that no fork has used.
func (l Log) RemoveSpareSegments(maxTime time.Time) error {
	entries, err := os.ReadDir(l.Directory)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), spareSegmentPrefix) {
			continue
		}
		if info, statErr := entry.Info(); statErr == nil && !info.ModTime().After(maxTime) {
			err = errors.Join(err, files.RemoveIfPresent(filepath.Join(l.Directory, entry.Name())))
		}
	}
	return err
}

func (l Log) getSparePath(index int) string {
	return filepath.Join(l.Directory, spareSegmentPrefix+strconv.Itoa(index))
}

// allocateSegment creates the file under another name, so that PrepareFork never takes an incomplete one.
func (l Log) allocateSegment(path string) error {
	file, err := os.CreateTemp(l.Directory, temporarySegmentName)
	if err != nil {
		return err
	}
	if err := errors.Join(unix.Fallocate(int(file.Fd()), 0, 0, int64(l.SegmentSize)), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return os.Rename(file.Name(), path)
}

// isInUse reports whether the file of segment exists and holds that segment, and not an older one or zeros. A file that
// cannot be read may hold it, and so must not be renamed, replaced or removed.
func (l Log) isInUse(segment Segment) bool {
	reader := l.NewReader(segment.Timeline)
	defer reader.Close()
	return reader.loadPage(segment.Start) || reader.err != nil
}
