package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/bench/internal/fleet"
	"siteshift.example/siteshift/internal/control/enrolment"
	"siteshift.example/siteshift/internal/lab/toolchain"
)

// itemSize is the size of a row of the table items on disk, with its index entry.
const itemSize = 280

// setupSQL has no unique index on writes, so that a doubled write stays visible. The items hardly compress, so that their copies load the link.
const setupSQL = `SET ROLE ` + applicationName + `
CREATE TABLE counters (client int, key int, version int NOT NULL, PRIMARY KEY (client, key)) WITH (fillfactor = 70)
CREATE TABLE writes (client int, sequence int, key int, version int, payload text)
CREATE TABLE items (id int PRIMARY KEY, payload text)
INSERT INTO items SELECT id, encode(sha512(int4send(id)) || sha512(int4send(-id)) || sha256(int4send(id)), 'base64') FROM generate_series(1, %d) id
VACUUM FREEZE ANALYZE items
`

func (d *deployment) getItemCount() int { return max(1, int(d.DatabaseSize/itemSize)) }

// hostRunner runs one host's share of the estate.
type hostRunner struct {
	*deployment
	host            *host
	outputDirectory string
	nodes           *fleet.Supervisor
}

// runHost runs the host's nodes and services until ctx ends. It restarts a node that exits.
func runHost(ctx context.Context, d *deployment, o options) (err error) {
	r := &hostRunner{deployment: d, outputDirectory: o.outputDirectory}
	if r.host, err = d.findHost(o.hostAddress); err != nil {
		return err
	}
	r.nodes, err = fleet.NewSupervisor(r.host.GetDirectory(d.DataDirectory), o.executable, o.outputDirectory)
	if err != nil {
		return err
	}
	if err := r.initializeDirectory(ctx); err != nil {
		return err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	for role, name := range r.host.mapNodeNames() {
		var controlAddresses []string
		if role != fleet.RoleControl {
			controlAddresses = d.listControlAddresses(r.host.Site)
		}
		tasks.Go(func() error { return r.nodes.RunNode(ctx, role, name, controlAddresses...) })
	}
	if d.getDNSHost(r.host.Site) == r.host {
		tasks.Go(func() error { return d.serveInstanceRecords(ctx, r.host) })
	}
	if r.host.hasRole(roleServices) {
		tasks.Go(func() error { return runServices(ctx, d, r.host) })
	}
	tasks.Go(func() error { return r.recordUsage(ctx) })
	return tasks.Wait()
}

// initializeDirectory copies the host's credentials and creates its databases, unless an earlier run has.
func (r *hostRunner) initializeDirectory(ctx context.Context) error {
	if r.nodes.IsInitialized() {
		return nil
	}
	names := r.host.mapNodeNames()
	if name, hasProxy := names[fleet.RoleProxy]; hasProxy {
		tokenPath := enrolment.GetTokenPath(filepath.Join(r.nodes.Directory, fleet.CredentialsEntry, name))
		if err := toolchain.CopyDirectory(ctx, filepath.Join(r.directory, proxyTokenFile), tokenPath); err != nil {
			return err
		}
	}
	if err := errors.Join(r.nodes.Account.GrantOwnership(r.nodes.Directory), r.startDatabases(ctx)); err != nil {
		return err
	}
	err := r.nodes.CopyCredentials(ctx, r.directory, slices.Collect(maps.Values(names))...)
	return errors.Join(err, r.nodes.CopyEntry(ctx, r.directory, fleet.InventoryFile))
}

// startDatabases starts a plain server for each of the host's databases, which the migration adopts.
func (r *hostRunner) startDatabases(ctx context.Context) error {
	if len(r.host.databases) == 0 {
		return nil
	}
	template := filepath.Join(r.nodes.Directory, "template")
	if err := r.createDatabase(ctx, template); err != nil {
		return err
	}
	var servers errgroup.Group
	for _, database := range r.host.databases {
		servers.Go(func() error { return r.startServer(ctx, template, database.Name) })
	}
	return errors.Join(servers.Wait(), os.RemoveAll(template))
}

func (r *hostRunner) startServer(ctx context.Context, template, name string) error {
	directory := filepath.Join(r.nodes.Directory, name)
	if err := toolchain.CopyDirectory(ctx, template, directory); err != nil {
		return err
	}
	settings := fmt.Sprintf("listen_addresses = '%s'\nport = %d\nunix_socket_directories = '%s'\nshared_buffers = 64MB\nmax_connections = %d\n",
		r.host.Address, r.getServerPort(name), r.nodes.Directory, r.countConnections(name))
	if err := os.WriteFile(filepath.Join(directory, "postgresql.conf"), []byte(settings), 0o600); err != nil {
		return err
	}
	command := exec.CommandContext(ctx, filepath.Join(r.PostgresBinDirectory, "pg_ctl"), "start", "--pgdata", directory, "--log", directory+".log")
	command.Dir = "/"
	r.nodes.Account.PrepareCommand(command)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("start %s: %w: %s", name, err, output)
	}
	return nil
}

func (r *hostRunner) createDatabase(ctx context.Context, directory string) error {
	if err := r.nodes.CreateDatabase(ctx, r.PostgresBinDirectory, directory, applicationName, r.password); err != nil {
		return err
	}
	return toolchain.RunSingleUser(ctx, r.nodes.Account, r.PostgresBinDirectory, directory, applicationName, fmt.Sprintf(setupSQL, r.getItemCount()))
}
