package main

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/generated"
)

// formatVersion is the version of the specification and of every record file.
const formatVersion = 1

// The files that prepare writes.
const (
	specificationFile = "estate.yaml"
	inventoryFile     = "inventory.yaml"
	clientFile        = "client.yaml"
	passwordFile      = "password"
	credentialsEntry  = "credentials"
)

// The ports of a host. All are below the lowest common range of ephemeral ports.
const (
	controlPort = 2000 + iota
	storePort
	otlpPort
	agentPort
	gatePort
	replicationPort
	ingressPort
	egressPort
	peerPort

	firstServerPort   = 2100
	firstResourcePort = 6400
	firstServicePort  = 10700
)

// callsPerInstance is the rate of calls, received and made, beyond which a service gets another instance.
const callsPerInstance = 400

// role names something that a host runs. A host with roleServices also runs a proxy.
type role string

const (
	roleControl  role = "control"
	roleAgent    role = "agent"
	roleProxy    role = "proxy"
	roleServices role = "services"
)

var sites = []domain.Site{lab.North, lab.Ridge}

// specification is the file that describes one run.
type specification struct {
	FormatVersion  int `yaml:"format_version"`
	generated.Size `yaml:",inline"`
	RequestRate    float64 `yaml:"request_rate"`
	// DatabaseSize is the size of the table that each database starts with.
	DatabaseSize inventory.ByteCount `yaml:"database_size"`
	MaxBatchSize int                 `yaml:"max_batch_size"`
	Link         inventory.Link      `yaml:"link"`
	// DataDirectory is the same absolute path on every host.
	DataDirectory        string `yaml:"data_directory"`
	PostgresBinDirectory string `yaml:"postgres_bin_directory"`
	RedisServerPath      string `yaml:"redis_server_path"`
	Hosts                []host `yaml:"hosts"`
}

type host struct {
	Address netip.Addr  `yaml:"address"`
	Site    domain.Site `yaml:"site"`
	Roles   []role      `yaml:"roles"`
	// services listen on consecutive ports from firstServicePort.
	services []*generated.Handler
	callRate float64
}

func (h *host) hasRole(expected role) bool {
	return slices.Contains(h.Roles, expected) || expected == roleProxy && h.hasRole(roleServices)
}

func (h *host) formatAddress(port int) string {
	return net.JoinHostPort(h.Address.String(), strconv.Itoa(port))
}

func (h *host) formatNodeName(nodeRole role) string {
	return fmt.Sprintf("%s-%s-%s", h.Site, nodeRole, h.Address)
}

// deployment is a workload placed on hosts. Every command derives the same one from the specification.
type deployment struct {
	specification
	workload            *generated.Workload
	directory, password string
	// resourceNames lists the databases in the workload's order, and then the caches.
	resourceNames []string
}

func readSpecification(path string) (*deployment, error) {
	d := &deployment{specification: specification{
		FormatVersion: formatVersion, RequestRate: 60_000, DatabaseSize: 32 << 20, MaxBatchSize: 150,
		Size: generated.Size{Seed: 1, ServiceCount: 1800, DatabaseCount: 320, CacheCount: 16, CallsPerRead: 2, CheckoutShare: 0.0025},
	}}
	if err := inventory.DecodeYAMLFile(path, &d.specification); err != nil {
		return nil, err
	}
	err := d.checkFields()
	if err == nil {
		d.workload, err = generated.GenerateWorkload(d.Size)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, database := range d.workload.Databases {
		d.resourceNames = append(d.resourceNames, database.Name)
	}
	d.resourceNames = append(d.resourceNames, d.workload.Caches...)
	d.assignServices()
	return d, nil
}

// openDeployment reads the directory that prepare wrote.
func openDeployment(directory string) (*deployment, error) {
	d, err := readSpecification(filepath.Join(directory, specificationFile))
	if err != nil {
		return nil, err
	}
	password, err := os.ReadFile(filepath.Join(directory, passwordFile))
	d.directory, d.password = directory, string(password)
	return d, err
}

func (s *specification) checkFields() error {
	switch {
	case s.FormatVersion != formatVersion:
		return fmt.Errorf("format_version is %d, but this build reads version %d", s.FormatVersion, formatVersion)
	case !(s.RequestRate > 0):
		return fmt.Errorf("request_rate is %g, expected a positive rate", s.RequestRate)
	case !filepath.IsAbs(s.DataDirectory) || !filepath.IsAbs(s.PostgresBinDirectory) || !filepath.IsAbs(s.RedisServerPath):
		return fmt.Errorf("data_directory, postgres_bin_directory and redis_server_path are %q, %q and %q, expected absolute paths", s.DataDirectory, s.PostgresBinDirectory, s.RedisServerPath)
	}
	knownRoles := []role{roleControl, roleAgent, roleProxy, roleServices}
	for index, h := range s.Hosts {
		if !h.Address.Is4() || !slices.Contains(sites, h.Site) || slices.ContainsFunc(h.Roles, func(r role) bool { return !slices.Contains(knownRoles, r) }) {
			return fmt.Errorf("hosts[%d] has address %s, site %q and roles %v, expected an IPv4 address, one of %v and any of %v", index, h.Address, h.Site, h.Roles, sites, knownRoles)
		}
	}
	for _, site := range sites {
		if agentCount, serviceCount := len(s.listHosts(site, roleAgent)), len(s.listHosts(site, roleServices)); agentCount < replicaCount || serviceCount == 0 {
			return fmt.Errorf("site %s has %d agent hosts and %d services hosts, expected at least %d and 1", site, agentCount, serviceCount, replicaCount)
		}
	}
	return nil
}

func (s *specification) listHosts(site domain.Site, expected role) (hosts []*host) {
	for index := range s.Hosts {
		if h := &s.Hosts[index]; h.Site == site && h.hasRole(expected) {
			hosts = append(hosts, h)
		}
	}
	return hosts
}

func (s *specification) findHost(address string) (*host, error) {
	index := slices.IndexFunc(s.Hosts, func(h host) bool { return h.Address.String() == address })
	if index < 0 {
		return nil, fmt.Errorf("--host is %q, which is not an address under hosts", address)
	}
	return &s.Hosts[index], nil
}

// assignServices puts the instances of each service, the busiest first, on the least loaded hosts.
func (d *deployment) assignServices() {
	counts := d.workload.CountCalls()
	services := slices.SortedStableFunc(slices.Values(d.workload.Services), func(a, b *generated.Handler) int { return cmp.Compare(counts[b.Node], counts[a.Node]) })
	for _, site := range sites {
		hosts := d.listHosts(site, roleServices)
		for _, service := range services {
			// An idle instance still costs its health probes.
			rate := counts[service.Node]*d.RequestRate + 5
			instanceCount := min(len(hosts), max(2, int(math.Ceil(rate/callsPerInstance))))
			slices.SortStableFunc(hosts, func(a, b *host) int { return cmp.Compare(a.callRate, b.callRate) })
			for _, h := range hosts[:instanceCount] {
				h.services, h.callRate = append(h.services, service), h.callRate+rate/float64(instanceCount)
			}
		}
	}
}

// getProbeHost returns the host at site whose proxy serves a resource to probes and checkers.
func (d *deployment) getProbeHost(site domain.Site, resource string) *host {
	hosts := d.listHosts(site, roleServices)
	return hosts[slices.Index(d.resourceNames, resource)%len(hosts)]
}

// formatResourceURL returns the URL of a resource at the proxy of h.
func (d *deployment) formatResourceURL(h *host, resource string) string {
	index := slices.Index(d.resourceNames, resource)
	if index >= len(d.workload.Databases) {
		return "redis://default:" + d.password + "@" + h.formatAddress(firstResourcePort+index)
	}
	return fmt.Sprintf("postgres://%[1]s:%[2]s@%[3]s/%[1]s?sslmode=disable", applicationName, d.password, h.formatAddress(firstResourcePort+index))
}
