package job

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/test/knownbug"
)

// newRunner returns a runner whose site becomes active after inactiveCount signals.
func newRunner(t *testing.T, inactiveCount int64, command *exec.Cmd) Runner {
	var signalCount atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(api.JobSignal{IsActive: signalCount.Add(1) > inactiveCount, LeaseSeconds: 60})
	}))
	t.Cleanup(proxy.Close)
	return Runner{Job: "billing", ProxyAddress: proxy.Listener.Addr().String(), ReportProgress: t.Logf, BuildCommand: func() *exec.Cmd { return command }}
}

func TestDescendantInItsOwnSessionEndsWithTheJob(t *testing.T) {
	requestReader, requestWriter, err := os.Pipe()
	require.NoError(t, err)
	replyReader, replyWriter, err := os.Pipe()
	require.NoError(t, err)
	defer replyReader.Close()
	defer requestReader.Close()
	// The substitution ends once cat has its own session.
	command := exec.Command("sh", "-c", `exec 3<&0 4>&1; : "$(setsid sh -c 'exec cat <&3 >&4' &)"`)
	command.Stdin, command.Stdout = requestReader, replyWriter
	require.NoError(t, newRunner(t, 0, command).RunOnce(t.Context()))
	_, err = requestWriter.WriteString("running")
	require.NoError(t, errors.Join(err, requestWriter.Close(), replyWriter.Close()))
	reply, err := io.ReadAll(replyReader)
	require.NoError(t, err)
	require.Empty(t, string(reply), "a descendant runs without a lease")
}

func TestKnownBugSingleRunIsSkippedWhileItsJobMoves(t *testing.T) {
	err := newRunner(t, 1, exec.Command("true")).RunOnce(t.Context())
	knownbug.Expect(t, "D21", errors.Is(err, ErrNotActive), "a run that starts while no site is active is skipped")
}

func TestDescendantInItsOwnSessionEndsWithAKilledSupervisor(t *testing.T) {
	var output strings.Builder
	command := exec.Command("sh", "-c", `setsid sh -c "kill -KILL $PPID; sleep 20; echo survived" & wait`)
	command.Stdout = &output
	require.ErrorContains(t, newRunner(t, 0, command).RunOnce(t.Context()), "the supervisor process ended")
	require.Empty(t, output.String(), "a descendant runs without a lease")
}

func TestWorkThatADaemonTakesOverEndsWithTheJob(t *testing.T) {
	daemon := exec.Command("sh", "-c", "read request && exec cat")
	requests, err := daemon.StdinPipe()
	require.NoError(t, err)
	var reply strings.Builder
	daemon.Stdout = &reply
	require.NoError(t, daemon.Start())
	command := exec.Command("echo", "start")
	command.Stdout = requests
	runError := newRunner(t, 0, command).RunOnce(t.Context())
	_, err = io.WriteString(requests, "running")
	require.NoError(t, errors.Join(runError, err, requests.Close(), daemon.Wait()))
	knownbug.Expect(t, "W71", reply.String() == "running", "work that the command has handed to a daemon runs without a lease")
}

// A process has at most one tracer, and the kernel ignores the set-group-ID bit of a program that an unprivileged one traces.
func TestADebuggerCanTraceAProcessOfAJob(t *testing.T) {
	var output strings.Builder
	command := exec.Command("grep", "TracerPid", "/proc/self/status")
	command.Stdout = &output
	require.NoError(t, newRunner(t, 0, command).RunOnce(t.Context()))
	knownbug.Expect(t, "D95", strings.Fields(output.String())[1] != "0", "the process has a tracer already")
}
