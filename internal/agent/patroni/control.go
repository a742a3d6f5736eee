package patroni

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/processors"
)

const (
	// retryInterval limits the runs of patronictl, each of which takes half a second of CPU time.
	retryInterval = time.Second
	// maxStartDelay is the time from the end of the start command until a Patroni process must exist.
	maxStartDelay = 15 * time.Second
)

// Controller pauses, stops, starts and resumes the member of one data directory. Each method can be repeated after a failure.
type Controller struct {
	DataDirectory string
	processes     ProcessTable
}

func (c *Controller) findMember() *memberProcess { return c.processes.findMember(c.DataDirectory) }

// FindPID returns the process ID of the member, or 0.
func (c *Controller) FindPID() int {
	if member := c.findMember(); member != nil {
		return member.pid
	}
	return 0
}

// HasMember reports whether Patroni runs, or has left its state file.
func (c *Controller) HasMember() bool {
	isPresent, _ := readStateFile(c.DataDirectory)
	return isPresent || c.findMember() != nil
}

// CheckTakeover returns an error if SetPaused or StopMember is certain to fail.
func (c *Controller) CheckTakeover() error {
	member := c.findMember()
	if member == nil {
		return c.checkPaused()
	}
	if _, err := os.Stat(resolveProcessPath(member.pid, member.getClientPath())); err != nil {
		return fmt.Errorf("install patronictl as %s: %w", member.getClientPath(), err)
	}
	return nil
}

func (c *Controller) checkPaused() error {
	if _, isPaused := readStateFile(c.DataDirectory); !isPaused {
		return fmt.Errorf("%s shows no pause; start its Patroni as the agent's user, or delete the file if that member is disabled", filepath.Join(c.DataDirectory, StateFileName))
	}
	return nil
}

// SetPaused returns once a running member has stored isPaused. The exit code of patronictl does not show that, even with --wait.
func (c *Controller) SetPaused(ctx context.Context, isPaused bool) error {
	member, action := c.findMember(), "resume"
	if isPaused {
		action = "pause"
	}
	isStored := func() bool {
		isPresent, storedValue := readStateFile(c.DataDirectory)
		return isPresent && storedValue == isPaused
	}
	return clock.WaitUntil(ctx, retryInterval, func() error {
		if member == nil || isStored() {
			return nil
		}
		if output, err := member.runClient(ctx, action, "--wait"); !isStored() {
			return errors.Join(fmt.Errorf("member %q has not applied `patronictl %s`: %s", member.Name, action, output), err)
		}
		return nil
	})
}

// StopMember refuses a member that is not paused, which would stop its server.
func (c *Controller) StopMember(ctx context.Context) error {
	if !c.HasMember() {
		return nil
	}
	if err := c.checkPaused(); err != nil {
		return err
	}
	if pid := c.FindPID(); pid != 0 {
		if err := syscall.Kill(pid, syscall.SIGTERM); err != nil {
			return err
		}
	}
	err := clock.WaitUntil(ctx, ScanInterval, func() error {
		if pid := c.FindPID(); pid != 0 {
			return fmt.Errorf("the Patroni process %d still runs", pid)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return os.Remove(filepath.Join(c.DataDirectory, StateFileName))
}

// StartMember runs startCommand unless the member runs. It waits for the member's first cycle and, with isPrimary, for its leader key.
func (c *Controller) StartMember(ctx context.Context, startCommand []string, isPrimary bool) error {
	if c.findMember() == nil {
		command := exec.CommandContext(ctx, startCommand[0], startCommand[1:]...)
		command.Env = append(os.Environ(), "SITESHIFT_DATA_DIRECTORY="+c.DataDirectory)
		command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
		err := processors.StartAtBasePriority(func() error {
			_, err := captureOutput(command)
			return err
		})
		if err != nil {
			return fmt.Errorf("patroni_start_command: %w", err)
		}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	startedAt := time.Now()
	return clock.WaitUntil(ctx, retryInterval, func() error {
		member := c.findMember()
		if member == nil && time.Since(startedAt) > maxStartDelay {
			cancel(errors.New("no Patroni process of the agent's user has this data_dir"))
		}
		if isPresent, _ := readStateFile(c.DataDirectory); member == nil || !isPresent {
			return fmt.Errorf("no member manages %s; see Patroni's log", c.DataDirectory)
		}
		if !isPrimary {
			return nil
		}
		return member.checkLeadership(ctx)
	})
}

func (m *memberProcess) checkLeadership(ctx context.Context) error {
	type memberRow struct{ Member, Role string }
	var rows []memberRow
	output, err := m.runClient(ctx, "list", "--format", "json")
	if err == nil {
		err = json.Unmarshal(output, &rows)
	}
	if err == nil && !slices.Contains(rows, memberRow{m.Name, "Leader"}) {
		err = fmt.Errorf("the members are %v, expected %q as the leader", rows, m.Name)
	}
	return err
}

// getScriptIndex returns the index of Patroni's script in its command line, which follows any interpreter and its options.
func (m *memberProcess) getScriptIndex() int {
	return max(0, slices.IndexFunc(m.arguments, func(argument string) bool { return strings.HasPrefix(filepath.Base(argument), "patroni") }))
}

func (m *memberProcess) getClientPath() string {
	directory, name := filepath.Split(m.arguments[m.getScriptIndex()])
	return directory + strings.Replace(name, "patroni", "patronictl", 1)
}

// runClient runs patronictl with the member's interpreter, environment and configuration, and so with its credentials.
func (m *memberProcess) runClient(ctx context.Context, arguments ...string) ([]byte, error) {
	index := m.getScriptIndex()
	if lastIndex := len(m.arguments) - 1; lastIndex > index {
		arguments = append([]string{"--config-file", m.arguments[lastIndex]}, arguments...)
	}
	arguments = slices.Concat(m.arguments[:index], []string{m.getClientPath()}, arguments)
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Dir, command.Env = resolveProcessPath(m.pid, "."), m.environment
	return captureOutput(command)
}

func captureOutput(command *exec.Cmd) ([]byte, error) {
	var diagnostics strings.Builder
	command.Stderr, command.WaitDelay = &diagnostics, maxStartDelay
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", command, err, strings.TrimSpace(diagnostics.String()))
	}
	return output, err
}
