package slots

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
)

// A standby lacks the WAL of a slot whose consumer has been idle since before its copy. That WAL waits in a
// directory of its own until the slot is installed, since a restartpoint would remove it from pg_wal.

// Host is what a standby's agent does for ApplyOrder.
type Host struct {
	// PrepareRestart precedes the request for a restart.
	PrepareRestart func()
	// DownloadSegment returns the WAL segment name of another replica.
	DownloadSegment func(ctx context.Context, name string, size domain.LSN) ([]byte, error)
}

func (s *Server) getFetchedPath(name string) string {
	return filepath.Join(s.DataDirectory, "pg_wal", "siteshift_slot_wal", name)
}

// listMissingSegments returns the segments from the slot's restart position on that precede pg_wal's, and are not fetched yet.
func (s *Server) listMissingSegments(slot api.SlotFiles) (names []string, err error) {
	restartLSN, parseError := pgdata.ParseSlotRestartLSN(slot.State)
	control, controlError := pgdata.ReadControlFile(s.DataDirectory)
	log, err := s.OpenLog()
	if err := errors.Join(parseError, controlError, err); err != nil {
		return nil, err
	}
	timeline, ancestors, err := pgdata.ReadNewestHistory(log.Directory)
	for start := restartLSN - restartLSN%log.SegmentSize; start+log.SegmentSize <= control.RedoLSN; start += log.SegmentSize {
		segment := pgdata.Segment{Timeline: ancestors.FindPosition(timeline, start+log.SegmentSize).Timeline, Start: start}
		if name := segment.FormatName(log.SegmentSize); !files.IsPresent(log.GetPath(segment)) && !files.IsPresent(s.getFetchedPath(name)) {
			names = append(names, name)
		}
	}
	return names, err
}

// checkWAL fails if a segment that the slot needs is missing, and then fetches those in the background.
func (s *Server) checkWAL(ctx context.Context, slot api.SlotFiles, host Host) error {
	names, err := s.listMissingSegments(slot)
	if err != nil || len(names) == 0 {
		return err
	}
	if s.fetching.TryLock() {
		go func() {
			defer s.fetching.Unlock()
			if err := s.fetchSegments(context.WithoutCancel(ctx), names, host); err != nil {
				slog.Warn("cannot fetch the WAL of a logical replication slot", "slot", slot.Name, "error", err)
			}
		}()
	}
	return errors.New("this replica is fetching the WAL from its restart_lsn on")
}

// fetchSegments ends after maxBatchSize segments, and so soon after the orders do.
func (s *Server) fetchSegments(ctx context.Context, names []string, host Host) error {
	const maxBatchSize = 16
	log, err := s.OpenLog()
	if err != nil {
		return err
	}
	if err := os.Mkdir(s.getFetchedPath(""), 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	for _, name := range names[:min(len(names), maxBatchSize)] {
		if err := durable.CheckFreeSpace(s.getFetchedPath("")); err != nil {
			return err
		}
		content, err := host.DownloadSegment(ctx, name, log.SegmentSize)
		if err == nil {
			err = durable.WriteFile(s.getFetchedPath(name), content)
		}
		if err != nil {
			return fmt.Errorf("segment %s: %w", name, err)
		}
	}
	return nil
}

// installFetchedSegments needs a stopped server. It marks them as archived, as the WAL receiver does.
func (s *Server) installFetchedSegments() error {
	log, err := s.OpenLog()
	if err != nil || !files.IsPresent(s.getFetchedPath("")) {
		return err
	}
	entries, err := os.ReadDir(s.getFetchedPath(""))
	for _, entry := range entries {
		if segment, isSegment := pgdata.ParseSegmentName(entry.Name(), log.SegmentSize); isSegment {
			err = errors.Join(err, os.WriteFile(filepath.Join(log.Directory, "archive_status", entry.Name()+".done"), nil, 0o600),
				os.Rename(s.getFetchedPath(entry.Name()), log.GetPath(segment)))
		}
	}
	return errors.Join(err, durable.SyncDirectory(log.Directory))
}
