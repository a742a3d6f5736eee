package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"

	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
)

const (
	datagramFormatVersion = 1
	maxDatagramSize       = 8 << 10
	socketBufferSize      = 4 << 20
)

type datagram struct {
	FormatVersion int              `json:"format_version"`
	Resource      string           `json:"resource"`
	Status        ownership.Status `json:"status"`
	// AcceptsMAC is not set by an older build, which verifies only signatures.
	AcceptsMAC bool `json:"accepts_mac,omitempty"`
}

// datagramSocket sends authenticated statuses over UDP, on every path. Unlike TCP, UDP still crosses a link
// that has failed in one direction.
type datagramSocket struct {
	*net.UDPConn
	credential   *identity.Identity
	destinations map[string][]*net.UDPAddr
	// acceptsMAC maps an agent's name to that field of its latest datagram.
	acceptsMAC sync.Map
}

func listenForDatagrams(inv *inventory.Inventory, config inventory.Agent, credential *identity.Identity) (*datagramSocket, error) {
	socket := &datagramSocket{credential: credential, destinations: map[string][]*net.UDPAddr{}}
	for _, peer := range inv.Agents {
		for _, address := range peer.API.GetAddresses(config.Site, peer.Site) {
			resolved, err := net.ResolveUDPAddr("udp", address)
			if err != nil {
				return nil, fmt.Errorf("agent %s: %w", peer.Name, err)
			}
			socket.destinations[peer.Name] = append(socket.destinations[peer.Name], resolved)
		}
	}
	var err error
	if socket.UDPConn, err = net.ListenUDP("udp", socket.destinations[config.Name][0]); err != nil {
		return nil, err
	}
	return socket, socket.SetReadBuffer(socketBufferSize)
}

func (s *datagramSocket) encodeStatus(resource string, status ownership.Status) ([]byte, error) {
	return s.credential.SignMessage(datagram{FormatVersion: datagramFormatVersion, Resource: resource, Status: status})
}

// sendMessages sends the messages of one step, which all carry the same status. A send that fails
// is a lost message, which the protocol tolerates.
func (s *datagramSocket) sendMessages(resource string, messages []ownership.Message) {
	if len(messages) == 0 {
		return
	}
	// An empty name gets a signature.
	receivers := make([]string, len(messages))
	for index := range messages {
		if acceptsMAC, _ := s.acceptsMAC.Load(messages[index].To); acceptsMAC == true {
			receivers[index] = messages[index].To
		}
	}
	encoded, err := s.credential.AuthenticateMessage(datagram{FormatVersion: datagramFormatVersion, Resource: resource, Status: messages[0].Status, AcceptsMAC: true}, receivers)
	if err != nil {
		slog.Error("encoding a status failed", "resource", resource, "error", err)
		return
	}
	for index := range messages {
		for _, destination := range s.destinations[messages[index].To] {
			_, _ = s.WriteToUDP(encoded[index], destination)
		}
	}
}

func (s *datagramSocket) receiveDatagrams(ctx context.Context, deliver func([]byte) error) {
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

func (a *agent) deliverDatagram(signed []byte) error {
	var received datagram
	signer, err := a.credential.VerifyMessage(signed, &received)
	if err != nil {
		return err
	}
	if received.FormatVersion != datagramFormatVersion {
		return fmt.Errorf("the record has format version %d, expected %d", received.FormatVersion, datagramFormatVersion)
	}
	if resource := a.findResource(received.Resource); signer.Name != received.Status.Agent || !resource.IsReplicaAgent(signer.Subject) {
		return fmt.Errorf("%s may not sign the status of agent %q for resource %q", signer.Subject, received.Status.Agent, received.Resource)
	}
	a.datagrams.acceptsMAC.Store(signer.Name, received.AcceptsMAC)
	replica, err := a.findReplica(received.Resource)
	if err == nil {
		replica.observeStatus(received.Status)
	}
	return err
}
