package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/adoption"
	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/agent/postgres/replication"
	"siteshift.example/siteshift/internal/agent/postgres/transcript"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/files"
)

const (
	restartpointInterval = 200 * time.Millisecond
	// rewindStartDelay lets the writes that a failover has held finish before the rewind's checkpoint loads the new primary's disk.
	rewindStartDelay = time.Second
	// maxDryRunFailureCount ends the attempts, since pg_rewind's exit code does not tell a stopped upstream from unusable data.
	maxDryRunFailureCount = 5
)

// pendingRewind is a rewind that has begun, and has not yet changed the data. The replica counts as empty.
type pendingRewind struct {
	// history ends with the end of the replica's log before the crash recovery.
	history      pgdata.History
	fork         domain.Position
	systemID     uint64
	failureCount int
}

func findFork(history pgdata.History, upstream engine.Description) domain.Position {
	return history.FindFork(append(slices.Clone(upstream.History), upstream.Position))
}

// rewindToUpstream discards the unsaved WAL that a failed primary wrote beyond the fork. The replica
// counts as empty until the server is consistent again.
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
	rewind := pendingRewind{history: append(ancestors, position), systemID: description.SystemID}
	rewind.fork = findFork(rewind.history, description)
	if err := e.ensureCheckpointAfterFork(ctx, upstream, rewind.fork, description.Position.Timeline); err != nil {
		return err
	}
	if err := e.awaitRebuild(ctx, upstream); err != nil {
		return err
	}
	// Nothing after the fork was saved.
	e.highestPosition = rewind.fork
	if err := e.beginRebuild(ctx, upstream); err != nil {
		return err
	}
	return e.attemptRewind(ctx, upstream, description, rewind)
}

// resumeRewind repeats an attempt that was interrupted, also with another upstream or in a later epoch.
func (e *Engine) resumeRewind(ctx context.Context, upstream engine.Upstream, description engine.Description) error {
	rewind := *e.pendingRewind
	switch isSameSystem := description.SystemID == rewind.systemID && !upstream.IsRemote(); {
	case isSameSystem && description.Position.Timeline <= rewind.fork.Timeline:
		return fmt.Errorf("the upstream is at %s, and a rewind needs a timeline after %d", description.Position, rewind.fork.Timeline)
	case !isSameSystem || findFork(rewind.history, description) != rewind.fork:
		return e.copyFromUpstream(ctx, upstream, "the upstream of the interrupted rewind has another history, or is at the other site")
	}
	slog.Info("resuming the rewind of the replica", "resource", e.Resource.Name)
	upstream.ReportRebuild()
	if err := e.ensureCheckpointAfterFork(ctx, upstream, rewind.fork, description.Position.Timeline); err != nil {
		return err
	}
	return e.attemptRewind(ctx, upstream, description, rewind)
}

// attemptRewind sets e.pendingRewind if it can be repeated. Any other failure leads to a full copy.
//
// pg_rewind cannot be repeated once it has written, and fails if its source stops. So a dry run, which fetches the same data,
// is recorded first. The real run gets its replies from that transcript, and does not end with ctx.
func (e *Engine) attemptRewind(ctx context.Context, upstream engine.Upstream, description engine.Description, rewind pendingRewind) error {
	e.pendingRewind = nil
	segments, segmentSize, err := e.prepareRewind(ctx, rewind.fork)
	if err != nil {
		if ctx.Err() != nil {
			e.pendingRewind = &rewind
		}
		return err
	}
	defer e.Archive.PreserveReadyFiles(segments, segmentSize)()
	defer e.PreserveSegments(segments, segmentSize)()
	omitSegments := replication.OmitSegmentsOutside(rewind.fork, description.Position.LSN, segmentSize)
	copyReplies := func(ctx context.Context, destination io.Writer, source io.Reader) error {
		return omitSegments(ctx, destination, pacedReader{source, func(byteCount int) error { return e.Budget.WaitForBytes(ctx, byteCount) }})
	}
	recorded, err := e.recordDryRun(ctx, upstream, description.Position.Timeline, copyReplies)
	switch {
	case errors.Is(err, transcript.ErrNoSpace):
		slog.Warn("rewinding without a dry run, so an interruption leads to a full copy", "resource", e.Resource.Name, "error", err)
		err = e.withCopyTunnel(ctx, relayToUpstream(upstream, engine.CopyBytes, copyReplies), e.runRewindTool)
	case err != nil:
		if ctx.Err() == nil {
			rewind.failureCount++
		}
		if rewind.failureCount < maxDryRunFailureCount {
			e.pendingRewind = &rewind
		}
	default:
		err = e.withCopyTunnel(context.WithoutCancel(ctx), func(_ context.Context, client net.Conn) {
			if err := recorded.Replay(client); err != nil {
				slog.Warn("cannot replay the dry run of the rewind", "resource", e.Resource.Name, "error", err)
			}
		}, e.runRewindTool)
		err = errors.Join(err, recorded.Close())
	}
	if err == nil {
		err = e.recordRewindRange()
	}
	e.isRewound.Store(err == nil)
	return err
}

// prepareRewind can be repeated. It returns the segments that end before fork.
func (e *Engine) prepareRewind(ctx context.Context, fork domain.Position) (_ []pgdata.Segment, segmentSize domain.LSN, _ error) {
	if err := errors.Join(files.RemoveIfPresent(e.GetStandbySignalPath()), e.Configuration.RemoveLockFiles()); err != nil {
		return nil, 0, err
	}
	// pg_rewind would run this crash recovery without wal_keep_size, and so remove WAL that it needs.
	arguments := e.Configuration.BuildServerArguments()
	arguments = slices.Concat([]string{"--single"}, arguments, e.getSlotArguments(arguments), []string{instance.AdminDatabase})
	if err := e.Process.RunTool(ctx, e.GetToolPath("postgres"), arguments...); err != nil {
		return nil, 0, err
	}
	// pg_rewind removes every file that its source lacks.
	if err := e.PreserveFilesFromRewind(); err != nil {
		return nil, 0, err
	}
	log, err := e.OpenLog()
	if err != nil {
		return nil, 0, err
	}
	segments, err := log.ListSegments()
	return slices.DeleteFunc(segments, func(segment pgdata.Segment) bool { return !segment.EndsBefore(fork, log.SegmentSize) }), log.SegmentSize, err
}

// recordDryRun fails if the upstream has left timeline meanwhile, since pg_rewind 15 would then put the minimum recovery point on the wrong one.
func (e *Engine) recordDryRun(ctx context.Context, upstream engine.Upstream, timeline domain.Timeline, copyReplies engine.CopyFunc) (*transcript.Transcript, error) {
	recorded, err := transcript.Create(e.DataDirectory)
	if err != nil {
		return nil, err
	}
	relay := relayToUpstream(upstream, func(ctx context.Context, server io.Writer, client io.Reader) error {
		return engine.CopyBytes(ctx, recorded.RecordRequests(server), client)
	}, func(ctx context.Context, client io.Writer, server io.Reader) error {
		return copyReplies(ctx, recorded.RecordReplies(client), server)
	})
	err = e.withCopyTunnel(ctx, relay, func(ctx context.Context) error {
		return e.Process.RunTool(ctx, e.GetToolPath("pg_rewind"), append(e.buildRewindArguments(), "--dry-run")...)
	})
	if err = errors.Join(err, recorded.FinishRecording()); err == nil {
		err = checkUpstreamTimeline(ctx, upstream, timeline)
	}
	if err != nil {
		return nil, errors.Join(err, recorded.Close())
	}
	return recorded, nil
}

func checkUpstreamTimeline(ctx context.Context, upstream engine.Upstream, expected domain.Timeline) error {
	connection, description, err := upstream.Dial(ctx, true)
	if err != nil {
		return err
	}
	if timeline := description.Position.Timeline; timeline != expected {
		err = fmt.Errorf("the upstream is on timeline %d after the dry run of the rewind, expected %d", timeline, expected)
	}
	return errors.Join(err, connection.Close())
}

func (e *Engine) buildRewindArguments() []string {
	source := e.BuildConnectionString(instance.CopyTunnelPort, instance.AdminDatabase)
	return []string{"--source-server", source, "--target-pgdata", e.DataDirectory, "--no-ensure-shutdown"}
}

// ensureCheckpointAfterFork returns once the upstream's last checkpoint is on a later timeline than fork, and that of a primary
// on upstreamTimeline, since pg_rewind 15 takes that for the upstream's timeline. On a standby, CHECKPOINT can only
// adopt a checkpoint that the owner has written.
func (e *Engine) ensureCheckpointAfterFork(ctx context.Context, upstream engine.Upstream, fork domain.Position, upstreamTimeline domain.Timeline) error {
	const query = "SELECT timeline_id > $1 AND (pg_is_in_recovery() OR timeline_id >= $2) FROM pg_control_checkpoint()"
	err := e.withCopyTunnel(ctx, relayToUpstream(upstream, engine.CopyBytes, engine.CopyBytes), func(ctx context.Context) error {
		return e.WithConnection(ctx, instance.CopyTunnelPort, instance.AdminDatabase, func(connection *pgx.Conn) error {
			requestOwnerCheckpoint := sync.OnceValue(func() error { return upstream.RunOwnerCheckpoint(ctx) })
			for attemptCount := 0; ; attemptCount++ {
				var hasCheckpoint bool
				err := connection.QueryRow(ctx, query, int64(fork.Timeline), int64(upstreamTimeline)).Scan(&hasCheckpoint)
				if err != nil || hasCheckpoint {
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
	if err != nil {
		return fmt.Errorf("a rewind needs a checkpoint after timeline %d: %w", fork.Timeline, err)
	}
	return nil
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
