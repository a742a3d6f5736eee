package agent

import (
	"context"
	"math/rand/v2"
	"time"

	"siteshift.example/siteshift/api"
)

// sessionPreparationTimeout is how long a handoff waits for the target's server connections, with writes flowing.
const sessionPreparationTimeout = 10 * time.Second

// prepareSessions captures the gate's sessions, and has the replica that a handoff would promote open
// their server connections. An unprepared session costs only time, so a failure blocks nothing.
func (m *maintenance) prepareSessions(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, sessionPreparationTimeout)
	defer cancel()
	target, preparationID := m.getTunnelPolicy().RemotePrimary, rand.Uint64()
	err := m.gate.PrepareHandoff(ctx, func(ctx context.Context, state []byte, isDormant bool) error {
		request := &api.SessionRequest{Resource: m.resource, PreparationID: preparationID, State: state, IsDormant: isDormant}
		_, err := callPeer(ctx, m.agent, target, api.PrepareSession, request)
		return err
	})
	if err != nil {
		m.logger.Info("some sessions have no connection at the other site yet", "error", err)
	}
}

func (a *agent) prepareSession(ctx context.Context, request *api.SessionRequest) (*api.Empty, error) {
	m, err := a.findMaintenance(ctx, request.Resource)
	if err != nil {
		return nil, err
	}
	// The failure may be particular to this session, so the caller goes on with the others.
	if err := m.gate.PrepareServer(request.PreparationID, request.State, request.IsDormant); err != nil {
		m.logger.Info("cannot prepare a session's connection", "error", err)
	}
	return &api.Empty{}, nil
}
