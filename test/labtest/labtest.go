// Package labtest starts labs for tests and runs the siteshift command line against them. A package
// that uses it declares: func TestMain(m *testing.M) { labtest.RunTests(m) }.
package labtest

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	// Timeout bounds one command or one wait. It allows for a loaded machine with two cores.
	Timeout      = 5 * time.Minute
	waitTimeout  = 90 * time.Second
	pollInterval = 20 * time.Millisecond
)

var buildDirectory string

var buildExecutable = sync.OnceValues(func() (string, error) {
	if path := os.Getenv("SITESHIFT_TEST_EXECUTABLE"); path != "" {
		return filepath.Abs(path)
	}
	if buildDirectory == "" {
		return "", errors.New("TestMain must call labtest.RunTests")
	}
	path := filepath.Join(buildDirectory, "siteshift")
	return path, runGoBuild("-o", path)
})

func runGoBuild(flags ...string) error {
	command := exec.Command("go", slices.Concat([]string{"build", "-buildvcs=false"}, flags, []string{"siteshift.example/siteshift/cmd/siteshift"})...)
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w: %s", err, output)
	}
	return nil
}

// BuildWithOverlay builds siteshift with the go command's -overlay flag, in a directory that the lab's account can read.
func BuildWithOverlay(t testing.TB, overlay string) string {
	t.Helper()
	path := GetExecutable(t) + "-" + filepath.Base(t.Name())
	t.Cleanup(func() { _ = os.Remove(path) })
	require.NoError(t, runGoBuild("-overlay", overlay, "-o", path))
	return path
}

// RunTests runs a package's tests, and removes the executable that they built.
func RunTests(m *testing.M) {
	var err error
	buildDirectory, err = os.MkdirTemp("", "siteshift-build-")
	if err == nil {
		defer os.RemoveAll(buildDirectory)
		err = os.Chmod(buildDirectory, 0o755)
	}
	if err != nil {
		panic(err)
	}
	m.Run()
}

// GetExecutable returns the path of siteshift, which it builds once for each package unless
// SITESHIFT_TEST_EXECUTABLE names one.
func GetExecutable(t testing.TB) string {
	t.Helper()
	path, err := buildExecutable()
	require.NoError(t, err)
	return path
}

// Lab is a running lab that ends with its test.
type Lab struct{ *lab.Lab }

// StartLab waits for a free slot and starts a lab. It sets options.Directory, and defaults
// options.Executable to GetExecutable. A test that needs two labs uses AcquireSlot and CreateDirectory.
func StartLab(t testing.TB, options lab.Options) *Lab {
	t.Helper()
	if options.Executable == "" {
		options.Executable = GetExecutable(t)
	}
	AcquireLabSlots(t, options.Size)
	options.Directory, options.ReportProgress = CreateDirectory(t), t.Logf
	started, err := lab.Up(t.Context(), options)
	require.NoError(t, err)
	return &Lab{started}
}

// CreateDirectory returns an empty directory for a lab, below SITESHIFT_TEST_LAB_ROOT if that is set. When the test
// ends, the lab in it is taken down and the directory is removed, except for the logs of a failed test.
func CreateDirectory(t testing.TB) string {
	t.Helper()
	directory, err := os.MkdirTemp(os.Getenv("SITESHIFT_TEST_LAB_ROOT"), "siteshift-lab-")
	require.NoError(t, err)
	t.Cleanup(func() {
		if !t.Failed() {
			require.NoError(t, os.RemoveAll(directory))
			return
		}
		t.Logf("the lab's logs are in %s", filepath.Join(directory, "logs"))
		serverLogs, _ := filepath.Glob(filepath.Join(directory, "disks", "*-agent-*", "*.log"))
		for _, path := range serverLogs {
			require.NoError(t, os.Rename(path, filepath.Join(directory, "logs", filepath.Base(filepath.Dir(path))+"."+filepath.Base(path))))
		}
		require.NoError(t, os.RemoveAll(filepath.Join(directory, "disks")))
	})
	TakeDownAtCleanup(t, directory)
	return directory
}

// TakeDownAtCleanup starts a process that takes the lab in directory down when its standard input
// closes: at the end of the test, and also if the test binary panics, times out or is interrupted.
func TakeDownAtCleanup(t testing.TB, directory string) {
	t.Helper()
	command := exec.Command("/bin/sh", "-c", `trap '' INT TERM HUP PIPE; read -r line; `+
		`test ! -e "$1/lab.json" || exec "$0" lab down --directory "$1"`, GetExecutable(t), directory)
	var output bytes.Buffer
	command.Stderr = &output
	input, err := command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { require.NoError(t, errors.Join(input.Close(), command.Wait()), "lab down: %s", &output) })
}

// OpenLab returns the lab that the command line has started in directory.
func OpenLab(t testing.TB, directory string) *Lab {
	t.Helper()
	opened, err := lab.Open(directory)
	require.NoError(t, err)
	return &Lab{opened}
}

// Result is the outcome of one command.
type Result struct {
	ExitCode       int
	Stdout, Stderr string
}

// DecodeJSON decodes Stdout, which must be exactly one JSON document, into destination.
func (r Result) DecodeJSON(t testing.TB, destination any) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(r.Stdout), destination), "stdout: %s\nstderr: %s", r.Stdout, r.Stderr)
}

// RequireExitCode fails the test unless the exit code is one of expected, and returns r.
func (r Result) RequireExitCode(t testing.TB, expected ...int) Result {
	t.Helper()
	require.Contains(t, expected, r.ExitCode, "exit code\nstdout: %s\nstderr: %s", r.Stdout, r.Stderr)
	return r
}

// RunCommand runs siteshift without a client configuration.
func RunCommand(t testing.TB, arguments ...string) Result {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	command := exec.CommandContext(ctx, GetExecutable(t), arguments...)
	command.Env = append(os.Environ(), "SITESHIFT_CONFIG=")
	return captureResult(command)
}

// RunCommand runs siteshift against the lab. It never fails the test, so any goroutine may call it.
func (l *Lab) RunCommand(t testing.TB, arguments ...string) Result {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	return captureResult(l.BuildCommand(ctx, arguments...))
}

// MustRunCommand is RunCommand that requires exit code 0.
func (l *Lab) MustRunCommand(t testing.TB, arguments ...string) Result {
	t.Helper()
	return l.RunCommand(t, arguments...).RequireExitCode(t, 0)
}

// captureResult reports exit code -1 for a command that did not start or was killed.
func captureResult(command *exec.Cmd) Result {
	var stdout, stderr bytes.Buffer
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); command.ProcessState.ExitCode() < 0 {
		fmt.Fprintln(&stderr, err)
	}
	return Result{ExitCode: command.ProcessState.ExitCode(), Stdout: stdout.String(), Stderr: stderr.String()}
}

// MustGetStatus returns the lab's status.
func (l *Lab) MustGetStatus(t testing.TB) *lab.Status {
	t.Helper()
	status, err := l.GetStatus(t.Context())
	require.NoError(t, err)
	return status
}

// GetProcess returns the process called name.
func (l *Lab) GetProcess(t testing.TB, name string) lab.Process {
	t.Helper()
	process, found := l.MustGetStatus(t).FindProcess(name)
	require.True(t, found, "process %s", name)
	return process
}

// WaitForPrimary returns the writable server of resource, once there is one.
func (l *Lab) WaitForPrimary(t testing.TB, resource string) (primary lab.Process) {
	t.Helper()
	WaitUntil(t, func() error {
		var found bool
		primary, found = l.MustGetStatus(t).FindPrimary(resource)
		if !found {
			return fmt.Errorf("%s has no primary", resource)
		}
		return nil
	})
	return primary
}

// RequireHealthy waits until every resource has one primary and only healthy replicas, and until the control nodes, which decide
// on commands, have noticed each healed link and each restarted node or instance.
func (l *Lab) RequireHealthy(t testing.TB) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	require.NoError(t, clock.WaitUntil(ctx, 10*pollInterval, func() error {
		if err := l.WaitUntilHealthy(ctx); err != nil {
			return err
		}
		return l.checkControlViews(ctx)
	}))
}

// WaitUntil calls check on the test's goroutine until it returns nil.
func WaitUntil(t testing.TB, check func() error) {
	t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("the condition did not hold within %s: %v", waitTimeout, err)
		}
		time.Sleep(pollInterval)
	}
}

// ConnectPostgres opens a connection that is closed when the test ends.
func ConnectPostgres(t testing.TB, url string) *pgx.Conn {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	connection, err := pgx.Connect(ctx, url)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.PgConn().Conn().Close() })
	return connection
}
