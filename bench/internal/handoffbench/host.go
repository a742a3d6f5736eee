package handoffbench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/bench/internal/fleet"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/control/enrolment"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
)

// runHost runs the nodes of the host that -host names until ctx ends. It keeps the data of an earlier run.
func (l *hostList) runHost(ctx context.Context) error {
	index := slices.IndexFunc(l.Hosts, func(h fleet.Host) bool { return h.Address.String() == l.options.hostAddress })
	if index < 0 {
		return fmt.Errorf("-host is %q, which is not an address in %s", l.options.hostAddress, hostListFile)
	}
	nodes, err := fleet.NewSupervisor(l.Hosts[index].GetDirectory(l.DataDirectory), l.options.executable, l.options.logDirectory)
	if err := errors.Join(err, os.MkdirAll(l.options.logDirectory, 0o755)); err != nil {
		return err
	}
	inv := l.buildInventory()
	roles := mapNodeRoles(inv, nodes.Directory)
	if !nodes.IsInitialized() {
		if err := l.initializeHost(ctx, nodes, inv, roles); err != nil {
			return err
		}
	}
	if err := writeYAMLFile(filepath.Join(nodes.Directory, fleet.InventoryFile), inv); err != nil {
		return err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	for name, role := range roles {
		tasks.Go(func() error { return nodes.RunNode(ctx, role, name) })
	}
	return tasks.Wait()
}

// mapNodeRoles returns the role of each node whose state is in hostDirectory, by name.
func mapNodeRoles(inv *inventory.Inventory, hostDirectory string) map[string]fleet.Role {
	roles := map[string]fleet.Role{}
	addNode := func(node inventory.Node, role fleet.Role) {
		if filepath.Dir(node.StateDirectory) == hostDirectory {
			roles[node.Name] = role
		}
	}
	for _, control := range inv.Controls {
		addNode(control.Node, fleet.RoleControl)
	}
	for _, agent := range inv.Agents {
		addNode(agent.Node, fleet.RoleAgent)
	}
	for _, proxy := range inv.Proxies {
		addNode(proxy.Node, fleet.RoleProxy)
	}
	return roles
}

// initializeHost copies the credentials of the nodes in roles, and creates each database whose first replica is here.
func (l *hostList) initializeHost(ctx context.Context, nodes *fleet.Supervisor, inv *inventory.Inventory, roles map[string]fleet.Role) error {
	password, err := l.readPassword()
	if err := errors.Join(err, nodes.Account.GrantOwnership(nodes.Directory)); err != nil {
		return err
	}
	for _, resource := range inv.Resources {
		if first := resource.Replicas[0]; roles[first.Agent] == fleet.RoleAgent {
			err = errors.Join(err, nodes.CreateDatabase(ctx, l.PostgresBinDirectory, first.DataDirectory, applicationName, password))
		}
	}
	return errors.Join(err, nodes.CopyCredentials(ctx, l.options.hostsDirectory, slices.Collect(maps.Keys(roles))...))
}

// attachToHosts returns once every replica is healthy and every proxy answers.
func (s *siteshiftSystem) attachToHosts(ctx context.Context) error {
	l, err := readHostList(s.options)
	if err != nil {
		return err
	}
	password, err := l.readPassword()
	if err != nil {
		return err
	}
	s.clientConfigPath, err = l.writeClientConfig(ctx)
	if err != nil {
		return err
	}
	for _, name := range s.databases {
		var urls []string
		for _, proxy := range l.buildProxies(lab.North, l.options.proxyCount) {
			urls = append(urls, formatURL(applicationName, password, proxy.ResourceAddresses[name], applicationName))
		}
		s.urls = append(s.urls, urls)
	}
	if err := s.waitUntilHealthy(ctx); err != nil {
		return err
	}
	logins, ctx := errgroup.WithContext(ctx)
	logins.SetLimit(connectConcurrency)
	for _, url := range s.urls[0] {
		logins.Go(func() error {
			return waitUntil(ctx, statusPollInterval, func(ctx context.Context) error {
				connection, err := pgx.Connect(ctx, url)
				if err != nil {
					return err
				}
				return connection.Close(ctx)
			})
		})
	}
	return logins.Wait()
}

// writeClientConfig copies the admin's token to the data directory, so that the prepared directory serves the next cluster too.
func (l *hostList) writeClientConfig(ctx context.Context) (path string, err error) {
	operator, err := fleet.NewSupervisor(filepath.Join(l.DataDirectory, "operator"), l.options.executable, "")
	if err != nil {
		return "", err
	}
	path = filepath.Join(operator.Directory, fleet.ClientFile)
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	inv := l.buildInventory()
	config := client.Config{
		FormatVersion: 1, CredentialDirectory: filepath.Join(fleet.CredentialsEntry, enrolment.FirstAdminName), Controls: map[domain.Site][]string{},
	}
	for _, site := range sites {
		config.Controls[site] = inv.ListControlAddresses(site, site)
	}
	return path, errors.Join(operator.CopyCredentials(ctx, l.options.hostsDirectory, enrolment.FirstAdminName), writeYAMLFile(path, config))
}
