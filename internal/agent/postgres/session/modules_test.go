package session

import (
	"encoding/binary"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestTheLibrariesOfAnEarlierPostmasterAreFreed(t *testing.T) {
	d := new(Driver)
	paths, err := d.listPreloadedLibraries(os.Getpid())
	require.NoError(t, err)
	earlier := weak.Make(&paths[0])
	runtime.GC()
	require.NotNil(t, earlier.Value())

	successor := exec.CommandContext(t.Context(), "sleep", "60")
	require.NoError(t, successor.Start())
	t.Cleanup(func() { _ = successor.Wait() })
	_, err = d.listPreloadedLibraries(successor.Process.Pid)
	require.NoError(t, err)
	runtime.GC()
	require.Nil(t, earlier.Value())
	runtime.KeepAlive(d)
}

func TestADeletedDependencyIsNotAModule(t *testing.T) {
	for _, name := range []string{"libuuid.so.1.3.0", "libgeos-3.11.1.so"} {
		path := filepath.Join(t.TempDir(), name)
		require.NoError(t, os.WriteFile(path, []byte("\x00uuid_generate\x00"), 0o600))
		file, err := os.Open(path)
		require.NoError(t, err)
		mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_PRIVATE)
		require.NoError(t, errors.Join(err, file.Close(), os.Remove(path)))
		session := startSession(t)
		session.process.key = binary.BigEndian.AppendUint32(nil, uint32(os.Getpid()))
		require.NoError(t, errors.Join(session.captureLibrary(path), unix.Munmap(mapping)))
		require.Empty(t, session.state.Modules)
	}
}
