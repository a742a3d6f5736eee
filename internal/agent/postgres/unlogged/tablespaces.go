package unlogged

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// FinishTablespaceDrops removes each tablespace that the replay of DROP TABLESPACE has left behind for its staged files.
// It keeps one that holds any other file, or whose location a later tablespace has.
func (s *Server) FinishTablespaceDrops(isDropped func(oid string) bool) (failures error) {
	for _, name := range s.listStagingDirectories() {
		directory := filepath.Join(s.DataDirectory, filepath.Dir(name))
		if filepath.Dir(name) != "base" && isDropped(filepath.Base(filepath.Dir(directory))) && s.countLinks(filepath.Dir(directory)) == 1 {
			failures = errors.Join(failures, s.removeTablespace(directory))
		}
	}
	return failures
}

// countLinks returns the number of entries in pg_tblspc that resolve to location.
func (s *Server) countLinks(location string) (linkCount int) {
	target, _ := os.Stat(location)
	names, _ := fs.Glob(os.DirFS(s.DataDirectory), "pg_tblspc/*")
	for _, name := range names {
		if info, err := os.Stat(filepath.Join(s.DataDirectory, name)); err == nil && os.SameFile(info, target) {
			linkCount++
		}
	}
	return linkCount
}

// removeTablespace takes the path pg_tblspc/OID/PG_VERSION.
func (s *Server) removeTablespace(directory string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	emptyPaths := []string{filepath.Dir(directory)}
	err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.Name() == stagingDirectory:
			return fs.SkipDir
		case !entry.IsDir():
			return &fs.PathError{Op: "remove the dropped tablespace of", Path: path, Err: fs.ErrExist}
		}
		emptyPaths = append(emptyPaths, path)
		return nil
	})
	if err != nil {
		return err
	}
	err = os.RemoveAll(filepath.Join(directory, stagingDirectory))
	for _, path := range slices.Backward(emptyPaths) {
		if err == nil {
			err = os.Remove(path)
		}
	}
	return err
}
