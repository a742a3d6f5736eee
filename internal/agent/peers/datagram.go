package peers

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
)

const (
	datagramFormatVersion = 1
	maxDatagramSize       = 8 << 10
	socketBufferSize      = 4 << 20
)

// Datagram carries the status of one replica.
type Datagram struct {
	FormatVersion int              `json:"format_version"`
	Resource      string           `json:"resource"`
	Status        ownership.Status `json:"status"`
}

// DatagramSocket sends authenticated statuses over UDP, on every path. Unlike TCP, UDP still crosses a link
// that has failed in one direction.
type DatagramSocket struct {
	*net.UDPConn
	Credential   *identity.Identity
	destinations atomic.Pointer[map[string][]*net.UDPAddr]
}

// ListenForDatagrams opens the socket of the agent config.
func ListenForDatagrams(inv *inventory.Inventory, config inventory.Agent, credential *identity.Identity) (*DatagramSocket, error) {
	socket := &DatagramSocket{Credential: credential}
	err := socket.SetDestinations(inv, config.Site)
	if err == nil {
		socket.UDPConn, err = net.ListenUDP("udp", socket.getDestinations(config.Name)[0])
	}
	if err != nil {
		return nil, err
	}
	return socket, socket.SetReadBuffer(socketBufferSize)
}

// SetDestinations resolves the addresses of the agents. One whose lookup fails keeps those that it has.
func (s *DatagramSocket) SetDestinations(inv *inventory.Inventory, site domain.Site) (failures error) {
	destinations := map[string][]*net.UDPAddr{}
	for _, peer := range inv.Agents {
		for _, address := range peer.API.GetAddresses(site, peer.Site) {
			resolved, err := net.ResolveUDPAddr("udp", address)
			if err != nil {
				failures = errors.Join(failures, fmt.Errorf("agent %s: %w", peer.Name, err))
				destinations[peer.Name] = s.getDestinations(peer.Name)
				break
			}
			destinations[peer.Name] = append(destinations[peer.Name], resolved)
		}
	}
	s.destinations.Store(&destinations)
	return failures
}

func (s *DatagramSocket) getDestinations(agent string) []*net.UDPAddr {
	if destinations := s.destinations.Load(); destinations != nil {
		return (*destinations)[agent]
	}
	return nil
}

// EncodeStatus signs a datagram that any agent can verify.
func (s *DatagramSocket) EncodeStatus(resource string, status ownership.Status) ([]byte, error) {
	return s.Credential.SignMessage(Datagram{FormatVersion: datagramFormatVersion, Resource: resource, Status: status})
}

// SendMessages sends the messages of one step, which all carry the same status. A send that fails
// is a lost message, which the protocol tolerates.
func (s *DatagramSocket) SendMessages(resource string, messages []ownership.Message) {
	if len(messages) == 0 {
		return
	}
	receivers := make([]string, len(messages))
	for index := range messages {
		receivers[index] = messages[index].To
	}
	encoded, err := s.Credential.AuthenticateMessage(Datagram{
		FormatVersion: datagramFormatVersion, Resource: resource, Status: messages[0].Status,
	}, receivers)
	if err != nil {
		slog.Error("encoding a status failed", "resource", resource, "error", err)
		return
	}
	for index := range messages {
		for _, destination := range s.getDestinations(messages[index].To) {
			_, _ = s.WriteToUDP(encoded[index], destination)
		}
	}
}

// ReceiveDatagrams calls deliver for each datagram, until ctx ends.
func (s *DatagramSocket) ReceiveDatagrams(ctx context.Context, deliver func([]byte) error) {
	defer context.AfterFunc(ctx, func() { _ = s.Close() })()
	buffer := make([]byte, maxDatagramSize)
	for {
		size, err := s.Read(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			err = deliver(buffer[:size])
		}
		if err != nil {
			slog.Debug("dropped a datagram", "error", err)
		}
	}
}

// Decode verifies a datagram. The caller must check that signer may send its status.
func (s *DatagramSocket) Decode(signed []byte) (received Datagram, signer identity.Peer, err error) {
	signer, err = s.Credential.VerifyMessage(signed, &received)
	if err == nil && received.FormatVersion != datagramFormatVersion {
		err = fmt.Errorf("the record has format version %d, expected %d", received.FormatVersion, datagramFormatVersion)
	}
	return received, signer, err
}
