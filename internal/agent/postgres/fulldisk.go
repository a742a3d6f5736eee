package postgres

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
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
