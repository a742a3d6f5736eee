package engine

import "siteshift.example/siteshift/api"

// WALRetainer is an engine that keeps its log for the replicas that lack it.
type WALRetainer interface {
	// GetWALRetention returns nil while the server does not answer.
	GetWALRetention() *api.WALRetention
}
