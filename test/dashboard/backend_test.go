package dashboard

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/intake"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/rollout/diagnosis"
	"siteshift.example/siteshift/internal/rollout/forecast"
)

const servicesPerBatch, resourcesPerBatch, movedBatchCount = 90, 16, 7

// generatedTime is the time of the forecast.
var generatedTime = time.Date(2027, time.February, 1, 0, 0, 0, 0, time.UTC)

var batchNames = strings.Fields("search catalog media email pricing risk ledger checkout accounts billing payouts cards refunds loyalty tax disputes reviews invoices reports exports")

// generatedBackend answers with the middle of a migration of 1,800 services and 320 resources.
type generatedBackend struct {
	// nameSuffix ends every name and message.
	nameSuffix string
	random     *rand.Rand
	status     api.Status
	entries    []api.AuditEntry
	latencies  api.LatencyHistory
	inventory  inventory.Inventory
	plan       domain.Plan
	// outcome, if set, is that of every command.
	outcome api.CommandOutcome
	// silence guards status, and blocks QueryStatus while it is locked.
	silence sync.Mutex
}

func generateBackend(nameSuffix string) *generatedBackend {
	b := &generatedBackend{nameSuffix: nameSuffix, random: rand.New(rand.NewPCG(1, 2))}
	b.status = api.Status{Site: lab.North, HomeSite: lab.North, IsLinkUp: true,
		Overview: &api.Overview{SourceSite: lab.North, TargetSite: lab.Ridge, Link: api.LinkStatus{
			Bandwidth: domain.Gbit, RTT: 9 * time.Millisecond, SeedingRates: map[domain.Site]domain.Bandwidth{lab.North: 480 * domain.Mbit},
			WALRates: map[domain.Site]domain.Bandwidth{lab.North: 96 * domain.Mbit, lab.Ridge: 41 * domain.Mbit},
		}}}
	b.inventory.Planning = inventory.Planning{Owners: map[string][]string{}, Calendar: inventory.Calendar{Soak: 24 * time.Hour}}
	weights := map[string]domain.Weight{}
	b.status.Sites = []api.SiteStatus{
		{Name: lab.North, IsReporting: true, Weights: weights}, {Name: lab.Ridge, IsTarget: true, IsReporting: true, Weights: weights},
	}
	b.addStateLatency(api.BaselineState, 0)
	for index, name := range batchNames {
		b.addBatch(index, name)
	}
	b.addProblems()
	intake.AttachBaselines(b.latencies.States)
	return b
}

func (b *generatedBackend) addBatch(batchIndex int, name string) {
	batch, owner, overview := api.BatchStatus{
		Name: name + b.nameSuffix, State: api.BatchPending, IsReversible: true, EffectiveWeight: new(0.0),
	}, lab.North, b.status.Overview
	if batchIndex < movedBatchCount {
		batch.Weight, batch.State, batch.EffectiveWeight, owner = 100, api.BatchMoved, new(100.0), lab.Ridge
		for _, weight := range []int{5, 20, 100} {
			b.addStateLatency(fmt.Sprintf("%s@%d", batch.Name, weight), 9)
		}
	} else if batchIndex == movedBatchCount {
		batch.Weight, batch.State, batch.EffectiveWeight = 20, api.BatchShifting, new(13.6)
	}
	b.plan.Batches = append(b.plan.Batches, domain.Batch{Name: batch.Name, Members: []string{name}})
	b.inventory.Planning.Owners["team-"+batch.Name] = []string{name}
	if batch.Weight > 0 {
		batch.RaisedAt = generatedTime.AddDate(0, 0, 3*(batchIndex-movedBatchCount))
		b.status.Sites[0].Weights[batch.Name] = batch.Weight
		b.addEntry(api.AuditEntry{Batch: batch.Name, Analysis: &api.Analysis{
			Weight: batch.Weight, Verdict: api.VerdictPass, Checks: []api.Check{{Name: "errors" + b.nameSuffix, Verdict: api.VerdictPass}},
		}})
	}
	for range servicesPerBatch {
		service := fmt.Sprintf("%s-service-%d%s", name, len(overview.Services), b.nameSuffix)
		overview.Services = append(overview.Services, api.ServiceStatus{
			Name: service, Batch: batch.Name, Instances: map[domain.Site]api.InstanceCount{lab.North: {Total: 4, Healthy: 4}, lab.Ridge: {Total: 4, Healthy: 4}},
		})
		caller := map[domain.Site]domain.Site{lab.North: lab.Ridge, lab.Ridge: lab.North}[owner]
		overview.Link.Crossings = append(overview.Link.Crossings, api.Crossing{From: caller, Callee: service, CallsPerSecond: 1 / (0.001 + b.random.Float64())})
	}
	for range resourcesPerBatch {
		resource := fmt.Sprintf("%s-db-%d%s", name, len(b.status.Resources), b.nameSuffix)
		batch.Resources = append(batch.Resources, resource)
		b.addResource(resource, owner)
		if owner == lab.Ridge {
			b.addHandoff(batch.Name, resource)
		}
	}
	b.status.Batches = append(b.status.Batches, batch)
}

// addResource lists the primary first.
func (b *generatedBackend) addResource(name string, owner domain.Site) {
	resource := api.ResourceStatus{Name: name, Kind: domain.KindPostgres, Owner: owner, Epoch: 3, ReplicaCount: 6, HealthyReplicaCount: 6}
	for index := range resource.ReplicaCount {
		site := lab.North
		if (index < 3) == (owner == lab.Ridge) {
			site = lab.Ridge
		}
		agent := fmt.Sprintf("%s-data-%d%s", site, len(b.status.Resources)%40*3+index%3, b.nameSuffix)
		resource.Replicas = append(resource.Replicas,
			api.ReplicaStatus{Resource: name, Agent: agent, Site: site, Management: api.ManagementManaged, Healthy: true, Writable: index == 0})
	}
	resource.Primary = resource.Replicas[0].Agent
	resource.Replicas[0].Replication = &api.ReplicationStatus{
		IsStreaming: true, LagBytes: b.random.Uint64N(90000), WriteRate: domain.Bandwidth(b.random.Uint64N(4e6)),
	}
	b.status.Resources = append(b.status.Resources, resource)
}

func (b *generatedBackend) addHandoff(batch, resource string) {
	report := &api.HandoffReport{Resource: resource, Destination: lab.Ridge, HandoffResult: ownership.HandoffResult{Outcome: ownership.OutcomeMoved}}
	for index, phase := range strings.Fields("preflight catch_up arm hold seal confirm release verdict promote") {
		duration := time.Duration(b.random.Int64N(25e6))
		report.Phases = append(report.Phases, ownership.PhaseDuration{Phase: phase, Duration: duration})
		if index >= 3 {
			report.HoldDuration += duration
		}
	}
	b.addEntry(api.AuditEntry{Batch: batch, Resource: resource, Epoch: 3, Handoff: report})
}

func (b *generatedBackend) addEntry(entry api.AuditEntry) {
	entry.ID, entry.Time, entry.Kind = fmt.Sprint(len(b.entries)), time.Now().Add(time.Duration(len(b.entries)-130)*time.Minute), api.AuditCommand
	entry.Message, entry.Attribution = "a step of batch "+entry.Batch, api.Attribution{Actor: "oncall", Reason: "CHG-1" + b.nameSuffix}
	b.entries = append(b.entries, entry)
}

func (b *generatedBackend) addStateLatency(name string, maxAddedMilliseconds float64) {
	state := api.StateLatency{ID: name, Name: name, MeasuredAt: time.Now()}
	for index := range 12 {
		added := maxAddedMilliseconds * b.random.Float64()
		state.Routes = append(state.Routes, api.RouteLatency{
			Route: fmt.Sprintf("gateway GET /%s%s", batchNames[index], b.nameSuffix), SampleCount: 512, BudgetMilliseconds: 18,
			Measured: api.LatencySummary{
				MeanMilliseconds: 40 + 1.1*added, P99Milliseconds: 90 + added,
			}, PredictedAdded: api.LatencySummary{MeanMilliseconds: added, P99Milliseconds: maxAddedMilliseconds},
		})
	}
	b.latencies.States = intake.AddStateLatency(b.latencies.States, state)
}

func (b *generatedBackend) addProblems() {
	batches, resources := b.status.Batches, b.status.Resources
	resources[20].Replicas[0].Replication.IsStreaming = false
	batches[1].IsReversible, batches[1].IrreversibleReasons = false, []string{resources[20].Name + " is not replicating"}
	resources[100].Owner = lab.North
	batches[6].State, batches[6].Blocker, batches[6].NextAction = api.BatchSplit,
		"site ridge does not own "+resources[100].Name, "run `siteshift batch advance ledger --to 100`"
	resources[150].Replicas[0].Replication.Lag = 42 * time.Second
	resources[201].Primary, resources[201].Replicas, resources[201].HealthyReplicaCount = "", resources[201].Replicas[1:], 5
	for _, index := range []int{170, 210} {
		resource := &resources[index]
		resource.UnreachableAgents = []string{resource.Replicas[5].Agent}
		b.status.Sites[1].DownAgents = resource.UnreachableAgents
		resource.Replicas, resource.HealthyReplicaCount = resource.Replicas[:5], 5
	}
	for rank := range 64 {
		resource := &resources[256+rank]
		transfer := api.CopyStatus{
			Receiver: resource.Replicas[3].Agent, TotalBytes: 140e9, RemainingTime: time.Duration(rank+1) * time.Hour, Blocker: "waiting for admission",
		}
		if rank < 2 {
			transfer.CopiedBytes, transfer.Rate, transfer.Blocker = b.random.Uint64N(140e9), 400*domain.Mbit, ""
		}
		resource.Replicas[0].Copies, resource.HealthyReplicaCount = []api.CopyStatus{transfer}, 3
		resource.Replicas[3].Healthy, resource.Replicas[4].Healthy, resource.Replicas[5].Healthy = false, false, false
	}
	service := b.status.Overview.Services[1500]
	service.Instances[lab.North] = api.InstanceCount{Total: 4}
	b.status.Sites[0].UnhealthyServices = []api.UnhealthyService{
		{Name: service.Name, Batch: service.Batch, IsRouted: true, InstanceCount: service.Instances[lab.North]},
	}
}

func (*generatedBackend) GetCaller(context.Context) identity.Subject {
	return identity.Subject{Role: identity.RoleOperator, Name: "oncall"}
}

func (b *generatedBackend) QueryStatus(context.Context, api.GetStatusRequest) (*api.Status, error) {
	b.silence.Lock()
	defer b.silence.Unlock()
	status := b.status
	status.Batches, status.Resources = slices.Clone(status.Batches), slices.Clone(status.Resources)
	diagnosis.DiagnoseStatus(&status)
	status.Overview = new(*status.Overview)
	status.Overview.Forecast = forecast.BuildForecast(&b.inventory, b.plan, &status, generatedTime)
	return &status, nil
}

func (b *generatedBackend) GetLatencyHistory(context.Context, *api.Empty) (*api.LatencyHistory, error) {
	return &b.latencies, nil
}

func (b *generatedBackend) TailAuditLog(context.Context, *api.TailAuditLogRequest) (*api.AuditTail, error) {
	return &api.AuditTail{Entries: b.entries, Cursors: map[domain.Site]api.AuditCursor{lab.North: {}, lab.Ridge: {}}}, nil
}

func (*generatedBackend) PredictCommands(context.Context, []api.Command) (*api.Predictions, error) {
	return &api.Predictions{}, nil
}

// FollowCommand echoes the batch's name, its digest as the next action, and its confirmed resources as a warning.
func (b *generatedBackend) FollowCommand(_ context.Context, command api.Command, onEvent func(api.Event), _ func(string)) (api.CommandResult, error) {
	onEvent(api.Event{Time: time.Now(), Message: command.Batch})
	warnings := []string{fmt.Sprintf("confirmed %#v", command.ConfirmedResources)}
	return api.CommandResult{Outcome: cmp.Or(b.outcome, api.CommandDone), Reason: command.Batch, NextAction: command.BatchDigest, Warnings: warnings}, nil
}
