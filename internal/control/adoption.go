package control

import (
	"fmt"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/adoption"
)

func (n *node) newAdoptionCoordinator() adoption.Coordinator {
	return adoption.Coordinator{Inventory: n.inv, Site: n.self.Site, Client: n.client, RecordAction: n.recordAction}
}

// summarizeUnadopted replaces the blockers of a resource that no agent manages with what the agents see.
func summarizeUnadopted(resource *api.ResourceStatus) {
	var findings []string
	for _, replica := range resource.Replicas {
		if replica.Management != api.ManagementObserved && replica.Management != api.ManagementDetached {
			return
		}
		if replica.PID != 0 {
			findings = append(findings, replica.Agent+": "+replica.Blocker)
		}
	}
	if len(resource.Replicas) > 0 {
		findings = append(findings, fmt.Sprintf("is %s; see `siteshift adopt %s --dry-run`", resource.Replicas[0].Management, resource.Name))
		resource.Blockers = findings
	}
}
