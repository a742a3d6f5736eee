package api

import "siteshift.example/siteshift/internal/domain"

// ProblemKind identifies a kind of Problem in metrics, alerts and the runbook.
type ProblemKind string

// The kinds of problem.
const (
	ProblemProxiesDown         ProblemKind = "ProxiesDown"
	ProblemLinkDown            ProblemKind = "LinkDown"
	ProblemStateUnverified     ProblemKind = "StateUnverified"
	ProblemReleaseStuck        ProblemKind = "ReleaseStuck"
	ProblemResourceNotWritable ProblemKind = "ResourceNotWritable"
	ProblemServiceDown         ProblemKind = "ServiceDown"
	ProblemRoutingDiverged     ProblemKind = "RoutingDiverged"
	ProblemCallsFailing        ProblemKind = "CallsFailing"
	ProblemBatchSplit          ProblemKind = "BatchSplit"
	ProblemBatchNotReversible  ProblemKind = "BatchNotReversible"
	ProblemBatchRolledBack     ProblemKind = "BatchRolledBack"
	ProblemSpillover           ProblemKind = "Spillover"
	ProblemBatchBlocked        ProblemKind = "BatchBlocked"
	ProblemNodeDown            ProblemKind = "NodeDown"
	ProblemDiskFull            ProblemKind = "DiskFull"
	ProblemHostSlow            ProblemKind = "HostSlow"
	ProblemReplicationLag      ProblemKind = "ReplicationLag"
	ProblemRedundancyLost      ProblemKind = "RedundancyLost"
	ProblemHandoffBlocked      ProblemKind = "HandoffBlocked"
	ProblemServiceDegraded     ProblemKind = "ServiceDegraded"
)

// Severity ranks a Problem or a Condition.
type Severity string

// A Problem has one of the first two severities.
const (
	SeverityCritical Severity = "critical"
	SeverityWarning  Severity = "warning"
	SeverityActive   Severity = "active"
	SeverityNeutral  Severity = "neutral"
	SeverityGood     Severity = "good"
)

// Problem is a state that needs an operator.
type Problem struct {
	Kind       ProblemKind `json:"kind"`
	Severity   Severity    `json:"severity"`
	Title      string      `json:"title"`
	Detail     string      `json:"detail,omitempty"`
	NextAction string      `json:"next_action"`
	// Site is where the cause is, if that is one site.
	Site domain.Site `json:"site,omitempty"`
	// A problem without Batches and Resources concerns the whole migration.
	Batches   []string `json:"batches,omitempty"`
	Resources []string `json:"resources,omitempty"`
	Services  []string `json:"services,omitempty"`
	Nodes     []string `json:"nodes,omitempty"`
}

// Condition summarizes the state of a resource.
type Condition struct {
	Severity Severity `json:"severity"`
	Label    string   `json:"label"`
	Detail   string   `json:"detail,omitempty"`
}

// IsProblem reports whether a Problem describes the condition.
func (c Condition) IsProblem() bool {
	return c.Severity == SeverityCritical || c.Severity == SeverityWarning
}

// SiteStatus describes the nodes, the routing and the traffic of one site.
type SiteStatus struct {
	Name     domain.Site `json:"name"`
	IsTarget bool        `json:"target,omitempty"`
	// IsReporting is false if no control node of the site is reachable. Only Weights and DownControls are then set.
	IsReporting bool `json:"reporting"`
	// Weights holds the weights that the site's reachable proxies had all acknowledged at its last report.
	// It omits those of 0, and is nil if they are unknown.
	Weights    map[string]domain.Weight `json:"weights"`
	ProxyCount int                      `json:"proxy_count,omitempty"`
	// DownProxies have stopped reporting, and DownAgents and DownControls have not answered.
	DownProxies  []string `json:"down_proxies,omitempty"`
	DownAgents   []string `json:"down_agents,omitempty"`
	DownControls []string `json:"down_controls,omitempty"`
	// UnsavedProxies serve, but cannot write to their state directories.
	UnsavedProxies []string `json:"unsaved_proxies,omitempty"`
	// RecentTraffic maps a batch name to the calls that entered it through the site's proxies.
	RecentTraffic     map[string]RecentTraffic `json:"recent_traffic,omitempty"`
	UnhealthyServices []UnhealthyService       `json:"unhealthy_services,omitempty"`
}

// UnhealthyService is a service with an unhealthy instance at one site.
type UnhealthyService struct {
	Name  string `json:"name"`
	Batch string `json:"batch,omitempty"`
	// IsRouted is set if the weights send calls to the service at this site.
	IsRouted bool `json:"routed,omitempty"`
	InstanceCount
}

// RecentTraffic counts the calls into a batch in the last 5 to 10 s, or since the last routing change.
type RecentTraffic struct {
	// Source and Target count the calls by the site that served them.
	Source         OutcomeCount `json:"source"`
	Target         OutcomeCount `json:"target"`
	SpilloverCount uint64       `json:"spillover_count,omitempty"`
}

// Add returns the sum of two counts.
func (t RecentTraffic) Add(other RecentTraffic) RecentTraffic {
	return RecentTraffic{Source: t.Source.Add(other.Source), Target: t.Target.Add(other.Target), SpilloverCount: t.SpilloverCount + other.SpilloverCount}
}
