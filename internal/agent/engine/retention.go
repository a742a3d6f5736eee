package engine

import (
	"context"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

// LogExtender is a Maintainer that can fetch the log of a replica whose server does not run.
type LogExtender interface {
	// ExtendLog tries to continue the replica's log up to end with that of agent. No mode-changing method may run meanwhile.
	ExtendLog(ctx context.Context, agent string, end domain.Position)
}

// WALRetainer is an engine that keeps its log for the replicas that lack it.
type WALRetainer interface {
	// GetWALRetention returns nil while the server does not answer.
	GetWALRetention() *api.WALRetention
}
