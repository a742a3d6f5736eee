package pgdata

import (
	"encoding/binary"
	"math"
	"strings"

	"github.com/prometheus/procfs"
)

// searchMappings returns the addresses of pattern in the readable private mappings that isSelected accepts. previous is the
// mapping that ends where mapping starts, or else mapping itself.
func (m privateMemory) searchMappings(pattern []byte, isSelected func(mapping, previous *procfs.ProcMap) bool) ([]uintptr, error) {
	process, err := procfs.NewProc(int(m))
	if err != nil {
		return nil, err
	}
	mappings, err := process.ProcMaps()
	if err != nil {
		return nil, newUnreadableError("%v", err)
	}
	var selected []*procfs.ProcMap
	for index, mapping := range mappings {
		previous := mapping
		if index > 0 && mappings[index-1].EndAddr == mapping.StartAddr {
			previous = mappings[index-1]
		}
		if mapping.Perms.Read && mapping.Perms.Private && isSelected(mapping, previous) {
			selected = append(selected, mapping)
		}
	}
	return m.findPattern(selected, pattern)
}

// FindStaticFloat returns the address of the only static variable with value in the executable and the libraries of process pid.
func FindStaticFloat(pid int, value float64) (uintptr, error) {
	pattern := binary.NativeEndian.AppendUint64(nil, math.Float64bits(value))
	addresses, searchErr := privateMemory(pid).searchMappings(pattern, func(mapping, previous *procfs.ProcMap) bool {
		// The variables without an initial value continue in an anonymous mapping.
		return mapping.Perms.Write && (mapping.Inode != 0 || mapping.Pathname == "" && previous.Inode != 0 && previous.Perms.Private)
	})
	if searchErr != nil {
		return 0, searchErr
	}
	return getOnlyAddress(addresses, "the variable of a setting")
}

// ReadFloat returns the value at address in process pid.
func ReadFloat(pid int, address uintptr) (float64, error) {
	var encoded [8]byte
	err := privateMemory(pid).readBytes(address, encoded[:])
	return math.Float64frombits(binary.NativeEndian.Uint64(encoded[:])), err
}

// HasSymbol reports whether the library that process pid has mapped from path, which may be deleted, has the dynamic symbol name.
func HasSymbol(pid int, path, name string) (bool, error) {
	addresses, err := privateMemory(pid).searchMappings([]byte("\x00"+name+"\x00"), func(mapping, _ *procfs.ProcMap) bool {
		return strings.TrimSuffix(mapping.Pathname, " (deleted)") == path
	})
	return len(addresses) > 0, err
}
