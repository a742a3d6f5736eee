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

// freeSpaceForPromotion removes the oldest WAL that only wal_keep_size retains, if the winner of an election has a full disk.
// No other replica may be able to replace it. A failure leaves the promotion to report the lack of space.
func (e *Engine) freeSpaceForPromotion() {
	var filesystem unix.Statfs_t
	err := unix.Statfs(e.WALDirectory, &filesystem)
	if err == nil {
		err = e.removeOldestSegments(domain.LSN(filesystem.Bavail)*domain.LSN(filesystem.Bsize), minRetainedSize)
	}
	if err != nil {
		slog.Warn("no WAL is removed for the promotion", "resource", e.Resource.Name, "error", err)
	}
}

// removeOldestSegments raises freeSize toward promotionSegmentCount segments. It keeps what a recovery, a slot or the archive needs,
// and retainedSize bytes before the last checkpoint.
func (e *Engine) removeOldestSegments(freeSize, retainedSize domain.LSN) error {
	log, err := e.OpenLog()
	if err != nil || freeSize >= promotionSegmentCount*log.SegmentSize {
		return err
	}
	// A base backup's recovery starts before its control file's checkpoint, and the WAL summarizer may lag behind that.
	if summaries, _ := os.ReadDir(filepath.Join(log.Directory, "summaries")); len(summaries) > 0 || pgdata.IsUnrecoveredBackup(e.DataDirectory) {
		return nil
	}
	control, controlErr := pgdata.ReadControlFile(e.DataDirectory)
	slotLSN, slotErr := e.Slots.ReadMinRestartLSN()
	segments, err := log.ListSegments()
	if err := errors.Join(controlErr, slotErr, err); err != nil {
		return err
	}
	for _, segment := range segments[:min(len(segments), promotionSegmentCount-int(freeSize/log.SegmentSize))] {
		if end := segment.Start + log.SegmentSize; end+retainedSize > control.RedoLSN || end > slotLSN || e.Archive.NeedsSegment(segment, log.SegmentSize) {
			break
		}
		slog.Warn("removing an old WAL segment, since the disk is too full for a promotion", "resource", e.Resource.Name, "path", log.GetPath(segment))
		if err := os.Remove(log.GetPath(segment)); err != nil {
			return err
		}
	}
	return nil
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
