package postgres

import (
	"context"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// completionsOffset is the offset of completions within TransamVariables, in the versions before firstUnknownVersion.
const (
	completionsOffset   = 48
	firstUnknownVersion = 190000
)

// completions mirrors the fields latestCompletedXid and xactCompletionCount. While they are unchanged, no
// transaction has ended or been prepared: PostgreSQL reuses its own snapshots on that condition.
type completions struct{ latestID, count uint64 }

// completionCounter reads completions from the memory of a server process, which need not wake up for that.
// The descriptor belongs to that process and not to its ID, so no read succeeds after it has exited.
type completionCounter struct {
	descriptor int
	address    uintptr
}

// openCompletionCounter needs permission to trace the process behind admin. It accepts an address only
// if the value there agrees with the server's snapshots.
func openCompletionCounter(ctx context.Context, admin *pgx.Conn) (*completionCounter, error) {
	const xmaxQuery = "SELECT pg_snapshot_xmax(pg_current_snapshot())::text::int8"
	var firstXmax, lastXmax, version uint64
	if err := admin.QueryRow(ctx, xmaxQuery+", current_setting('server_version_num')::int8").Scan(&firstXmax, &version); err != nil {
		return nil, err
	} else if version >= firstUnknownVersion {
		return nil, fmt.Errorf("the shared memory of server version %d is unknown", version)
	}
	pid := int(admin.PgConn().PID())
	pointerAddress, err := findVariablesPointer(pid)
	if err != nil {
		return nil, err
	}
	descriptor, err := unix.Open(fmt.Sprintf("/proc/%d/mem", pid), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open the memory of process %d: %w", pid, err)
	}
	var pointer [8]byte
	_, _ = unix.Pread(descriptor, pointer[:], int64(pointerAddress)) // After a failure, the next read fails too.
	c := &completionCounter{descriptor, uintptr(binary.NativeEndian.Uint64(pointer[:])) + completionsOffset}
	found := c.readCompletions()
	if err := admin.QueryRow(ctx, xmaxQuery).Scan(&lastXmax); err != nil || found.count == 0 || found.latestID+1 < firstXmax || found.latestID+1 > lastXmax {
		c.close()
		return nil, errors.Join(err, fmt.Errorf("the shared memory holds %+v, expected a latestID of %d to %d", found, firstXmax-1, lastXmax-1))
	}
	return c, nil
}

// findVariablesPointer returns the address, in process pid, of the pointer that the server exports to
// extensions: TransamVariables, or ShmemVariableCache before version 17.
func findVariablesPointer(pid int) (uint64, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	executable, err := elf.Open(fmt.Sprintf("/proc/%d/exe", pid))
	if err != nil {
		return 0, err
	}
	defer executable.Close()
	path, pathErr := process.Executable()
	mappings, mappingErr := process.ProcMaps()
	symbols, symbolErr := executable.DynamicSymbols()
	mappingIndex := slices.IndexFunc(mappings, func(m *procfs.ProcMap) bool { return m.Pathname == path })
	segmentIndex := slices.IndexFunc(executable.Progs, func(p *elf.Prog) bool { return p.Type == elf.PT_LOAD })
	symbolIndex := slices.IndexFunc(symbols, func(s elf.Symbol) bool { return s.Name == "TransamVariables" || s.Name == "ShmemVariableCache" })
	if min(mappingIndex, segmentIndex, symbolIndex) < 0 {
		return 0, errors.Join(fmt.Errorf("process %d has no symbol TransamVariables", pid), pathErr, mappingErr, symbolErr)
	}
	return uint64(mappings[mappingIndex].StartAddr) - executable.Progs[segmentIndex].Vaddr + symbols[symbolIndex].Value, nil
}

// readCompletions returns the zero value if it fails, or if c is nil. It makes a raw system call, as the event loop does.
func (c *completionCounter) readCompletions() (current completions) {
	if c == nil {
		return completions{}
	}
	size, _, _ := unix.RawSyscall6(unix.SYS_PREAD64, uintptr(c.descriptor), uintptr(unsafe.Pointer(&current)), unsafe.Sizeof(current), c.address, 0, 0)
	if size != unsafe.Sizeof(current) {
		return completions{}
	}
	return current
}

func (c *completionCounter) close() {
	if c != nil {
		_ = unix.Close(c.descriptor)
	}
}
