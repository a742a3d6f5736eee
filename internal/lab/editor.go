package lab

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/toolchain"
)

// firstAddedHostOffset separates the hosts that an Editor adds to a site from those of the sample estate.
const firstAddedHostOffset = 80

// Editor prepares changes of a running lab for `siteshift inventory apply`. A node that it adds starts with
// StartProcess, from its token and the control addresses alone, and is reached without the link emulator. A lab
// can have one Editor in its life, whose calls must not overlap with other uses of the Lab.
type Editor struct {
	Inventory *inventory.Inventory
	builder   *topologyBuilder
}

// NewEditor returns an editor of the inventory that the lab started with.
func (l *Lab) NewEditor() (*Editor, error) {
	inv, err := inventory.LoadDeployment(l.GetInventoryPath())
	if err != nil {
		return nil, err
	}
	builder := &topologyBuilder{
		Lab: l, inventory: *inv, tools: serverTools{inv.Agents[0].PostgresBinDirectory, inv.Agents[0].RedisServerPath, inv.Agents[0].MySQLServerPath},
		nextHosts: map[domain.Site]int{North: firstNorthHost + firstAddedHostOffset, Ridge: firstRidgeHost + firstAddedHostOffset},
	}
	return &Editor{Inventory: &builder.inventory, builder: builder}, nil
}

// AddProxy adds a proxy to site, and returns its name.
func (e *Editor) AddProxy(site domain.Site) string {
	e.builder.addProxy(site, len(e.builder.listSpecs(RoleProxy))+1)
	return e.startFromControls(e.Inventory.Proxies[len(e.Inventory.Proxies)-1].Node)
}

// ReplaceAgent gives the replicas of the agent called name to a new one, and returns the name of that.
func (e *Editor) ReplaceAgent(name string) string {
	b := e.builder
	replaced, _ := e.Inventory.FindAgent(name)
	e.Inventory.Agents = slices.DeleteFunc(e.Inventory.Agents, func(agent inventory.Agent) bool { return agent.Name == name })
	for index, resource := range e.Inventory.Resources {
		e.Inventory.Resources[index].Replicas = slices.DeleteFunc(resource.Replicas, func(replica inventory.Replica) bool { return replica.Agent == name })
	}
	b.state.Processes = slices.DeleteFunc(b.state.Processes, func(spec processSpec) bool { return spec.Agent == name })
	b.addAgent(replaced.Site, len(b.listSpecs(RoleAgent))+1)
	return e.startFromControls(e.Inventory.Agents[len(e.Inventory.Agents)-1].Node)
}

func (e *Editor) startFromControls(node inventory.Node) (name string) {
	processes := e.builder.state.Processes
	spec := &processes[slices.IndexFunc(processes, func(spec processSpec) bool { return spec.Name == node.Name })]
	spec.Arguments = []string{
		"serve", string(spec.Role), "--name", node.Name, "--credentials-directory", e.builder.getPath(credentialsEntry),
		"--control", strings.Join(e.Inventory.ListControlAddresses(node.Site, node.Site), ","),
	}
	return node.Name
}

// AddDatabase adds a PostgreSQL resource with a stopped server on the first agent, for `siteshift adopt`.
func (e *Editor) AddDatabase(ctx context.Context, name string) error {
	b, port := e.builder, strconv.Itoa(firstResourcePort+len(e.Inventory.Resources))
	replacePort := func(address string) string {
		host, _, _ := net.SplitHostPort(address)
		return net.JoinHostPort(host, port)
	}
	resource := inventory.Resource{Name: name, Kind: domain.KindPostgres, Settings: buildPostgresSettings()}
	for _, agent := range e.Inventory.Agents {
		b.addReplica(&resource, agent.Node, replacePort(agent.API.Address))
	}
	for _, proxy := range e.Inventory.Proxies {
		spec, _ := b.findSpec(proxy.Name)
		proxy.ResourceAddresses[name] = replacePort(proxy.EgressAddress)
		spec.URLs[name] = b.formatURL(RolePostgres, applicationName, proxy.ResourceAddresses[name])
	}
	e.Inventory.Resources, b.state.ExtraDatabases = append(e.Inventory.Resources, resource), append(b.state.ExtraDatabases, name)
	directory := resource.Replicas[0].DataDirectory
	if err := toolchain.RunInitdb(ctx, b.state.Account, b.tools.postgresBinDirectory, directory, b.state.Password); err != nil {
		return err
	}
	return toolchain.CreateApplication(ctx, b.state.Account, b.tools.postgresBinDirectory, directory, applicationName, b.state.Password)
}

// WriteFile writes the edited inventory to path, and makes the new processes known to the lab.
func (e *Editor) WriteFile(path string) error {
	if err := errors.Join(writeYAMLFile(path, e.Inventory), e.builder.saveState()); err != nil {
		return fmt.Errorf("write the edited inventory: %w", err)
	}
	return nil
}
