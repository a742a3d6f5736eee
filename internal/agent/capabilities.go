package agent

import (
	"fmt"
	"syscall"

	"golang.org/x/sys/unix"
)

// lowerAmbientTracing keeps CAP_SYS_PTRACE, with which the agent reads its servers' memory, from the programs that it starts.
func lowerAmbientTracing() error {
	if isSet, _ := unix.PrctlRetInt(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_IS_SET, unix.CAP_SYS_PTRACE, 0, 0); isSet != 1 {
		return nil
	}
	if _, _, errno := syscall.AllThreadsSyscall6(unix.SYS_PRCTL, unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_LOWER, unix.CAP_SYS_PTRACE, 0, 0, 0); errno != 0 {
		return fmt.Errorf("remove CAP_SYS_PTRACE from the ambient set, which needs a build with CGO_ENABLED=0: %w", errno)
	}
	return nil
}
