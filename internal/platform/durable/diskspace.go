package durable

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// DiskSpace holds the sizes of a file system in bytes.
type DiskSpace struct {
	TotalSize uint64
	// FreeSize is what an unprivileged user can allocate.
	FreeSize uint64
}

// ReadDiskSpace describes the file system of path.
func ReadDiskSpace(path string) (DiskSpace, error) {
	var filesystem unix.Statfs_t
	if err := unix.Statfs(path, &filesystem); err != nil {
		return DiskSpace{}, fmt.Errorf("statfs %s: %w", path, err)
	}
	return DiskSpace{TotalSize: filesystem.Blocks * uint64(filesystem.Bsize), FreeSize: filesystem.Bavail * uint64(filesystem.Bsize)}, nil
}
