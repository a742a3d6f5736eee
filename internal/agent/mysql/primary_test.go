package mysql

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// suspendThread stops the server's thread called name until resume is called. The caller must not change its own thread meanwhile.
func (r *testReplica) suspendThread(name string) (resume func()) {
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/comm", r.Process.GetPID()))
	require.NoError(r.t, err)
	for _, path := range paths {
		if content, _ := os.ReadFile(path); string(content) == name+"\n" {
			threadID, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
			require.NoError(r.t, unix.PtraceSeize(threadID))
			require.NoError(r.t, unix.PtraceInterrupt(threadID))
			_, err := unix.Wait4(threadID, nil, unix.WALL, nil)
			require.NoError(r.t, err)
			return func() { require.NoError(r.t, unix.PtraceDetach(threadID)) }
		}
	}
	require.FailNow(r.t, "the server has no thread called "+name)
	return nil
}

func TestAPrimaryWhoseRedoLogHangsFails(t *testing.T) {
	first, _ := startPair(t)
	client := first.connectDirectly()
	first.runStatements(client, "BEGIN; INSERT INTO items (id) VALUES (2)")
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	resume := first.suspendThread("ib_log_flush")
	defer resume()
	ctx, cancel := context.WithCancel(first.getContext())
	defer cancel()
	go func() { _, _ = client.ExecContext(ctx, "COMMIT") }()
	require.ErrorContains(t, first.WatchCommits(ctx, commitWatchInterval), "commits have waited for the disk")
}

func TestAStandbyIsCopiedPastADamagedRecordOfTheLastSegment(t *testing.T) {
	first, second := startPair(t)
	second.stopFollowing()
	_, err := first.capture.Load().appendMarker(false)
	require.NoError(t, err)
	paths, err := filepath.Glob(first.getPath(logDirectoryName, "0*"))
	require.NoError(t, err)
	file, err := os.OpenFile(paths[len(paths)-1], os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{^content[len(content)-1]}, int64(len(content)-1))
	require.NoError(t, err)

	second.follow(first)
	first.runStatements(first.connect("shop"), "INSERT INTO items (id) VALUES (2)")
	require.Equal(t, "1,2", first.requireEqualValue(second, listItems))
	require.Equal(t, 1, second.getCopyCount())
}
