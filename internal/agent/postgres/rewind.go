package postgres

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/clock"
	"siteshift.example/siteshift/internal/domain"
)

const (
	// fileListColumnCount is the width of a row in pg_rewind's list of the source's files. The path is first.
	fileListColumnCount = 4
	// firstValueOffset is the part of a DataRow's body that precedes its first value.
	firstValueOffset     = 6
	restartpointInterval = 200 * time.Millisecond
)

// rewindToUpstream discards the unsaved WAL that a failed primary wrote beyond the fork. The replica
// counts as empty until the server is consistent again, and a failure leads to a full copy.
func (e *Engine) rewindToUpstream(ctx context.Context, upstream engine.Upstream, description engine.Description) error {
	if e.isRewound.Load() {
		return e.copyFromUpstream(ctx, upstream, "the rewind did not remove the divergence")
	}
	if !e.canRewind(description.History) {
		return e.copyFromUpstream(ctx, upstream, "the server ran without wal_log_hints or data checksums, so it cannot be rewound")
	}
	slog.Info("rewinding the replica to its upstream", "resource", e.Resource.Name)
	position := e.highestPosition
	ancestors, err := readHistory(e.walDirectory, position.Timeline)
	if err != nil {
		return err
	}
	fork := append(ancestors, position).findFork(append(slices.Clone(description.History), description.Position))
	if err := e.ensureCheckpointAfterFork(ctx, upstream, fork); err != nil {
		return fmt.Errorf("a rewind needs a checkpoint after timeline %d: %w", fork.Timeline, err)
	}
	if err := errors.Join(e.beginRebuild(upstream), removeIfPresent(e.getStandbySignalPath()), e.removeLockFiles()); err != nil {
		return err
	}
	// pg_rewind would run this crash recovery without wal_keep_size, and so remove WAL that it needs.
	arguments := append(append([]string{"--single"}, e.buildServerArguments()...), adminDatabase)
	if err := e.Process.RunTool(ctx, e.getToolPath("postgres"), arguments...); err != nil {
		return err
	}
	segments, segmentSize, err := listSegments(e.walDirectory)
	if err != nil {
		return err
	}
	defer e.preserveSegments(slices.DeleteFunc(segments, func(segment segmentFile) bool { return !segment.endsBefore(fork, segmentSize) }), segmentSize)()
	copyReplies := forwardMessages(false, omitSegmentsOutside(fork, description.Position.LSN, segmentSize))
	err = e.withCopyTunnel(ctx, upstream, copyReplies, func(connectionString string) error {
		return e.Process.RunTool(ctx, e.getToolPath("pg_rewind"), "--source-server", connectionString, "--target-pgdata", e.dataDirectory, "--no-ensure-shutdown")
	})
	e.isRewound.Store(err == nil)
	return err
}

// ensureCheckpointAfterFork returns once the upstream's last checkpoint is on a later timeline than
// fork, since pg_rewind 15 takes that for the upstream's timeline. On a standby, CHECKPOINT can only
// adopt a checkpoint that the owner has written.
func (e *Engine) ensureCheckpointAfterFork(ctx context.Context, upstream engine.Upstream, fork domain.Position) error {
	return e.withCopyTunnel(ctx, upstream, engine.CopyBytes, func(string) error {
		return e.withConnection(ctx, copyTunnelPort, adminDatabase, func(connection *pgx.Conn) error {
			requestCheckpoint := sync.OnceValue(func() error { return upstream.RunOwnerCheckpoint(ctx) })
			for {
				if _, err := connection.Exec(ctx, "CHECKPOINT"); err != nil {
					return err
				}
				var timeline domain.Timeline
				if err := connection.QueryRow(ctx, "SELECT timeline_id FROM pg_control_checkpoint()").Scan(&timeline); err != nil || timeline > fork.Timeline {
					return err
				}
				if err := errors.Join(requestCheckpoint(), clock.Sleep(ctx, restartpointInterval)); err != nil {
					return err
				}
			}
		})
	})
}

func (s segmentFile) endsBefore(position domain.Position, segmentSize domain.LSN) bool {
	return s.timeline < position.Timeline || s.start+segmentSize <= position.LSN
}

// omitSegmentsOutside hides from pg_rewind the source's WAL segments that hold nothing between first
// and last. It would copy all of them, retained and recycled ones too, which takes wal_keep_size plus
// max_wal_size. The standby streams any that it lacks.
func omitSegmentsOutside(first domain.Position, last, segmentSize domain.LSN) inspector {
	return func(_ context.Context, messageType byte, prefix []byte, _ int) error {
		if messageType != 'D' || len(prefix) < firstValueOffset || binary.BigEndian.Uint16(prefix) != fileListColumnCount {
			return nil
		}
		path := prefix[firstValueOffset:]
		path = path[:min(len(path), int(binary.BigEndian.Uint32(prefix[2:])))]
		name, isInWALDirectory := strings.CutPrefix(string(path), "pg_wal/")
		if segment, isSegment := parseSegmentName(name, segmentSize); isInWALDirectory && isSegment && (segment.endsBefore(first, segmentSize) || segment.start > last) {
			return errOmitMessage
		}
		return nil
	}
}

// preserveSegments links segments into a directory outside the data directory, since pg_rewind removes
// the files that its source does not list. They only spare a lagging replica a copy, so a failure is
// not an error.
func (e *Engine) preserveSegments(segments []segmentFile, segmentSize domain.LSN) (restore func()) {
	parent := filepath.Clean(e.dataDirectory)
	if _, err := os.Readlink(e.walDirectory); err == nil {
		// A hard link must stay on the file system of a separate WAL directory.
		if target, err := filepath.EvalSymlinks(e.walDirectory); err == nil {
			parent = target
		}
	}
	directory := parent + ".retained-wal"
	linkSegments := func(from, to string) error {
		for _, segment := range segments {
			name := segment.formatName(segmentSize)
			if err := os.Link(filepath.Join(from, name), filepath.Join(to, name)); err != nil && !errors.Is(err, os.ErrExist) {
				return err
			}
		}
		return nil
	}
	err := errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700), linkSegments(e.walDirectory, directory))
	return func() {
		if err := errors.Join(err, linkSegments(directory, e.walDirectory), os.RemoveAll(directory)); err != nil {
			slog.Warn("the rewind has dropped the WAL that was retained for other replicas", "resource", e.Resource.Name, "error", err)
		}
	}
}
