package gate

import (
	"context"
	"fmt"
	"io"
	"net"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// serveGreeting answers gatewire.PurposeGreeting, also during a hold and on a standby. The login checks the answer.
func (g *Gate) serveGreeting(ctx context.Context, proxy net.Conn) error {
	greeter, isGreeter := g.config.Driver.(driver.Greeter)
	if !isGreeter {
		return fmt.Errorf("the server of resource %q sends no greeting", g.config.Resource)
	}
	g.observeRequest()
	ctx, cancel := context.WithTimeout(ctx, serverTimeout)
	defer cancel()
	greeting, err := greeter.GetGreeting(ctx, func() (io.Reader, error) { return g.dialServer(ctx) })
	if err != nil {
		return err
	}
	return gatewire.WriteFrame(proxy, gatewire.FrameReply, 0, greeting)
}
