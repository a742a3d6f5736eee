package processors

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestARaisedPriorityAppliesToEachThreadAndToNoChild(t *testing.T) {
	const childVariable = "SITESHIFT_TEST_RAISES_PRIORITY"
	if os.Getenv(childVariable) == "" {
		command := exec.Command(os.Args[0], "-test.run", t.Name())
		command.Env, command.SysProcAttr = append(os.Environ(), childVariable+"=1"), &syscall.SysProcAttr{Setsid: true}
		output, err := command.CombinedOutput()
		require.NoError(t, err, string(output))
		return
	}
	attributes, err := unix.SchedGetAttr(0, 0)
	require.NoError(t, err)
	baseValue, expectedValue := int(attributes.Nice), min(int(attributes.Nice), raisedNiceValue)
	if err := RaisePriority(); err != nil {
		require.ErrorIs(t, err, os.ErrPermission)
		expectedValue = baseValue
	}
	var output strings.Builder
	command := exec.Command("nice")
	command.Stdout = &output
	require.NoError(t, StartAtBasePriority(command.Start))
	require.NoError(t, command.Wait())
	require.Equal(t, fmt.Sprintln(baseValue), output.String())
	threads, err := procfs.AllThreads(os.Getpid())
	require.NoError(t, err)
	for _, thread := range threads {
		status, err := thread.Stat()
		require.NoError(t, err)
		require.Equal(t, expectedValue, status.Nice)
	}
}
