package durable

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestADiskWithFreeBlocksAlsoNeedsInodesAndAWritableMount(t *testing.T) {
	filesystem := unix.Statfs_t{Bavail: 1 << 20, Bsize: 4096}
	require.NoError(t, checkFilesystem("data", filesystem), "no limit on inodes")
	filesystem.Files = 1 << 20
	require.ErrorContains(t, checkFilesystem("data", filesystem), "has 0 inodes free")
	filesystem.Ffree = 1 << 19
	require.NoError(t, checkFilesystem("data", filesystem))
	filesystem.Flags = unix.ST_RDONLY
	require.ErrorContains(t, checkFilesystem("data", filesystem), "read-only")
}
