package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"go.yaml.in/yaml/v3"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/enrolment"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
)

// The size of the estate. One proxy at each site runs, with a listener for every resource.
const (
	serviceCount       = 1800
	resourceCount      = 320
	batchCount         = 40
	replicaCount       = 3
	agentCountPerSite  = 96
	proxyCountPerSite  = 100
	otherListenerCount = 4

	sourceSite domain.Site = "north"
	targetSite domain.Site = "ridge"
	// weight is that of every batch.
	weight = 20
)

func formatServiceName(index int) string { return fmt.Sprint("service-", index) }

func formatResourceName(index int) string { return fmt.Sprint("database-", index%resourceCount) }

// buildInventory returns an estate in which every service has the given instances at both sites.
func (h *host) buildInventory(directory string, instances []string) *inventory.Inventory {
	inv := &inventory.Inventory{
		FormatVersion: inventory.FormatVersion, SourceSite: sourceSite, TargetSite: targetSite,
		Security: inventory.Security{CredentialsDirectory: filepath.Join(directory, "credentials")},
	}
	for index := range serviceCount {
		inv.Services = append(inv.Services,
			inventory.Service{Name: formatServiceName(index), Instances: map[domain.Site][]string{sourceSite: instances, targetSite: instances}})
	}
	for index := range resourceCount {
		inv.Resources = append(inv.Resources, inventory.Resource{Name: formatResourceName(index), Kind: domain.KindPostgres})
	}
	newEndpoint := func() inventory.Endpoint { return inventory.Endpoint{Address: h.allocateAddress()} }
	for _, site := range []domain.Site{sourceSite, targetSite} {
		newNode := func(role string, index int) inventory.Node {
			name := fmt.Sprintf("%s-%s-%d", site, role, index)
			return inventory.Node{Name: name, Site: site, StateDirectory: filepath.Join(directory, name)}
		}
		for index := range replicaCount {
			inv.Controls = append(inv.Controls, inventory.Control{Node: newNode("control", index), API: newEndpoint(), PeerAddress: h.allocateAddress()})
		}
		for index := range agentCountPerSite {
			inv.Agents = append(inv.Agents, inventory.Agent{
				Node: newNode("agent", index), API: newEndpoint(), Gate: newEndpoint(), Replication: newEndpoint(), SocketDirectory: fmt.Sprintf("/run/%s-%d", site, index),
			})
		}
		for index := range resourceCount * replicaCount {
			resource, agent := &inv.Resources[index/replicaCount], newNode("agent", index%agentCountPerSite)
			resource.Replicas = append(resource.Replicas,
				inventory.Replica{Agent: agent.Name, Address: h.allocateAddress(), DataDirectory: filepath.Join("/data", agent.Name, resource.Name)})
		}
		for index := range proxyCountPerSite {
			proxy := inventory.Proxy{Node: newNode("proxy", index), EgressAddress: h.allocateAddress(), Peer: newEndpoint(), ResourceAddresses: map[string]string{}}
			for offset := range resourceCount {
				if index == 0 || offset < otherListenerCount {
					proxy.ResourceAddresses[formatResourceName(index+offset)] = h.allocateAddress()
				}
			}
			inv.Proxies = append(inv.Proxies, proxy)
		}
	}
	return inv
}

// buildSnapshot returns a plan with one affinity rule for each resource, and every batch at weight.
func buildSnapshot(inv *inventory.Inventory) api.Snapshot {
	plan := &domain.Plan{Batches: make([]domain.Batch, batchCount)}
	snapshot := api.Snapshot{
		RoutingVersion: 1, Plan: plan, Weights: map[string]domain.Weight{}, Routes: map[string]domain.Route{}, Instances: map[string][]string{},
	}
	for index, service := range inv.Services[:serviceCount] {
		batch := &plan.Batches[index%batchCount]
		batch.Name, batch.Members = fmt.Sprint("batch-", index%batchCount), append(batch.Members, service.Name)
		snapshot.Weights[batch.Name], snapshot.Instances[service.Name] = weight, service.Instances[sourceSite]
		if index < resourceCount {
			resource := inv.Resources[index]
			batch.Members = append(batch.Members, resource.Name)
			plan.Affinity = append(plan.Affinity, domain.AffinityRule{Service: service.Name, Operation: "POST /checkout/{id}", Store: resource.Name})
			snapshot.Routes[resource.Name] = domain.Route{Epoch: 1, Site: sourceSite, Agent: resource.Replicas[0].Agent}
		}
	}
	if _, found := inv.FindService(remoteService); found {
		plan.Batches, snapshot.Weights[remoteService] = append(plan.Batches, domain.Batch{Name: remoteService, Members: []string{remoteService}}), 100
	}
	return snapshot
}

// writeDeployment writes the inventory, and the credential and saved snapshot of each of proxies.
func writeDeployment(inventoryPath string, inv *inventory.Inventory, proxies []inventory.Proxy) error {
	authority, _, err := enrolment.InitializeCluster(inv, inv.Controls[0].Name)
	if err != nil {
		return err
	}
	snapshot, err := json.Marshal(map[string]any{"format_version": 1, "snapshot": buildSnapshot(inv)})
	if err != nil {
		return err
	}
	for _, proxy := range proxies {
		subject := identity.Subject{Role: identity.RoleProxy, Name: proxy.Name, Site: proxy.Site}
		bundle, err := authority.IssueCredential(subject, inv.GetCertificateLifetime(), identity.NewChange("benchmark", "new proxy"))
		if err != nil {
			return err
		}
		_, err = identity.Install(filepath.Join(inv.Security.CredentialsDirectory, proxy.Name), bundle)
		if err := errors.Join(err, os.Mkdir(proxy.StateDirectory, 0o700),
			os.WriteFile(filepath.Join(proxy.StateDirectory, "snapshot.json"), snapshot, 0o600)); err != nil {
			return err
		}
	}
	content, err := yaml.Marshal(inv)
	return errors.Join(err, os.WriteFile(inventoryPath, content, 0o600))
}
