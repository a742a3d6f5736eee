package control

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/view"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/rollout"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// maxAuditedDifferenceCount limits the entries that the audit log names for one change.
const maxAuditedDifferenceCount = 20

// firstPollTimeout is the time within which a node that has just enrolled acknowledges the applied version.
const firstPollTimeout = 10 * time.Second

// applyInventory serves rpc.ApplyInventory.
func (n *node) applyInventory(ctx context.Context, request *rpc.ApplyInventoryRequest) (*rpc.InventoryChange, error) {
	base, err := n.readInventory(ctx, nil)
	if err != nil {
		return nil, err
	}
	change := &rpc.InventoryChange{Version: base.Version, IsBaseOutdated: base.Digest != request.Update.BaseDigest}
	next := base.MergeUpdate(&request.Update)
	if change.IsBaseOutdated || base.Version > 0 && next.Digest == base.Digest {
		return change, nil
	}
	check := changeCheck{node: n, current: n.views.GetLatest(), nodes: n.gatherVersions(ctx), baseDigest: base.Digest, trust: n.credential.GetTrust()}
	check.applied, err = n.inventory.DecodeDocument(base)
	if err == nil {
		check.next, err = n.inventory.DecodeDocument(next)
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	update := next.BuildUpdate(base)
	change.Problems = check.findProblems(ctx)
	change.Differences = base.ListDifferences(update, check.isUnadopted)
	if request.DryRun || len(change.Problems) > 0 {
		return change, nil
	}
	// A node is ahead only if both stores and every control node's copy were lost.
	receipt, err := n.submitInventory(ctx, update, max(base.Version, check.nodes.getLatestVersion()), change.Differences)
	if err != nil {
		return nil, err
	}
	change.Version, change.IsBaseOutdated = update.Version, !receipt.IsCommitted
	return change, nil
}

func describeChange(version uint64, differences []inventory.Difference) string {
	parts := []string{fmt.Sprintf("apply version %d of the inventory, with %d changes", version, len(differences))}
	for _, difference := range differences[:min(len(differences), maxAuditedDifferenceCount)] {
		parts = append(parts, difference.Summarize())
	}
	return strings.Join(parts, "; ")
}

// changeCheck compares a change of the inventory with the state of the cluster.
type changeCheck struct {
	*node
	applied, next *inventory.Inventory
	baseDigest    string
	current       *view.View
	nodes         clusterVersions
	trust         identity.Trust
	// pollHealth asks the agents at its first call.
	pollHealth func() map[string][]api.ReplicaStatus
	problems   []string
}

func (c *changeCheck) addProblem(format string, values ...any) {
	c.problems = append(c.problems, fmt.Sprintf(format, values...))
}

func (c *changeCheck) findProblems(ctx context.Context) []string {
	c.pollHealth = sync.OnceValue(func() map[string][]api.ReplicaStatus {
		health, _ := c.pollAgents(ctx, c.applied.Resources)
		return health.Replicas
	})
	c.problems = inventory.CheckChange(c.applied, c.next, c.isUnadopted)
	if len(c.problems) == 0 {
		c.checkClusterState()
	}
	return c.problems
}

// checkClusterState needs a valid change.
func (c *changeCheck) checkClusterState() {
	c.problems = rollout.Machine{Inventory: c.applied, Site: c.self.Site}.CheckInventoryChange(c.current.State, c.next)
	c.checkControls()
	c.checkFirstBase()
	c.checkProxies()
	c.checkOutdatedListeners()
	c.checkReturningProxies()
	c.checkResources()
	c.checkReplacements()
}

// checkControls requires both sites, since one with a restored store may not know the latest version.
func (c *changeCheck) checkControls() {
	hasAnswered := map[domain.Site]bool{}
	for _, control := range c.nodes.answeredControls {
		hasAnswered[control.Site] = true
		if version := c.nodes.versions[control.Name].Version; version > c.applied.Version {
			c.addProblem("control node %s already has version %d; repeat the command", control.Name, version)
		}
	}
	if !hasAnswered[c.otherSite] && !c.isClosed(c.otherSite) && c.current.State.Migration.GetLostSite() != c.otherSite {
		c.addProblem("no control node of site %s answers; a change of the inventory needs both sites", c.otherSite)
	}
}

// checkFirstBase covers the first version, whose base is this control node's file. The other checks say nothing about
// an agent that runs with another file.
func (c *changeCheck) checkFirstBase() {
	if c.applied.Version > 0 {
		return
	}
	var names []string
	for _, name := range slices.Sorted(maps.Keys(c.nodes.versions)) {
		reported := c.nodes.versions[name]
		if !reported.IsRunning || reported.Version > 0 || reported.Digest == "" || reported.Digest == c.baseDigest {
			continue
		}
		if _, isKept := c.next.FindSubject(name); !isKept || slices.ContainsFunc(listAgentResources(c.applied, name), c.isManaged) {
			names = append(names, name)
		}
	}
	if len(names) > 0 {
		c.addProblem("%v run with another inventory file than control node %s, so the first change cannot be checked; "+
			"restart the control nodes with the file of those nodes, and repeat the command", names, c.self.Name)
	}
}

func (c *changeCheck) checkProxies() {
	isKept := map[string]bool{}
	for _, proxy := range c.next.Proxies {
		isKept[proxy.Name] = true
	}
	for _, proxy := range c.applied.Proxies {
		if !isKept[proxy.Name] && c.nodes.versions[proxy.Name].IsRunning {
			c.addProblem("proxy %q is running; stop it before you remove it", proxy.Name)
		}
	}
}

// checkOutdatedListeners declines a new listener address at a proxy that has not acknowledged the applied version. In the
// version from which that proxy would start without the control nodes, the address may belong to another resource.
func (c *changeCheck) checkOutdatedListeners() {
	for _, previous := range c.applied.Proxies {
		if c.nodes.versions[previous.Name].Version >= c.applied.Version {
			continue
		}
		proxy, isKept := c.next.FindProxy(previous.Name)
		isNew := func(address, appliedAddress string) bool { return address != "" && address != appliedAddress }
		index := slices.IndexFunc(c.next.Resources, func(resource inventory.Resource) bool {
			applied, _ := c.applied.FindResource(resource.Name)
			return isNew(proxy.GetResourceAddress(resource), previous.GetResourceAddress(applied)) ||
				isNew(proxy.GetReadOnlyAddress(resource), previous.GetReadOnlyAddress(applied))
		})
		if isKept && index >= 0 {
			c.addProblem("proxy %q has not acknowledged version %d, so it could serve another resource at the new address of %q; start or remove it first",
				proxy.Name, c.applied.Version, c.next.Resources[index].Name)
		}
	}
}

// checkReturningProxies declines to add a proxy that has a valid credential and has not acknowledged the applied version.
// It may have been removed earlier, and would start without the control nodes from the listeners that it had then.
func (c *changeCheck) checkReturningProxies() {
	for _, credential := range c.trust.ListCredentials() {
		_, isApplied := c.applied.FindProxy(credential.Name)
		_, isListed := c.next.FindProxy(credential.Name)
		isValid := !credential.EnrolledAt.IsZero() && credential.Revoked.IsZero() && time.Now().Before(credential.ExpiresAt)
		isOutdated := c.nodes.versions[credential.Name].Version < c.applied.Version && time.Since(credential.EnrolledAt) > firstPollTimeout
		if isListed && !isApplied && isValid && isOutdated {
			c.addProblem("proxy %q has a credential and has not acknowledged version %d, so it could serve the listeners of an earlier one; "+
				"run `siteshift credential revoke %[1]s`, and give it a new token", credential.Name, c.applied.Version)
		}
	}
}

func (c *changeCheck) checkResources() {
	isKept := map[string]bool{}
	for _, resource := range c.next.Resources {
		isKept[resource.Name] = true
		if _, isKnown := c.current.Routes[resource.Name]; !isKnown && c.current.State.Migration.IsFinalized {
			c.addProblem("resource %q cannot be added, because the migration is finalized", resource.Name)
		}
	}
	for _, resource := range c.applied.Resources {
		if !isKept[resource.Name] && c.isManaged(resource.Name) && !c.isDetachedEverywhere(resource) {
			c.addProblem("resource %q is adopted; run `siteshift detach %[1]s` before you remove it", resource.Name)
		}
	}
}

// isDetachedEverywhere asks the agents, since no detached replica verifies a restored record.
func (c *changeCheck) isDetachedEverywhere(resource inventory.Resource) bool {
	replicas := c.pollHealth()[resource.Name]
	replicaCount := len(resource.Replicas)
	if isClosed := (rollout.Machine{Inventory: c.applied}).FindClosedReplicas(c.current.State.Migration); isClosed(resource.Name, c.applied.SourceSite) {
		replicaCount = len(c.applied.ListReplicaAgents(resource, c.applied.TargetSite))
	}
	return len(replicas) == replicaCount &&
		!slices.ContainsFunc(replicas, func(replica api.ReplicaStatus) bool { return replica.Management != api.ManagementDetached })
}

// isManaged is also true during an adoption, which has no record yet.
func (c *changeCheck) isManaged(resource string) bool {
	isClosed := rollout.Machine{Inventory: c.applied}.FindClosedReplicas(c.current.State.Migration)
	for site, records := range c.current.Records {
		if record := records[resource]; (record.Initialized || record.Unverified) && !record.Detached && !isClosed(resource, site) {
			return true
		}
	}
	return slices.ContainsFunc(c.pollHealth()[resource], func(replica api.ReplicaStatus) bool { return replica.Management.IsAdopted() })
}

// isUnadopted implements inventory.AdoptionTest.
func (c *changeCheck) isUnadopted(resource string) bool {
	return !c.isManaged(resource) && api.ResourceStatus{Replicas: c.pollHealth()[resource]}.GetUnmanagedState() == api.ManagementObserved
}

// checkReplacements keeps each resource writable, on the same primary, while its new replica is copied.
func (c *changeCheck) checkReplacements() {
	fences := c.current.State.ListFences()
	for _, r := range inventory.ListReplacements(c.applied, c.next) {
		removed := r.Removed[0].Agent
		if record := c.current.Records[r.Site][r.Resource]; record.Detached && !record.Unverified && record.GetRoute(r.Site).Agent == removed {
			// A dead host must stay replaceable, since an adoption needs every agent.
			if c.nodes.versions[removed].IsRunning {
				c.addProblem("%s holds the detached primary of %q, whose latest writes the other replicas may lack; "+
					"adopt the resource and evacuate that agent, or stop it if another server has become the primary", removed, r.Resource)
			}
			continue
		}
		if !c.isManaged(r.Resource) {
			continue
		}
		if _, isMoving := fences[r.Resource]; isMoving {
			c.addProblem("resource %q is being handed over; replace its replica on %s afterwards", r.Resource, removed)
		}
		if c.current.Routes[r.Resource].Agent == removed {
			c.addProblem("%s holds the primary of %q; run `siteshift evacuate %[1]s` first", removed, r.Resource)
		}
		for _, replica := range c.pollHealth()[r.Resource] {
			if replica.Agent != removed && !c.nodes.versions[replica.Agent].IsRunning {
				c.addProblem("agent %s holds a replica of %q and does not follow the inventory; upgrade it first", replica.Agent, r.Resource)
			}
		}
		for _, kept := range r.Kept {
			isHealthy := func(replica api.ReplicaStatus) bool { return replica.Agent == kept.Agent && replica.Healthy }
			if !slices.ContainsFunc(c.pollHealth()[r.Resource], isHealthy) {
				c.addProblem("the replica of %q on %s is not healthy, so site %s would have no majority without %s", r.Resource, kept.Agent, r.Site, removed)
			}
		}
	}
}
