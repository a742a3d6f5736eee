package maintenance

import (
	"context"
	"fmt"
	"strings"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/peers"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// installationTimeout limits how long the result of a handoff waits for a primary to confirm the unlogged relations.
const installationTimeout = time.Second

// sealedTransfer names the unlogged relations that the primary of epoch had at position.
type sealedTransfer struct {
	epoch    domain.Epoch
	position domain.Position
	names    []string
}

func (h *handoff) endUnloggedTransfer(ctx context.Context) error {
	state := h.GetState()
	if names := h.recheck.Transfer.ListNames(); len(names) > 0 {
		h.sealedTransfer.Store(&sealedTransfer{epoch: state.Goal.Epoch, position: state.Position, names: names})
	}
	return h.recheck.Transfer.SendEnd(ctx, h.sendPages, state.Position)
}

// DescribeHandoffLoss implements engine.Maintainer. Without a transfer of unlogged relations, it performs no I/O.
func (m *Maintainer) DescribeHandoffLoss(ctx context.Context) (warning string, isCertain bool) {
	transfer := m.sealedTransfer.Swap(nil)
	if transfer == nil {
		return "", false
	}
	installation, found := m.findPrimaryInstallation(ctx, transfer.epoch)
	cause := "a failover has emptied"
	switch {
	case !found:
		cause = "no primary has confirmed the contents of"
	case installation.Epoch == transfer.epoch || installation.SealedPosition == transfer.position:
		return "", false
	}
	m.Logger.Warn(cause+" the unlogged relations", "relations", transfer.names)
	return fmt.Sprintf("%s the unlogged relations (%d): %s", cause, len(transfer.names), strings.Join(transfer.names, ", ")), found
}

// findPrimaryInstallation polls every voting replica until one is the primary of minEpoch or a later epoch.
func (m *Maintainer) findPrimaryInstallation(ctx context.Context, minEpoch domain.Epoch) (installation *api.UnloggedInstallation, found bool) {
	ctx, cancel := context.WithTimeout(ctx, installationTimeout)
	defer cancel()
	replicas := m.Server.GetCurrentResource().Replicas
	responses := make(chan *api.UnloggedInstallation, len(replicas))
	for _, placement := range replicas {
		go func() {
			for ctx.Err() == nil {
				response, err := m.requestInstallation(ctx, placement.Agent)
				if err == nil && response.Epoch >= max(minEpoch, 1) {
					responses <- response
					return
				}
				_ = clock.Sleep(ctx, replayPollInterval)
			}
		}()
	}
	select {
	case installation = <-responses:
		return installation, true
	case <-ctx.Done():
		return nil, false
	}
}

func (m *Maintainer) requestInstallation(ctx context.Context, agent string) (*api.UnloggedInstallation, error) {
	if agent == m.Server.Agent.Name {
		return m.getUnloggedInstallation(), nil
	}
	return peers.Call(ctx, m.Peers, agent, rpc.ReadUnloggedInstallation, &api.UnloggedInstallationRequest{Resource: m.Resource})
}

func (m *Maintainer) getUnloggedInstallation() *api.UnloggedInstallation {
	state := m.GetState()
	if state.Goal.Mode != ownership.ModeLead || state.ReachedGoalID != state.Goal.ID {
		return &api.UnloggedInstallation{}
	}
	return &api.UnloggedInstallation{Epoch: state.Goal.Epoch, SealedPosition: m.Server.Unlogged.GetInstalledPosition(state.Goal.Epoch)}
}

func (s Service) readUnloggedInstallation(ctx context.Context, request *api.UnloggedInstallationRequest) (*api.UnloggedInstallation, error) {
	m, err := s.FindMaintainer(ctx, request.Resource)
	if err != nil {
		return nil, err
	}
	return m.getUnloggedInstallation(), nil
}
