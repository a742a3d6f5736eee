package pgdata

import (
	"context"
	"fmt"
	"sync"
	"unsafe"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/agent/symbols"
)

// SharedMemory reads the memory of a server process, which need not wake up for that. The descriptor belongs
// to that process and not to its ID, so no read succeeds after it has exited. Every read of a nil or closed
// SharedMemory fails too.
type SharedMemory struct {
	// mutex keeps Close from releasing the descriptor during a read.
	mutex      sync.RWMutex
	descriptor int
	processes  processArray
	buffers    walBuffers
}

// OpenSharedMemory needs permission to trace the process behind admin. It accepts an address only if
// the value there agrees with the server's answers.
func OpenSharedMemory(ctx context.Context, admin *pgx.Conn) (*SharedMemory, error) {
	var version string
	if err := admin.QueryRow(ctx, "SELECT (current_setting('server_version_num')::int / 10000)::text").Scan(&version); err != nil {
		return nil, err
	}
	if err := CheckMajorVersion(version); err != nil {
		return nil, err
	}
	pid := int(admin.PgConn().PID())
	pointerAddress, err := symbols.FindAddress(pid, "ProcGlobal")
	if err != nil {
		return nil, err
	}
	descriptor, err := unix.Open(fmt.Sprintf("/proc/%d/mem", pid), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open the memory of process %d: %w", pid, err)
	}
	m := &SharedMemory{descriptor: descriptor}
	baseAddress, err := m.locateProcessArray(ctx, admin, readValue[uintptr](m, pointerAddress))
	if err == nil {
		err = m.locateWALBuffers(ctx, admin, baseAddress)
	}
	if err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

// readStableValue returns a value that two reads in a row agree on, since one read may be torn, or else the zero value.
func readStableValue[T comparable](m *SharedMemory, address uintptr) (zero T) {
	const maxAttemptCount = 16
	previous := readValue[T](m, address)
	for range maxAttemptCount {
		current := readValue[T](m, address)
		if current == previous {
			return current
		}
		previous = current
	}
	return zero
}

// readValue returns the zero value if it fails.
func readValue[T any](m *SharedMemory, address uintptr) T {
	var values [1]T
	if !copyValues(m, address, values[:]) {
		clear(values[:])
	}
	return values[0]
}

// copyValues makes a raw system call, as the event loop does.
func copyValues[T any](m *SharedMemory, address uintptr, destination []T) bool {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	size := uintptr(len(destination)) * unsafe.Sizeof(destination[0])
	readSize, _, _ := unix.RawSyscall6(unix.SYS_PREAD64, uintptr(m.descriptor), uintptr(unsafe.Pointer(&destination[0])), size, address, 0, 0)
	return readSize == size
}

// Close may run concurrently with reads.
func (m *SharedMemory) Close() {
	if m == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	_ = unix.Close(m.descriptor)
	m.descriptor = -1
}
