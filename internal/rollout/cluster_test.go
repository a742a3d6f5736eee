package rollout

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/rendezvous"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
)

const (
	north domain.Site = "north"
	ridge domain.Site = "ridge"

	tickInterval = 200 * time.Millisecond
	// modelLinkTimeout is the silence after which a model site considers the link down.
	modelLinkTimeout = 2 * time.Second
)

var (
	bothSites     = []domain.Site{north, ridge}
	resourceNames = []string{"carts", "orders", "users"}
)

func buildInventory() *inventory.Inventory {
	inv := &inventory.Inventory{
		SourceSite: north, TargetSite: ridge, Analysis: inventory.Analysis{Soak: time.Second, MinRequestCount: 20},
		Services:  []inventory.Service{{Name: "checkout"}, {Name: "login"}, {Name: "gateway", RunsAtBothSites: true}},
		Resources: []inventory.Resource{{Name: "carts"}, {Name: "orders", GraphNodes: []string{"orders/main", "orders/archive"}}, {Name: "users"}},
	}
	for _, site := range bothSites {
		for index := range 2 {
			inv.Agents = append(inv.Agents, inventory.Agent{Node: inventory.Node{Name: fmt.Sprintf("%s-%d", site, index), Site: site}})
			for resourceIndex := range inv.Resources {
				resource := &inv.Resources[resourceIndex]
				resource.Replicas = append(resource.Replicas, inventory.Replica{Agent: inv.Agents[len(inv.Agents)-1].Name})
			}
		}
	}
	return inv
}

func buildPlan() *domain.Plan {
	return &domain.Plan{Batches: []domain.Batch{
		{Name: "shop", Members: []string{"checkout", "orders/main", "carts"}},
		{Name: "accounts", Members: []string{"login", "users"}},
	}}
}

// modelSite is a site store with its leader and one proxy.
type modelSite struct {
	machine   Machine
	state     SiteState
	restoreID string
	// records holds the site's own records, and its mirror of the other site's.
	records SiteRecords
	// The leader's memory.
	leaderSince time.Time
	// The leader's monotonic and wall clocks differ from the true time by these offsets.
	clockOffset, wallOffset time.Duration
	calls                   map[OrderID]*CallResult
	peer                    *PeerState
	peerReport              SiteReport
	hookResults             map[uint64]string
	peerHeardAt             time.Time
	// The proxy.
	acknowledgedVersion uint64
	savedRouting        SavedRouting
	steps               map[string]api.BatchStep
	traffic             map[string]api.BatchTraffic
	trial               api.TrialSample
}

// modelCluster runs the real Machine and the real ownership records of two sites, against models of
// the link, the proxies and the agents. It checks the safety properties after every write.
type modelCluster struct {
	// No election ends before electionsBlockedUntil.
	electionsBlockedUntil time.Time

	hasLongTransaction bool
	// editResult, if set, adds what an agent measures to each result.
	editResult func(Order, *ownership.HandoffResult)

	t      *testing.T
	random *rand.Rand
	now    time.Time
	inv    *inventory.Inventory
	sites  map[domain.Site]*modelSite

	isCut bool
	// faultRate is the probability with which each message, result and attempt fails.
	faultRate float64
	// trafficPerTick is added to every batch whose weight is above 0.
	trafficPerTick api.BatchTraffic
	// batchTraffic replaces trafficPerTick for single batches.
	batchTraffic map[string]api.BatchTraffic
	// pinnedCalls is the traffic of testCorrection's operation.
	pinnedCalls modelPinnedCalls
	// lag is that of orders, and instanceCounts holds the healthy instances of checkout at each site.
	lag            time.Duration
	instanceCounts map[domain.Site]int
	// editObservation, if set, changes what the leaders see.
	editObservation func(*Observation)
	// forcedOutcomes maps an origin site and a resource, as "north/orders", to the result of every order.
	forcedOutcomes map[string]ownership.Outcome
	// answerDriftCheck is nil if no check gets a result.
	answerDriftCheck func(DriftCheck) DriftResult

	// drawPreparation, if set, returns how long the preparation of an order takes, and whether it ends in a decline.
	drawPreparation func(Order) (duration time.Duration, isDeclined bool)

	resources    []string
	holdQueues   map[holdQueueKey]*rendezvous.HoldQueue
	handoffs     []*modelHandoff
	effects      modelEffects
	commandCount int
	history      modelHistory
}

// startCluster returns a cluster to which the plan has been applied.
func startCluster(t *testing.T, seed uint64) *modelCluster {
	return startClusterWithShopResources(t, seed, nil)
}

// startClusterWithShopResources adds the resources called addedNames to the first batch.
func startClusterWithShopResources(t *testing.T, seed uint64, addedNames []string) *modelCluster {
	c := &modelCluster{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1e9, 0).UTC(), inv: buildInventory(), sites: map[domain.Site]*modelSite{},
		trafficPerTick: api.BatchTraffic{Source: api.CohortTraffic{RequestCount: 100}, Target: api.CohortTraffic{RequestCount: 10}},
		forcedOutcomes: map[string]ownership.Outcome{}, history: newModelHistory(), instanceCounts: map[domain.Site]int{north: 10, ridge: 10},
		resources: slices.Concat(resourceNames, addedNames), holdQueues: map[holdQueueKey]*rendezvous.HoldQueue{},
	}
	plan := buildPlan()
	plan.Batches[0].Members = append(plan.Batches[0].Members, addedNames...)
	for _, name := range addedNames {
		c.inv.Resources = append(c.inv.Resources, inventory.Resource{Name: name, Replicas: c.inv.Resources[0].Replicas})
	}
	for _, name := range bothSites {
		site := &modelSite{machine: Machine{Inventory: c.inv, Site: name}, records: SiteRecords{north: {}, ridge: {}}}
		for _, resource := range c.resources {
			record := ownership.NewRecord(name == north)
			record.Primary, record.Initialized = string(name)+"-0", true
			site.records[name][resource] = record
		}
		c.sites[name] = site
		c.crashLeader(name)
	}
	c.runFor(time.Second)
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandApply, Plan: plan})
	return c
}

func (c *modelCluster) drawFault() bool { return c.random.Float64() < c.faultRate }

func (c *modelCluster) drawClockOffset() time.Duration {
	return time.Duration(c.random.Int64N(int64(2*time.Hour))) - time.Hour
}

// crashLeader replaces the leader of a site by one that knows only the stored state.
func (c *modelCluster) crashLeader(name domain.Site) {
	site := c.sites[name]
	site.leaderSince, site.calls, site.peer, site.peerHeardAt = c.now, map[OrderID]*CallResult{}, nil, time.Time{}
	site.clockOffset, site.hookResults = c.drawClockOffset(), map[uint64]string{}
	encoded, err := json.Marshal(site.state)
	require.NoError(c.t, err)
	site.state = SiteState{}
	require.NoError(c.t, json.Unmarshal(encoded, &site.state))
}

func (c *modelCluster) buildReport(s *modelSite) SiteReport {
	if s.acknowledgedVersion != s.state.RoutingVersion {
		report := SiteReport{Version: s.state.Migration.Version, PendingProxies: []string{"proxy"}}
		report.Traffic, report.Strata = map[string]api.BatchTraffic{}, map[string]api.Strata{}
		for batch, traffic := range s.traffic {
			if api.HasSameStep(s.steps, s.state.ListSteps(), batch) {
				report.Traffic[batch], report.Strata[batch] = traffic, api.Strata{api.EntryStratum: {Source: buildSample(traffic.Source), Target: buildSample(traffic.Target)}}
			}
		}
		return report
	}
	report := SiteReport{Version: s.state.Migration.Version, Traffic: maps.Clone(s.traffic), Strata: map[string]api.Strata{}}
	if s.state.Migration.Plan == nil || s.state.Migration.IsUnconfirmed {
		report.SavedWeights = s.savedRouting.Weights
	}
	report.Routing.Operations = []api.OperationTraffic{{Service: testCorrection.Service, Operation: testCorrection.Operation, Trial: s.trial}}
	report.Instances = map[string]api.InstanceCount{"checkout": {Total: 10, Healthy: c.instanceCounts[s.machine.Site]}}
	for _, batch := range s.state.Migration.ListAnalyzedBatches() {
		report.Strata[batch] = api.Strata{api.EntryStratum: {Source: buildSample(s.traffic[batch].Source), Target: buildSample(s.traffic[batch].Target)}}
	}
	return report
}

// buildSample gives every call of cohort its mean latency.
func buildSample(cohort api.CohortTraffic) api.CallSample {
	counts := make([]uint64, 1+api.FindLatencyBucket(cohort.TotalLatency/time.Duration(max(cohort.RequestCount, 1))))
	counts[len(counts)-1] = cohort.RequestCount - cohort.ErrorCount
	return api.CallSample{CallCount: cohort.RequestCount, ErrorCount: cohort.ErrorCount, LatencyCounts: counts}
}

// pollAgents returns the answers of the agents that the site can reach.
func (c *modelCluster) pollAgents(name domain.Site, now time.Time) Health {
	health := Health{PolledAt: now, Replicas: map[string][]api.ReplicaStatus{}}
	for _, resource := range c.resources {
		for _, agent := range c.inv.Agents {
			replica := api.ReplicaStatus{Resource: resource, Agent: agent.Name, Site: agent.Site, Healthy: true, KeyCount: 1000}
			if record := c.getRecord(agent.Site, resource); record.Role == ownership.RoleOwner && record.Primary == agent.Name {
				replica.Writable, replica.Replication = true, &api.ReplicationStatus{IsStreaming: !c.isCut}
				if resource == "orders" {
					replica.Replication.Lag, replica.Replication.LagBytes = c.lag, uint64(c.lag/time.Microsecond)
				}
			}
			if index := len(health.Replicas[resource]); agent.Site == name || !c.isCut {
				replica.Position = domain.Position{Timeline: 2, LSN: domain.LSN(100 - index)}
				replica.Arrival = &api.Arrival{HasData: true, Age: new(time.Duration(index+1) * time.Second)}
				health.Replicas[resource] = append(health.Replicas[resource], replica)
			}
		}
	}
	return health
}

func (c *modelCluster) observeSite(name domain.Site) Observation {
	site := c.sites[name]
	observation := Observation{
		Now: c.now.Add(site.clockOffset), ClockID: site.clockOffset.String(), WallTime: c.now.Add(site.wallOffset),
		LeaderSince: site.leaderSince.Add(site.clockOffset), RestoreID: site.restoreID, Records: site.records, Calls: site.calls,
		Reports: map[domain.Site]SiteReport{name: c.buildReport(site)}, SavedRouting: site.savedRouting,
	}
	if c.now.Sub(site.peerHeardAt) < modelLinkTimeout {
		observation.Peer, observation.Reports[c.inv.GetOtherSite(name)] = site.peer, site.peerReport
	}
	if check, found := site.machine.GetDriftCheck(site.state); found && c.answerDriftCheck != nil {
		observation.Drift = c.answerDriftCheck(check)
	}
	observation.TermID, observation.HookResults = observation.ClockID, site.hookResults
	observation.Health = c.pollAgents(name, observation.Now)
	if c.editObservation != nil {
		c.editObservation(&observation)
	}
	return observation
}

func (c *modelCluster) runTick() {
	c.now = c.now.Add(tickInterval)
	for _, name := range bothSites {
		c.mirrorPeer(name)
		c.stepLeader(name)
		c.finalizeRecords(name)
		c.stepTakeovers(name)
		c.stepProxy(c.sites[name])
	}
	c.stepAgents()
	c.stepEffects()
	c.checkFinalized()
	c.checkFinalizedBatches()
}

func (c *modelCluster) mirrorPeer(name domain.Site) {
	site, other := c.sites[name], c.sites[c.inv.GetOtherSite(name)]
	if c.isCut || c.drawFault() {
		return
	}
	migration := other.state.Migration
	if site.peer != nil && site.peer.Migration.Version.Epoch == migration.Version.Epoch && site.peer.Migration.Version.Counter < migration.Version.Counter {
		migration = MergeState(site.peer.Migration, DiffState(site.peer.Migration, migration))
		require.Len(c.t, migration.AuditLog, len(other.state.Migration.AuditLog))
	}
	site.peer = &PeerState{
		Migration: migration, LocalRollbacks: other.state.ListSharedRollbacks(other.restoreID),
		IsUnverified: !other.state.IsVerified(other.restoreID), IsRestored: other.restoreID != "",
	}
	site.peerReport, site.peerHeardAt = c.buildReport(other), c.now
	if !c.drawFault() {
		site.records[other.machine.Site] = maps.Clone(other.records[other.machine.Site])
	}
}

func (c *modelCluster) stepLeader(name domain.Site) {
	site := c.sites[name]
	next, orders := site.machine.Step(site.state, c.observeSite(name))
	if c.drawFault() {
		return // The write failed.
	}
	c.storeState(name, next)
	pending := next.Migration.ListPendingOrders()
	maps.DeleteFunc(site.calls, func(id OrderID, _ *CallResult) bool { return !pending[id] })
	for _, order := range orders {
		c.checkOrder(next.Migration, order)
		c.checkTrialPrecedesCutover(next.Migration)
		if !c.drawFault() { // Otherwise the write committed, but its acknowledgement was lost.
			site.calls[order.ID] = nil
			c.sendOrder(name, order)
		}
	}
	fences := site.state.ListFences()
	for _, resource := range c.resources {
		if generation, found := fences[resource]; found && !c.drawFault() {
			c.applyTransition(name, resource, ownership.Transition{Kind: ownership.RaiseGeneration, Generation: generation})
		}
	}
}

func (c *modelCluster) stepProxy(site *modelSite) {
	if c.drawFault() {
		return
	}
	if site.acknowledgedVersion != site.state.RoutingVersion {
		steps, kept := site.state.ListSteps(), map[string]api.BatchTraffic{}
		for batch, traffic := range site.traffic {
			if api.HasSameStep(site.steps, steps, batch) {
				kept[batch] = traffic
			}
		}
		site.acknowledgedVersion, site.steps, site.traffic = site.state.RoutingVersion, steps, kept
	}
	if weights := site.state.GetConfirmedWeights(); site.state.IsVerified(site.restoreID) && len(weights) > 0 {
		for name, saved := range site.savedRouting.Weights {
			if _, isSent := weights[name]; !isSent && site.state.Migration.IsUnconfirmed {
				weights[name] = saved
			}
		}
		site.savedRouting = SavedRouting{RoutingVersion: site.state.RoutingVersion, Weights: weights, FinalizedBatches: site.state.Migration.FinalizedBatches}
	}
	c.stepTrial(site)
	for batch, weight := range site.state.GetWeights() {
		if weight > 0 {
			site.traffic[batch] = AddTraffic(site.traffic[batch], cmp.Or(c.batchTraffic[batch], c.trafficPerTick))
		}
	}
}

func (c *modelCluster) runFor(duration time.Duration) {
	for range duration / tickInterval {
		c.runTick()
	}
}

func (c *modelCluster) runUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := c.now.Add(2 * time.Minute); !condition(); c.runTick() {
		require.True(c.t, c.now.Before(deadline), "timeout while waiting until %s", description)
	}
}

func (c *modelCluster) trySubmit(name domain.Site, command api.Command) (commandID string, err error) {
	c.commandCount++
	if command.ID == "" {
		command.ID = fmt.Sprintf("command-%d", c.commandCount)
	}
	site := c.sites[name]
	next, err := site.machine.Submit(site.state, command, c.observeSite(name))
	c.storeState(name, next)
	return command.ID, err
}

func (c *modelCluster) submitCommand(name domain.Site, command api.Command) (commandID string) {
	c.t.Helper()
	commandID, err := c.trySubmit(name, command)
	require.NoError(c.t, err)
	return commandID
}

func (c *modelCluster) getProgress(name domain.Site, commandID string) api.Progress {
	progress, _ := c.sites[name].machine.GetProgress(c.sites[name].state, commandID, 0, c.observeSite(name))
	return progress
}

func (c *modelCluster) waitForResult(commandID string) api.CommandResult {
	c.t.Helper()
	c.runUntil(commandID+" has finished", func() bool { return c.getProgress(c.getHomeSite(), commandID).Result.Outcome != "" })
	return c.getProgress(c.getHomeSite(), commandID).Result
}

func (c *modelCluster) requireOutcome(expected api.CommandOutcome, command api.Command) api.CommandResult {
	c.t.Helper()
	result := c.waitForResult(c.submitCommand(c.getHomeSite(), command))
	require.Equal(c.t, expected, result.Outcome, result.Reason)
	return result
}

// getHomeSite returns the home according to the newest state.
func (c *modelCluster) getHomeSite() domain.Site {
	newest := slices.MaxFunc([]State{c.sites[north].state.Migration, c.sites[ridge].state.Migration}, func(a, b State) int { return a.Version.Compare(b.Version) })
	return c.sites[north].machine.GetHomeSite(newest)
}

func (c *modelCluster) getBatchStatus(name domain.Site, batchIndex int) api.BatchStatus {
	return c.sites[name].machine.GetStatus(c.sites[name].state, c.observeSite(name)).Batches[batchIndex]
}

// getOwner returns the site whose own record has the owner's role, or "" during a release.
func (c *modelCluster) getOwner(resource string) domain.Site {
	for _, name := range bothSites {
		if c.getRecord(name, resource).Role == ownership.RoleOwner {
			return name
		}
	}
	return ""
}

// requireShop checks the first batch at both sites, once they have had the time to converge.
func (c *modelCluster) requireShop(state api.BatchState, weight domain.Weight, owner domain.Site) {
	c.t.Helper()
	c.runFor(time.Second)
	for _, name := range bothSites {
		status := c.getBatchStatus(name, 0)
		require.Equal(c.t, []any{state, weight}, []any{status.State, status.Weight}, "at site %s: %s", name, status.Blocker)
	}
	require.Equal(c.t, []domain.Site{owner, owner}, []domain.Site{c.getOwner("orders"), c.getOwner("carts")})
}

func buildAdvance(batch string, weight domain.Weight) api.Command {
	return api.Command{Kind: api.CommandAdvance, Batch: batch, Weight: &weight}
}

func buildRollback(batch string, weight domain.Weight) api.Command {
	return api.Command{Kind: api.CommandRollback, Batch: batch, Weight: &weight}
}
