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

// See journal/ci-time.md for the measurements behind these values.
const (
	coresPerSlot = 4
	// minimalLabSlotCount is the weight of a lab of lab.SizeMinimal, and largeLabSlotCount that of any other.
	minimalLabSlotCount = 1
	largeLabSlotCount   = 2
	// The upper half of the slots is granted only after a sample of the cores' time within these limits.
	minIdleShare   = 0.5
	maxStealShare  = 0.1
	sampleDuration = 2 * time.Second
)

// slotQueue lets one test of a package compete at a time, so that a package with many parallel tests does not starve a sequential one.
var slotQueue sync.Mutex

// AcquireSlot waits until this test may run a large lab or several minimal ones, and holds their slots until the test ends.
func AcquireSlot(t testing.TB) {
	t.Helper()
	acquireSlots(t, largeLabSlotCount)
}

// acquireSlots takes weight slots. The slots are file locks, so they limit all of a user's test processes together.
func acquireSlots(t testing.TB, weight int) {
	t.Helper()
	directory := filepath.Join(os.TempDir(), fmt.Sprintf("siteshift-lab-slots-%d", os.Geteuid()))
	require.NoError(t, os.MkdirAll(directory, 0o700))
	slotCount := max(1, runtime.NumCPU()/coresPerSlot)
	weight = min(weight, slotCount)
	slotQueue.Lock()
	defer slotQueue.Unlock()
	// Only the holder of this lock takes slots, so minimal labs cannot starve a large one.
	queue := lockFile(t, filepath.Join(directory, "queue"), 0)
	defer queue.Close()

	var usage cpuTimes
	for {
		var free []*os.File
		for index := range slotCount {
			if slot := lockFile(t, filepath.Join(directory, fmt.Sprint(index)), unix.LOCK_NB); slot != nil {
				free = append(free, slot)
			}
		}
		isAdmitted := canAdmit(slotCount, slotCount-len(free), weight, usage)
		for index, slot := range free {
			if isAdmitted && index < weight {
				t.Cleanup(func() { _ = slot.Close() })
				require.NoError(t, os.WriteFile(slot.Name(), []byte(t.Name()+"\n"), 0o600))
			} else {
				require.NoError(t, slot.Close())
			}
		}
		start := readCPUTimes(t)
		if isAdmitted {
			t.Cleanup(func() {
				if t.Failed() {
					t.Log("while this test ran,", readCPUTimes(t).subtract(start))
				}
			})
			return
		}
		time.Sleep(sampleDuration)
		usage = readCPUTimes(t).subtract(start)
	}
}

// canAdmit reports whether a test may take weight slots while others hold heldCount. The number of cores says little on a
// virtual machine whose host is oversubscribed, so usage decides on the upper half. Its zero value means no sample.
func canAdmit(slotCount, heldCount, weight int, usage cpuTimes) bool {
	if heldCount == 0 || heldCount+weight <= slotCount/2 {
		return true
	}
	return heldCount+weight <= slotCount && usage.total > 0 && usage.idle >= minIdleShare*usage.total && usage.steal <= maxStealShare*usage.total
}

// lockFile returns path with an exclusive lock, or nil if flags has LOCK_NB and the lock is held.
func lockFile(t testing.TB, path string, flags int) *os.File {
	t.Helper()
	file, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o600)
	require.NoError(t, err)
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|flags); err != nil {
		require.ErrorIs(t, errors.Join(err, file.Close()), unix.EWOULDBLOCK)
		return nil
	}
	return file
}
