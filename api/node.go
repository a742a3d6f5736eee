package api

import (
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// SnapshotHeartbeatInterval is the longest silence on a healthy WatchSnapshot stream.
const SnapshotHeartbeatInterval = 500 * time.Millisecond

// UpdateRecordRequest is the request of UpdateRecord.
type UpdateRecordRequest struct {
	Resource   string               `json:"resource"`
	Transition ownership.Transition `json:"transition"`
	// LocalPeers are the agents that the caller takes for the other replicas of its site.
	LocalPeers []string `json:"local_peers,omitempty"`
}

// UpdateRecordResponse holds the current record, whether or not the transition was rejected.
type UpdateRecordResponse struct {
	Record    ownership.Record `json:"record"`
	Rejection string           `json:"rejection,omitempty"`
}

// WatchSnapshotRequest is the request of WatchSnapshot.
type WatchSnapshotRequest struct {
	// Node is the proxy or agent that watches. A proxy receives everything except Records, and an
	// agent receives only the Records and ResourceWeights of its resources.
	Node string `json:"node"`
	// Known describes the snapshot that the caller holds from an earlier stream or from its disk.
	Known SnapshotDigests `json:"known,omitzero"`
}

// InstanceShardCount is the number of groups of services whose instances have one digest.
const InstanceShardCount = 64

// SnapshotDigests holds hashes of the large parts of a Snapshot.
type SnapshotDigests struct {
	Plan      uint64                     `json:"plan"`
	Instances [InstanceShardCount]uint64 `json:"instances"`
}

// Snapshot is the dynamic state that proxies and agents need. In a delta, absent entries are
// unchanged. A delta that carries a Plan also carries every weight.
type Snapshot struct {
	// RoutingVersion increases at this site whenever Plan or Weights change. It is 0 in a delta that
	// changes neither.
	RoutingVersion uint64       `json:"routing_version,omitempty"`
	Plan           *domain.Plan `json:"plan,omitempty"`
	// IsPlanOmitted says, in the first message of a stream, that the plan is the one that the caller holds.
	IsPlanOmitted bool `json:"is_plan_omitted,omitempty"`
	// Weights maps a batch name to its requested weight.
	Weights map[string]domain.Weight `json:"weights,omitempty"`
	// IsRefusing makes a proxy refuse all traffic. It is valid whenever RoutingVersion is not 0.
	IsRefusing bool `json:"is_dark,omitempty"`
	// RefusalDeadline is the wall time at which a proxy ends the refusal without the control nodes. Earlier releases omit it.
	RefusalDeadline time.Time `json:"refusal_deadline,omitzero"`
	// Steps has an entry for each batch whose counters outlast the routing changes of other batches. It is valid whenever RoutingVersion is not 0.
	Steps map[string]BatchStep `json:"steps,omitempty"`
	// Routes maps a resource name to the newest route that the site knows.
	Routes map[string]domain.Route `json:"routes,omitempty"`
	// ExternalRoutes has an entry for each external resource that has been held. A proxy keeps the route of one without an entry.
	ExternalRoutes map[string]ExternalRoute `json:"external_routes,omitempty"`
	// Affinity corrects the rules of Plan. It changes without a new RoutingVersion.
	Affinity *AffinityCorrections `json:"affinity,omitempty"`
	// Pinning holds the exceptions to the affinity rules. It changes without a new RoutingVersion.
	Pinning *PinningPolicy `json:"pinning,omitempty"`
	// Instances maps a service name to the sorted addresses of its instances at this site. A proxy
	// keeps the instances that it knows of a service without an entry.
	Instances map[string][]string `json:"instances,omitempty"`
	// ResourceWeights, which only agents get, maps a resource name to the weight of its batch.
	ResourceWeights map[string]domain.Weight `json:"resource_weights,omitempty"`
	// Records maps a resource name to this site's record.
	Records map[string]ownership.Record `json:"records,omitempty"`
}

// BatchStep identifies a period in which a batch's weight does not change.
type BatchStep struct {
	Weight domain.Weight `json:"weight"`
	// RaisedRoutingVersion tells the period from an earlier one with the same Weight.
	RaisedRoutingVersion uint64 `json:"raised_routing_version"`
}

// HasSameStep reports whether both maps have the same entry for batch.
func HasSameStep(first, second map[string]BatchStep, batch string) bool {
	step, found := first[batch]
	return found && step == second[batch]
}

// ProxyReport is the request of ReportProxy.
type ProxyReport struct {
	Proxy          string `json:"proxy"`
	RoutingVersion uint64 `json:"routing_version"`
	// SaveError says why the proxy cannot save its snapshot. RoutingVersion is then the last that it has saved, although it applies later ones.
	SaveError string `json:"save_error,omitempty"`
	// SavedWeights holds the weights of RoutingVersion while the site sends no plan, and is nil otherwise.
	SavedWeights map[string]domain.Weight `json:"saved_weights,omitempty"`
	// SavedFinalizedBatches is the PinningPolicy.FinalizedBatches that belongs to SavedWeights.
	SavedFinalizedBatches []string `json:"saved_finalized_batches,omitempty"`
	// Traffic maps a batch name to the calls that entered it through this proxy under RoutingVersion.
	Traffic map[string]BatchTraffic `json:"traffic,omitempty"`
	// Steps is that of the snapshot. Traffic and Strata of these batches cover the whole step.
	Steps map[string]BatchStep `json:"steps,omitempty"`
	// InboundCalls counts, like Edges, the calls from CallerOutside and CallerOtherSite.
	InboundCalls []EdgeCount `json:"inbound_calls,omitempty"`
	// Strata maps a batch name to the recent calls to its services under RoutingVersion.
	Strata map[string]Strata `json:"strata,omitempty"`
	// Edges counts the calls since the previous report, whether or not that one arrived.
	Edges []EdgeCount `json:"edges,omitempty"`
	// Range covers Edges and InboundCalls.
	Range ReportRange `json:"range,omitzero"`
	// Instances maps each service that this proxy probes to its instances at the proxy's site.
	Instances map[string]InstanceCount `json:"instances,omitempty"`
	// KeepsInstances says that Instances is omitted, because it is that of the previous report.
	KeepsInstances bool          `json:"keeps_instances,omitempty"`
	Routing        RoutingReport `json:"routing,omitzero"`
}

// ReportReceipt is the response of ReportProxy.
type ReportReceipt struct {
	// SampledBatches are the batches whose Strata the following reports must hold.
	SampledBatches []string `json:"sampled_batches,omitempty"`
	// HasInstances is set if the node holds the proxy's Instances, so that the next report may omit them.
	HasInstances bool `json:"has_instances,omitempty"`
}

// BatchTraffic counts the calls that entered a batch, by the site that served them.
type BatchTraffic struct {
	Source CohortTraffic `json:"source"`
	Target CohortTraffic `json:"target"`
	// PinnedCount is the number of calls that owner affinity sent to another site than their bucket.
	PinnedCount uint64 `json:"pinned_count"`
	// SpilloverCount is the number of calls that went to the other site for lack of an instance.
	SpilloverCount uint64 `json:"spillover_count"`
}

// CohortTraffic counts the completed calls of one cohort.
type CohortTraffic struct {
	RequestCount uint64 `json:"request_count"`
	// ErrorCount is the number of transport failures and 5xx responses.
	ErrorCount   uint64        `json:"error_count"`
	TotalLatency time.Duration `json:"total_latency"`
}
