package labtest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// coresPerSlot leaves room for the labs that start, copy or run a checked load together, and for the builds of their tests. With 4, those saturated the cores.
const coresPerSlot = 5

// slotQueue lets one test of a package compete at a time, so that a package with many parallel tests does not starve a sequential one.
var slotQueue sync.Mutex

// AcquireSlot waits until this test may run labs, and holds the slot until the test ends. The slots
// are file locks, so they limit all of a user's test processes together.
func AcquireSlot(t testing.TB) {
	t.Helper()
	directory := filepath.Join(os.TempDir(), fmt.Sprintf("siteshift-lab-slots-%d", os.Geteuid()))
	require.NoError(t, os.MkdirAll(directory, 0o700))
	slotCount := max(1, runtime.NumCPU()/coresPerSlot)
	slotQueue.Lock()
	defer slotQueue.Unlock()
	for {
		for index := range slotCount {
			lock, err := os.OpenFile(filepath.Join(directory, fmt.Sprint(index)), os.O_RDONLY|os.O_CREATE, 0o600)
			require.NoError(t, err)
			err = unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB)
			if err == nil {
				t.Cleanup(func() { _ = lock.Close() })
				return
			}
			require.ErrorIs(t, errors.Join(err, lock.Close()), unix.EWOULDBLOCK)
		}
		time.Sleep(5 * pollInterval)
	}
}
