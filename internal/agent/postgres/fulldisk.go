package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/files"
)

const (
	// promotionSegmentCount is the free space, in segments, with which an elected replica can open and pass its log on.
	promotionSegmentCount = 4
	// minRetainedSize is the WAL before the last checkpoint that a full disk still keeps for lagging standbys.
	minRetainedSize = 128 << 20
)

// freeSpaceForStart removes the oldest WAL that is kept only for other replicas, if a server that must start or be promoted has a
// full disk. A failure leaves the server to report the lack of space.
func (e *Engine) freeSpaceForStart() {
	var filesystem unix.Statfs_t
	err := unix.Statfs(e.WALDirectory, &filesystem)
	if err == nil {
		err = e.removeOldestSegments(domain.LSN(filesystem.Bavail)*domain.LSN(filesystem.Bsize), minRetainedSize)
	}
	if err != nil {
		slog.Warn("no WAL is removed from the full disk", "resource", e.Resource.Name, "error", err)
	}
}

// removeOldestSegments raises freeSize toward promotionSegmentCount segments. It keeps what a recovery, a slot or the archive needs,
// and retainedSize bytes before the last checkpoint.
func (e *Engine) removeOldestSegments(freeSize, retainedSize domain.LSN) error {
	log, err := e.OpenLog()
	if err != nil || freeSize >= promotionSegmentCount*log.SegmentSize {
		return err
	}
	_, err = e.removeSegments(pgdata.NoLimit, promotionSegmentCount-int(freeSize/log.SegmentSize), retainedSize)
	return err
}

// removeReleasedSegments is the retention.Manager's RemoveSegments.
func (e *Engine) removeReleasedSegments(endLSN domain.LSN) (count int, err error) {
	const maxCount = 256
	return e.removeSegments(endLSN, maxCount, 0)
}

// removeSegments removes up to maxCount segments before endLSN, under the conditions of removeOldestSegments.
func (e *Engine) removeSegments(endLSN domain.LSN, maxCount int, retainedSize domain.LSN) (count int, err error) {
	log, err := e.OpenLog()
	if err != nil {
		return 0, err
	}
	// A base backup's recovery starts before its control file's checkpoint, and the WAL summarizer may lag behind that.
	summaries, err := files.ListIfPresent(filepath.Join(log.Directory, pgdata.SummaryDirectoryName))
	if err != nil || len(summaries) > 0 || pgdata.IsUnrecoveredBackup(e.DataDirectory) {
		return count, err
	}
	control, controlErr := pgdata.ReadControlFile(e.DataDirectory)
	slotLSN, slotErr := e.Slots.ReadMinRestartLSN()
	segments, err := log.ListSegments()
	if err := errors.Join(controlErr, slotErr, err); err != nil {
		return count, err
	}
	for _, segment := range segments[:min(len(segments), maxCount)] {
		if end := segment.Start + log.SegmentSize; end+retainedSize > control.RedoLSN || end > min(slotLSN, endLSN) || e.Archive.NeedsSegment(segment, log.SegmentSize) {
			break
		}
		slog.Warn("removing an old WAL segment, since its disk is short of space", "resource", e.Resource.Name, "path", log.GetPath(segment))
		if err := os.Remove(log.GetPath(segment)); err != nil {
			return count, err
		}
		count++
	}
	return count, nil
}

// ExtendLog continues the log up to end, if that is on its timeline. It stops the server, whose WAL receiver may have the last segment open.
func (e *Engine) ExtendLog(ctx context.Context, end domain.Position, fetch SegmentFetcher) error {
	if err := e.demoteServer(); err != nil || e.IsEmpty() {
		return err
	}
	log, openErr := e.OpenLog()
	logEnd, err := e.FindLogEnd()
	if err := errors.Join(openErr, err); err != nil || logEnd.Timeline != end.Timeline || logEnd.LSN >= end.LSN {
		return err
	}
	// Freeze must still notice a disk that has lost a part of its log.
	if logEnd.Compare(e.highestPosition) < 0 {
		return nil
	}
	slog.Info("fetching the WAL of the replica that cannot open", "resource", e.Resource.Name, "from", logEnd, "to", end)
	for start := logEnd.LSN - logEnd.LSN%log.SegmentSize; start < end.LSN; start += log.SegmentSize {
		segment := pgdata.Segment{Timeline: end.Timeline, Start: start}
		err := e.fetchSegment(ctx, func(ctx context.Context, name string, size domain.LSN) ([]byte, error) {
			content, err := fetch(ctx, name, size)
			if err == nil {
				e.KillServer()
				clear(content[min(end.LSN-start, domain.LSN(len(content))):])
			}
			return content, err
		}, log, segment, logEnd)
		if start+log.SegmentSize > end.LSN {
			// The segment is incomplete, and so not archived.
			err = errors.Join(err, files.RemoveIfPresent(filepath.Join(log.Directory, "archive_status", segment.FormatName(log.SegmentSize)+".done")))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ReadIncompleteSegment returns the next bytes at offset of the file of segment name, for the ExtendLog of another replica.
func (e *Engine) ReadIncompleteSegment(name string, offset domain.LSN) ([]byte, error) {
	log, err := e.OpenLog()
	if err != nil || e.IsEmpty() {
		return nil, err
	}
	segment, isSegment := pgdata.ParseSegmentName(name, log.SegmentSize)
	if !isSegment {
		return nil, fmt.Errorf("name is %q, expected that of a WAL segment", name)
	}
	return log.ReadFileChunk(segment, offset)
}
