package pgdata

import (
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/platform/files"
)

// relationDirectoryPatterns match the directories of shared relations, and those of each database in each tablespace.
var relationDirectoryPatterns = []string{"global", "base/[0-9]*", tablespaceLinksName + "/*/PG_*/[0-9]*"}

// ListRelationFiles returns the sorted paths, relative to dataDirectory, of all segments of the relations' main forks.
func ListRelationFiles(dataDirectory string) (paths []string, err error) {
	return listForkFiles(dataDirectory, func(forkSuffix string) bool { return forkSuffix == "" })
}

func listForkFiles(dataDirectory string, isSelected func(forkSuffix string) bool) (paths []string, err error) {
	root := os.DirFS(dataDirectory)
	for _, pattern := range relationDirectoryPatterns {
		directories, err := files.Glob(dataDirectory, pattern)
		if err != nil {
			return nil, err
		}
		for _, directory := range directories {
			entries, err := fs.ReadDir(root, directory)
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
			for _, entry := range entries {
				path := directory + "/" + entry.Name()
				if _, forkSuffix, isRelation := ParseRelationFile(path); isRelation && isSelected(forkSuffix) {
					paths = append(paths, path)
				}
			}
		}
	}
	slices.Sort(paths)
	return paths, nil
}

// HashFileHandle returns a value that changes when the file at path is removed and created again, which its inode number need
// not. It is 0 if the file is absent, or if its file system has no handles.
func HashFileHandle(path string) uint32 {
	handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW)
	if err != nil {
		return 0
	}
	return crc32.Checksum(handle.Bytes(), castagnoliTable)
}
