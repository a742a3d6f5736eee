package engine

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"siteshift.example/siteshift/internal/platform/files"
)

// Pause suspends the server and its children. It does not wait until each has stopped.
func (p *Process) Pause() error {
	// A stopped parent neither forks nor reaps, so the list of its children stays valid.
	if err := p.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	return signalChildren(p.GetPID(), syscall.SIGSTOP)
}

// Resume undoes Pause.
func (p *Process) Resume() error {
	return errors.Join(signalChildren(p.GetPID(), syscall.SIGCONT), p.Signal(syscall.SIGCONT))
}

// Resume undoes Pause for a server that is no longer tracked.
func (id ProcessID) Resume() error {
	// Pause suspends no child if the kernel cannot list them.
	if err := signalChildren(id.PID, syscall.SIGCONT); files.IsExhaustion(err) {
		return errors.Join(err, syscall.Kill(id.PID, syscall.SIGCONT))
	}
	return syscall.Kill(id.PID, syscall.SIGCONT)
}

// signalChunkSize is the number of children that one goroutine signals. Each signal wakes a process, which
// takes about 20 µs of the write stall.
const signalChunkSize = 64

func signalChildren(parent int, signal syscall.Signal) error {
	children, err := ListChildren(parent)
	var senders sync.WaitGroup
	for chunk := range slices.Chunk(children, signalChunkSize) {
		senders.Go(func() {
			for _, pid := range chunk {
				// The child may have exited.
				_ = syscall.Kill(pid, signal)
			}
		})
	}
	senders.Wait()
	return err
}

// ListChildren returns the process IDs of the children of parent.
func ListChildren(parent int) (children []int, err error) {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", parent))
	for field := range strings.FieldsSeq(string(content)) {
		if pid, err := strconv.Atoi(field); err == nil {
			children = append(children, pid)
		}
	}
	return children, err
}
