package inventory

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"siteshift.example/siteshift/internal/identity"
)

const (
	// ReadOnlySuffix follows the name of a resource in that of its read-only listeners and gates. No resource name contains a slash.
	ReadOnlySuffix = "/read_only"

	// defaultMaxReadLag lets readers continue during a failover.
	defaultMaxReadLag = 10 * time.Second
	minMaxReadLag     = time.Second
)

// GetReadOnlyAddress returns the address of the proxy's read-only listener for resource, or "" if it has none.
func (p Proxy) GetReadOnlyAddress(resource Resource) string {
	return cmp.Or(p.ReadOnlyAddresses[resource.Name], resource.ReadOnlyAddress)
}

// GetMaxReadLag returns MaxReadLag or its default.
func (r Resource) GetMaxReadLag() time.Duration { return cmp.Or(r.MaxReadLag, defaultMaxReadLag) }

func (v *validator) checkReadOnlyResource(field string, resource Resource) {
	address, kind := resource.ReadOnlyAddress, resource.Kind.GetDescriptor()
	if address != "" && v.checkValue(field+".read_only_address", address, kind.HasReadOnlyAccess, "none for a "+kind.Name) {
		v.checkProxyAddress(field+".read_only_address", address)
	}
	v.checkValue(field+".max_read_lag", resource.MaxReadLag.String(), resource.GetMaxReadLag() >= minMaxReadLag, fmt.Sprint("at least ", minMaxReadLag))
}

func (v *validator) checkReadOnlyAddresses(field string, proxy Proxy) {
	for _, name := range slices.Sorted(maps.Keys(proxy.ReadOnlyAddresses)) {
		if resource, _ := v.inv.findResourceByName(name); !resource.Kind.GetDescriptor().HasReadOnlyAccess {
			v.addProblem(field, "names %q, which is not a PostgreSQL in resources", name)
		}
		v.checkListenAddress(field+"."+name, proxy.ReadOnlyAddresses[name], proxy.Name, proxy.Site)
	}
}

// HasReadReplica reports whether agent holds one of ReadReplicas.
func (r Resource) HasReadReplica(agent string) bool {
	return slices.ContainsFunc(r.ReadReplicas, func(replica Replica) bool { return replica.Agent == agent })
}

// HasServer reports whether agent runs a server of the resource, as a member or as a read replica.
func (r Resource) HasServer(agent string) bool { return r.HasMember(agent) || r.HasReadReplica(agent) }

// IsServerAgent is IsReplicaAgent, but also true for the agent of a read replica.
func (r Resource) IsServerAgent(subject identity.Subject) bool {
	return subject.Role == identity.RoleAgent && r.HasServer(subject.Name)
}

// ListServers returns Replicas and then ReadReplicas.
func (r Resource) ListServers() []Replica { return slices.Concat(r.Replicas, r.ReadReplicas) }

func (v *validator) checkReadReplicas(listField string, resource Resource) {
	if len(resource.ReadReplicas) > 0 && !resource.Kind.GetDescriptor().HasReadOnlyAccess {
		v.addProblem(listField, "applies only to PostgreSQL, but %q is a %s", resource.Name, resource.Kind.GetDescriptor().Name)
	}
	v.checkServers(listField, resource, resource.ReadReplicas)
	for index, replica := range resource.ReadReplicas {
		field := fmt.Sprintf("%s[%d]", listField, index)
		// The primary would count a standby of that name toward its quorum.
		if slices.ContainsFunc(resource.Replicas, func(voter Replica) bool {
			return voter.Agent == replica.Agent || strings.EqualFold(voter.StandbyName, replica.Agent)
		}) {
			v.addProblem(field+".agent", "is %q, expected an agent that neither holds one of replicas nor was replaced by one", replica.Agent)
		}
		if replica.StandbyName != "" || replica.IsJoining {
			v.addProblem(field, "has standby_name or joining, which apply only to replicas")
		}
	}
}

func (c *changeChecker) checkReadReplicas(previous, resource Resource) {
	for _, known := range previous.ListServers() {
		replica, found := findFirst(resource.ListServers(), func(replica Replica) bool { return replica.Agent == known.Agent })
		switch isReadReplica := previous.HasReadReplica(known.Agent); {
		case !found:
		case isReadReplica != resource.HasReadReplica(known.Agent):
			c.addProblem("the server of %q on %s cannot move between replicas and read_replicas; remove it in an earlier change", resource.Name, known.Agent)
		case isReadReplica && (replica.Address != known.Address || replica.DataDirectory != known.DataDirectory):
			c.addProblem("the read replica of %q on %s cannot change address or data_directory; remove it in an earlier change", resource.Name, known.Agent)
		}
	}
}
