package inventory

import (
	"fmt"
	"slices"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
)

// AdoptionTest reports whether the resource called name has never been adopted, so that any key of its replicas may still change.
type AdoptionTest func(name string) bool

// changeChecker collects what a running cluster cannot do to get from applied to next.
type changeChecker struct {
	applied, next *Inventory
	isUnadopted   AdoptionTest
	problems      []string
}

// CheckChange returns the reasons for which next cannot follow applied.
func CheckChange(applied, next *Inventory, isUnadopted AdoptionTest) (problems []string) {
	v := newValidator(next, "")
	v.checkDeployment()
	if err := v.joinProblems(); err != nil {
		return []string{err.Error()}
	}
	c := &changeChecker{applied: applied, next: next, isUnadopted: isUnadopted}
	if applied.SourceSite != next.SourceSite || applied.TargetSite != next.TargetSite {
		c.addProblem("source_site and target_site cannot change from %q and %q", applied.SourceSite, applied.TargetSite)
	}
	c.checkSubjects()
	c.checkControls()
	c.checkAgents()
	c.checkResources()
	c.checkListeners()
	for _, replacement := range ListReplacements(applied, next) {
		c.checkReplacement(replacement)
	}
	return c.problems[:min(len(c.problems), maxReportedProblems)]
}

func (c *changeChecker) addProblem(format string, values ...any) {
	c.problems = append(c.problems, fmt.Sprintf(format, values...))
}

func (c *changeChecker) checkSubjects() {
	known := map[string]identity.Subject{}
	for _, subject := range c.applied.ListSubjects() {
		known[subject.Name] = subject
	}
	for _, subject := range c.next.ListSubjects() {
		if previous, found := known[subject.Name]; found && previous != subject {
			c.addProblem("%s at site %s cannot change its role or site, which its credential states; use a new name", previous, previous.Site)
		}
	}
}

// checkControls keeps a majority of each site's control nodes at the addresses that the running nodes know.
func (c *changeChecker) checkControls() {
	for _, site := range []domain.Site{c.next.SourceSite, c.next.TargetSite} {
		replacedCount := 0
		for _, control := range c.next.Controls {
			previous, _ := c.applied.FindControl(control.Name)
			if control.Site == site && (previous.API.Address != control.API.Address || previous.PeerAddress != control.PeerAddress) {
				replacedCount++
			}
		}
		if count := len(c.applied.ListControlAddresses(site, site)); count != len(c.next.ListControlAddresses(site, site)) {
			c.addProblem("the number of control nodes at site %s cannot change from %d", site, count)
		} else if replacedCount > 1 {
			c.addProblem("%d control nodes of site %s change their names or addresses, expected at most 1 at a time", replacedCount, site)
		}
	}
}

// checkAgents keeps two hosts from acting under one name, as they would for nodes with different versions.
func (c *changeChecker) checkAgents() {
	for _, agent := range c.next.Agents {
		previous, found := c.applied.FindAgent(agent.Name)
		hasMoved := previous.API.Address != agent.API.Address || previous.Gate.Address != agent.Gate.Address ||
			previous.Replication.Address != agent.Replication.Address
		if found && hasMoved && slices.ContainsFunc(c.applied.Resources, func(resource Resource) bool { return resource.HasServer(agent.Name) }) {
			c.addProblem("agent %q holds replicas, so its addresses cannot change; replace it with an agent of a new name", agent.Name)
		}
	}
}

func (c *changeChecker) checkResources() {
	for _, resource := range c.next.Resources {
		previous, found := c.applied.findResourceByName(resource.Name)
		if found && (previous.Kind != resource.Kind || previous.Cache != resource.Cache) {
			c.addProblem("resource %q cannot change kind or cache; detach and remove it, and then add it again", resource.Name)
		}
		c.checkReadReplicas(previous, resource)
		for _, replica := range resource.Replicas {
			known, found := previous.FindReplica(replica.Agent)
			known.ConfigFile, known.WALDirectory, known.TablespaceDirectory = replica.ConfigFile, replica.WALDirectory, replica.TablespaceDirectory
			if found && known != replica && !c.isUnadopted(resource.Name) {
				const format = "the replica of %q on %s cannot change address, data_directory, standby_name or joining; move it to another agent"
				c.addProblem(format, resource.Name, replica.Agent)
			}
		}
	}
}

// checkListeners keeps the clients of one resource or TCP service from reaching another.
func (c *changeChecker) checkListeners() {
	previousProxies, isCommonCaseChecked := map[string]Proxy{}, false
	for _, proxy := range c.applied.Proxies {
		previousProxies[proxy.Name] = proxy
	}
	for _, proxy := range c.next.Proxies {
		previous, found := previousProxies[proxy.Name]
		// Proxies without resource_addresses all have the same listeners.
		isCommonCase := len(previous.ResourceAddresses)+len(proxy.ResourceAddresses)+len(previous.ReadOnlyAddresses)+len(proxy.ReadOnlyAddresses)+
			len(previous.ServiceAddresses)+len(proxy.ServiceAddresses) == 0
		if !found || isCommonCase && isCommonCaseChecked {
			continue
		}
		isCommonCaseChecked = isCommonCaseChecked || isCommonCase
		nameAt := map[string]string{}
		for _, resource := range c.applied.Resources {
			nameAt[previous.GetResourceAddress(resource)] = resource.Name
			nameAt[previous.GetReadOnlyAddress(resource)] = resource.Name + ReadOnlySuffix
		}
		for _, service := range c.applied.Services {
			nameAt[previous.GetServiceAddress(service)] = service.Name
		}
		checkAddress := func(address, name string) {
			if other := nameAt[address]; address != "" && other != "" && other != name {
				c.addProblem("%s of proxy %q serves %q, whose clients would reach %q; free the address in an earlier change", address, proxy.Name, other, name)
			}
		}
		for _, resource := range c.next.Resources {
			checkAddress(proxy.GetResourceAddress(resource), resource.Name)
			checkAddress(proxy.GetReadOnlyAddress(resource), resource.Name+ReadOnlySuffix)
		}
		for _, service := range c.next.Services {
			checkAddress(proxy.GetServiceAddress(service), service.Name)
		}
	}
}

func (c *changeChecker) checkReplacement(r Replacement) {
	switch added := r.Added[0]; {
	case len(r.Added) > 1:
		c.addProblem("%d replicas of %q at site %s are replaced, expected at most 1 at a time, so that a majority remains", len(r.Added), r.Resource, r.Site)
	case !added.IsJoining || added.GetStandbyName() != r.Removed[0].GetStandbyName():
		c.addProblem("the new replica of %q on %s must be joining, with standby_name %q", r.Resource, added.Agent, r.Removed[0].GetStandbyName())
	}
}
