package instance

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"syscall"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
)

// startupTitlePattern allows for any cluster_name, since an adopted server keeps its own.
var startupTitlePattern = regexp.MustCompile(`^postgres: (.*: )?startup( +(recovering|waiting)|[ \x00]*(\x00|$))`)

// IsStarting reports whether the server runs, and has not begun to accept connections.
func (i *Instance) IsStarting() bool {
	return i.Process.GetPID() != 0 && !pgdata.ReadPIDFile(i.DataDirectory).IsStarted
}

// ThrottleRecovery paces the server's startup process until ctx ends.
func (i *Instance) ThrottleRecovery(ctx context.Context) {
	var startup *os.Process
	pause := func() {
		startup = i.findStartupProcess()
		if startup != nil {
			_ = startup.Signal(syscall.SIGSTOP) // It may have exited.
		}
	}
	resume := func() {
		if startup != nil {
			_ = errors.Join(startup.Signal(syscall.SIGCONT), startup.Release())
		}
	}
	i.Budget.ThrottleProcess(ctx, pause, resume)
}

// WatchStartupProcess precedes a promotion, and the caller must call finish after it. The exit of that process unmaps each buffer that it has used, which
// takes about 100 ms of CPU time a gigabyte, while the held transactions need every processor.
// finish lowers its priority if isPromoted is set. A search after its exit would read the title of every server process.
func (i *Instance) WatchStartupProcess() (finish func(isPromoted bool)) {
	// The server starts its archiver and its WAL writer only after that exit, which must therefore not starve.
	const niceValue = 10
	results := make(chan bool, 1)
	go func() {
		startup := i.findStartupProcess()
		if startup == nil {
			return
		}
		// The signal fails once it has exited, so a reused process ID is not affected.
		if <-results && startup.Signal(syscall.Signal(0)) == nil {
			_ = syscall.Setpriority(syscall.PRIO_PROCESS, startup.Pid, niceValue)
		}
		_ = startup.Release()
	}()
	return func(isPromoted bool) { results <- isPromoted }
}

// findStartupProcess returns nil if there is none. A server in recovery answers no query, so it goes by the process title.
func (i *Instance) findStartupProcess() *os.Process {
	children, _ := engine.ListChildren(i.Process.GetPID())
	for _, pid := range children {
		title, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
		if startupTitlePattern.Match(title) {
			process, _ := os.FindProcess(pid)
			return process
		}
	}
	return nil
}
