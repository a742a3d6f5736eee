package control

import (
	"siteshift.example/siteshift/internal/adoption"
)

func (n *node) newAdoptionCoordinator() adoption.Coordinator {
	return adoption.Coordinator{Inventory: n.inv, Site: n.self.Site, Client: n.client, RecordAction: n.recordAction}
}
