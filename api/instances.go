package api

import (
	"time"

	"siteshift.example/siteshift/internal/domain"
)

// Registration is the request of RegisterInstance and DeregisterInstance.
type Registration struct {
	Service    string      `json:"service"`
	Site       domain.Site `json:"site"`
	Address    string      `json:"address"`
	TTLSeconds int64       `json:"ttl_seconds,omitempty"`
}

// The limits of a registration's TTL.
const (
	MinRegistrationTTL = 2 * time.Second
	MaxRegistrationTTL = 30 * 24 * time.Hour
)

// InstanceList is the response of ListInstances.
type InstanceList struct {
	Services []ServiceInstances `json:"services"`
}

// ServiceInstances lists the addresses of one service at one site, by their source.
type ServiceInstances struct {
	Service   string      `json:"service"`
	Site      domain.Site `json:"site"`
	Inventory []string    `json:"inventory,omitempty"`
	// DNS maps each DNS name of the service to its latest answer.
	DNS        map[string]DNSAnswer `json:"dns,omitempty"`
	Registered []string             `json:"registered,omitempty"`
	// Kubernetes is keyed by CLUSTER/NAMESPACE/NAME, and the port if the inventory names one.
	Kubernetes map[string]KubernetesEndpoints `json:"kubernetes,omitempty"`
	// Count is nil until a proxy has probed the instances.
	Count *InstanceCount `json:"count,omitempty"`
}

// DNSAnswer holds the addresses of a name.
type DNSAnswer struct {
	Addresses []string `json:"addresses,omitempty"`
	// IsStale is set if the latest lookup failed, and Addresses come from an earlier one.
	IsStale bool `json:"stale,omitempty"`
}

// KubernetesEndpoints holds the usable addresses of one Service in one cluster.
type KubernetesEndpoints struct {
	Addresses []string `json:"addresses,omitempty"`
	// IsTerminating is set if Addresses are those of terminating pods, since the Service has no ready one.
	IsTerminating bool `json:"is_terminating,omitempty"`
	// Problem says why Addresses are missing or outdated.
	Problem string `json:"problem,omitempty"`
}

// ReloadResult is the response of ReloadInstances.
type ReloadResult struct {
	Node string `json:"node"`
	// Checksum covers the instances and DNS names that the node has read.
	Checksum uint64 `json:"checksum"`
	// NeedsRestart is set if the file has other changes, which the node has ignored.
	NeedsRestart bool `json:"needs_restart,omitempty"`
}

// InstanceCount counts the instances of one service at one site.
type InstanceCount struct {
	Total int `json:"total"`
	// Healthy is the number of instances that passed their latest probe: the service's health check,
	// or else a TCP connection.
	Healthy int `json:"healthy"`
}
