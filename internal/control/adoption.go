package control

import (
	"fmt"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/adoption"
	"siteshift.example/siteshift/internal/domain"
)

func (n *node) newAdoptionCoordinator() adoption.Coordinator {
	return adoption.Coordinator{
		Inventory: n.inventory, Site: n.self.Site, Client: n.client, IsClosed: n.isClosed, AuthorizeAction: n.authorizeAction, RecordAction: n.recordAction,
		AreReplicasClosed: func(resource string, site domain.Site) bool { return n.findClosedReplicas()(resource, site) },
	}
}

// summarizeUnadopted replaces the blockers of a resource that no agent manages with what the agents see.
func summarizeUnadopted(resource *api.ResourceStatus) {
	state := resource.GetUnmanagedState()
	if state == "" {
		return
	}
	resource.Blockers = nil
	for _, replica := range resource.Replicas {
		if replica.PID != 0 {
			resource.Blockers = append(resource.Blockers, replica.Agent+": "+replica.Blocker)
		}
	}
	resource.Blockers = append(resource.Blockers,
		fmt.Sprintf("is %s, so siteshift cannot move it or fail it over, but the proxies and agents still carry their clients' sessions; see `siteshift adopt %s --dry-run`", state.Describe(), resource.Name))
}
