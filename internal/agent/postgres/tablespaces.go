package postgres

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/agent/postgres/repair"
	"siteshift.example/siteshift/internal/platform/clock"
)

const tablespaceCheckInterval = 500 * time.Millisecond

// WatchCommits implements engine.CommitWatcher. A primary that loses a tablespace fails too, since its standbys have the files.
func (e *Engine) WatchCommits(ctx context.Context, timeout time.Duration) error {
	watchFlush := func(ctx context.Context) error { return e.Instance.WatchCommits(ctx, timeout) }
	return runWatched(ctx, watchFlush, func(ctx context.Context) error { return e.watchTablespaces(ctx, true) }, e.watchRelationFiles, e.watchInheritedFileCopy,
		e.Retention.ThrottleWriters)
}

// watchTablespaces fails once the replica has lost the files of a tablespace.
func (e *Engine) watchTablespaces(ctx context.Context, isPrimary bool) error {
	// DROP TABLESPACE removes the directory just before the link, so one check proves nothing.
	const maxFailureCount = 2
	listMissing := func() ([]string, error) {
		tablespaces, err := e.readTablespaces()
		if isPrimary {
			// One file does not justify closing every session. The replica still loses the next election.
			delete(tablespaces, relationFilesName)
		}
		return tablespaces.ListMissing(), err
	}
	initial, initialErr := listMissing()
	for failureCount := 0; clock.Sleep(ctx, clock.UntilTick(tablespaceCheckInterval)) == nil; {
		e.noteSupervisedPosition()
		if e.Process.GetPID() != 0 && e.isManaged() {
			e.Archive.NoteUntrackedBacklog()
		}
		if isPrimary {
			e.noteTimeline()
		}
		e.finishTablespaceDrops(ctx)
		if !isPrimary {
			// The next round repeats a listing that fails.
			if sharedNames, _ := e.listSharedTablespaces(); len(sharedNames) > 0 {
				return fmt.Errorf("another replica uses the directories of %v too", sharedNames)
			}
		}
		e.stampTablespaces(isPrimary && initialErr == nil && len(initial) == 0)
		switch missing, err := listMissing(); {
		case err != nil: // Without a listing, nothing counts as lost or as present.
		case initialErr != nil:
			initial, initialErr = missing, nil
		case len(missing) <= len(initial):
			failureCount = 0
		default:
			if failureCount++; failureCount == maxFailureCount {
				return fmt.Errorf("the files of %v are missing", missing)
			}
		}
	}
	return ctx.Err()
}

// markUnreplayableTablespaces counts a tablespace as lost if the replica shares its host and has yet to create it. A replay or
// a rewind would link it to another server's files, whereas a copy places it below tablespace_directory.
func (e *Engine) markUnreplayableTablespaces(replica *repair.Replica, upstream engine.Description) {
	// A replica that is not behind has already dropped the tablespaces that it lacks.
	if e.SharesHost == nil || replica.Tablespaces == nil || replica.LogEnd.Compare(upstream.Position) >= 0 {
		return
	}
	for _, name := range upstream.LinkedTablespaces {
		if _, isListed := replica.Tablespaces[name]; !isListed && e.SharesHost() {
			replica.Tablespaces[name] = false
		}
	}
}

func (e *Engine) listSharedTablespaces() ([]string, error) {
	names, err := e.ListSharedTablespaces()
	if len(names) == 0 || e.SharesHost == nil || !e.SharesHost() {
		return nil, pgdata.SelectTransient(err)
	}
	return names, nil
}

// markSharedTablespaces stops a standby whose replay writes into another replica's files, and counts those as lost, so that
// a copy places them below tablespace_directory.
func (e *Engine) markSharedTablespaces(replica *repair.Replica) error {
	names, err := e.listSharedTablespaces()
	if len(names) == 0 {
		return err
	}
	e.KillServer()
	replica.IsRunning = false
	if e.Replica.TablespaceDirectory == "" {
		return fmt.Errorf("%w: another replica uses the directories of %v too; set tablespace_directory", engine.ErrNeedsOperator, names)
	}
	for _, name := range names {
		if replica.Tablespaces != nil {
			replica.Tablespaces[name] = false
		}
	}
	return nil
}

// finishTablespaceDrops removes the links of dropped tablespaces, which would count as lost files. It leaves a failure to the next call.
func (e *Engine) finishTablespaceDrops(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, tablespaceCheckInterval)
	defer cancel()
	isDropped := func(oid string) (isAbsent bool) {
		return e.Pool.QueryRow(ctx, "SELECT NOT EXISTS (SELECT FROM pg_tablespace WHERE oid = $1::text::oid)", oid).Scan(&isAbsent) == nil && isAbsent
	}
	_ = e.Unlogged.FinishTablespaceDrops(isDropped)
	// A copy keeps every link of the replica that it replaces.
	tablespaces, _ := pgdata.ReadTablespaces(e.DataDirectory)
	for _, name := range tablespaces.ListMissing() {
		if isDropped(filepath.Base(name)) {
			_ = os.Remove(filepath.Join(e.DataDirectory, name))
		}
	}
}

func (e *Engine) isManaged() bool {
	return e.Management.Get().GetState() == api.ManagementManaged && !e.IsEmpty()
}

// stampTablespaces leaves a failure, as on a full disk, to the next call. An older stamp only detects less.
func (e *Engine) stampTablespaces(restoresStamps bool) {
	if e.isManaged() {
		_ = pgdata.StampTablespaces(e.DataDirectory, restoresStamps)
	}
}

func (e *Engine) removeStamps() {
	if err := pgdata.RemoveStamps(e.DataDirectory); err != nil {
		slog.Warn("the empty directories that date the tablespaces remain", "resource", e.Resource.Name, "error", err)
	}
}
