package api

import "time"

// HostProbeRequest is the request of ProbeHost.
type HostProbeRequest struct {
	Resource string `json:"resource"`
	// IsPing asks only for the IDs of a HostSample, at once.
	IsPing bool `json:"is_ping,omitempty"`
	// CountsDiskTraffic asks for HostSample.DiskByteRate, which is costly.
	CountsDiskTraffic bool `json:"counts_disk_traffic,omitempty"`
}

// HostSample is what a host has offered its servers during one probe. Two agents with an equal ID share that part of a machine.
type HostSample struct {
	CPU CPUSample `json:"cpu"`
	// DiskID is empty if no server has a log directory.
	DiskID string `json:"disk_id"`
	// FlushLatency is that of one block in the log's directory, or 0 if no server has one.
	FlushLatency time.Duration `json:"flush_latency,omitempty"`
	// DiskByteRate is the traffic of the host's own servers, in bytes a second, or nil if it was not counted.
	DiskByteRate *float64 `json:"disk_byte_rate,omitempty"`
	NetworkID    string   `json:"network_id"`
	// RoundTripTime is the shortest to any peer of the site, or 0 if none has answered.
	RoundTripTime time.Duration `json:"round_trip_time,omitempty"`
	// SlowComponent is the host's own conclusion from its earlier probes.
	SlowComponent HostComponent `json:"slow_component,omitempty"`
}

// CPUSample covers the processors in the servers' cpuset, up to their cgroup's quota.
type CPUSample struct {
	ID string `json:"id"`
	// CoreCount excludes the time that a hypervisor takes.
	CoreCount float64 `json:"core_count,omitempty"`
	// AvailableCoreCount also excludes other programs. It is what the agent and its servers have used, plus FreeCoreCount.
	AvailableCoreCount float64 `json:"available_core_count,omitempty"`
	FreeCoreCount      float64 `json:"free_core_count,omitempty"`
	// StolenShare is the hypervisor's part of the time in which a processor had work.
	StolenShare float64 `json:"stolen_share,omitempty"`
}

// HostComponent names the part of a host that is slow.
type HostComponent string

// The components of a host.
const (
	HostCPU     HostComponent = "cpu"
	HostDisk    HostComponent = "disk"
	HostNetwork HostComponent = "network"
)

// SlowHost says why a host counts as slower than its peers.
type SlowHost struct {
	Component HostComponent `json:"component"`
	Detail    string        `json:"detail"`
}
