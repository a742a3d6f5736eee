package postgres

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"

	"siteshift.example/siteshift/internal/agent/postgres/seeding"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/durable"
)

// segmentChunkSize is PostgreSQL's smallest segment size, so it divides every other one.
const segmentChunkSize = 1 << 20

// ArchivePeers gives an ArchiveTakeover access to the other replicas.
type ArchivePeers interface {
	// ExchangePositions merges the archived positions of the other replicas. It returns the names of
	// those that answered, nearest first, and the number of the others.
	ExchangePositions(ctx context.Context) (reachable []string, unreachableCount int)
	// ReadSegmentChunk calls Engine.ReadSegmentChunk on peer.
	ReadSegmentChunk(ctx context.Context, peer, name string, offset domain.LSN) ([]byte, error)
}

// ReadSegmentChunk returns the bytes at offset of the segment called name. It returns none if this
// replica does not have the complete segment.
func (e *Engine) ReadSegmentChunk(name string, offset domain.LSN) ([]byte, error) {
	switch {
	case !e.isDataDirectory() || seeding.IsUnfinished(e.dataDirectory):
		return nil, nil
	case e.isRebuilding():
		return nil, errors.New("the replica is being rewound")
	}
	return readSegmentChunk(e.walDirectory, name, offset)
}

func readSegmentChunk(walDirectory, name string, offset domain.LSN) ([]byte, error) {
	segments, segmentSize, err := listSegments(walDirectory)
	segment, isSegment := parseSegmentName(name, segmentSize)
	if err != nil || !isSegment || !slices.Contains(segments, segment) {
		return nil, err
	}
	// The file may be recycled or partly received, unless the log goes on past it.
	if offset == 0 {
		end, findError := findLogEnd(walDirectory)
		ancestors, err := readHistory(walDirectory, end.Timeline)
		segmentEnd := domain.Position{Timeline: segment.timeline, LSN: segment.start + segmentSize}
		if err := errors.Join(findError, err); err != nil || !append(ancestors, end).containsPosition(segmentEnd) {
			return nil, err
		}
	}
	reader := walReader{directory: walDirectory, timeline: segment.timeline, segmentSize: segmentSize}
	defer reader.closeFile()
	if !reader.loadPage(segment.start) {
		return nil, nil
	}
	chunk := make([]byte, segmentChunkSize)
	// PostgreSQL renames a segment before it overwrites it.
	if _, err := reader.file.ReadAt(chunk, int64(offset)); err != nil || !isPresent(reader.file.Name()) {
		return nil, err
	}
	return chunk, nil
}

// fetchMissingSegments copies into pg_wal the inherited segments that precede this replica's copy, or that
// it has removed. A segment stays missing, and holds back the archived position, while a replica that may
// have it does not answer.
func (t *ArchiveTakeover) fetchMissingSegments(ctx context.Context) error {
	if len(t.missing) == 0 {
		return nil
	}
	e := t.engine
	reachable, unreachableCount := t.peers.ExchangePositions(ctx)
	archived, mergeError := e.MergeArchivedPosition(domain.Position{})
	_, segmentSize, err := listSegments(e.walDirectory)
	if err := errors.Join(mergeError, err); err != nil {
		return err
	}
	t.missing = slices.DeleteFunc(t.missing, func(segment segmentFile) bool {
		if segment.endsBefore(archived, segmentSize) {
			return true
		}
		name := segment.formatName(segmentSize)
		isFound, err := t.fetchSegment(ctx, reachable, name, segmentSize)
		switch {
		case isFound:
			t.inherited[name] = &inheritedFile{isOffered: true, isFetched: true}
		case err == nil && unreachableCount == 0:
			slog.Error("the WAL archive may have a gap; take a new base backup", "resource", e.Resource.Name, "segment", name)
		default:
			t.warnOnce.Do(func() {
				slog.Warn("waiting for a replica that has an unarchived WAL segment", "resource", e.Resource.Name, "segment", name, "unreachable_replicas", unreachableCount, "error", err)
			})
			return false
		}
		return true
	})
	return nil
}

// fetchSegment takes a segment from the first of peers that has it, and offers it to the archiver.
func (t *ArchiveTakeover) fetchSegment(ctx context.Context, peers []string, name string, segmentSize domain.LSN) (isFound bool, failures error) {
	for _, peer := range peers {
		content, err := t.downloadSegment(ctx, peer, name, segmentSize)
		if err == nil {
			err = t.engine.installSegment(name, content)
			return err == nil, err
		}
		if !errors.Is(err, fs.ErrNotExist) {
			failures = errors.Join(failures, fmt.Errorf("agent %s: %w", peer, err))
		}
	}
	return false, failures
}

func (t *ArchiveTakeover) downloadSegment(ctx context.Context, peer, name string, segmentSize domain.LSN) (content []byte, err error) {
	for domain.LSN(len(content)) < segmentSize {
		chunk, err := t.peers.ReadSegmentChunk(ctx, peer, name, domain.LSN(len(content)))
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
func (e *Engine) installSegment(name string, content []byte) error {
	if err := removeIfPresent(e.getArchiveStatusPath(name + doneSuffix)); err != nil {
		return err
	}
	if err := durable.WriteFile(filepath.Join(e.walDirectory, name), content); err != nil {
		return err
	}
	return durable.WriteFile(e.getArchiveStatusPath(name+readySuffix), nil)
}
