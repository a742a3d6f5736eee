package archive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/files"
)

const (
	// maxRejectionCount is how often an archive that takes other files may reject an inherited one, before that becomes unconfirmed.
	maxRejectionCount = 3
	// A rejected file is offered again after minRetryDelay, which doubles up to maxRetryExponent times.
	minRetryDelay    = 3 * time.Second
	maxRetryExponent = 10
)

// inheritedFile is a file that an earlier primary has perhaps not archived.
type inheritedFile struct {
	// failureCount counts all failures, and rejectionCount those between which the archiver has taken another file.
	failureCount, rejectionCount int
	// retryAtCount is the archiver's count of successes from which a failure is a further rejection.
	retryAtCount int64
	retryAt      time.Time
	// knownFailedCount is the archiver's count of failures at the last offer or withdrawal.
	knownFailedCount int64
	// isOffered is set while only the archiver can have marked the file as done.
	isOffered bool
}

// Takeover continues the archive on the primary of one epoch. A standby with archive_mode=on
// marks all WAL that it receives as archived, so what its primary had not archived yet would be a gap.
type Takeover struct {
	tracker *Tracker
	peers   Peers
	// inherited is nil until the first call of Advance with archiving on.
	inherited map[string]*inheritedFile
	// missing lists the inherited segments that pg_wal lacks.
	missing  []pgdata.Segment
	warnOnce sync.Once
	// unconfirmed names the inherited and missing files that do not hold back the archived position.
	unconfirmed      []string
	readArchivedFile FileReader
}

// FileReader reads the file name from the archive.
type FileReader func(ctx context.Context, name string) (content []byte, isFound bool, err error)

// NewTakeover returns the takeover of a primary that has just opened an epoch.
func (t *Tracker) NewTakeover(peers Peers, readArchivedFile FileReader) *Takeover {
	return &Takeover{tracker: t, peers: peers, readArchivedFile: readArchivedFile}
}

// Advance offers the inherited files to the archiver, and returns the archived position.
func (t *Takeover) Advance(ctx context.Context) (domain.Position, error) {
	tracker := t.tracker
	archiver, err := tracker.readArchiver(ctx)
	if err != nil || !archiver.isOn {
		return domain.Position{}, err
	}
	progress, ancestors, err := tracker.ReadProgress(ctx)
	if err != nil || progress.IsStandby {
		return domain.Position{}, err
	}
	if t.inherited == nil {
		reachable, unreachableCount := t.peers.ExchangePositions(ctx)
		// A replica on a new disk knows the archived position only from the others.
		if archived, err := tracker.MergePosition(domain.Position{}); archived == (domain.Position{}) && len(reachable) == 0 && unreachableCount > 0 {
			return archived, err
		}
		if err := t.loadFiles(ctx, ancestors); err != nil {
			return domain.Position{}, err
		}
	}
	needsArchiver, err := t.offerFiles(ctx, archiver, time.Now())
	if err := errors.Join(err, t.fetchMissingSegments(ctx), tracker.setUnconfirmed(t.unconfirmed)); err != nil {
		return domain.Position{}, err
	}
	if len(t.inherited)+len(t.missing) == len(t.unconfirmed) {
		tracker.ownTimeline.Store(uint64(progress.Position.Timeline))
	}
	if needsArchiver && archiver.pid != 0 {
		// The archiver otherwise looks for new files only once a minute.
		_ = syscall.Kill(archiver.pid, syscall.SIGUSR1)
	}
	return tracker.recordProgress(progress.Position)
}

// loadFiles finds the inherited files, and adds those that an earlier takeover has left unconfirmed.
func (t *Takeover) loadFiles(ctx context.Context, ancestors pgdata.History) error {
	tracker := t.tracker
	inherited, missing, listError := tracker.listInheritedFiles(ancestors)
	known, mergeError := tracker.MergeState(api.ArchivedPosition{})
	log, err := tracker.OpenLog()
	if err := errors.Join(listError, mergeError, err); err != nil {
		return err
	}
	t.inherited, t.missing = inherited, missing
	for _, name := range known.UnconfirmedFiles {
		switch segment, isSegment := pgdata.ParseSegmentName(name, log.SegmentSize); {
		case inherited[name] != nil || isSegment && slices.Contains(missing, segment):
		case files.IsPresent(tracker.getRetainedPath(name)) || files.IsPresent(filepath.Join(tracker.WALDirectory, name)):
			inherited[name] = &inheritedFile{}
		case isSegment:
			t.missing = append(t.missing, segment)
		default:
			// Only the replica that was promoted has a placeholder history.
			slog.Error(gapMessage, "resource", tracker.Resource, "file", name)
			continue
		}
		t.unconfirmed = append(t.unconfirmed, name)
	}
	for name := range inherited {
		var timeline domain.Timeline
		if _, scanError := fmt.Sscanf(name, "%8X.history", &timeline); scanError != nil {
			continue
		}
		// A placeholder must not replace the history of a restored backup.
		if !slices.ContainsFunc(ancestors, func(end domain.Position) bool { return end.Timeline == timeline }) {
			if _, isFound := t.restoreFile(ctx, name); isFound {
				err = errors.Join(err, tracker.markDone(name), t.confirmFile(name))
			}
		}
	}
	return err
}

// listInheritedFiles returns the complete segments and the history files of the earlier timelines,
// from the archived position on. Placeholders count, since a recovery stops at the first missing history.
func (t *Tracker) listInheritedFiles(ancestors pgdata.History) (inherited map[string]*inheritedFile, missing []pgdata.Segment, err error) {
	known, mergeError := t.MergeState(api.ArchivedPosition{})
	archived := known.Position
	log, err := t.OpenLog()
	if err != nil {
		return nil, nil, err
	}
	segments, listError := log.ListSegments()
	timelines, err := pgdata.ListHistoryTimelines(t.WALDirectory)
	if err := errors.Join(mergeError, listError, err); err != nil {
		return nil, nil, err
	}
	inherited = map[string]*inheritedFile{}
	if len(ancestors) == 0 {
		return inherited, nil, nil
	}
	if archived == (domain.Position{}) {
		// No earlier primary has reported, so the status files of this replica are all that is known.
		if archived, err = t.findBacklogStart(ancestors, log.SegmentSize); err != nil {
			return nil, nil, err
		}
		// The next primary starts here too, if the archiver never succeeds.
		if _, err := t.MergePosition(archived); err != nil {
			return nil, nil, err
		}
	}
	for _, timeline := range timelines[:len(timelines)-1] {
		if timeline > max(archived.Timeline, known.AdoptedTimeline) {
			if err := pgdata.UpgradePlaceholder(t.WALDirectory, timeline); err != nil {
				return nil, nil, err
			}
			inherited[filepath.Base(pgdata.GetHistoryPath("", timeline))] = &inheritedFile{}
		}
	}
	var start domain.LSN
	for _, end := range ancestors {
		if end.Timeline == archived.Timeline {
			start = archived.LSN
		}
		for start -= start % log.SegmentSize; end.Timeline >= archived.Timeline && start+log.SegmentSize <= end.LSN; start += log.SegmentSize {
			segment := pgdata.Segment{Timeline: end.Timeline, Start: start}
			isRestored, err := t.restoreBacklogSegment(segment.FormatName(log.SegmentSize))
			if err != nil {
				return nil, nil, err
			}
			if isRestored || slices.Contains(segments, segment) {
				if err := log.RepairPadding(segment); err != nil {
					return nil, nil, err
				}
				inherited[segment.FormatName(log.SegmentSize)] = &inheritedFile{}
			} else {
				missing = append(missing, segment)
			}
		}
		start = end.LSN
	}
	return inherited, missing, nil
}

// findBacklogStart returns a position in ancestors that precedes each file which awaits the archiver.
func (t *Tracker) findBacklogStart(ancestors pgdata.History, segmentSize domain.LSN) (domain.Position, error) {
	names, err := t.listReadyFiles()
	for index, end := range ancestors {
		for _, name := range names {
			if segment, isSegment := pgdata.ParseSegmentName(name, segmentSize); isSegment && segment.Timeline == end.Timeline && segment.Start < end.LSN {
				return segment.GetPosition(), err
			}
		}
		// The segment that ends at the fork is the one that a seal has completed.
		if index == len(ancestors)-1 || slices.Contains(names, pgdata.GetHistoryPath("", ancestors[index+1].Timeline)) {
			return domain.Position{Timeline: end.Timeline, LSN: end.LSN - 1}, err
		}
	}
	return domain.Position{}, err
}

// offerFiles withdraws a file that the archiver fails on, so that the files behind it go on, and offers it again later. Many
// archive commands fail for a file that the archive already has. It reports whether the archiver has anything to do.
func (t *Takeover) offerFiles(ctx context.Context, archiver archiverState, now time.Time) (needsArchiver bool, failures error) {
	tracker := t.tracker
	needsArchiver, failures = tracker.withdrawPartialSegment(archiver.FailingFile)
	// Each failure costs the archiver seconds, so a retry by time alone yields to every other file.
	isIdle := archiver.BacklogSize == 0
	for name, file := range t.inherited {
		isReady, isUnconfirmed := files.IsPresent(tracker.getStatusPath(name+readySuffix)), slices.Contains(t.unconfirmed, name)
		retriesAtSuccess := !isUnconfirmed && file.rejectionCount < maxRejectionCount
		var err error
		switch {
		case isReady && archiver.FailingFile == name && archiver.failedCount != file.knownFailedCount:
			file.recordFailure(archiver, now)
			err = files.RemoveIfPresent(tracker.getStatusPath(name + readySuffix))
			if err == nil && (isUnconfirmed || file.rejectionCount >= maxRejectionCount) {
				err = t.resolveRejection(ctx, name)
			}
		case isReady && file.isOffered:
		// A checkpoint removes only a file that is done, with its status file.
		case file.isOffered && (files.IsPresent(tracker.getStatusPath(name+doneSuffix)) || !files.IsPresent(filepath.Join(tracker.WALDirectory, name))):
			err = t.confirmFile(name)
		case archiver.lastArchivedFile == name:
			// The archiver's own retry has succeeded after the withdrawal.
			err = errors.Join(tracker.markDone(name), t.confirmFile(name))
		case isIdle && !now.Before(file.retryAt) || retriesAtSuccess && archiver.archivedCount >= file.retryAtCount:
			err = tracker.markReady(name)
			file.isOffered, file.knownFailedCount, isReady, isIdle = err == nil, archiver.failedCount, true, false
		}
		needsArchiver, failures = needsArchiver || isReady || archiver.FailingFile == name, errors.Join(failures, err)
	}
	return needsArchiver, failures
}

// withdrawPartialSegment gives up the partial segment of a promotion if that is failingName. Another promotion from the same
// timeline may have archived one of that name. No recovery reads it, since the first segment of the next timeline repeats it.
func (t *Tracker) withdrawPartialSegment(failingName string) (isFailing bool, err error) {
	if !strings.HasSuffix(failingName, ".partial") {
		return false, nil
	}
	if path := t.getStatusPath(failingName + readySuffix); files.IsPresent(path) {
		slog.Warn("the archive rejects the partial segment of a promotion, which no recovery needs", "resource", t.Resource, "file", failingName)
		err = os.Rename(path, t.getStatusPath(failingName+doneSuffix))
	}
	return true, err
}

func (f *inheritedFile) recordFailure(archiver archiverState, now time.Time) {
	if archiver.archivedCount >= f.retryAtCount {
		f.rejectionCount++
	}
	f.retryAtCount, f.knownFailedCount = archiver.archivedCount+1, archiver.failedCount
	f.retryAt = now.Add(minRetryDelay << min(f.failureCount, maxRetryExponent))
	f.failureCount++
}

// markReady offers the file name, from its retained copy if it has one.
func (t *Tracker) markReady(name string) error {
	content, err := os.ReadFile(t.getRetainedPath(name))
	if err == nil {
		return t.installSegment(name, content)
	} else if !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := files.RemoveIfPresent(t.getStatusPath(name + doneSuffix)); err != nil {
		return err
	}
	return os.WriteFile(t.getStatusPath(name+readySuffix), nil, 0o600)
}
