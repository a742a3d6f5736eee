package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/adoption"
	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/agent/postgres/replication"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/files"
)

const (
	restartpointInterval = 200 * time.Millisecond
	// rewindStartDelay lets the writes that a failover has held finish before the rewind's checkpoint loads the new primary's disk.
	rewindStartDelay = time.Second
)

// rewindToUpstream discards the unsaved WAL that a failed primary wrote beyond the fork. The replica
// counts as empty until the server is consistent again, and a failure leads to a full copy.
func (e *Engine) rewindToUpstream(ctx context.Context, upstream engine.Upstream, description engine.Description) error {
	if e.isRewound.Load() {
		return e.copyFromUpstream(ctx, upstream, "the rewind did not remove the divergence")
	}
	if err := e.checkReplayable(ctx, e.highestPosition); errors.Is(err, pgdata.ErrDamaged) {
		return e.replaceDefectiveReplica(ctx, upstream, err.Error())
	} else if err != nil {
		return err
	}
	if err := e.checkRestartable(e.highestPosition.Timeline); err != nil {
		return e.copyIfUnrepeatable(ctx, upstream, err)
	}
	if !e.canRewind(description.History) {
		return e.copyFromUpstream(ctx, upstream, "the server ran without wal_log_hints or data checksums, so it cannot be rewound")
	}
	if !description.IsOpening {
		if err := clock.Sleep(ctx, rewindStartDelay); err != nil {
			return err
		}
	}
	slog.Info("rewinding the replica to its upstream", "resource", e.Resource.Name)
	position := e.highestPosition
	ancestors, err := pgdata.ReadHistory(e.WALDirectory, position.Timeline)
	if err != nil {
		return err
	}
	fork := append(ancestors, position).FindFork(append(slices.Clone(description.History), description.Position))
	if err := e.ensureCheckpointAfterFork(ctx, upstream, fork); err != nil {
		return fmt.Errorf("a rewind needs a checkpoint after timeline %d: %w", fork.Timeline, err)
	}
	if err := e.awaitRebuild(ctx, upstream); err != nil {
		return err
	}
	// Nothing after the fork was saved.
	e.highestPosition = fork
	if err := e.beginRebuild(ctx, upstream); err != nil {
		return err
	}
	if err := errors.Join(files.RemoveIfPresent(e.GetStandbySignalPath()), e.Configuration.RemoveLockFiles()); err != nil {
		return err
	}
	// pg_rewind would run this crash recovery without wal_keep_size, and so remove WAL that it needs.
	arguments := e.Configuration.BuildServerArguments()
	arguments = slices.Concat([]string{"--single"}, arguments, e.getSlotArguments(arguments), []string{instance.AdminDatabase})
	if err := e.Process.RunTool(ctx, e.GetToolPath("postgres"), arguments...); err != nil {
		return err
	}
	// pg_rewind removes every file that its source lacks.
	if err := e.PreserveFilesFromRewind(); err != nil {
		return err
	}
	log, err := e.OpenLog()
	if err != nil {
		return err
	}
	segmentSize := log.SegmentSize
	segments, err := log.ListSegments()
	if err != nil {
		return err
	}
	segments = slices.DeleteFunc(segments, func(segment pgdata.Segment) bool { return !segment.EndsBefore(fork, segmentSize) })
	defer e.Archive.PreserveReadyFiles(segments, segmentSize)()
	defer e.PreserveSegments(segments, segmentSize)()
	omitSegments := replication.OmitSegmentsOutside(fork, description.Position.LSN, segmentSize)
	copyReplies := func(ctx context.Context, destination io.Writer, source io.Reader) error {
		return omitSegments(ctx, destination, pacedReader{source, func(byteCount int) error { return e.Budget.WaitForBytes(ctx, byteCount) }})
	}
	err = e.withCopyTunnel(ctx, upstream, copyReplies, func(connectionString string) error {
		return e.runRewindTool(ctx, connectionString)
	})
	if err == nil {
		err = e.recordRewindRange()
	}
	e.isRewound.Store(err == nil)
	return err
}

// ensureCheckpointAfterFork returns once the upstream's last checkpoint is on a later timeline than
// fork, since pg_rewind 15 takes that for the upstream's timeline. On a standby, CHECKPOINT can only
// adopt a checkpoint that the owner has written.
func (e *Engine) ensureCheckpointAfterFork(ctx context.Context, upstream engine.Upstream, fork domain.Position) error {
	return e.withCopyTunnel(ctx, upstream, engine.CopyBytes, func(string) error {
		return e.WithConnection(ctx, instance.CopyTunnelPort, instance.AdminDatabase, func(connection *pgx.Conn) error {
			requestOwnerCheckpoint := sync.OnceValue(func() error { return upstream.RunOwnerCheckpoint(ctx) })
			for attemptCount := 0; ; attemptCount++ {
				var timeline domain.Timeline
				err := connection.QueryRow(ctx, "SELECT timeline_id FROM pg_control_checkpoint()").Scan(&timeline)
				if err != nil || timeline > fork.Timeline {
					return err
				}
				if attemptCount > 0 {
					err = errors.Join(requestOwnerCheckpoint(), clock.Sleep(ctx, restartpointInterval))
				}
				if err := errors.Join(err, upstream.RunCheckpoint(ctx)); err != nil {
					return err
				}
			}
		})
	})
}

// pacedReader charges what it reads to the host's budget.
type pacedReader struct {
	io.Reader
	waitForBytes func(byteCount int) error
}

func (r pacedReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.Reader.Read(buffer)
	return byteCount, cmp.Or(err, r.waitForBytes(byteCount))
}

// noteHintLogging records that the server, whose log ends on timeline, now starts with wal_log_hints.
func (e *Engine) noteHintLogging(timeline domain.Timeline) error {
	if original := e.Management.Get().Original; original == nil || original.MinRewindTimeline != adoption.UnloggedHintsTimeline {
		return nil
	}
	return e.Management.Update(func(m *engine.Management) { m.Original.MinRewindTimeline = timeline + 1 })
}

// canRewind reports whether the replica has logged every page change since it forked from ancestors.
// pg_rewind would keep a hint bit that was set for a discarded transaction.
func (e *Engine) canRewind(ancestors pgdata.History) bool {
	original, timeline := e.Management.Get().Original, e.highestPosition.Timeline
	return original == nil || original.MinRewindTimeline == 0 ||
		timeline >= original.MinRewindTimeline && slices.ContainsFunc(ancestors, func(end domain.Position) bool { return end.Timeline == timeline })
}
