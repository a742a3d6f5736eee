package pgdata

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBackupsOmitEveryFileThatANoteCreates(t *testing.T) {
	path := GetNotePath(t.TempDir(), "checkpoint")
	require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
	watcher, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(watcher)
	_, err = unix.InotifyAddWatch(watcher, filepath.Dir(path), unix.IN_CREATE|unix.IN_MOVED_TO)
	require.NoError(t, err)

	require.NoError(t, WriteNote(path, []byte("1 0/1000028\n")))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "1 0/1000028\n", string(content))
	events := make([]byte, 4096)
	size, err := unix.Read(watcher, events)
	require.NoError(t, err)
	// The fixed part of an event ends with zeros, and has no run of letters.
	names := regexp.MustCompile(`[[:graph:]]{10,}`).FindAllString(string(events[:size]), -1)
	require.Len(t, names, 2)
	for _, name := range names {
		require.True(t, IsOmittedFromCopy(name), name)
	}
}
