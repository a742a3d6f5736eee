package fleet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"siteshift.example/siteshift/internal/control/enrolment"
	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	restartDelay = time.Second
	// StopTimeout is the time from SIGTERM to SIGKILL.
	StopTimeout = 30 * time.Second
)

// Supervisor runs the nodes of one host.
type Supervisor struct {
	// Directory holds the host's inventory, credentials and data.
	Directory                string
	Account                  toolchain.Account
	executable, logDirectory string
}

// NewSupervisor creates directory, and selects the account that the nodes run under.
func NewSupervisor(directory, executable, logDirectory string) (*Supervisor, error) {
	executable, err := filepath.Abs(executable)
	if err := errors.Join(err, os.MkdirAll(filepath.Join(directory, CredentialsEntry), 0o755)); err != nil {
		return nil, err
	}
	account, err := toolchain.SelectAccount(directory+"/.", executable)
	return &Supervisor{Directory: directory, Account: account, executable: executable, logDirectory: logDirectory}, err
}

// IsInitialized reports whether an earlier run has written the host's inventory.
func (s *Supervisor) IsInitialized() bool {
	_, err := os.Stat(filepath.Join(s.Directory, InventoryFile))
	return err == nil
}

// CopyCredentials copies the credential or the token that preparedDirectory has for each of names.
func (s *Supervisor) CopyCredentials(ctx context.Context, preparedDirectory string, names ...string) (err error) {
	for _, name := range names {
		credential := filepath.Join(CredentialsEntry, name)
		for _, entry := range []string{credential, enrolment.GetTokenPath(credential)} {
			if _, statError := os.Stat(filepath.Join(preparedDirectory, entry)); statError == nil {
				err = errors.Join(err, s.CopyEntry(ctx, preparedDirectory, entry))
			}
		}
	}
	return err
}

// CopyEntry copies a file or a directory of preparedDirectory to the host's directory.
func (s *Supervisor) CopyEntry(ctx context.Context, preparedDirectory, entry string) error {
	destination := filepath.Join(s.Directory, entry)
	return errors.Join(toolchain.CopyDirectory(ctx, filepath.Join(preparedDirectory, entry), destination), s.Account.GrantOwnership(destination))
}

// CreateDatabase creates a stopped cluster with a role and a database, both called applicationName.
func (s *Supervisor) CreateDatabase(ctx context.Context, binDirectory, dataDirectory, applicationName, password string) error {
	if err := toolchain.RunInitdb(ctx, s.Account, binDirectory, dataDirectory, password); err != nil {
		return err
	}
	rules := "local all all trust\nlocal replication all trust\nhost all " + applicationName + " all scram-sha-256\n"
	return errors.Join(
		os.WriteFile(filepath.Join(dataDirectory, "pg_hba.conf"), []byte(rules), 0o600),
		toolchain.CreateApplication(ctx, s.Account, binDirectory, dataDirectory, applicationName, password))
}

// GetPIDPath returns the file that holds the process ID of the node called name.
func (s *Supervisor) GetPIDPath(name string) string { return filepath.Join(s.Directory, name+".pid") }

// RunNode runs the node called name until ctx ends, and restarts it if it exits. With controlAddresses, the node needs no inventory file.
func (s *Supervisor) RunNode(ctx context.Context, role Role, name string, controlAddresses ...string) error {
	arguments := []string{"serve", string(role), "--name", name}
	if len(controlAddresses) == 0 {
		arguments = append(arguments, "--inventory", filepath.Join(s.Directory, InventoryFile))
	} else {
		arguments = append(arguments, "--control", strings.Join(controlAddresses, ","), "--credentials-directory", filepath.Join(s.Directory, CredentialsEntry))
	}
	logFile, err := os.OpenFile(filepath.Join(s.logDirectory, name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	for ctx.Err() == nil {
		command := exec.CommandContext(ctx, s.executable, arguments...)
		command.Dir, command.Stdout, command.Stderr = "/", logFile, logFile
		command.Env = append(os.Environ(), "HOME="+s.Directory)
		command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGTERM) }, StopTimeout
		// A kernel with autogroups shares the processors between sessions, and each PostgreSQL process has its own.
		command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGTERM}
		s.Account.PrepareCommand(command)
		if err := command.Start(); err != nil {
			return fmt.Errorf("start %s: %w", name, err)
		}
		err := errors.Join(os.WriteFile(s.GetPIDPath(name), []byte(strconv.Itoa(command.Process.Pid)), 0o644), command.Wait())
		if clock.Sleep(ctx, restartDelay) == nil {
			slog.Warn("restarting a node", "name", name, "error", err)
		}
	}
	return nil
}
