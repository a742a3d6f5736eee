package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/internal/clock"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/enrolment"
	"siteshift.example/siteshift/internal/lab/toolchain"
)

const (
	restartDelay = time.Second
	stopTimeout  = 30 * time.Second
	// itemSize is the size of a row of the table items on disk, with its index entry.
	itemSize = 280
)

// setupSQL has no unique index on writes, so that a doubled write stays visible.
const setupSQL = `SET ROLE ` + applicationName + `
CREATE TABLE counters (client int, key int, version int NOT NULL, PRIMARY KEY (client, key)) WITH (fillfactor = 70)
CREATE TABLE writes (client int, sequence int, key int, version int, payload text)
CREATE TABLE items (id int PRIMARY KEY, payload text)
INSERT INTO items SELECT id, rpad(md5(id::text) || md5((-id)::text), 220, ' description') FROM generate_series(1, %d) id
VACUUM FREEZE ANALYZE items
`

func (d *deployment) getItemCount() int { return max(1, int(d.DatabaseSize/itemSize)) }

// hostRunner runs one host's share of the estate.
type hostRunner struct {
	*deployment
	host                        *host
	executable, outputDirectory string
	account                     toolchain.Account
}

// runHost runs the host's nodes and services until ctx ends. It restarts a node that exits.
func runHost(ctx context.Context, d *deployment, o options) (err error) {
	r := &hostRunner{deployment: d, outputDirectory: o.outputDirectory}
	if r.host, err = d.findHost(o.hostAddress); err != nil {
		return err
	}
	if r.executable, err = filepath.Abs(o.executable); err != nil {
		return err
	}
	if err := r.initializeDirectory(ctx); err != nil {
		return err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	for _, nodeRole := range []role{roleControl, roleAgent, roleProxy} {
		if r.host.hasRole(nodeRole) {
			tasks.Go(func() error { return r.superviseNode(ctx, nodeRole) })
		}
	}
	if r.host.hasRole(roleServices) {
		tasks.Go(func() error { return runServices(ctx, d, r.host) })
	}
	tasks.Go(func() error { return r.recordUsage(ctx) })
	return tasks.Wait()
}

// initializeDirectory copies the host's credentials and creates its databases, unless an earlier run has.
func (r *hostRunner) initializeDirectory(ctx context.Context) (err error) {
	directory := r.getHostDirectory(r.host)
	if err := os.MkdirAll(filepath.Join(directory, credentialsEntry), 0o755); err != nil {
		return err
	}
	if r.account, err = toolchain.SelectAccount(directory+"/.", r.executable); err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Join(directory, inventoryFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := errors.Join(r.account.GrantOwnership(directory), r.createDatabases(ctx)); err != nil {
		return err
	}
	var names []string
	for _, nodeRole := range []role{roleControl, roleAgent, roleProxy} {
		name := filepath.Join(credentialsEntry, r.host.formatNodeName(nodeRole))
		names = append(names, name, enrolment.GetTokenPath(name))
	}
	for _, name := range append(names, inventoryFile) {
		if _, statError := os.Stat(filepath.Join(r.directory, name)); statError == nil {
			err = errors.Join(err, toolchain.CopyDirectory(ctx, filepath.Join(r.directory, name), filepath.Join(directory, name)), r.account.GrantOwnership(filepath.Join(directory, name)))
		}
	}
	return err
}

// createDatabases fills the first replica of each database. The agents seed the other five.
func (r *hostRunner) createDatabases(ctx context.Context) error {
	var template string
	for _, resource := range r.buildResources() {
		first := resource.Replicas[0]
		var err error
		switch {
		case resource.Kind != domain.KindPostgres || first.Agent != r.host.formatNodeName(roleAgent):
		case template == "":
			template, err = first.DataDirectory, r.createDatabase(ctx, first.DataDirectory)
		default:
			err = toolchain.CopyDirectory(ctx, template, first.DataDirectory)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *hostRunner) createDatabase(ctx context.Context, directory string) error {
	if err := toolchain.RunInitdb(ctx, r.account, r.PostgresBinDirectory, directory, r.password); err != nil {
		return err
	}
	rules := "local all all trust\nlocal replication all trust\nhost all " + applicationName + " all scram-sha-256\n"
	return errors.Join(
		os.WriteFile(filepath.Join(directory, "pg_hba.conf"), []byte(rules), 0o600),
		toolchain.CreateApplication(ctx, r.account, r.PostgresBinDirectory, directory, applicationName, r.password),
		toolchain.RunSingleUser(ctx, r.account, r.PostgresBinDirectory, directory, applicationName, fmt.Sprintf(setupSQL, r.getItemCount())))
}

func (r *hostRunner) getPIDPath(nodeRole role) string {
	return r.getHostDirectory(r.host, string(nodeRole)+".pid")
}

func (r *hostRunner) superviseNode(ctx context.Context, nodeRole role) error {
	name := r.host.formatNodeName(nodeRole)
	logFile, err := os.OpenFile(filepath.Join(r.outputDirectory, name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	for ctx.Err() == nil {
		command := exec.CommandContext(ctx, r.executable, "serve", string(nodeRole), "--inventory", r.getHostDirectory(r.host, inventoryFile), "--name", name)
		command.Dir, command.Stdout, command.Stderr = "/", logFile, logFile
		command.Env = append(os.Environ(), "HOME="+r.getHostDirectory(r.host))
		command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGTERM) }, stopTimeout
		command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
		r.account.PrepareCommand(command)
		if err := command.Start(); err != nil {
			return fmt.Errorf("start %s: %w", name, err)
		}
		err := errors.Join(os.WriteFile(r.getPIDPath(nodeRole), []byte(strconv.Itoa(command.Process.Pid)), 0o644), command.Wait())
		if clock.Sleep(ctx, restartDelay) == nil {
			slog.Warn("restarting a node", "name", name, "error", err)
		}
	}
	return nil
}
