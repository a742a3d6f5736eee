package postgres

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestAStandbyPromisesOnlyOnceItsWALReceiverHasExited(t *testing.T) {
	t.Parallel()
	e, _ := startRestoredBackup(t, testserver.StartPostgres(t), engine.Lineage{}, "-R")
	receiver := exec.Command("sleep", "600")
	require.NoError(t, receiver.Start())
	t.Cleanup(func() { _, _ = receiver.Process.Kill(), receiver.Wait() })
	require.NoError(t, receiver.Process.Signal(syscall.SIGSTOP))
	var err error
	e.receiver, err = os.FindProcess(receiver.Process.Pid)
	require.NoError(t, err)
	_, err = e.Freeze(t.Context())
	require.NoError(t, err)
	require.True(t, isZombie(receiver.Process.Pid))
}
