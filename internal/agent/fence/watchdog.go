package fence

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	renewalInterval = 200 * time.Millisecond
	// silenceTimeout lets Run connect to the site store before the agent's lease has ended.
	silenceTimeout = ownership.WatchdogTimeout
)

// watchdog is a shell that becomes the process of Run once timer expires.
type watchdog struct {
	command *exec.Cmd
	timer   *os.File
	order   string
}

// KeepWatchdog renews a watchdog for the primaries of buildOrder until ctx ends, and then leaves it running. Its output goes to logPath.
func KeepWatchdog(ctx context.Context, logPath string, buildOrder func() Order) {
	var current *watchdog
	var lastErr error
	for isLast := false; !isLast; {
		isLast = clock.Sleep(ctx, clock.UntilTick(renewalInterval)) != nil
		order := buildOrder()
		encoded, err := json.Marshal(order)
		if current != nil && (current.order != string(encoded) || !current.renewTimer()) {
			current.stopProcesses()
			current = nil
		}
		if err == nil && current == nil && len(order.Primaries) > 0 {
			current, err = startWatchdog(string(encoded), logPath)
		}
		if err != nil && lastErr == nil {
			slog.Warn("nothing would stop a deposed primary if this agent failed", "error", err)
		}
		lastErr = err
	}
}

func startWatchdog(order, logPath string) (*watchdog, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	w := &watchdog{timer: os.NewFile(uintptr(descriptor), "timerfd"), order: order}
	w.renewTimer()
	w.command = exec.Command("/bin/sh", "-c", `dd bs=8 count=1 >/dev/null 2>&1 && exec "$0" serve `+CommandName, executable)
	w.command.Env, w.command.Stdin, w.command.SysProcAttr = append(os.Environ(), orderVariable+"="+order), w.timer, &syscall.SysProcAttr{Setsid: true}
	// The watchdog is needed on a full disk too.
	if log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err == nil {
		defer log.Close()
		w.command.Stderr = log
	}
	if err := w.command.Start(); err != nil {
		_ = w.timer.Close()
		return nil, err
	}
	return w, nil
}

// renewTimer reports whether the timer had not expired yet.
func (w *watchdog) renewTimer() bool {
	var previous unix.ItimerSpec
	// The call fails only for invalid arguments.
	_ = unix.TimerfdSettime(int(w.timer.Fd()), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(silenceTimeout.Nanoseconds())}, &previous)
	return previous.Value.Nano() > 0
}

func (w *watchdog) stopProcesses() {
	// The unreaped shell keeps its process group in existence.
	_ = syscall.Kill(-w.command.Process.Pid, syscall.SIGKILL)
	_ = w.command.Wait() // It reports the kill.
	_ = w.timer.Close()
}
