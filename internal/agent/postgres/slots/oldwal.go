package slots

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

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

// fetchSegments ends after maxBatchSize segments, and so soon after the orders do. It begins with the newest, so that pg_wal never has a gap.
func (s *Server) fetchSegments(ctx context.Context, names []string, host Host) error {
	const maxBatchSize = 16
	log, err := s.OpenLog()
	if err != nil {
		return err
	}
	if err := os.Mkdir(s.getFetchedPath(""), 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	for _, name := range slices.Backward(names[max(len(names)-maxBatchSize, 0):]) {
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

// installFetchedSegments needs a stopped server, or one that has loaded the slot. It marks them as archived, as the WAL receiver does.
func (s *Server) installFetchedSegments() error {
	log, err := s.OpenLog()
	if err != nil || !files.IsPresent(s.getFetchedPath("")) {
		return err
	}
	entries, err := os.ReadDir(s.getFetchedPath(""))
	for _, entry := range slices.Backward(entries) {
		if segment, isSegment := pgdata.ParseSegmentName(entry.Name(), log.SegmentSize); isSegment {
			err = errors.Join(err, os.WriteFile(filepath.Join(log.Directory, "archive_status", entry.Name()+".done"), nil, 0o600),
				os.Rename(s.getFetchedPath(entry.Name()), log.GetPath(segment)))
		}
	}
	return errors.Join(err, durable.SyncDirectory(log.Directory))
}

// fetchMissingWAL gives a primary one batch of the WAL that InstallOffer has not waited for. It fails while a slot lacks any.
func (r *Replicator) fetchMissingWAL(ctx context.Context, originals []localSlot) error {
	const batchTimeout = time.Minute
	if r.hasAllWAL {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	s := r.Server
	s.fetching.Lock()
	defer s.fetching.Unlock()
	for _, slot := range originals {
		state, _, err := s.readState(slot.Name)
		if err != nil {
			return err
		}
		names, err := s.listMissingSegments(api.SlotFiles{State: state})
		if err != nil {
			return err
		} else if len(names) == 0 {
			continue
		}
		err = s.fetchSegments(ctx, names, Host{DownloadSegment: func(ctx context.Context, name string, size domain.LSN) ([]byte, error) {
			return r.Standbys.DownloadSegment(ctx, r.listSlotHolders(slot.Name), name, size)
		}})
		return errors.Join(fmt.Errorf("slot %s: the primary is fetching the WAL from its restart_lsn on", slot.Name), err, s.installFetchedSegments())
	}
	err := s.installFetchedSegments()
	r.hasAllWAL = err == nil
	return err
}

// listSlotHolders returns the agents that have reported a slot called name.
func (r *Replicator) listSlotHolders(name string) (agents []string) {
	for agent, report := range r.reports {
		if report != nil && slices.Contains(report.Names, name) {
			agents = append(agents, agent)
		}
	}
	return agents
}
