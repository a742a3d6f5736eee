package engine

import (
	"context"
	"net"

	"siteshift.example/siteshift/api"
)

// StandbyDialers has, for each agent, a function that connects to the QueryServer of its standby.
type StandbyDialers map[string]func(context.Context) (net.Conn, error)

// QueryServer is an engine whose standby takes part in `siteshift verify`.
type QueryServer interface {
	// ServeQueries answers the primary's agent until connection or ctx ends.
	ServeQueries(ctx context.Context, connection net.Conn) error
}

// Verifier is an engine whose primary compares its data with that of its standbys by itself.
type Verifier interface {
	CompareReplicas(ctx context.Context, standbys StandbyDialers, reportProgress func(api.Verification)) (api.Verification, error)
}
