package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/files"
)

// AwaitTakeover precedes a detach, after which nothing would withdraw a file that the archive already has. It ends segments while the
// archiver is idle, since only a success of the archiver tells a rejected file from an archive that is down. Such an archive must not block the detach.
func (t *Tracker) AwaitTakeover(ctx context.Context) {
	const timeout, pollInterval = 30 * time.Second, time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := clock.WaitUntil(ctx, pollInterval, func() error {
		archiver, archiverError := t.readArchiver(ctx)
		progress, ancestors, err := t.ReadProgress(ctx)
		if err := errors.Join(archiverError, err); err != nil || !archiver.isOn || len(ancestors) == 0 || t.ownTimeline.Load() == uint64(progress.Position.Timeline) {
			return err
		}
		if archiver.BacklogSize == 0 && archiver.FailingFile != "" {
			err = t.QueryRow(ctx, "SELECT pg_switch_wal() FROM pg_logical_emit_message(false, 'siteshift', 'detach')").Scan(nil)
		}
		return errors.Join(errors.New("an inherited file is not archived"), err)
	})
	t.isTakeoverIncomplete.Store(err != nil)
}

// ReleaseArchiver withdraws the unconfirmed files of a primary that is being detached, and describes what the operator must check.
func (t *Tracker) ReleaseArchiver() (notes []string, err error) {
	state, err := t.MergeState(api.ArchivedPosition{})
	for _, name := range state.UnconfirmedFiles {
		if readyPath := t.getStatusPath(name + readySuffix); files.IsPresent(readyPath) {
			err = errors.Join(err, t.markDone(name), files.RemoveIfPresent(readyPath))
		}
		notes = append(notes, fmt.Sprintf("the WAL archive has rejected %s, so archive that file unless it is there", t.getRetainedPath(name)))
	}
	if err == nil && state.Position != (domain.Position{}) {
		err = t.offerWithdrawnFiles()
	}
	if t.isTakeoverIncomplete.Swap(false) {
		notes = append(notes, "WAL of an earlier primary still awaits the archiver, and archive_command must accept a file that the archive already has")
	}
	return notes, err
}

// offerWithdrawnFiles gives the archiver back each inherited file that is not done. A checkpoint would do so only for segments.
func (t *Tracker) offerWithdrawnFiles() error {
	_, ancestors, err := pgdata.ReadNewestHistory(t.WALDirectory)
	if err != nil {
		return err
	}
	inherited, _, err := t.listInheritedFiles(ancestors)
	for name := range inherited {
		if !files.IsPresent(t.getStatusPath(name + doneSuffix)) {
			err = errors.Join(err, t.markReady(name))
		}
	}
	return err
}
