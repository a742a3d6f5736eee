package processgroup

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func startTracedScript(t *testing.T, script string) (*Group, *bufio.Reader) {
	output, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { _ = output.Close() })
	command := exec.Command("sh", "-c", script)
	command.Stdout = writer
	group, err := StartTraced(command, time.Now().Add(time.Hour))
	require.NoError(t, errors.Join(err, writer.Close()))
	reader := bufio.NewReader(output)
	_, err = reader.ReadString('\n')
	require.NoError(t, err)
	return group, reader
}

func TestTracedOrphanInAnotherSessionEndsWithItsKilledSupervisor(t *testing.T) {
	group, output := startTracedScript(t, `(setsid sh -c "echo; sleep 20; echo survived" &); sleep 60`)
	require.NoError(t, group.supervisor.Process.Kill())
	requireOutput(t, "", output)
	require.ErrorContains(t, group.Kill(), "the supervisor process ended")
}

func TestTracedCommandGetsSignalsAndReportsItsExitCode(t *testing.T) {
	group, output := startTracedScript(t, `trap 'echo terminated; exit 7' TERM; sh -c 'echo; exec sleep 60' & wait`)
	group.SendSignal(syscall.SIGTERM)
	<-group.AllExited
	require.EqualError(t, group.Kill(), "exit status 7")
	requireOutput(t, "terminated\n", output)
}

func TestTracedCommandStaysStoppedUntilItIsContinued(t *testing.T) {
	group, output := startTracedScript(t, `trap 'echo continued' CONT; echo; kill -STOP $$; echo finished`)
	// A tracee also stops briefly for the delivery of the signal.
	for stoppedCount := 0; stoppedCount < 20; time.Sleep(5 * time.Millisecond) {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", group.PID))
		require.NoError(t, err)
		if strings.Contains(string(stat), ") t ") {
			stoppedCount++
		}
	}
	group.SendSignal(syscall.SIGCONT)
	<-group.AllExited
	require.NoError(t, group.Kill())
	requireOutput(t, "continued\nfinished\n", output)
}

func TestTracedCommandMayHaveThreads(t *testing.T) {
	group, err := StartTraced(exec.Command("/proc/self/exe", "-test.run=^TestCommandThatCannotStartIsReported$"), time.Now().Add(time.Hour))
	require.NoError(t, err)
	<-group.AllExited
	require.NoError(t, group.Kill())
}
