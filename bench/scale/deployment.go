package main

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"siteshift.example/siteshift/bench/internal/fleet"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/generated"
)

// formatVersion is the version of the specification and of every record file.
const formatVersion = 1

// specificationFile is the copy of the specification that prepare writes.
const specificationFile = "estate.yaml"

const firstServicePort = 10700

// maxWriteProbeInterval bounds the length of a hold that the probes can miss.
const maxWriteProbeInterval = 250 * time.Millisecond

// callsPerInstance is the rate of calls, received and made, beyond which a service gets another instance.
const callsPerInstance = 400

// maxInstanceCount keeps a service's SRV records within one UDP reply of 1,232 bytes, since the DNS server here has no TCP.
const maxInstanceCount = 30

const (
	// roleServices makes a host run services, and a proxy.
	roleServices fleet.Role = "services"
	// roleDedicated makes a host run an agent for one database alone. Three serve the one with the most writes, and three more the checkout's.
	roleDedicated fleet.Role = "dedicated"
)

var sites = []domain.Site{lab.North, lab.Ridge}

// specification is the file that describes one run.
type specification struct {
	FormatVersion  int `yaml:"format_version"`
	generated.Size `yaml:",inline"`
	RequestRate    float64 `yaml:"request_rate"`
	// WriteProbeInterval is the time between two probes of a database from one site.
	WriteProbeInterval time.Duration `yaml:"write_probe_interval"`
	// PoolSize is the most connections of one service instance to one database.
	PoolSize int32 `yaml:"pool_size"`
	// DatabaseSize is the size of the table that each database starts with.
	DatabaseSize inventory.ByteCount `yaml:"database_size"`
	MaxBatchSize int                 `yaml:"max_batch_size"`
	// BatchCount applies if MaxBatchSize is 0.
	BatchCount int                `yaml:"batch_count"`
	Link       inventory.Link     `yaml:"link"`
	Analysis   inventory.Analysis `yaml:"analysis"`
	// DataDirectory is the same absolute path on every host.
	DataDirectory        string `yaml:"data_directory"`
	PostgresBinDirectory string `yaml:"postgres_bin_directory"`
	RedisServerPath      string `yaml:"redis_server_path"`
	Hosts                []host `yaml:"hosts"`
}

type host struct {
	fleet.Host `yaml:",inline"`
	// services listen on consecutive ports from firstServicePort.
	services []*generated.Handler
	callRate float64
	// databases run on the host before the adoption, and receive databaseCallShare calls for each request.
	databases         []generated.Database
	databaseCallShare float64
}

func (h *host) getAgentRole() fleet.Role {
	if h.hasRole(roleDedicated) {
		return roleDedicated
	}
	return fleet.RoleAgent
}

// FormatAgentName returns a name that a pattern of placement.agents can select by its role.
func (h *host) FormatAgentName() string { return h.FormatNodeName(h.getAgentRole()) }

// mapNodeNames returns the name of each of the host's nodes, by its role in siteshift.
func (h *host) mapNodeNames() map[fleet.Role]string {
	names := map[fleet.Role]string{}
	for _, role := range []fleet.Role{fleet.RoleControl, fleet.RoleProxy} {
		if h.hasRole(role) {
			names[role] = h.FormatNodeName(role)
		}
	}
	if h.hasRole(h.getAgentRole()) {
		names[fleet.RoleAgent] = h.FormatAgentName()
	}
	return names
}

func (h *host) hasRole(expected fleet.Role) bool {
	return slices.Contains(h.Roles, expected) || expected == fleet.RoleProxy && h.hasRole(roleServices)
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
		FormatVersion: formatVersion, RequestRate: 60_000, WriteProbeInterval: 200 * time.Millisecond, PoolSize: 8, DatabaseSize: 32 << 20, BatchCount: 12,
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
	d.assignDatabases()
	return d, nil
}

// openDeployment reads the directory that prepare wrote.
func openDeployment(directory string) (*deployment, error) {
	d, err := readSpecification(filepath.Join(directory, specificationFile))
	if err != nil {
		return nil, err
	}
	password, err := os.ReadFile(filepath.Join(directory, fleet.PasswordFile))
	d.directory, d.password = directory, string(password)
	return d, err
}

func (s *specification) checkFields() error {
	switch {
	case s.FormatVersion != formatVersion:
		return fmt.Errorf("format_version is %d, but this build reads version %d", s.FormatVersion, formatVersion)
	case !(s.RequestRate > 0):
		return fmt.Errorf("request_rate is %g, expected a positive rate", s.RequestRate)
	case s.PoolSize < 1:
		return fmt.Errorf("pool_size is %d, expected at least 1", s.PoolSize)
	case s.WriteProbeInterval <= 0 || s.WriteProbeInterval > maxWriteProbeInterval:
		return fmt.Errorf("write_probe_interval is %s, expected a positive duration of at most %s", s.WriteProbeInterval, maxWriteProbeInterval)
	case !filepath.IsAbs(s.DataDirectory) || !filepath.IsAbs(s.PostgresBinDirectory) || !filepath.IsAbs(s.RedisServerPath):
		return fmt.Errorf("data_directory, postgres_bin_directory and redis_server_path are %q, %q and %q, expected absolute paths",
			s.DataDirectory, s.PostgresBinDirectory, s.RedisServerPath)
	}
	knownRoles := []fleet.Role{fleet.RoleControl, fleet.RoleAgent, fleet.RoleProxy, roleServices, roleDedicated}
	for index, h := range s.Hosts {
		if !h.Address.Is4() || !slices.Contains(sites, h.Site) || slices.ContainsFunc(h.Roles, func(r fleet.Role) bool { return !slices.Contains(knownRoles, r) }) {
			return fmt.Errorf("hosts[%d] has address %s, site %q and roles %v, expected an IPv4 address, one of %v and any of %v",
				index, h.Address, h.Site, h.Roles, sites, knownRoles)
		}
	}
	for _, site := range sites {
		for role, minCount := range map[fleet.Role]int{fleet.RoleControl: replicaCount, fleet.RoleAgent: replicaCount, roleServices: 1} {
			if count := len(s.listHosts(site, role)); count < minCount {
				return fmt.Errorf("site %s has %d hosts with the role %s, expected at least %d", site, count, role, minCount)
			}
		}
	}
	return nil
}

func (s *specification) listHosts(site domain.Site, expected fleet.Role) (hosts []*host) {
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
	services := slices.SortedStableFunc(slices.Values(d.workload.Services), func(a, b *generated.Handler) int {
		return cmp.Compare(counts[b.Node], counts[a.Node])
	})
	for _, site := range sites {
		hosts := d.listHosts(site, roleServices)
		for _, service := range services {
			// An idle instance still costs its health probes.
			rate := counts[service.Node]*d.RequestRate + 5
			instanceCount := min(len(hosts), maxInstanceCount, max(2, int(math.Ceil(rate/callsPerInstance))))
			slices.SortStableFunc(hosts, func(a, b *host) int { return cmp.Compare(a.callRate, b.callRate) })
			for _, h := range hosts[:instanceCount] {
				h.services, h.callRate = append(h.services, service), h.callRate+rate/float64(instanceCount)
			}
		}
	}
}

// assignDatabases puts each database, the busiest first, on the least loaded data host of the source site.
func (d *deployment) assignDatabases() {
	counts := d.workload.CountCalls()
	databases := slices.SortedStableFunc(slices.Values(d.workload.Databases), func(a, b generated.Database) int { return compareWriteShares(b, a) })
	dedicated := d.listHosts(lab.North, roleDedicated)
	names := slices.Compact([]string{databases[0].Name, generated.CheckoutDatabase})
	for index, name := range names[:min(len(names), len(dedicated)/replicaCount)] {
		databaseIndex := slices.IndexFunc(databases, func(database generated.Database) bool { return database.Name == name })
		dedicated[index*replicaCount].databases = []generated.Database{databases[databaseIndex]}
		databases = slices.Delete(databases, databaseIndex, databaseIndex+1)
	}
	for _, database := range databases {
		h := slices.MinFunc(d.listHosts(lab.North, fleet.RoleAgent), func(a, b *host) int { return cmp.Compare(a.databaseCallShare, b.databaseCallShare) })
		h.databases = append(h.databases, database)
		// A write costs about three reads. The last term is the cost of an idle server.
		h.databaseCallShare += counts[database.Name] + 2*database.WriteShare + 2/float64(len(databases))
	}
}

func (d *deployment) getServerPort(resource string) int {
	return fleet.FirstServerPort + slices.Index(d.resourceNames, resource)
}

// countConnections returns the most connections that the clients of database open, with a reserve for probes and agents.
func (d *deployment) countConnections(database string) int {
	count := 100
	for _, h := range d.Hosts {
		if database == generated.CheckoutDatabase {
			count++
		}
		for _, service := range h.services {
			if slices.Contains(d.workload.ListStores(service), database) {
				count += int(d.PoolSize)
			}
		}
	}
	return count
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
		return "redis://default:" + d.password + "@" + h.FormatAddress(fleet.FirstResourcePort+index)
	}
	return fmt.Sprintf("postgres://%[1]s:%[2]s@%[3]s/%[1]s?sslmode=disable", applicationName, d.password, h.FormatAddress(fleet.FirstResourcePort+index))
}
