package handoffbench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"go.yaml.in/yaml/v3"

	"siteshift.example/siteshift/bench/internal/fleet"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
)

const (
	hostListFile = "hosts.yaml"
	// maxProxyCount is the number of proxies at north that -prepare issues tokens for.
	maxProxyCount = 200
	replicaCount  = 3
	controlCount  = 3
)

// hostList is a deployment on separate hosts.
type hostList struct {
	// DataDirectory is the same absolute path on every host.
	DataDirectory string         `yaml:"data_directory"`
	Link          inventory.Link `yaml:"link"`
	Hosts         []fleet.Host   `yaml:"hosts"`
	// PostgresBinDirectory holds the server's executables on every host.
	PostgresBinDirectory string `yaml:"postgres_bin_directory"`

	options options
}

func readHostList(o options) (*hostList, error) {
	l, path := &hostList{options: o}, filepath.Join(o.hostsDirectory, hostListFile)
	if err := inventory.DecodeYAMLFile(path, l); err != nil {
		return nil, err
	}
	if !filepath.IsAbs(l.DataDirectory) || !filepath.IsAbs(l.PostgresBinDirectory) {
		return nil, fmt.Errorf("%s: data_directory and postgres_bin_directory are %q and %q, expected absolute paths", path, l.DataDirectory, l.PostgresBinDirectory)
	}
	for _, site := range sites {
		agentCount := len(l.listHosts(site, fleet.RoleAgent))
		controlHostCount, proxyCount := len(l.listHosts(site, fleet.RoleControl)), len(l.listHosts(site, fleet.RoleProxy))
		if agentCount < replicaCount || controlHostCount == 0 || proxyCount == 0 {
			return nil, fmt.Errorf("%s: site %s has %d agent, %d control and %d proxy hosts, expected at least %d, 1 and 1",
				path, site, agentCount, controlHostCount, proxyCount, replicaCount)
		}
	}
	return l, nil
}

func (l *hostList) listHosts(site domain.Site, role fleet.Role) []fleet.Host {
	return slices.DeleteFunc(slices.Clone(l.Hosts), func(h fleet.Host) bool { return h.Site != site || !slices.Contains(h.Roles, role) })
}

// prepareDirectory creates credentials that serve every shape. The measured executable creates them, so that it can read them.
func (l *hostList) prepareDirectory(ctx context.Context) error {
	l.options.proxyCount = maxProxyCount
	inv, path := l.buildInventory(), filepath.Join(l.options.hostsDirectory, fleet.InventoryFile)
	if err := writeYAMLFile(path, inv); err != nil {
		return err
	}
	output, err := exec.CommandContext(ctx, l.options.executable, "credential", "init", "--inventory", path, "--name", inv.Controls[0].Name).CombinedOutput()
	if err != nil {
		return fmt.Errorf("siteshift credential init: %w: %s", err, output)
	}
	return os.WriteFile(filepath.Join(l.options.hostsDirectory, fleet.PasswordFile), []byte(rand.Text()), 0o600)
}

func (l *hostList) readPassword() (string, error) {
	password, err := os.ReadFile(filepath.Join(l.options.hostsDirectory, fleet.PasswordFile))
	if err != nil {
		return "", fmt.Errorf("%w: run with -prepare first", err)
	}
	return string(password), nil
}

func writeYAMLFile(path string, value any) error {
	content, err := yaml.Marshal(value)
	return errors.Join(err, os.WriteFile(path, content, 0o644))
}

func (l *hostList) buildInventory() *inventory.Inventory {
	inv := &inventory.Inventory{FormatVersion: 1, SourceSite: lab.North, TargetSite: lab.Ridge, Link: l.Link}
	for _, site := range sites {
		controlHosts := l.listHosts(site, fleet.RoleControl)
		for index := range controlCount {
			inv.Controls = append(inv.Controls, controlHosts[index%len(controlHosts)].BuildControl(l.DataDirectory, index/len(controlHosts)))
		}
		for _, h := range l.listHosts(site, fleet.RoleAgent) {
			inv.Agents = append(inv.Agents, h.BuildAgent(l.DataDirectory, l.PostgresBinDirectory, ""))
		}
	}
	inv.Proxies = append(l.buildProxies(lab.North, l.options.proxyCount), l.buildProxies(lab.Ridge, 1)...)
	for index, name := range l.options.listDatabases() {
		settings := buildServerSettings(l.options, "")
		resource := inventory.Resource{Name: name, Kind: domain.KindPostgres, AutoAdopt: true, Settings: settings}
		for _, site := range sites {
			hosts := l.listHosts(site, fleet.RoleAgent)
			// The first replicas, which start as the primaries, rotate over the hosts.
			for offset := range replicaCount {
				h := hosts[(index+offset)%len(hosts)]
				resource.Replicas = append(resource.Replicas, inventory.Replica{
					Agent: h.FormatNodeName(fleet.RoleAgent), Address: h.FormatAddress(fleet.FirstServerPort + index), DataDirectory: h.GetDirectory(l.DataDirectory, name),
				})
			}
		}
		inv.Resources = append(inv.Resources, resource)
	}
	return inv
}

// buildProxies spreads count proxies over the site's proxy hosts.
func (l *hostList) buildProxies(site domain.Site, count int) (proxies []inventory.Proxy) {
	hosts, databases := l.listHosts(site, fleet.RoleProxy), l.options.listDatabases()
	for index := range count {
		h, firstPort := hosts[index%len(hosts)], fleet.FirstResourcePort+index/len(hosts)*(2+len(databases))
		proxy := inventory.Proxy{
			Node:          h.BuildNode(l.DataDirectory, fleet.Role(fmt.Sprint(fleet.RoleProxy, index))),
			EgressAddress: h.FormatAddress(firstPort), Peer: h.BuildEndpoint(firstPort + 1), ResourceAddresses: map[string]string{},
		}
		for offset, name := range databases {
			proxy.ResourceAddresses[name] = h.FormatAddress(firstPort + 2 + offset)
		}
		proxies = append(proxies, proxy)
	}
	return proxies
}
