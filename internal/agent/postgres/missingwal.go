package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/agent/postgres/retention"
	"siteshift.example/siteshift/internal/agent/postgres/seeding"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
)

// maxFetchSize is the WAL that a standby fetches before it tries its upstream again.
const maxFetchSize = 256 << 20

// SegmentFetcher returns a WAL segment that the upstream has removed.
type SegmentFetcher func(ctx context.Context, name string, size domain.LSN) ([]byte, error)

// GetWALRetention implements engine.WALRetainer.
func (e *Engine) GetWALRetention() *api.WALRetention { return e.Retention.GetStatus() }

// getSlotArguments adds the retention slot to max_replication_slots, so that it takes none of the user's.
func (e *Engine) getSlotArguments(serverArguments []string) []string {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	// The server reports an invalid setting itself.
	output, _ := e.ReadConfiguredValue(ctx, "max_replication_slots", serverArguments)
	count, err := strconv.Atoi(output)
	if err != nil {
		return nil
	}
	return []string{"-c", fmt.Sprint("max_replication_slots=", count+1)}
}

// fetchMissingWAL continues a log that ends at logEnd from other sources than the upstream, and reports whether it has grown.
func (e *Engine) fetchMissingWAL(ctx context.Context, logEnd domain.Position) (hasGrown bool, transientErr error) {
	log, err := e.OpenLog()
	if err != nil || e.FetchSegment == nil {
		return false, pgdata.SelectTransient(err)
	}
	first := logEnd.LSN - logEnd.LSN%log.SegmentSize
	for start := first; err == nil && start < logEnd.LSN+max(maxFetchSize, log.SegmentSize) && start+log.SegmentSize <= e.source.Position.LSN; start += log.SegmentSize {
		timeline := e.source.History.FindPosition(e.source.Position.Timeline, start+log.SegmentSize).Timeline
		err = e.fetchSegment(ctx, e.FetchSegment, log, pgdata.Segment{Timeline: timeline, Start: start}, logEnd)
	}
	end, endErr := e.FindLogEnd()
	slog.Info("searched the other replicas and the archive for removed WAL", "resource", e.Resource.Name, "from", logEnd, "to", end, "stopped_by", err)
	return end.Compare(logEnd) > 0, pgdata.SelectTransient(err, endErr)
}

func (e *Engine) fetchSegment(ctx context.Context, fetch SegmentFetcher, log pgdata.Log, segment pgdata.Segment, logEnd domain.Position) error {
	name := segment.FormatName(log.SegmentSize)
	if segment.Timeline != logEnd.Timeline && !files.IsPresent(pgdata.GetHistoryPath(log.Directory, segment.Timeline)) {
		return fmt.Errorf("the history of timeline %d has not arrived", segment.Timeline)
	}
	content, err := fetch(ctx, name, log.SegmentSize)
	if err != nil {
		return err
	}
	return e.installSegment(log, segment, content, logEnd)
}

// installSegment fails if content is another system's, or contradicts the log before logEnd.
func (e *Engine) installSegment(log pgdata.Log, segment pgdata.Segment, content []byte, logEnd domain.Position) error {
	name := segment.FormatName(log.SegmentSize)
	control, err := pgdata.ReadControlFile(e.DataDirectory)
	if err := errors.Join(err, durable.CheckFreeSpace(log.Directory)); err != nil {
		return err
	}
	if systemID := pgdata.ParseSegmentSystemID(content); domain.LSN(len(content)) != log.SegmentSize || systemID != control.SystemID {
		return fmt.Errorf("segment %s has %d bytes of system %d, expected %d of system %d", name, len(content), systemID, log.SegmentSize, control.SystemID)
	}
	if segment.Start < logEnd.LSN {
		own, err := os.ReadFile(log.GetPath(pgdata.Segment{Timeline: logEnd.Timeline, Start: segment.Start}))
		if err != nil || !bytes.HasPrefix(own, content[:logEnd.LSN-segment.Start]) {
			return errors.Join(fmt.Errorf("segment %s differs from this replica's before %s", name, logEnd), err)
		}
	}
	if err := durable.WriteFile(log.GetPath(segment), content); err != nil {
		return err
	}
	// As after a WAL receiver, only archive_mode=always, which has no archived position, archives the segment again.
	if archived, err := e.Archive.MergePosition(domain.Position{}); archived == (domain.Position{}) {
		return err
	}
	return os.WriteFile(filepath.Join(log.Directory, "archive_status", name+".done"), nil, 0o600)
}

// retainingMonitor retains the WAL of a new copy from its first checkpoint on.
type retainingMonitor struct {
	engine.CopyMonitor
	engine *Engine
	reader string
}

func (m retainingMonitor) WaitForAdmission(ctx context.Context, order engine.CopyOrder) error {
	if err := m.CopyMonitor.WaitForAdmission(ctx, order); err != nil || order.IsResumed {
		return err
	}
	control, controlErr := pgdata.ReadControlFile(m.engine.DataDirectory)
	timeline, ancestors, err := pgdata.ReadNewestHistory(m.engine.WALDirectory)
	if err = errors.Join(controlErr, err); err == nil {
		m.engine.Retention.ObserveReader(m.reader, ancestors.FindPosition(timeline, control.RedoLSN))
	}
	return err
}

// retainForCopy changes source and wraps monitor, so that the receiver of a copy counts as a reader of the WAL.
func (e *Engine) retainForCopy(source *seeding.Source, monitor engine.CopyMonitor, downstream *engine.Downstream) engine.CopyMonitor {
	reader := downstream.Agent
	if downstream.IsRemote {
		reader = retention.OtherSite
	}
	source.ReleaseWAL = func(position domain.Position) { e.Retention.ObserveReader(reader, position) }
	return retainingMonitor{CopyMonitor: monitor, engine: e, reader: reader}
}
