package api

import "siteshift.example/siteshift/internal/domain"

// The callers of an inbound call. No service can have these names.
const (
	CallerOutside   = "outside clients"
	CallerOtherSite = "the other site"
	// CallerOpenStream makes one call in each second for which a stream is open.
	CallerOpenStream = "open streams"
)

// MaxReportGap is the silence after which a proxy counts as unmeasured. Within it, the proxy repeats the
// call counts of a report that has failed.
const MaxReportGap = 6 * SnapshotHeartbeatInterval

// ReportRange numbers the reports whose call counts one report holds. It is zero in the reports of release 8fd8432b.
type ReportRange struct {
	// RunID changes when the proxy restarts. The first report of a run has the number 1.
	RunID string `json:"run_id"`
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// ProxyTraffic holds the calls that one proxy received since its previous report.
type ProxyTraffic struct {
	Proxy string      `json:"proxy"`
	Calls []EdgeCount `json:"calls,omitempty"`
	Range ReportRange `json:"range,omitzero"`
}

// Closing describes the source site's part in the deployment.
type Closing struct {
	SourceSite domain.Site `json:"source_site"`
	// Blockers lists what still depends on the source site.
	Blockers []string `json:"blockers,omitempty"`
	// UnmanagedMembers are the plan's members and the pinned nodes that siteshift does not move.
	UnmanagedMembers []string `json:"unmanaged_members,omitempty"`
	// Proxies are the source site's proxies.
	Proxies []string `json:"proxies"`
}
