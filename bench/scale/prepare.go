package main

import (
	"cmp"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"go.yaml.in/yaml/v3"

	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/enrolment"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/generated"
)

const (
	replicaCount    = 3
	applicationName = "shop"
	operatorName    = "scale-operator"
	exporterName    = "scale-exporter"
	// keptWALPerWriteRate keeps two minutes of WAL, at 1 KiB a write, for an interrupted stream.
	keptWALPerWriteRate = 120 << 10
)

// prepareDirectory writes everything that the hosts need to directory, which must not exist.
func prepareDirectory(specificationPath, directory string) error {
	d, err := readSpecification(specificationPath)
	if err != nil {
		return err
	}
	content, err := os.ReadFile(specificationPath)
	if err := errors.Join(err, os.Mkdir(directory, 0o700)); err != nil {
		return err
	}
	d.password = rand.Text()
	inv := d.buildInventory()
	config := client.Config{FormatVersion: client.FormatVersion, CredentialDirectory: filepath.Join(credentialsEntry, operatorName), Controls: map[domain.Site][]string{}}
	for _, site := range sites {
		config.Controls[site] = inv.ListControlAddresses(site, site)
	}
	encodedInventory, inventoryError := yaml.Marshal(inv)
	encodedConfig, err := yaml.Marshal(config)
	for name, content := range map[string][]byte{specificationFile: content, inventoryFile: encodedInventory, clientFile: encodedConfig, passwordFile: []byte(d.password)} {
		err = errors.Join(err, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	if err := errors.Join(err, inventoryError); err != nil {
		return err
	}
	return createCredentials(filepath.Join(directory, inventoryFile))
}

func createCredentials(inventoryPath string) error {
	inv, err := inventory.LoadDeployment(inventoryPath)
	if err != nil {
		return err
	}
	first, _, err := enrolment.InitializeCluster(inv, inv.Controls[0].Name)
	if err != nil {
		return err
	}
	for _, subject := range []identity.Subject{{Role: identity.RoleAdmin, Name: operatorName}, {Role: identity.RoleExporter, Name: exporterName}} {
		bundle, err := first.IssueCredential(subject, inv.GetCertificateLifetime(), identity.NewChange("scale", "new estate"))
		if err != nil {
			return err
		}
		if _, err := identity.Install(inv.GetCredentialDirectory(subject.Name), bundle); err != nil {
			return err
		}
	}
	return nil
}

// getHostDirectory returns a directory of its own for each host, so that one machine can run several.
func (d *deployment) getHostDirectory(h *host, elements ...string) string {
	return filepath.Join(d.DataDirectory, h.Address.String(), filepath.Join(elements...))
}

func (d *deployment) buildInventory() *inventory.Inventory {
	inv := &inventory.Inventory{
		FormatVersion: inventory.FormatVersion, SourceSite: lab.North, TargetSite: lab.Ridge, Link: d.Link, Resources: d.buildResources(),
		Ingress:  inventory.Ingress{Routes: map[string]string{checkoutPath: generated.CheckoutService, sitePath: generated.CheckoutService}},
		Analysis: inventory.Analysis{Soak: 2 * time.Second, MinRequestCount: 5, TraceWindow: time.Minute},
		Planning: inventory.Planning{MaxBatchSize: d.MaxBatchSize, RequestRate: d.RequestRate, Routes: []inventory.RouteBudget{{Operation: "POST " + checkoutPath, Critical: true}}},
	}
	instances := map[*generated.Handler]map[domain.Site][]string{}
	for _, service := range d.workload.Services {
		instances[service] = map[domain.Site][]string{}
		inv.Services = append(inv.Services, inventory.Service{Name: service.Node, Instances: instances[service]})
	}
	for _, database := range d.workload.Databases {
		inv.Ingress.Routes["/"+database.Name] = database.Entry.Node
	}
	for index := range d.Hosts {
		h := &d.Hosts[index]
		d.addNodes(inv, h)
		for serviceIndex, service := range h.services {
			instances[service][h.Site] = append(instances[service][h.Site], h.formatAddress(firstServicePort+serviceIndex))
		}
	}
	return inv
}

func (d *deployment) addNodes(inv *inventory.Inventory, h *host) {
	buildNode := func(nodeRole role) inventory.Node {
		return inventory.Node{Name: h.formatNodeName(nodeRole), Site: h.Site, StateDirectory: d.getHostDirectory(h, string(nodeRole))}
	}
	buildEndpoint := func(port int) inventory.Endpoint { return inventory.Endpoint{Address: h.formatAddress(port)} }
	if h.hasRole(roleControl) {
		inv.Controls = append(inv.Controls, inventory.Control{
			Node: buildNode(roleControl), API: buildEndpoint(controlPort), PeerAddress: h.formatAddress(storePort), OTLPAddresses: []string{h.formatAddress(otlpPort)},
		})
	}
	if h.hasRole(roleAgent) {
		inv.Agents = append(inv.Agents, inventory.Agent{
			Node: buildNode(roleAgent), API: buildEndpoint(agentPort), Gate: buildEndpoint(gatePort), Replication: buildEndpoint(replicationPort),
			PostgresBinDirectory: d.PostgresBinDirectory, RedisServerPath: d.RedisServerPath,
		})
	}
	if h.hasRole(roleProxy) {
		inv.Proxies = append(inv.Proxies, inventory.Proxy{
			Node: buildNode(roleProxy), IngressAddress: h.formatAddress(ingressPort), EgressAddress: h.formatAddress(egressPort),
			Peer: buildEndpoint(peerPort), ResourceAddresses: d.mapResourceAddresses(h),
		})
	}
}

// mapResourceAddresses lists only the resources that the clients of the host's proxy use.
func (d *deployment) mapResourceAddresses(h *host) map[string]string {
	used := []string{generated.CheckoutDatabase}
	for _, service := range h.services {
		used = append(used, d.workload.ListStores(service)...)
	}
	addresses := map[string]string{}
	for index, name := range d.resourceNames {
		if slices.Contains(used, name) || d.getProbeHost(h.Site, name) == h {
			addresses[name] = h.formatAddress(firstResourcePort + index)
		}
	}
	return addresses
}

func (d *deployment) buildResources() (resources []inventory.Resource) {
	poolCounts := map[string]int{}
	for _, h := range d.Hosts {
		for _, service := range h.services {
			for _, store := range d.workload.ListStores(service) {
				poolCounts[store]++
			}
		}
	}
	for _, database := range d.workload.Databases {
		connectionCount := 100 + poolSize*poolCounts[database.Name]
		if database.Name == generated.CheckoutDatabase {
			connectionCount += len(d.Hosts)
		}
		keptMebibytes := 64 + int(database.WriteShare*d.RequestRate*keptWALPerWriteRate)>>20
		resources = append(resources, inventory.Resource{Name: database.Name, Kind: domain.KindPostgres, AutoAdopt: true, Settings: map[string]string{
			"shared_buffers": "64MB", "max_connections": strconv.Itoa(connectionCount), "wal_keep_size": strconv.Itoa(keptMebibytes) + "MB",
		}})
	}
	for _, name := range d.workload.Caches {
		resources = append(resources, inventory.Resource{Name: name, Kind: domain.KindRedis, Cache: true, AutoAdopt: true, Settings: map[string]string{"requirepass": d.password}})
	}
	d.assignReplicas(resources)
	return resources
}

// assignReplicas puts the replicas of each resource, the busiest first, on the least loaded hosts.
func (d *deployment) assignReplicas(resources []inventory.Resource) {
	counts := d.workload.CountCalls()
	for _, database := range d.workload.Databases {
		// A write costs about three reads.
		counts[database.Name] += 2 * database.WriteShare
	}
	names := slices.SortedStableFunc(slices.Values(d.resourceNames), func(a, b string) int { return cmp.Compare(counts[b], counts[a]) })
	loads, primaryLoads := map[*host]float64{}, map[*host]float64{}
	for _, site := range sites {
		hosts := d.listHosts(site, roleAgent)
		for _, name := range names {
			index := slices.Index(d.resourceNames, name)
			slices.SortStableFunc(hosts, func(a, b *host) int { return cmp.Compare(loads[a], loads[b]) })
			// A site's first replica becomes its primary, which costs about three standbys.
			slices.SortStableFunc(hosts[:replicaCount], func(a, b *host) int { return cmp.Compare(primaryLoads[a], primaryLoads[b]) })
			// The second term is the cost of an idle replica, and spreads the use of the disks.
			cost := counts[name] + 2/float64(len(names))
			primaryLoads[hosts[0]] += cost
			loads[hosts[0]] += 2 * cost
			for _, h := range hosts[:replicaCount] {
				loads[h] += cost
				resources[index].Replicas = append(resources[index].Replicas, inventory.Replica{
					Agent: h.formatNodeName(roleAgent), Address: h.formatAddress(firstServerPort + index), DataDirectory: d.getHostDirectory(h, name),
				})
			}
		}
	}
}
