package processgroup

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDeadlineKillsTheGroupWithoutTheParent(t *testing.T) {
	group, err := Start(exec.Command("sleep", "30"), time.Now().Add(time.Hour))
	require.NoError(t, err)
	deadline := time.Now().Add(200 * time.Millisecond)
	group.SetDeadline(deadline)
	require.EqualError(t, group.Release(), "signal: killed")
	require.WithinRange(t, time.Now(), deadline.Add(-100*time.Millisecond), deadline.Add(20*time.Second))
}

func TestPostponedDeadlineSparesTheCommand(t *testing.T) {
	group, err := Start(exec.Command("sleep", "2.5"), time.Now().Add(2*time.Second))
	require.NoError(t, err)
	group.SetDeadline(time.Now().Add(time.Hour))
	require.NoError(t, group.Release())
}

func TestCommandThatLeavesTheGroupIsKilledWithItsDescendants(t *testing.T) {
	for name, endGroup := range map[string]func(*Group) error{
		"kill": (*Group).Kill,
		"deadline": func(group *Group) error {
			group.SetDeadline(time.Now())
			return group.Release()
		},
	} {
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		defer reader.Close()
		command := exec.Command("timeout", "60", "sh", "-c", "echo; sleep 20; echo survived")
		command.Stdout = writer
		group, err := Start(command, time.Now().Add(time.Hour))
		require.NoError(t, errors.Join(err, writer.Close()))
		_, err = reader.Read(make([]byte, 1))
		require.NoError(t, err)
		require.EqualError(t, endGroup(group), "signal: killed", name)
		output, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Empty(t, output, name)
	}
}

// startOrphan starts a command with an orphaned descendant in another session, which runs script, and waits for
// its first byte of output. The command itself runs commandScript.
func startOrphan(t *testing.T, script, commandScript string) (group *Group, output *os.File) {
	output, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { _ = output.Close() })
	command := exec.Command("sh", "-c", `(setsid sh -c "$0" &); `+commandScript, `trap 'echo terminated; exit' TERM; `+script)
	command.Stdout = writer
	group, err = Start(command, time.Now().Add(time.Hour))
	require.NoError(t, errors.Join(err, writer.Close()))
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)
	return group, output
}

func requireOutput(t *testing.T, expected string, output io.Reader) {
	t.Helper()
	actual, err := io.ReadAll(output)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
}

func TestOrphanInAnotherSessionIsKilled(t *testing.T) {
	for name, endGroup := range map[string]func(*Group) error{
		"kill": (*Group).Kill,
		"deadline": func(group *Group) error {
			group.SetDeadline(time.Now())
			return group.Release()
		},
	} {
		t.Run(name, func(t *testing.T) {
			group, output := startOrphan(t, "echo; sleep 20; echo survived", "sleep 60")
			require.EqualError(t, endGroup(group), "signal: killed")
			requireOutput(t, "", output)
		})
	}
}

func TestOrphanInAnotherSessionGetsSignals(t *testing.T) {
	group, output := startOrphan(t, "sh -c 'echo; exec sleep 20' & wait", "sleep 60")
	group.SendSignal(syscall.SIGTERM)
	requireOutput(t, "terminated", io.LimitReader(output, int64(len("terminated"))))
	require.EqualError(t, group.Kill(), "signal: terminated")
}

func TestReleaseSparesTheDescendants(t *testing.T) {
	path := filepath.Join(t.TempDir(), "released")
	group, output := startOrphan(t, "echo; until [ -e '"+path+"' ]; do sleep 0.01; done; echo survived", "exit 7")
	require.EqualError(t, group.Release(), "exit status 7")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	requireOutput(t, "survived\n", output)
}

func TestCommandEndsWithItsSupervisor(t *testing.T) {
	var output strings.Builder
	command := exec.Command("sh", "-c", "(sleep 20; echo survived) & wait")
	command.Stdout = &output
	group, err := Start(command, time.Now().Add(time.Hour))
	require.NoError(t, err)
	require.NoError(t, group.supervisor.Process.Kill())
	require.ErrorContains(t, group.Release(), "the supervisor process ended")
	require.Empty(t, output.String())
}

func TestCommandThatCannotStartIsReported(t *testing.T) {
	_, err := Start(exec.Command("true"), time.Now())
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	_, err = Start(exec.Command(filepath.Join(t.TempDir(), "missing")), time.Now().Add(time.Hour))
	require.ErrorContains(t, err, "missing: no such file or directory")
}

func TestCommandInheritsDescriptorsThatAreNotConsecutive(t *testing.T) {
	const childVariable = "PROCESSGROUP_TEST_CHILD"
	if os.Getenv(childVariable) != "" {
		group, err := Start(exec.Command("sh", "-c", "echo 4 >&4; echo 6 >&6"), time.Now().Add(time.Hour))
		require.NoError(t, err)
		require.NoError(t, group.Release())
		return
	}
	output, writer, err := os.Pipe()
	require.NoError(t, err)
	defer output.Close()
	child := exec.Command("/proc/self/exe", "-test.run=^"+t.Name()+"$")
	child.Env, child.ExtraFiles = append(os.Environ(), childVariable+"=1"), []*os.File{nil, writer, nil, writer}
	log, err := child.CombinedOutput()
	require.NoError(t, errors.Join(err, writer.Close()), string(log))
	requireOutput(t, "4\n6\n", output)
}

func TestGroupIDStaysReservedAfterItsLastMemberHasEnded(t *testing.T) {
	group, err := Start(exec.Command("true"), time.Now().Add(time.Hour))
	require.NoError(t, err)
	<-group.AllExited
	groupID, err := syscall.Getpgid(group.id)
	require.NoError(t, errors.Join(err, group.Release()))
	require.Equal(t, group.id, groupID)
}
