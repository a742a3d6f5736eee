package api

import (
	"time"

	"siteshift.example/siteshift/internal/domain"
)

// StallRequest is the request of ReadStall and of ReadHostLoad.
type StallRequest struct {
	Resource string `json:"resource"`
	// ShortKinds identifies the kinds of request that the previous primary has answered quickly.
	ShortKinds []uint64 `json:"short_kinds,omitempty"`
	// UsualDurations has its time for each of them.
	UsualDurations []time.Duration `json:"usual_durations,omitempty"`
	// Drain is set if the handoff would be undone for a backlog that diverges.
	Drain *DrainWatch `json:"drain,omitempty"`
	// IsReturn lets ReadHostLoad wait for as long a flush as a return accepts. Release 8fd8432b ignores it.
	IsReturn bool `json:"is_return,omitempty"`
}

// DrainWatch describes a cutover to its new primary.
type DrainWatch struct {
	Generation domain.Generation `json:"generation"`
	Source     HostLoad          `json:"source"`
	// WarmUp is the time in which a backlog may grow although the target is as fast as the source.
	WarmUp time.Duration `json:"warm_up,omitempty"`
	// FirstReplyTimeout is the time in which a request is expected.
	FirstReplyTimeout time.Duration `json:"first_reply_timeout,omitempty"`
	// RequestsPerSecond is the rate of the paced sessions that the previous primary has served.
	RequestsPerSecond float64 `json:"requests_per_second,omitempty"`
}

// ResourceLoad describes how the clients of a resource fare.
type ResourceLoad struct {
	// Delay is the 90th percentile, over the sessions in use, of the latest request's wait. It includes the estimated queue inside
	// the client, and omits the run time of a request that is slow by itself.
	Delay time.Duration `json:"delay"`
	// Headroom is the unused share of the host's processors or of the sessions' time, whichever is lower. It is 0 in a backlog.
	Headroom   float64 `json:"headroom"`
	HasBacklog bool    `json:"backlog,omitempty"`
	// SaturationDuration is how long the clients have sent without a pause. Delay is then a lower bound.
	SaturationDuration time.Duration `json:"saturation_duration,omitempty"`
	// IsDiverging is set if the backlog grows after a recent cutover, because the primary answers less than the previous one did.
	IsDiverging bool `json:"diverging,omitempty"`
}

// IsSlow reports whether the clients have a backlog, or wait for a second.
func (l ResourceLoad) IsSlow() bool { return l.HasBacklog || l.Delay >= time.Second }

// HostLoad describes the capacity of a replica's host.
type HostLoad struct {
	// BootID is CPUSample.ID, which is equal for the agents that share their processors.
	BootID string `json:"boot_id"`
	// CoreCount excludes the time that a hypervisor takes.
	CoreCount     float64 `json:"core_count"`
	BusyCoreCount float64 `json:"busy_core_count"`
	// WorkDuration is the CPU time of a fixed computation.
	WorkDuration time.Duration `json:"work_duration"`
	FlushLatency time.Duration `json:"flush_latency"`
	// DataFlushLatency is the duration of an fsync in the data directory. Only ReadHostLoad measures it.
	DataFlushLatency time.Duration `json:"data_flush_latency,omitempty"`
}

// StallResponse holds the longest wait of a request that the called replica has served since its promotion.
type StallResponse struct {
	Stall time.Duration `json:"stall"`
	// IsGrowing is set if the measurement has ended before the peak of the backlog.
	IsGrowing bool `json:"is_growing,omitempty"`
	// IsDiverging and CanContinue answer a DrainWatch. The one says that the server is too slow for its clients, and the other
	// that a backlog is left, which a further call would follow.
	IsDiverging bool `json:"is_diverging,omitempty"`
	CanContinue bool `json:"can_continue,omitempty"`
}
