package pgdata

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	pointerSize = 8
	// searchChunkSize fits into a processor's cache.
	searchChunkSize = 64 << 10
	// maxSearchedSize bounds the time of one search.
	maxSearchedSize = 1 << 30
)

// ErrUnreadableMemory marks a failure to read a process that a retry does not overcome.
var ErrUnreadableMemory = errors.New("the memory of the server process is unreadable")

func newUnreadableError(format string, values ...any) error {
	return fmt.Errorf("%w: %s", ErrUnreadableMemory, fmt.Sprintf(format, values...))
}

// privateMemory is the ID of a process. Reading needs the permission to trace it.
type privateMemory int

// memorySnapshot maps the start address of each heap mapping to a copy of it.
type memorySnapshot map[uintptr][]byte

func decodePointer(encoded []byte) uintptr { return uintptr(binary.NativeEndian.Uint64(encoded)) }

// readBytes fills buffer, with zeros from the first unmapped address on.
func (m privateMemory) readBytes(address uintptr, buffer []byte) error {
	local := []unix.Iovec{{Base: &buffer[0]}}
	local[0].SetLen(len(buffer))
	size, err := unix.ProcessVMReadv(int(m), local, []unix.RemoteIovec{{Base: address, Len: len(buffer)}}, 0)
	clear(buffer[max(size, 0):])
	switch {
	case err == nil || errors.Is(err, unix.EFAULT):
		return nil
	case errors.Is(err, unix.ESRCH):
		return err
	}
	return newUnreadableError("process_vm_readv of process %d: %v", m, err)
}

// IsMemoryReadable reports whether this process may read the private memory of process pid.
func IsMemoryReadable(pid int) bool { return privateMemory(pid).readBytes(0, []byte{0}) == nil }

// listMappings returns the readable mappings of the executable file, or else those of the heap and the static variables.
func (m privateMemory) listMappings(selectsExecutable bool) ([]*procfs.ProcMap, error) {
	process, err := procfs.NewProc(int(m))
	if err != nil {
		return nil, err
	}
	path, pathErr := process.Executable()
	mappings, err := process.ProcMaps()
	if err := errors.Join(pathErr, err); err != nil {
		return nil, newUnreadableError("%v", err)
	}
	mappings = slices.DeleteFunc(mappings, func(mapping *procfs.ProcMap) bool {
		if selectsExecutable {
			return mapping.Pathname != path || !mapping.Perms.Read
		}
		isHeap := mapping.Pathname == "" || mapping.Pathname == "[heap]" || strings.HasPrefix(mapping.Pathname, "[anon:")
		return !mapping.Perms.Write || !mapping.Perms.Private || !isHeap && mapping.Pathname != path
	})
	var totalSize uintptr
	for _, mapping := range mappings {
		totalSize += mapping.EndAddr - mapping.StartAddr
	}
	if totalSize > maxSearchedSize {
		return nil, newUnreadableError("process %d has %d bytes to search, expected at most %d", m, totalSize, maxSearchedSize)
	}
	return mappings, nil
}

// findPattern returns each address in mappings at which pattern starts.
func (m privateMemory) findPattern(mappings []*procfs.ProcMap, pattern []byte) (addresses []uintptr, err error) {
	buffer := make([]byte, searchChunkSize+len(pattern)-1)
	for _, mapping := range mappings {
		for start := mapping.StartAddr; start < mapping.EndAddr; start += searchChunkSize {
			chunk := buffer[:min(uintptr(len(buffer)), mapping.EndAddr-start)]
			if err := m.readBytes(start, chunk); err != nil {
				return nil, err
			}
			for _, rest, found := bytes.Cut(chunk, pattern); found; _, rest, found = bytes.Cut(rest, pattern) {
				addresses = append(addresses, start+uintptr(len(chunk)-len(rest)-len(pattern)))
			}
		}
	}
	return addresses, nil
}

// findConstant returns the address of text in the executable.
func (m privateMemory) findConstant(text []byte) (uintptr, error) {
	mappings, listErr := m.listMappings(true)
	addresses, err := m.findPattern(mappings, text)
	if err := errors.Join(listErr, err); err != nil {
		return 0, err
	}
	return getOnlyAddress(addresses, string(text))
}

// findPointers returns the addresses in the heap that hold target.
func (m privateMemory) findPointers(target uintptr) ([]uintptr, error) {
	mappings, err := m.listMappings(false)
	if err != nil {
		return nil, err
	}
	return m.findPattern(mappings, binary.NativeEndian.AppendUint64(nil, uint64(target)))
}

func (m privateMemory) takeSnapshot() (memorySnapshot, error) {
	mappings, err := m.listMappings(false)
	snapshot := memorySnapshot{}
	for _, mapping := range mappings {
		snapshot[mapping.StartAddr] = make([]byte, mapping.EndAddr-mapping.StartAddr)
		err = errors.Join(err, m.readBytes(mapping.StartAddr, snapshot[mapping.StartAddr]))
	}
	return snapshot, err
}

// getBytes returns zeros for a range that is not in one mapping.
func (s memorySnapshot) getBytes(address, size uintptr) []byte {
	for start, content := range s {
		if address >= start && address-start <= uintptr(len(content))-size {
			return content[address-start:][:size]
		}
	}
	return make([]byte, size)
}

// findOnlyChange returns the address of the one word of wordSize bytes that differs in later and satisfies isMatch.
func (s memorySnapshot) findOnlyChange(later memorySnapshot, wordSize int, name string, isMatch func(address uintptr) bool) (uintptr, error) {
	var addresses []uintptr
	for start, content := range s {
		changed := later[start]
		for offset := 0; offset < min(len(content), len(changed)); offset += wordSize {
			if address := start + uintptr(offset); !bytes.Equal(content[offset:][:wordSize], changed[offset:][:wordSize]) && isMatch(address) {
				addresses = append(addresses, address)
			}
		}
	}
	return getOnlyAddress(addresses, name)
}

func getOnlyAddress(addresses []uintptr, name string) (uintptr, error) {
	if len(addresses) != 1 {
		return 0, newUnreadableError("found %d candidates for %q, expected 1", len(addresses), name)
	}
	return addresses[0], nil
}
