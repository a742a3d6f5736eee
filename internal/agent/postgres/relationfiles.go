package postgres

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
)

// PostgreSQL starts without a relation's file, and its replay creates the file again with only the pages that it writes. The agent
// therefore notes each file that has disappeared or changed its handle since its last listing, and asks the catalog whether the relation was dropped.

const (
	relationListingInterval = 30 * time.Second
	catalogCheckTimeout     = time.Second
	// relationFilesName is the entry of a pgdata.Tablespaces that is false after errRelationFileLost or pagecheck.ErrDamaged.
	relationFilesName = "some relations"
	// standbyFilesName is the entry that is false if isForked is set. Release cc449ca reads it.
	standbyFilesName = "the standby before its start by hand"
)

var errRelationFileLost = errors.New("a relation's file is lost")

// relationListing holds sorted paths that are relative to the data directory.
type relationListing struct {
	Present []string `json:"present"`
	// Versions maps a database's OID to the xmin of its catalog row before Present was listed. A move to another tablespace and
	// back changes that, and removes every file in between.
	Versions map[string]string `json:"versions"`
	// Removed maps each path that has not been looked up in the catalog yet to the version in which it was last present.
	Removed map[string]string `json:"removed,omitempty"`
	// Handles holds the pgdata.HashFileHandle of each path in Present, and of its directory.
	Handles map[string]uint32 `json:"handles,omitempty"`
}

// listRecreated returns the paths that have another handle in handles. A directory with another handle was moved or restored as a whole.
func (l relationListing) listRecreated(handles map[string]uint32) []string {
	return slices.DeleteFunc(slices.Clone(l.Present), func(path string) bool {
		return l.Handles[path] == handles[path] || l.Handles[path] == 0 || handles[path] == 0 || l.Handles[filepath.Dir(path)] != handles[filepath.Dir(path)]
	})
}

func (e *Engine) readHandles(paths []string) map[string]uint32 {
	handles := map[string]uint32{}
	for _, path := range slices.AppendSeq(slices.Clip(paths), maps.Keys(groupByDirectory(paths))) {
		handles[path] = pgdata.HashFileHandle(filepath.Join(e.DataDirectory, path))
	}
	return handles
}

func (e *Engine) getListingPath() string { return pgdata.GetNotePath(e.DataDirectory, "files") }

func (e *Engine) getLossFlagPath() string { return pgdata.GetNotePath(e.DataDirectory, "lost") }

// readTablespaces counts a lost file, and files that a second primary may have changed, like a lost tablespace.
func (e *Engine) readTablespaces() (pgdata.Tablespaces, error) {
	tablespaces, err := pgdata.ReadTablespaces(e.DataDirectory)
	if err == nil {
		tablespaces[relationFilesName] = !files.IsPresent(e.getLossFlagPath()) && !e.HasDamagedPage()
		tablespaces[standbyFilesName] = !e.isForked.Load()
	}
	return tablespaces, err
}

// readListing returns an empty listing in place of an absent or invalid one.
func (e *Engine) readListing() (listing relationListing, err error) {
	listing.Removed = map[string]string{}
	content, err := files.ReadIfPresent(e.getListingPath())
	_ = json.Unmarshal([]byte(content), &listing)
	return listing, err
}

func (e *Engine) writeListing(listing relationListing) error {
	content, err := json.Marshal(listing)
	if err != nil {
		return err
	}
	return pgdata.WriteNote(e.getListingPath(), content)
}

// noteRemovedFiles must precede a start of the server.
func (e *Engine) noteRemovedFiles() error { return e.updateListing(nil) }

// refreshListing is noteRemovedFiles for a server that answers, and adds the new files.
func (e *Engine) refreshListing(ctx context.Context) error {
	var versions map[string]string
	err := e.queryWithoutWaiting(ctx, func(transaction pgx.Tx) error {
		return transaction.QueryRow(ctx, "SELECT json_object_agg(oid, xmin::text) FROM pg_database").Scan(&versions)
	})
	if err != nil {
		return err
	}
	return e.updateListing(versions)
}

// updateListing adds files only with their databases' versions. It syncs their directories, so that no power loss removes them.
func (e *Engine) updateListing(versions map[string]string) error {
	if !e.isManaged() {
		return nil
	}
	listing, err := e.readListing()
	if err != nil {
		return err
	}
	present, err := pgdata.ListRelationFiles(e.DataDirectory)
	removed, added := subtractPaths(listing.Present, present), subtractPaths(present, listing.Present)
	if versions == nil {
		present, added, versions = subtractPaths(present, added), nil, listing.Versions
	}
	handles := e.readHandles(present)
	if err != nil || len(removed)+len(added) == 0 && maps.Equal(versions, listing.Versions) && maps.Equal(handles, listing.Handles) {
		return err
	}
	for directory := range groupByDirectory(added) {
		if err := durable.SyncDirectory(filepath.Join(e.DataDirectory, directory)); err != nil {
			return err
		}
	}
	for _, path := range append(removed, listing.listRecreated(handles)...) {
		listing.Removed[path] = listing.Versions[filepath.Base(filepath.Dir(path))]
	}
	return e.writeListing(relationListing{Present: present, Versions: versions, Removed: listing.Removed, Handles: handles})
}

func subtractPaths(paths, sorted []string) []string {
	return slices.DeleteFunc(slices.Clone(paths), func(path string) bool {
		_, found := slices.BinarySearch(sorted, path)
		return found
	})
}

func groupByDirectory(paths []string) map[string][]string {
	groups := map[string][]string{}
	for _, path := range paths {
		groups[filepath.Dir(path)] = append(groups[filepath.Dir(path)], path)
	}
	return groups
}

// checkRemovedFiles returns errRelationFileLost, and marks the replica until its next copy, if a removed file is still in the catalog.
func (e *Engine) checkRemovedFiles(ctx context.Context) error {
	listing, err := e.readListing()
	if err != nil || len(listing.Removed) == 0 {
		return err
	}
	var lost []string
	for directory, paths := range groupByDirectory(slices.Sorted(maps.Keys(listing.Removed))) {
		used, err := e.selectUsedFiles(ctx, filepath.Base(directory), paths, listing.Removed)
		if err != nil {
			return err
		}
		lost = append(lost, used...)
	}
	var loss error
	if len(lost) > 0 {
		loss = fmt.Errorf("%w: %v", errRelationFileLost, lost)
		slog.Error("the replica needs a copy", "resource", e.Resource.Name, "error", loss)
		if err := pgdata.WriteNote(e.getLossFlagPath(), fmt.Appendln(nil, lost)); err != nil {
			return errors.Join(loss, err)
		}
	}
	listing.Removed = nil
	return errors.Join(loss, e.writeListing(listing))
}

// selectUsedFiles returns those of paths that belong to a logged relation, and whose database still has their version in versions, unless that is nil.
// databaseOID is "global" for the shared catalogs.
func (e *Engine) selectUsedFiles(ctx context.Context, databaseOID string, paths []string, versions map[string]string) (used []string, err error) {
	// An interrupted DROP DATABASE leaves a connection limit of -2.
	const databaseQuery = "SELECT datname FROM pg_database WHERE (oid::text = $1 OR $1 = 'global' AND datname = $2) AND datallowconn AND datconnlimit <> -2"
	const fileQuery = `SELECT array_agg(path) FROM unnest($1::text[]) AS path
		WHERE split_part(path, '.', 1) IN (SELECT pg_relation_filepath(oid) FROM pg_class WHERE relpersistence = 'p')`
	const undefinedFile, internalErrorClass = "58P01", "XX"
	var database, version string
	if err = e.Pool.QueryRow(ctx, databaseQuery, databaseOID, instance.AdminDatabase).Scan(&database); errors.Is(err, pgx.ErrNoRows) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	connection, err := e.ConnectDatabase(ctx, database)
	if err == nil {
		defer connection.Close(ctx)
		err = connection.QueryRow(ctx, fileQuery, paths).Scan(&used)
	}
	if failure, isFailure := errors.AsType[*pgconn.PgError](err); isFailure &&
		(failure.Code == undefinedFile && failure.File == "md.c" || versions == nil && strings.HasPrefix(failure.Code, internalErrorClass)) {
		// The catalog itself has lost a file or a page.
		used, err = paths, nil
	}
	if err != nil || len(used) == 0 || databaseOID == "global" || versions == nil {
		return used, err
	}
	// The version is read last, since the login waits for a move to commit.
	err = e.Pool.QueryRow(ctx, "SELECT xmin::text FROM pg_database WHERE oid::text = $1", databaseOID).Scan(&version)
	return slices.DeleteFunc(used, func(path string) bool { return versions[path] != version }), err
}

// checkFilesAfterElection keeps a winner that has lost a file from opening. watchRelationFiles repeats a check that fails.
func (e *Engine) checkFilesAfterElection(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, catalogCheckTimeout)
	defer cancel()
	if err := errors.Join(e.noteRemovedFiles(), e.checkRemovedFiles(ctx)); errors.Is(err, errRelationFileLost) {
		return err
	}
	return nil
}

// watchRelationFiles lists the files after each checkpoint, and every relationListingInterval. It ends only with ctx.
func (e *Engine) watchRelationFiles(ctx context.Context) error {
	var checkpointLSN domain.LSN
	var listedAt time.Time
	for clock.Sleep(ctx, time.Second+clock.UntilTick(tablespaceCheckInterval)) == nil {
		control, err := pgdata.ReadControlFile(e.DataDirectory)
		if err != nil || e.IsStarting() || control.CheckpointLSN == checkpointLSN && time.Since(listedAt) < relationListingInterval {
			continue
		}
		checkpointLSN, listedAt = control.CheckpointLSN, time.Now()
		// A standby's watchTablespaces acts on a loss, and the next round repeats any other failure.
		_ = errors.Join(e.refreshListing(ctx), e.checkRemovedFiles(ctx))
	}
	return ctx.Err()
}
