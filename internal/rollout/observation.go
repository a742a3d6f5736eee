package rollout

import (
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
)

// Machine is the state machine of one site.
type Machine struct {
	Inventory *inventory.Inventory
	Site      domain.Site
}

// Observation holds the events and facts that a decision may use. All but Now may be out of date.
type Observation struct {
	// Now is read from the monotonic clock ClockID. Values of different clocks are not comparable.
	Now     time.Time
	ClockID string
	// TermID identifies the caller's term as the leader.
	TermID string
	// WallTime dates the audit log and the reported durations.
	WallTime time.Time
	// LeaderSince is when the caller became the leader. Timeouts restart from it.
	LeaderSince time.Time
	// RestoreID identifies the last restore of the site store from a backup.
	RestoreID string
	Records   SiteRecords
	// Reports has an entry for this site, and one for the other site while the link is up.
	Reports map[domain.Site]SiteReport
	// LastPeerReport is the other site's report, however old. Only a status uses it.
	LastPeerReport SiteReport
	// Peer is the other site's state. Only the leader has it, and only while the link is up.
	Peer *PeerState
	// Calls has an entry for each order that the caller has sent. It is nil until the call ends.
	Calls map[OrderID]*CallResult
	// Drift is the caller's latest answer to Machine.GetDriftCheck.
	Drift DriftResult
	// HookResults maps the Sequence of each ended call of Machine.ListHookCalls to its failure, or to "".
	HookResults map[uint64]string
	// Queries is the caller's latest answer to Machine.ListQueryRequests.
	Queries QueryResults
	Health  Health
	// HasFinalizedReplica is set if a detached replica of a restored record remembers a finalize.
	HasFinalizedReplica bool
	// Trust decides whether an approver has been revoked.
	Trust        identity.Trust
	SavedRouting SavedRouting
}

// SavedRouting is the newest routing that a proxy of this site has kept from before a restore or a loss of the store.
type SavedRouting struct {
	// RoutingVersion is 0 if no proxy has reported its weights.
	RoutingVersion   uint64
	Weights          map[string]domain.Weight
	FinalizedBatches []string
	// IsIncomplete is set while a proxy has reported no routing version.
	IsIncomplete bool
}

// SiteRecords maps a site and a resource name to that site's record.
type SiteRecords map[domain.Site]map[string]ownership.Record

// PeerState is the part of a SiteState that is mirrored to the other site.
type PeerState struct {
	Migration      State
	LocalRollbacks []api.Command
	// IsUnverified is set while Migration may be empty or a backup.
	IsUnverified bool
	// IsRestored is set if the store has ever been restored from a backup.
	IsRestored bool
}

// SiteReport summarizes the proxies of one site.
type SiteReport struct {
	// Version is the migration state that the site's routing derives from.
	Version Version `json:"version"`
	// PendingProxies are reachable and have not acknowledged the site's routing version.
	PendingProxies []string `json:"pending_proxies,omitempty"`
	// DownProxies have stopped reporting, and UnsavedProxies cannot save their snapshots. SilentProxies are those of both that lack the routing version.
	UnsavedProxies []string `json:"unsaved_proxies,omitempty"`
	DownProxies    []string `json:"down_proxies,omitempty"`
	SilentProxies  []string `json:"silent_proxies,omitempty"`
	ProxyCount     int      `json:"proxy_count,omitempty"`
	// Weights holds the site's positive weights.
	Weights map[string]domain.Weight `json:"weights"`
	// SavedWeights is SavedRouting.Weights.
	SavedWeights map[string]domain.Weight `json:"saved_weights,omitempty"`
	// RecentTraffic maps a batch name to its calls of the last seconds.
	RecentTraffic map[string]api.RecentTraffic `json:"recent_traffic,omitempty"`
	// Strata has an entry for each batch of State.ListAnalyzedBatches.
	Strata map[string]api.Strata `json:"strata,omitempty"`
	// Traffic maps a batch name to its calls under the site's routing version.
	Traffic map[string]api.BatchTraffic `json:"traffic,omitempty"`
	// Instances maps a service name to its instances at the site. It lacks a service that no reachable
	// proxy has probed yet.
	Instances map[string]api.InstanceCount `json:"instances,omitempty"`
	Routing   api.RoutingReport            `json:"routing,omitzero"`
}

// StepID identifies the work of an advance at one weight.
type StepID struct {
	CommandID string
	Weight    domain.Weight
}

// OrderID identifies one attempt to hand a resource over.
type OrderID struct {
	Resource   string            `json:"resource"`
	Generation domain.Generation `json:"generation"`
	Attempt    int               `json:"attempt"`
}

// ProbeTimeout limits the caller's search for a path to the agent of an Order, after which its CallResult has IsUndelivered.
const ProbeTimeout = time.Second

// Order is a call of rpc.Handoff that the caller must make.
type Order struct {
	ID        OrderID                `json:"id"`
	Agent     string                 `json:"agent"`
	Handoff   ownership.HandoffOrder `json:"handoff"`
	OrderedAt time.Time              `json:"ordered_at"`
	// RefusedAt is when the records first showed a refused release, after which another replica is the primary.
	RefusedAt time.Time `json:"refused_at,omitzero"`
}

// CallResult is the end of an Order. Error is set if the agent's result did not arrive.
type CallResult struct {
	Result ownership.HandoffResult
	Error  string
	// IsUndelivered is set with Error if the agent cannot have received the order.
	IsUndelivered bool
}

// GetHomeSite returns the site that writes state.
func (m Machine) GetHomeSite(state State) domain.Site {
	if state.Version.Epoch > 0 && state.Version.Epoch%2 == 0 {
		return m.Inventory.TargetSite
	}
	return m.Inventory.SourceSite
}

// IsVerified reports whether the site has heard the other site since its store was created or restored.
// A finalized state is final, and needs no comparison.
func (s SiteState) IsVerified(restoreID string) bool {
	return s.HasHeardPeer && s.RestoreID == restoreID || s.Migration.IsFinalized
}

// GetRoute returns the newest route of resource that the records of the two sites imply.
func (m Machine) GetRoute(records SiteRecords, resource string) domain.Route {
	var newest domain.Route
	for _, site := range m.listSites() {
		record := records[site][resource]
		route := record.GetRoute(site)
		if record.Role == ownership.RoleFollower {
			// A follower's epoch is the one in which the other site accepted the resource.
			route = domain.Route{Epoch: record.Epoch, Site: m.Inventory.GetOtherSite(site)}
		}
		if newest.Site == "" || route.Supersedes(newest) {
			newest = route
		}
	}
	return newest
}

func (m Machine) listSites() []domain.Site {
	return []domain.Site{m.Inventory.SourceSite, m.Inventory.TargetSite}
}

// AddTraffic returns the sum of two counts.
func AddTraffic(first, second api.BatchTraffic) api.BatchTraffic {
	addCohorts := func(a, b api.CohortTraffic) api.CohortTraffic {
		return api.CohortTraffic{
			RequestCount: a.RequestCount + b.RequestCount, ErrorCount: a.ErrorCount + b.ErrorCount, TotalLatency: a.TotalLatency + b.TotalLatency,
		}
	}
	return api.BatchTraffic{
		Source:         addCohorts(first.Source, second.Source),
		Target:         addCohorts(first.Target, second.Target),
		PinnedCount:    first.PinnedCount + second.PinnedCount,
		SpilloverCount: first.SpilloverCount + second.SpilloverCount,
	}
}
