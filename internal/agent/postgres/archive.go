package postgres

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/durable"
	"siteshift.example/siteshift/internal/preflight"
)

const (
	archiveFormatVersion = 1
	readySuffix          = ".ready"
	doneSuffix           = ".done"
	// maxRejectionCount is how often an archive that takes other files may reject an inherited one,
	// before that counts as archived by an earlier primary.
	maxRejectionCount = 3
)

// archiveProgress is the position before which all WAL is archived. Only a primary whose epoch has
// opened advances it, so its timeline is in the history of every later primary.
type archiveProgress struct {
	mutex    sync.Mutex
	position domain.Position
	// ownTimeline is set while the status files in pg_wal account for all unarchived WAL.
	ownTimeline atomic.Uint64
}

type archiveProgressFile struct {
	FormatVersion int             `json:"format_version"`
	Position      domain.Position `json:"position"`
}

type archiverState struct {
	preflight.Archive
	isOn          bool
	pid           int
	archivedCount int64
}

// inheritedFile is a file that an earlier primary has perhaps not archived.
type inheritedFile struct {
	rejectionCount int
	// retryAtCount is the archiver's count of successes from which the file is offered again.
	retryAtCount int64
	isOffered    bool
	// isFetched marks a segment so old that a checkpoint may remove it, with its status file, once it is archived.
	isFetched bool
}

// ArchiveTakeover continues the archive on the primary of one epoch. A standby with archive_mode=on
// marks all WAL that it receives as archived, so what its primary had not archived yet would be a gap.
type ArchiveTakeover struct {
	engine *Engine
	peers  ArchivePeers
	// inherited is nil until the first call of Advance with archiving on.
	inherited map[string]*inheritedFile
	// missing lists the inherited segments that pg_wal lacks.
	missing  []segmentFile
	warnOnce sync.Once
}

func (e *Engine) getArchiveProgressPath() string {
	return filepath.Join(e.Agent.StateDirectory, e.Resource.Name+".archived")
}

func (e *Engine) getArchiveStatusPath(name string) string {
	return filepath.Join(e.walDirectory, "archive_status", name)
}

// MergeArchivedPosition records that all WAL before position is archived, and returns the highest such
// position that this replica knows, which is zero if the resource does not archive.
func (e *Engine) MergeArchivedPosition(position domain.Position) (domain.Position, error) {
	progress, path := &e.archiveProgress, e.getArchiveProgressPath()
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	if progress.position == (domain.Position{}) {
		stored := archiveProgressFile{FormatVersion: archiveFormatVersion}
		content, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(content, &stored)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return position, fmt.Errorf("read %s: %w", path, err)
		}
		if stored.FormatVersion != archiveFormatVersion {
			return position, fmt.Errorf("%s has format version %d, expected %d", path, stored.FormatVersion, archiveFormatVersion)
		}
		progress.position = stored.Position
	}
	if position.Compare(progress.position) <= 0 {
		return progress.position, nil
	}
	progress.position = position
	content, err := json.Marshal(archiveProgressFile{FormatVersion: archiveFormatVersion, Position: position})
	return position, errors.Join(err, durable.WriteFile(path, content))
}

func (e *Engine) readArchiver(ctx context.Context) (state archiverState, err error) {
	const query = `SELECT current_setting('archive_mode') = 'on', coalesce((SELECT pid FROM pg_stat_activity WHERE backend_type = 'archiver'), 0), archived_count,
		CASE WHEN last_failed_time > coalesce(last_archived_time, '-infinity') THEN last_failed_wal ELSE '' END,
		pg_size_bytes(current_setting('wal_segment_size')), pg_size_bytes(current_setting('wal_keep_size')) FROM pg_stat_archiver`
	var segmentSize int64
	err = e.pool.QueryRow(ctx, query).Scan(&state.isOn, &state.pid, &state.archivedCount, &state.FailingFile, &segmentSize, &state.RetainedSize)
	if err != nil || !state.isOn {
		return archiverState{}, err
	}
	names, err := e.listReadyFiles()
	state.BacklogSize = int64(len(names)) * segmentSize
	return state, err
}

// listReadyFiles returns the files that await the archiver, in ascending order.
func (e *Engine) listReadyFiles() (names []string, err error) {
	entries, err := os.ReadDir(e.getArchiveStatusPath(""))
	for _, entry := range entries {
		if name, isReady := strings.CutSuffix(entry.Name(), readySuffix); isReady {
			names = append(names, name)
		}
	}
	return names, err
}

// recordArchiveProgress advances the archived position of a primary whose log had reached end before the call.
func (e *Engine) recordArchiveProgress(end domain.Position) (domain.Position, error) {
	if e.archiveProgress.ownTimeline.Load() != uint64(end.Timeline) {
		return e.MergeArchivedPosition(domain.Position{})
	}
	names, listError := e.listReadyFiles()
	_, segmentSize, err := listSegments(e.walDirectory)
	if err := errors.Join(listError, err); err != nil || segmentSize == 0 {
		return domain.Position{}, err
	}
	archived := domain.Position{Timeline: end.Timeline, LSN: end.LSN - end.LSN%segmentSize}
	for _, name := range names {
		if strings.HasSuffix(name, ".history") {
			return e.MergeArchivedPosition(domain.Position{})
		}
		if segment, isSegment := parseSegmentName(name, segmentSize); isSegment && segment.getPosition().Compare(archived) < 0 {
			archived = segment.getPosition()
		}
	}
	return e.MergeArchivedPosition(archived)
}

// recordSealedArchive records the progress of a primary that is suspended at end, and so may not have
// offered its last segment to the archiver. A failure makes a later primary archive a file twice.
func (e *Engine) recordSealedArchive(end domain.Position) {
	_, segmentSize, err := listSegments(e.walDirectory)
	if err != nil || segmentSize == 0 || e.archiveProgress.ownTimeline.Load() == 0 && !isPresent(e.getArchiveProgressPath()) {
		return
	}
	if name := (segmentFile{end.Timeline, end.LSN - segmentSize}).formatName(segmentSize); end.LSN%segmentSize == 0 &&
		!isPresent(e.getArchiveStatusPath(name+doneSuffix)) && os.WriteFile(e.getArchiveStatusPath(name+readySuffix), nil, 0o600) != nil {
		return
	}
	_, _ = e.recordArchiveProgress(end)
}

// releaseArchive leaves the unarchived WAL of a stopped server to the next primary. This replica would
// otherwise archive it a second time after a later promotion, which is all that a failure here causes.
func (e *Engine) releaseArchive() {
	archived, err := e.MergeArchivedPosition(domain.Position{})
	if err != nil || archived == (domain.Position{}) {
		return
	}
	// After a crash, a complete segment may lack its status file.
	if end, isShutDown, _ := findShutdownPosition(e.dataDirectory); isShutDown {
		_, _ = e.recordArchiveProgress(end)
	}
	e.archiveProgress.ownTimeline.Store(0)
	names, _ := e.listReadyFiles()
	for _, name := range names {
		// No other replica has the partial segment that a promotion leaves.
		if !strings.HasSuffix(name, ".partial") {
			_ = os.Rename(e.getArchiveStatusPath(name+readySuffix), e.getArchiveStatusPath(name+doneSuffix))
		}
	}
}

// NewArchiveTakeover returns the takeover of a primary that has just opened an epoch.
func (e *Engine) NewArchiveTakeover(peers ArchivePeers) *ArchiveTakeover {
	return &ArchiveTakeover{engine: e, peers: peers}
}

// Advance offers the inherited files to the archiver, and returns the archived position.
func (t *ArchiveTakeover) Advance(ctx context.Context) (domain.Position, error) {
	e := t.engine
	archiver, err := e.readArchiver(ctx)
	if err != nil || !archiver.isOn {
		return domain.Position{}, err
	}
	progress, ancestors, err := e.readProgressWithHistory(ctx)
	if err != nil || progress.IsStandby {
		return domain.Position{}, err
	}
	if t.inherited == nil {
		reachable, unreachableCount := t.peers.ExchangePositions(ctx)
		// A replica on a new disk knows the archived position only from the others.
		if archived, err := e.MergeArchivedPosition(domain.Position{}); archived == (domain.Position{}) && len(reachable) == 0 && unreachableCount > 0 {
			return archived, err
		}
		if t.inherited, t.missing, err = e.listInheritedFiles(ancestors); err != nil {
			return domain.Position{}, err
		}
	}
	for name, file := range t.inherited {
		if err := t.offerFile(name, file, archiver); err != nil {
			return domain.Position{}, err
		}
	}
	if err := t.fetchMissingSegments(ctx); err != nil {
		return domain.Position{}, err
	}
	if len(t.inherited)+len(t.missing) == 0 {
		e.archiveProgress.ownTimeline.Store(uint64(progress.Position.Timeline))
	} else if archiver.pid != 0 {
		// The archiver otherwise looks for new files only once a minute.
		_ = syscall.Kill(archiver.pid, syscall.SIGUSR1)
	}
	return e.recordArchiveProgress(progress.Position)
}

// listInheritedFiles returns the complete segments and the history files of the earlier timelines,
// from the archived position on. Placeholders count, since a recovery stops at the first missing history.
func (e *Engine) listInheritedFiles(ancestors history) (inherited map[string]*inheritedFile, missing []segmentFile, err error) {
	archived, mergeError := e.MergeArchivedPosition(domain.Position{})
	segments, segmentSize, listError := listSegments(e.walDirectory)
	timelines, err := listHistoryTimelines(e.walDirectory)
	if err := errors.Join(mergeError, listError, err); err != nil {
		return nil, nil, err
	}
	inherited = map[string]*inheritedFile{}
	if len(ancestors) == 0 {
		return inherited, nil, nil
	}
	if archived == (domain.Position{}) {
		// No earlier primary has reported, so the status files of this replica are all that is known.
		// The segment that ends at the fork is the one that a seal has completed.
		archived = ancestors[len(ancestors)-1]
		archived.LSN--
		// The next primary starts here too, if the archiver never succeeds.
		if _, err := e.MergeArchivedPosition(archived); err != nil {
			return nil, nil, err
		}
	}
	for _, timeline := range timelines[:len(timelines)-1] {
		if timeline > archived.Timeline {
			inherited[filepath.Base(getHistoryPath("", timeline))] = &inheritedFile{}
		}
	}
	var start domain.LSN
	for _, end := range ancestors {
		if end.Timeline == archived.Timeline {
			start = archived.LSN
		}
		for start -= start % segmentSize; end.Timeline >= archived.Timeline && start+segmentSize <= end.LSN; start += segmentSize {
			segment := segmentFile{timeline: end.Timeline, start: start}
			if slices.Contains(segments, segment) {
				inherited[segment.formatName(segmentSize)] = &inheritedFile{}
			} else {
				missing = append(missing, segment)
			}
		}
		start = end.LSN
	}
	return inherited, missing, nil
}

// offerFile withdraws a file that the archiver fails on, so that the files behind it go on. Many
// archive commands fail for a file that the archive already has.
func (t *ArchiveTakeover) offerFile(name string, file *inheritedFile, archiver archiverState) error {
	readyPath, donePath := t.engine.getArchiveStatusPath(name+readySuffix), t.engine.getArchiveStatusPath(name+doneSuffix)
	switch {
	case file.isOffered && isPresent(donePath), file.isFetched && !isPresent(readyPath):
		delete(t.inherited, name)
	case file.isOffered && archiver.FailingFile == name:
		*file = inheritedFile{rejectionCount: file.rejectionCount + 1, retryAtCount: archiver.archivedCount + 1}
		return removeIfPresent(readyPath)
	case file.isOffered || archiver.archivedCount < file.retryAtCount:
	case file.rejectionCount == maxRejectionCount:
		slog.Warn("the archive rejects a file while it takes others, so an earlier primary has probably archived it", "resource", t.engine.Resource.Name, "file", name)
		delete(t.inherited, name)
		return os.WriteFile(donePath, nil, 0o600)
	default:
		file.isOffered = true
		return errors.Join(removeIfPresent(donePath), os.WriteFile(readyPath, nil, 0o600))
	}
	return nil
}
