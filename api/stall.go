package api

import "time"

// StallRequest is the request of ReadStall and of ReadHostLoad.
type StallRequest struct {
	Resource string `json:"resource"`
	// ShortKinds identifies the kinds of request that the previous primary has answered quickly.
	ShortKinds []uint64 `json:"short_kinds,omitempty"`
}

// HostLoad describes the capacity of a replica's host.
type HostLoad struct {
	// BootID is equal for the agents of one machine.
	BootID string `json:"boot_id"`
	// CoreCount excludes the time that a hypervisor takes.
	CoreCount     float64 `json:"core_count"`
	BusyCoreCount float64 `json:"busy_core_count"`
	// WorkDuration is the CPU time of a fixed computation.
	WorkDuration time.Duration `json:"work_duration"`
	FlushLatency time.Duration `json:"flush_latency"`
}

// StallResponse holds the longest wait of a request that the called replica has served since its promotion.
type StallResponse struct {
	Stall time.Duration `json:"stall"`
	// IsGrowing is set if the measurement has ended before the peak of the backlog.
	IsGrowing bool `json:"is_growing,omitempty"`
}
