package unlogged

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/files"
)

const (
	// stagingDirectory exists in each tablespace. PostgreSQL omits it from backups for its prefix, and keeps it at a start.
	stagingDirectory = "pgsql_tmp_siteshift"
	// stagingTimeout exceeds the longest time between two messages of a handoff.
	stagingTimeout = 10 * time.Minute
)

// pathPattern captures the directory of the tablespace, the database and the file.
var pathPattern = regexp.MustCompile(`^(base|pg_tblspc/\d+/PG_\w+)/(\d+)/(\d+)$`)

// stagedTransfer is what a replica has received.
type stagedTransfer struct {
	id           uint64
	messageCount int
	// serverPID must not change during the transfer, since the disk of a stopped server may be replaced.
	serverPID int
	// paths has the staging path of each file.
	paths map[string]string
}

// StagePages stores message on the replica whose process is serverPID.
func (s *Server) StagePages(message *api.UnloggedPages, serverPID int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if message.Index == 0 {
		s.discardStagedLocked()
		s.staged = stagedTransfer{id: message.TransferID, serverPID: serverPID, paths: map[string]string{}}
	}
	staged := &s.staged
	if message.TransferID != staged.id || message.Index != staged.messageCount || serverPID != staged.serverPID {
		return errors.New("this standby lacks the earlier pages of the transfer; repeat the command")
	}
	s.scheduleDiscardLocked()
	isLast, isListed := message.SealedPosition != domain.Position{}, map[string]bool{}
	for _, file := range message.Files {
		isListed[file.Path] = true
		if err := s.stageFileLocked(file, isLast); err != nil {
			return fmt.Errorf("unlogged file %q: %w", file.Path, err)
		}
	}
	for path := range staged.paths {
		if isLast && !isListed[path] {
			s.discardFileLocked(path)
		}
	}
	staged.messageCount++
	if isLast {
		return s.completeTransferLocked(message.SealedPosition)
	}
	return nil
}

func (s *Server) stageFileLocked(update api.UnloggedFile, isLast bool) (err error) {
	isOutOfRange := func(block int64) bool { return block < 0 || block >= maxBlockCount }
	size, _ := s2.DecodedLen(update.Pages)
	switch {
	case !pathPattern.MatchString(update.Path):
		return fmt.Errorf("the path does not match %s", pathPattern)
	case len(update.Blocks) > blocksPerMessage || size != len(update.Blocks)*pgdata.PageSize:
		return fmt.Errorf("%d blocks have %d bytes, expected at most %d whole pages", len(update.Blocks), size, blocksPerMessage)
	case slices.ContainsFunc(update.Blocks, isOutOfRange) || update.BlockCount > maxBlockCount:
		return fmt.Errorf("a block number is not between 0 and %d", maxBlockCount-1)
	}
	// A directory in place of the link would fail the replay of CREATE TABLESPACE.
	if tablespace := pathPattern.FindStringSubmatch(update.Path)[1]; tablespace != "base" && !files.IsPresent(filepath.Join(s.DataDirectory, tablespace)) {
		return fmt.Errorf("this standby has no %s; repeat the command", tablespace)
	}
	flags := os.O_WRONLY
	// A file that was removed during the transfer would be recreated with holes.
	if s.staged.paths[update.Path] == "" {
		flags |= os.O_CREATE | os.O_TRUNC
	}
	s.staged.paths[update.Path] = pathPattern.ReplaceAllString(update.Path, "$1/"+stagingDirectory+"/$2/$3")
	path := filepath.Join(s.DataDirectory, s.staged.paths[update.Path])
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if isLast {
		return file.Truncate(update.BlockCount * pgdata.PageSize)
	}
	pages, err := s2.Decode(nil, update.Pages)
	for index := 0; err == nil && index < len(update.Blocks); index++ {
		_, err = file.WriteAt(pages[index*pgdata.PageSize:][:pgdata.PageSize], update.Blocks[index]*pgdata.PageSize)
	}
	// Writeback starts now, so that the sync after the promotion has little to do.
	_ = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
	return err
}

// ScheduleDiscard limits the lifetime of the files that an earlier run of the agent has staged.
func (s *Server) ScheduleDiscard() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.listStagingDirectories()) > 0 {
		s.scheduleDiscardLocked()
	}
}

func (s *Server) scheduleDiscardLocked() {
	if s.expiry == nil {
		s.expiry = time.AfterFunc(stagingTimeout, s.DiscardStaged)
	}
	s.expiry.Reset(stagingTimeout)
}

func (s *Server) listStagingDirectories() (directories []string) {
	for _, tablespace := range []string{"base/", "pg_tblspc/*/PG_*/"} {
		matches, _ := fs.Glob(os.DirFS(s.DataDirectory), tablespace+stagingDirectory)
		directories = append(directories, matches...)
	}
	return directories
}

// DiscardStaged removes the staged files, and rejects the rest of their transfer.
func (s *Server) DiscardStaged() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.discardStagedLocked()
}

func (s *Server) discardStagedLocked() {
	for _, path := range append([]string{scriptPath}, s.listStagingDirectories()...) {
		_ = os.RemoveAll(filepath.Join(s.DataDirectory, path))
	}
	s.staged = stagedTransfer{}
}

func (s *Server) discardFileLocked(path string) {
	_ = os.Remove(filepath.Join(s.DataDirectory, s.staged.paths[path]))
	delete(s.staged.paths, path)
}
