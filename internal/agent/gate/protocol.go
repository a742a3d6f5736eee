package gate

import (
	"context"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// protocol is an engine's side of one session, with its capabilities resolved once.
type protocol struct {
	driver.Session
	driver.Capabilities
}

// resolveProtocol takes the results of driver.Driver.NewSession.
func resolveProtocol(created driver.Session, err error) (protocol, error) {
	if err != nil {
		return protocol{}, err
	}
	return protocol{created, created.GetCapabilities()}, nil
}

func (g *Gate) newProtocol(ctx context.Context, client gatewire.Client, epoch domain.Epoch, encodedState []byte) (protocol, error) {
	endpoints := driver.Endpoints{Client: client, GateAddress: g.getOwnAddress(), Epoch: g.status.Load().inheritance.getDriverEpoch(epoch)}
	endpoints.IsFromAgent = func() bool { return g.isFromAgent(encodedState) }
	return resolveProtocol(g.config.Driver.NewSession(ctx, endpoints, encodedState))
}
