package control

import (
	"context"
	"log/slog"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/adoption"
)

func (n *node) newAdoptionCoordinator() adoption.Coordinator {
	return adoption.Coordinator{Inventory: n.inv, Site: n.self.Site, Client: n.client, RecordAction: func(ctx context.Context, resource, message string) error {
		slog.Info("operator action", "actor", api.GetCaller(ctx).Name, "resource", resource, "action", message)
		return nil
	}}
}
