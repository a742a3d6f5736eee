package adoption

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// Coordinator serves the commands on one control node.
type Coordinator struct {
	Inventory *inventory.Live
	Site      domain.Site
	Client    *rpc.Client
	// IsClosed reports whether a site has been finalized.
	IsClosed func(domain.Site) bool
	// AreReplicasClosed is also true for the source site's replicas of a finalized batch.
	AreReplicasClosed func(resource string, site domain.Site) bool
	// AuthorizeAction returns the error with which RecordAction would deny the caller.
	AuthorizeAction func(ctx context.Context, resource string) error
	// RecordAction writes the audit log. A change is made only after it has succeeded.
	RecordAction func(ctx context.Context, resource, message string) error
}

// RegisterProcedures serves rpc.Adopt, rpc.Detach and rpc.Onboard on mux.
func (c Coordinator) RegisterProcedures(mux *http.ServeMux) {
	rpc.Adopt.Register(mux, c.adoptResource)
	rpc.Detach.Register(mux, c.detachAndHandBack)
	rpc.Onboard.Register(mux, c.onboardResource)
}

// listAgents returns the agents of the resource called name, the source site's first and the read replicas last.
func (c Coordinator) listAgents(name string) (inventory.Resource, []inventory.Agent, error) {
	inv := c.Inventory.Get()
	resource, found := inv.FindResource(name)
	if !found {
		return resource, nil, connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("resource %q is not in the inventory; add it with `siteshift inventory apply`", name))
	}
	agents := append(inv.ListReplicaAgents(resource, inv.SourceSite), inv.ListReplicaAgents(resource, inv.TargetSite)...)
	for _, replica := range resource.ReadReplicas {
		agent, _ := inv.FindAgent(replica.Agent)
		agents = append(agents, agent)
	}
	return resource, agents, nil
}

func (c Coordinator) removeClosedAgents(resource inventory.Resource, agents []inventory.Agent) []inventory.Agent {
	return slices.DeleteFunc(agents, func(agent inventory.Agent) bool { return c.AreReplicasClosed(resource.Name, agent.Site) })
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
