// Package adoption runs the operator's commands that take over a resource, close its direct access and
// give it back. A control node asks every agent of the resource, checks their answers against each
// other, and orders the steps. It keeps no state: each command continues from what the agents report.
package adoption

import (
	"context"
	"fmt"
	"net/http"
	"sync"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

// Coordinator serves the commands on one control node.
type Coordinator struct {
	Inventory *inventory.Inventory
	Site      domain.Site
	Client    *api.Client
	// RecordAction writes the audit log. A change is made only after it has succeeded.
	RecordAction func(ctx context.Context, resource, message string) error
}

// RegisterProcedures serves api.Adopt, api.Detach and api.Onboard on mux.
func (c Coordinator) RegisterProcedures(mux *http.ServeMux) {
	api.Adopt.Register(mux, c.adoptResource)
	api.Detach.Register(mux, c.detachResource)
	api.Onboard.Register(mux, c.onboardResource)
}

// listAgents returns the agents of the resource called name, the source site's first.
func (c Coordinator) listAgents(name string) (inventory.Resource, []inventory.Agent, error) {
	resource, found := c.Inventory.FindResource(name)
	if !found {
		return resource, nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("resource %q is not in the control node's inventory; after adding it, restart the control nodes one at a time", name))
	}
	return resource, append(c.Inventory.ListReplicaAgents(resource, c.Inventory.SourceSite), c.Inventory.ListReplicaAgents(resource, c.Inventory.TargetSite)...), nil
}

func (c Coordinator) getAddresses(agent inventory.Agent) []string {
	return agent.API.GetAddresses(c.Site, agent.Site)
}

// runConcurrently calls action with each index below count.
func runConcurrently(count int, action func(index int)) {
	var calls sync.WaitGroup
	for index := range count {
		calls.Go(func() { action(index) })
	}
	calls.Wait()
}
