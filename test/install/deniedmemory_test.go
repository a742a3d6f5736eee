package install

import (
	"context"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/test/labtest"
)

// denyMemoryReads makes process_vm_readv, and a pread64 at 1 TiB or above as of /proc/PID/mem, fail with EPERM in the calling
// thread and the processes that it starts. The offsets are those of struct seccomp_data on a little-endian host.
func denyMemoryReads() error {
	const syscallNumberOffset, readPositionHighWordOffset = 0, 44
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: syscallNumberOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_PROCESS_VM_READV, Jt: 3},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_PREAD64, Jf: 3},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: readPositionHighWordOffset},
		{Code: unix.BPF_JMP | unix.BPF_JGE, K: 1 << 8, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&program))); errno != 0 {
		return errno
	}
	return nil
}

func startLabWithoutMemoryReads(t *testing.T) *labtest.Lab {
	executable := labtest.GetExecutable(t)
	labtest.AcquireSlot(t)
	directory := labtest.CreateDirectory(t)
	command := exec.CommandContext(t.Context(), executable, "lab", "up", "--size", string(lab.SizeMinimal), "--directory", directory)
	command.Stderr = t.Output()
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread and its filter end with this goroutine.
		err := denyMemoryReads()
		if err == nil {
			err = command.Run()
		}
		result <- err
	}()
	require.NoError(t, <-result)
	return labtest.OpenLab(t, directory)
}

func TestAnAgentThatMayNotReadItsServersMemoryMovesSessionsAndConfirmsOnlySavedWrites(t *testing.T) {
	t.Parallel()
	cluster := startLabWithoutMemoryReads(t)
	source, url := cluster.WaitForPrimary(t, estate.OrdersDatabase), cluster.GetURL(estate.OrdersDatabase, lab.North)
	session, seededSession := labtest.ConnectPostgres(t, url), labtest.ConnectPostgres(t, url)
	_, err := session.Exec(t.Context(), `CREATE TABLE ledger (id int); SET app.tenant = 'acme'; SET random_page_cost = 1.1; SELECT random();
		CREATE TEMPORARY TABLE cart AS SELECT 7 AS item;
		PREPARE read_state AS SELECT concat_ws(' ', current_setting('app.tenant'), current_setting('random_page_cost'), item) FROM cart`)
	require.NoError(t, err)
	_, err = seededSession.Exec(t.Context(), "SELECT setseed(0.5)")
	require.NoError(t, err)

	cluster.MustRunCommand(t, "resource", "handoff", estate.OrdersDatabase, "--to", string(lab.Ridge), "--terminate-sessions")

	var state string
	require.NoError(t, session.QueryRow(t.Context(), "EXECUTE read_state").Scan(&state))
	require.Equal(t, "acme 1.1 7", state)
	_, err = seededSession.Exec(t.Context(), "SELECT random()")
	require.ErrorContains(t, err, "57P03")
	log, err := os.ReadFile(source.Log)
	require.NoError(t, err)
	require.Contains(t, string(log), "shared memory cannot be read")
	require.Contains(t, string(log), "process_vm_readv")

	// The standbys' agents keep granting the lease, so only the barrier delays this reply.
	cluster.RequireHealthy(t)
	for _, process := range cluster.MustGetStatus(t).Processes {
		if process.Resource == estate.OrdersDatabase && process.Site == lab.Ridge && !process.Primary {
			require.NoError(t, cluster.PauseProcess(t.Context(), process.Name))
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err = session.Exec(ctx, "SET synchronous_commit = off; INSERT INTO ledger VALUES (1)")
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
