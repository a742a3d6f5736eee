package engine

import "slices"

// IsOwned reports whether Start, Stop and Kill are allowed.
func (p *Process) IsOwned() bool { return p.isOwned.Load() }

// HasProcessIn reports whether a process called name works in directory.
func HasProcessIn(directory, name string) bool {
	return slices.ContainsFunc(listProcessesIn(directory), func(pid int) bool { return readCommandName(pid) == name })
}
