package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
)

const gapMessage = "the WAL archive may have a gap; take a new base backup"

// Peers gives a Takeover access to the other replicas.
type Peers interface {
	// ExchangePositions merges the archived positions of the other replicas. It returns the names of
	// those that answered, nearest first, and the number of the others.
	ExchangePositions(ctx context.Context) (reachable []string, unreachableCount int)
	// ReadSegmentChunk calls pgdata.Log.ReadSegmentChunk on peer.
	ReadSegmentChunk(ctx context.Context, peer, name string, offset domain.LSN) ([]byte, error)
}

// fetchMissingSegments copies into pg_wal the inherited segments that precede this replica's copy, or that
// it has removed. A segment stays missing, and holds back the archived position, while a replica that may
// have it does not answer.
func (t *Takeover) fetchMissingSegments(ctx context.Context) error {
	if len(t.missing) == 0 {
		return nil
	}
	tracker := t.tracker
	reachable, unreachableCount := t.peers.ExchangePositions(ctx)
	archived, mergeError := tracker.MergePosition(domain.Position{})
	log, err := tracker.OpenLog()
	segmentSize := log.SegmentSize
	if err := errors.Join(mergeError, err); err != nil {
		return err
	}
	t.missing = slices.DeleteFunc(t.missing, func(segment pgdata.Segment) bool {
		name := segment.FormatName(segmentSize)
		if segment.EndsBefore(archived, segmentSize) && !slices.Contains(t.unconfirmed, name) {
			return true
		}
		isFound, err := t.fetchSegment(ctx, reachable, name, segmentSize)
		switch {
		case isFound:
			t.inherited[name] = &inheritedFile{isOffered: true}
		case err == nil && unreachableCount == 0:
			slog.Error(gapMessage, "resource", tracker.Resource, "segment", name)
			t.removeUnconfirmed(name)
		default:
			t.warnOnce.Do(func() {
				slog.Warn("waiting for a replica that has an unarchived WAL segment",
					"resource", tracker.Resource, "segment", name, "unreachable_replicas", unreachableCount, "error", err)
			})
			return false
		}
		return true
	})
	return nil
}

// fetchSegment takes a segment from the first of peers that has it, and offers it to the archiver.
func (t *Takeover) fetchSegment(ctx context.Context, peers []string, name string, segmentSize domain.LSN) (isFound bool, failures error) {
	for _, peer := range peers {
		content, err := DownloadSegment(ctx, t.peers, peer, name, segmentSize)
		if err == nil {
			err = t.tracker.installSegment(name, content)
			return err == nil, err
		}
		if !errors.Is(err, fs.ErrNotExist) {
			failures = errors.Join(failures, fmt.Errorf("agent %s: %w", peer, err))
		}
	}
	return false, failures
}

// DownloadSegment returns fs.ErrNotExist if peer lacks the segment name.
func DownloadSegment(ctx context.Context, peers Peers, peer, name string, segmentSize domain.LSN) (content []byte, err error) {
	for domain.LSN(len(content)) < segmentSize {
		chunk, err := peers.ReadSegmentChunk(ctx, peer, name, domain.LSN(len(content)))
		if err != nil {
			return nil, err
		}
		if len(chunk) == 0 {
			return nil, fs.ErrNotExist
		}
		content = append(content, chunk...)
	}
	return content, nil
}

// installSegment orders its steps so that a checkpoint does not remove the segment as archived, nor the
// archiver its status file as an orphan.
func (t *Tracker) installSegment(name string, content []byte) error {
	if err := files.RemoveIfPresent(t.getStatusPath(name + doneSuffix)); err != nil {
		return err
	}
	if err := durable.WriteFile(filepath.Join(t.WALDirectory, name), content); err != nil {
		return err
	}
	return durable.WriteFile(t.getStatusPath(name+readySuffix), nil)
}
