package labtest

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/lab"
)

// See journal/ci-time.md for the measurements behind these values.
const (
	coresPerSlot = 3
	// minimalLabSlotCount is the weight of a lab of lab.SizeMinimal, and largeLabSlotCount that of any other.
	minimalLabSlotCount = 1
	largeLabSlotCount   = 3
	// A lab starts beside others only after the cores have been idle for minIdleShare of sampleDuration.
	minIdleShare   = 0.4
	sampleDuration = time.Second
	// maxStealShare bounds the share of the slots that steal time removes, and so the duration of the tests.
	maxStealShare = 0.4
)

// slotQueue lets one test of a package compete at a time, so that a package with many parallel tests does not starve a sequential one.
var slotQueue sync.Mutex

// AcquireSlot waits until this test may run a large lab or several minimal ones, and holds their slots until the test ends.
func AcquireSlot(t testing.TB) {
	t.Helper()
	acquireSlots(t, largeLabSlotCount)
}

// AcquireLabSlots is AcquireSlot for one lab of size.
func AcquireLabSlots(t testing.TB, size lab.Size) {
	t.Helper()
	weight := largeLabSlotCount
	if size == lab.SizeMinimal {
		weight = minimalLabSlotCount
	}
	acquireSlots(t, weight)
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

	var sample cpuTimes
	for {
		var free []*os.File
		for index := range slotCount {
			if slot := lockFile(t, filepath.Join(directory, fmt.Sprint(index)), unix.LOCK_NB); slot != nil {
				free = append(free, slot)
			}
		}
		start := readCPUTimes(t)
		isAdmitted := canAdmit(slotCount, slotCount-len(free), weight, start, sample)
		for index, slot := range free {
			if isAdmitted && index < weight {
				t.Cleanup(func() { _ = slot.Close() })
				require.NoError(t, os.WriteFile(slot.Name(), []byte(t.Name()+"\n"), 0o600))
			} else {
				require.NoError(t, slot.Close())
			}
		}
		if isAdmitted {
			t.Cleanup(func() {
				if t.Failed() {
					t.Log("while this test ran,", readCPUTimes(t).subtract(start))
				}
			})
			return
		}
		time.Sleep(sampleDuration)
		sample = readCPUTimes(t).subtract(start)
	}
}

// canAdmit reports whether a test may take weight slots while others hold heldCount. A virtual machine whose host is oversubscribed
// has fewer cores than it shows, so the share of its demand that was stolen sinceBoot reduces slotCount.
func canAdmit(slotCount, heldCount, weight int, sinceBoot, sample cpuTimes) bool {
	stealShare := min(sinceBoot.steal/(sinceBoot.total-sinceBoot.idle), maxStealShare)
	usableCount := int(math.Round(float64(slotCount) * (1 - stealShare)))
	return heldCount == 0 || heldCount+weight <= usableCount && sample.idle > minIdleShare*sample.total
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
