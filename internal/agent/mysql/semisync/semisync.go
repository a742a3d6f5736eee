// Package semisync shows, without a query, that a server has made every commit wait for its acknowledgement. It reads the variables of
// the plugin rpl_semi_sync_source from the server's memory, and finds them by the declarations of MySQL's plugin interface.
package semisync

import (
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	libraryName, declarationsSymbol = "semisync_source.so", "_mysql_plugin_declarations_"
	// These are the layouts of st_mysql_plugin, SHOW_VAR and SYS_VAR on a 64-bit host.
	pointerSize, statusListOffset, settingListOffset = 8, 80, 88
	statusSize, statusValueOffset, statusTypeOffset  = 24, 8, 16
	settingNameOffset, settingValueOffset            = 8, 40
	// typeLong is SHOW_LONG, whose value is the variable itself and no function.
	typeLong         = 3
	maxVariableCount = 64
	maxNameSize      = 64

	settingPrefix = "rpl_semi_sync_source_"
	// offCountName counts each time that the server has stopped waiting: by a timeout, a setting or a shutdown.
	offCountName = "Rpl_semi_sync_source_no_times"
)

// settings has the size and the required value of each setting that the wait depends on. The wait point 0 is AFTER_SYNC.
var settings = [...]struct {
	name  string
	size  int
	value uint64
}{{"enabled", 1, 1}, {"wait_point", 8, 0}, {"wait_no_replica", 1, 1}, {"timeout", 8, 1<<32 - 1}}

// Monitor watches one server. It is safe for concurrent use.
type Monitor struct {
	pid int
	// locations has those of settings, and then that of the count.
	locations [len(settings) + 1]unix.RemoteIovec
	offCount  atomic.Uint64
	isBroken  atomic.Bool
}

// NewMonitor needs a server whose wait has just been enabled, and the permission to trace it.
func NewMonitor(pid int) (*Monitor, error) {
	m, memory := &Monitor{pid: pid}, &memoryReader{pid: pid}
	plugin, err := findDeclarations(pid)
	if err != nil {
		return nil, err
	}
	for index, list := uint64(0), memory.readPointer(plugin+settingListOffset); index < maxVariableCount; index++ {
		declaration := memory.readPointer(list + index*pointerSize)
		if declaration == 0 {
			break
		}
		name := memory.readName(memory.readPointer(declaration + settingNameOffset))
		for position, setting := range settings {
			if settingPrefix+setting.name == name {
				m.locations[position] = unix.RemoteIovec{Base: uintptr(memory.readPointer(declaration + settingValueOffset)), Len: setting.size}
			}
		}
	}
	for index, list := uint64(0), memory.readPointer(plugin+statusListOffset); index < maxVariableCount; index++ {
		declaration := list + index*statusSize
		name := memory.readPointer(declaration)
		if name == 0 {
			break
		}
		if memory.readName(name) == offCountName && uint32(memory.readPointer(declaration+statusTypeOffset)) == typeLong {
			m.locations[len(settings)] = unix.RemoteIovec{Base: uintptr(memory.readPointer(declaration + statusValueOffset)), Len: 8}
		}
	}
	offCount, isWaiting := m.readVariables()
	if !isWaiting || slices.Contains(m.locations[:], unix.RemoteIovec{}) {
		return nil, errors.Join(fmt.Errorf("the variables of %s at %x are not as expected", libraryName, m.locations), memory.err)
	}
	m.offCount.Store(offCount)
	return m, nil
}

func (m *Monitor) readVariables() (offCount uint64, isWaiting bool) {
	var values [len(settings) + 1][8]byte
	var buffers [len(values)]unix.Iovec
	expectedSize := 0
	for index, location := range m.locations {
		buffers[index].Base = &values[index][0]
		buffers[index].SetLen(location.Len)
		expectedSize += location.Len
	}
	size, err := unix.ProcessVMReadv(m.pid, buffers[:], m.locations[:], 0)
	isWaiting = err == nil && size == expectedSize
	for index, setting := range settings {
		isWaiting = isWaiting && binary.LittleEndian.Uint64(values[index][:]) == setting.value
	}
	return binary.LittleEndian.Uint64(values[len(settings)][:]), isWaiting
}

// HasAlwaysWaited reports whether every commit since NewMonitor has been acknowledged before it became visible. Once false, it stays so.
// It misses only an administrator who changes the wait and undoes that, and resets the count, between two calls.
func (m *Monitor) HasAlwaysWaited() bool {
	if m == nil || m.isBroken.Load() {
		return false
	}
	offCount, isWaiting := m.readVariables()
	if offCount == 0 { // FLUSH STATUS resets it.
		m.offCount.Store(0)
	}
	if !isWaiting || offCount != m.offCount.Load() {
		m.isBroken.Store(true)
		return false
	}
	return true
}

// findDeclarations returns the address of the plugin's st_mysql_plugin.
func findDeclarations(pid int) (uint64, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	mappings, err := process.ProcMaps()
	index := slices.IndexFunc(mappings, func(mapping *procfs.ProcMap) bool {
		return filepath.Base(mapping.Pathname) == libraryName && mapping.Offset == 0
	})
	if index < 0 {
		return 0, errors.Join(fmt.Errorf("process %d has not loaded %s", pid, libraryName), err)
	}
	library, err := elf.Open(mappings[index].Pathname)
	if err != nil {
		return 0, err
	}
	defer library.Close()
	symbols, err := library.DynamicSymbols()
	for _, symbol := range symbols {
		if symbol.Name == declarationsSymbol && library.Class == elf.ELFCLASS64 && library.Data == elf.ELFDATA2LSB {
			return uint64(mappings[index].StartAddr) + symbol.Value, nil
		}
	}
	return 0, errors.Join(fmt.Errorf("%s has no 64-bit little-endian %s", libraryName, declarationsSymbol), err)
}

// memoryReader returns zeros after a failure, and keeps that in err.
type memoryReader struct {
	pid int
	err error
}

func (r *memoryReader) readBytes(address uint64, size int) []byte {
	content := make([]byte, size)
	buffer := unix.Iovec{Base: &content[0]}
	buffer.SetLen(size)
	if r.err == nil {
		_, r.err = unix.ProcessVMReadv(r.pid, []unix.Iovec{buffer}, []unix.RemoteIovec{{Base: uintptr(address), Len: size}}, 0)
	}
	return content
}

func (r *memoryReader) readPointer(address uint64) uint64 {
	return binary.LittleEndian.Uint64(r.readBytes(address, pointerSize))
}

func (r *memoryReader) readName(address uint64) string {
	name, _, _ := strings.Cut(string(r.readBytes(address, maxNameSize)), "\x00")
	return name
}
