package engine

import "path/filepath"

// IsOwned reports whether Start, Stop and Kill are allowed.
func (p *Process) IsOwned() bool { return p.isOwned.Load() }

// FindProcessIn returns the id of a process called name that works in directory, or 0.
func FindProcessIn(directory, name string) int {
	directory, err := filepath.EvalSymlinks(directory)
	if err != nil {
		return 0
	}
	for _, pid := range listProcessesIn(directory) {
		if readCommandName(pid) == name {
			return pid
		}
	}
	return 0
}
