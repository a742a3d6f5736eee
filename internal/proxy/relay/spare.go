package relay

import (
	"context"
	"errors"
	"io"
	"net"

	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/link"
	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// maxAgentNameSize limits the payload of a gatewire.FrameNextGate.
const maxAgentNameSize = 1 << 10

// spareConnection is a connection that a session opens to a handoff's target while its requests still
// flow. It takes the TCP and TLS handshakes, two round trips of the link, out of the write stall.
type spareConnection struct {
	agent string
	// offers yields the connection once, and is closed if there is none.
	offers  chan net.Conn
	discard context.CancelFunc
}

// prepareNextGate reads the payload of a gatewire.FrameNextGate, and starts to connect to that agent.
func (s *session) prepareNextGate(reader io.Reader, payloadSize int) error {
	agent := make([]byte, min(payloadSize, maxAgentNameSize))
	if _, err := io.ReadFull(reader, agent); err != nil || payloadSize > maxAgentNameSize {
		return errors.Join(errors.New("the name of the next gate is truncated or too long"), err)
	}
	s.discardSpare()
	ctx, cancel := context.WithTimeout(s.ctx, gatewire.HelloTimeout/2)
	spare := &spareConnection{agent: string(agent), offers: make(chan net.Conn), discard: cancel}
	s.spare = spare
	s.background.Go(func() {
		defer close(spare.offers)
		gate, err := link.DialNode(ctx, s.Credential, identity.RoleAgent, s.Table.GetGateAddresses(spare.agent))
		if err != nil {
			return
		}
		select {
		case spare.offers <- gate:
		case <-ctx.Done():
			_ = gate.Close()
		}
	})
	return nil
}

func (s *session) discardSpare() {
	if s.spare != nil {
		s.spare.discard()
		s.spare = nil
	}
}

// dialGate returns the spare connection if that leads to agent, and otherwise a new one.
func (s *session) dialGate(ctx context.Context, agent string) (net.Conn, error) {
	if spare := s.spare; spare != nil && spare.agent == agent {
		defer s.discardSpare()
		select {
		case gate, isOffered := <-spare.offers:
			// A request that is written to a connection which the gate has closed has an unknown outcome.
			if isOffered && link.IsIdle(gate) {
				return gate, nil
			} else if isOffered {
				_ = gate.Close()
			}
		case <-ctx.Done():
		}
	}
	return link.DialNode(ctx, s.Credential, identity.RoleAgent, s.Table.GetGateAddresses(agent))
}
