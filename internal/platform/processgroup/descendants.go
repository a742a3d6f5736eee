package processgroup

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"syscall"
)

type process struct{ pid, groupID int }

// signalDescendants signals the process group groupID, and then each descendant of ancestorPID outside it.
func signalDescendants(ancestorPID, groupID int, signal syscall.Signal) {
	// Each call fails only if its processes have ended or belong to another user.
	_ = syscall.Kill(-groupID, signal)
	children := indexProcessesByParent()
	for pending := []int{ancestorPID}; len(pending) > 0; pending = pending[1:] {
		for _, child := range children[pending[0]] {
			if child.groupID != groupID {
				_ = syscall.Kill(child.pid, signal)
			}
			pending = append(pending, child.pid)
		}
		// The index is not a snapshot, so a reused process ID could form a cycle.
		delete(children, pending[0])
	}
}

// indexProcessesByParent omits the processes that /proc does not show.
func indexProcessesByParent() map[int][]process {
	children := map[int][]process{}
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		stat, err := os.ReadFile("/proc/" + entry.Name() + "/stat")
		if err != nil {
			continue
		}
		var state string
		var parentPID, groupID int
		// These fields follow the executable's name, which may contain parentheses.
		if _, err := fmt.Sscan(string(stat[bytes.LastIndexByte(stat, ')')+1:]), &state, &parentPID, &groupID); err == nil {
			children[parentPID] = append(children[parentPID], process{pid, groupID})
		}
	}
	return children
}
