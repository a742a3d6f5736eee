package api

import (
	"fmt"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// Arrival says how current a replica is. Release cc449ca omits it.
type Arrival struct {
	// Age is the time since a moment before which every confirmed write is in the replica's log. It is nil if the agent has seen none since its start.
	Age     *time.Duration `json:"age,omitempty"`
	HasData bool           `json:"has_data,omitempty"`
	// RemoteAgent is the agent of the other site whose status has arrived last, RemoteSilence ago.
	RemoteAgent   string        `json:"remote_agent,omitempty"`
	RemoteSilence time.Duration `json:"remote_silence,omitempty"`
}

// Loss classifies what a takeover costs one resource.
type Loss string

// The losses.
const (
	// LossNone is that of a resource which the survivor owns, or whose replies have waited for both sites.
	LossNone Loss = "none"
	// LossRecentWrites is at most the writes that were confirmed after ResourceTakeover.CompleteUntil.
	LossRecentWrites Loss = "recent_writes"
	// LossUnloggedTables replaces LossNone if ResourceTakeover.LosesUnloggedTables is set.
	LossUnloggedTables Loss = "unlogged_tables"
	// LossCacheContents is that of a cache, which starts empty. One that the survivor owns does if another resource may lose writes.
	LossCacheContents Loss = "cache_contents"
	// LossUnavailable is that of a resource which the survivor cannot serve, and leaves as it is.
	LossUnavailable Loss = "unavailable"
	// LossUnknown is that of an external resource, whose replication siteshift does not see, and of any after the report was lost with a site store.
	LossUnknown Loss = "unknown"
)

// ResourceTakeover states what has arrived of one resource.
type ResourceTakeover struct {
	Name       string `json:"name"`
	Loss       Loss   `json:"loss"`
	IsExternal bool   `json:"external,omitempty"`
	// IsOwned is set if the survivor already owned the resource.
	IsOwned bool `json:"owned,omitempty"`
	// WaitedForBothSites is set if wait_for_both_sites was in force at the last contact.
	WaitedForBothSites bool `json:"waited_for_both_sites,omitempty"`
	// LosesUnloggedTables is set if the resource has unlogged tables or sequences, which start empty.
	LosesUnloggedTables bool `json:"loses_unlogged_tables,omitempty"`
	// Position is on a majority of the survivor, and every write that was confirmed before CompleteUntil precedes it. Either may be unknown.
	Position      domain.Position `json:"position,omitzero"`
	CompleteUntil time.Time       `json:"complete_until,omitzero"`
	// Blocker explains LossUnavailable.
	Blocker string `json:"blocker,omitempty"`
}

// TakeoverReport describes a takeover, before or after it.
type TakeoverReport struct {
	LostSite domain.Site `json:"lost_site"`
	Survivor domain.Site `json:"survivor"`
	// Time is when the survivor's replicas were inspected.
	Time time.Time `json:"time"`
	// Phase is 0 after the takeover, 1 after `site open`, and 2 after `site rejoin`.
	Phase     ownership.LostSitePhase `json:"phase,omitempty"`
	Resources []ResourceTakeover      `json:"resources,omitempty"`
	// Blockers would decline the takeover.
	Blockers []string `json:"blockers,omitempty"`
	Warnings []string `json:"warnings,omitempty"`
}

// InspectTakeoverRequest is the request of InspectTakeover.
type InspectTakeoverRequest struct {
	LostSite domain.Site `json:"lost_site"`
	// IsStatelessOnly leaves out the resources.
	IsStatelessOnly bool `json:"stateless_only,omitempty"`
}

// DivergentCopy locates the longest log of a resource at a site that was taken over.
type DivergentCopy struct {
	Resource string `json:"resource"`
	Agent    string `json:"agent"`
	// Address serves the data read-only after `site open`, and SetAsidePath holds it after `site rejoin`.
	Address      string `json:"address"`
	SetAsidePath string `json:"set_aside_path"`
}

// DescribeBlockedResources names the first resource that would not be taken over, with the number of such ones, or returns "".
func (r TakeoverReport) DescribeBlockedResources() string {
	blocked := slices.DeleteFunc(slices.Clone(r.Resources), func(resource ResourceTakeover) bool { return resource.Blocker == "" })
	if len(blocked) == 0 {
		return ""
	}
	return fmt.Sprintf("%d of %d resources would not be taken over, such as %s: %s", len(blocked), len(r.Resources), blocked[0].Name, blocked[0].Blocker)
}
