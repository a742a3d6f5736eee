package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"siteshift.example/siteshift/internal/lab/toolchain"
)

const exitTimeout = time.Minute

// processSet runs the peer's programs under an unprivileged account, with their files in one directory.
type processSet struct {
	directory string
	account   toolchain.Account
	commands  []*exec.Cmd
}

func (p *processSet) getPath(name string) string { return filepath.Join(p.directory, name) }

func (p *processSet) writeFile(name, content string) error {
	return errors.Join(os.WriteFile(p.getPath(name), []byte(content), 0o600), p.account.GrantOwnership(p.getPath(name)))
}

// startProcess logs to name.log. The process gets SIGTERM if the benchmark is killed.
func (p *processSet) startProcess(name, program string, arguments ...string) error {
	path, err := exec.LookPath(program)
	if err != nil {
		if path, _ = exec.LookPath(filepath.Join("/usr/sbin", program)); path == "" {
			return fmt.Errorf("%w: run `scripts/install-tools stall-peer`", err)
		}
	}
	logFile, err := os.Create(p.getPath(name + ".log"))
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(path, arguments...)
	command.Dir, command.Stdout, command.Stderr = p.directory, logFile, logFile
	command.Env = []string{"PATH=/usr/bin:/bin", "HOME=" + p.directory, "LC_ALL=C.UTF-8"}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	p.account.PrepareCommand(command)
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", name, err)
	}
	p.commands = append(p.commands, command)
	return nil
}

// stopProcesses ends the processes, the last one first. A Patroni shuts its PostgreSQL down.
func (p *processSet) stopProcesses() (err error) {
	for _, command := range slices.Backward(p.commands) {
		_ = command.Process.Signal(syscall.SIGTERM) // It may have exited.
		killTimer := time.AfterFunc(exitTimeout, func() { _ = command.Process.Kill() })
		_ = command.Wait() // It reports the signal.
		if !killTimer.Stop() {
			err = errors.Join(err, fmt.Errorf("%s was killed %s after SIGTERM", command, exitTimeout))
		}
	}
	p.commands = nil
	return err
}
