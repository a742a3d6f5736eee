// Package symbols locates the variables that the executable of a running server exports.
package symbols

import (
	"debug/elf"
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/procfs"
)

// FindAddress returns the address in process pid of the first symbol that has one of names. It needs the permission to trace that process.
func FindAddress(pid int, names ...string) (address uintptr, err error) {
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
	symbolIndex := slices.IndexFunc(symbols, func(s elf.Symbol) bool { return slices.Contains(names, s.Name) })
	if min(mappingIndex, segmentIndex, symbolIndex) < 0 {
		return 0, errors.Join(fmt.Errorf("process %d has no symbol %v", pid, names), pathErr, mappingErr, symbolErr)
	}
	return mappings[mappingIndex].StartAddr + uintptr(symbols[symbolIndex].Value-executable.Progs[segmentIndex].Vaddr), nil
}
