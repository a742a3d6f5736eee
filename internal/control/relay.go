package control

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/wakeup"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// A leader that has lost a path uses these procedures of a sibling, another control node of its site, that still has it.
// For an order, it also uses the other site's control nodes.
var (
	relayWatchSiteProcedure = rpc.NewStream[peerPath, siteDelta]("/siteshift.v1.Control/RelayWatchSite", rpc.Control)
	relayProbeProcedure     = rpc.NewUnary[probeRequest, agentPath]("/siteshift.v1.Control/RelayProbe", rpc.Control)
	relayHandoffProcedure   = rpc.NewUnary[relayedHandoff, ownership.HandoffResult]("/siteshift.v1.Control/RelayHandoff", rpc.Control)
)

// relayProbeDelay is the time for which a leader probes only its own paths to an agent.
const relayProbeDelay = probeTimeout / 2

// agentPath leads to the agent at Address, through the control node at RelayAddress if that is set.
type agentPath struct {
	Address      string `json:"address"`
	RelayAddress string `json:"relay_address,omitempty"`
}

// peerPath leads to a control node of the other site, through the sibling at relayAddress if that is set.
type peerPath struct {
	// AddressIndex is taken modulo the number of that site's addresses.
	AddressIndex uint `json:"address_index"`
	relayAddress string
}

type relayedHandoff struct {
	Address string             `json:"address"`
	Request api.HandoffRequest `json:"request"`
}

type probeRequest struct {
	Agent string `json:"agent"`
}

func (n *node) listSiblingAddresses() []string {
	return slices.DeleteFunc(n.getInventory().ListControlAddresses(n.self.Site, n.self.Site), func(address string) bool { return address == n.self.API.Address })
}

// listPeerPaths returns each direct path to the other site's control nodes, and then one through a sibling, which varies with round.
func (n *node) listPeerPaths(round int) (paths []peerPath) {
	for index := range n.getInventory().ListControlAddresses(n.self.Site, n.otherSite) {
		paths = append(paths, peerPath{AddressIndex: uint(index)})
	}
	if siblings := n.listSiblingAddresses(); len(siblings) > 0 {
		paths = append(paths, peerPath{AddressIndex: uint(round / len(siblings)), relayAddress: siblings[round%len(siblings)]})
	}
	return paths
}

// watchSite calls watchSiteProcedure on path. It also serves relayWatchSiteProcedure.
func (n *node) watchSite(ctx context.Context, path *peerPath, receive func(*siteDelta) error) error {
	if path.relayAddress != "" {
		return relayWatchSiteProcedure.Call(ctx, n.client, path.relayAddress, path, receive)
	}
	addresses := n.getInventory().ListControlAddresses(n.self.Site, n.otherSite)
	if len(addresses) == 0 {
		return fmt.Errorf("the inventory has no control node of site %s", n.otherSite)
	}
	address := addresses[path.AddressIndex%uint(len(addresses))]
	if err := watchSiteProcedure.Call(ctx, n.client, address, &api.Empty{}, receive); err != nil {
		return fmt.Errorf("%s: %w", address, err)
	}
	return nil
}

// probeAgent returns an address at which the agent called name answers this node.
func (n *node) probeAgent(ctx context.Context, name string) (string, error) {
	agent, _ := n.getInventory().FindAgent(name)
	addresses := client.NewAddressGroup(n.client, agent.API.GetAddresses(n.self.Site, agent.Site))
	if _, err := client.CallFirst(ctx, addresses, rpc.ListReplicas, &api.Empty{}); err != nil {
		return "", err
	}
	return addresses.GetPreferredAddress(), nil
}

// relayProbe serves relayProbeProcedure.
func (n *node) relayProbe(ctx context.Context, request *probeRequest) (*agentPath, error) {
	address, err := n.probeAgent(ctx, request.Agent)
	return &agentPath{Address: address, RelayAddress: n.self.API.Address}, err
}

// findAgentPath returns, within probeTimeout, a path on which the agent called name answers. It prefers a direct one,
// and then one through a sibling.
func (n *node) findAgentPath(ctx context.Context, name string) (agentPath, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	directFailed := make(chan struct{})
	var relayedPaths []chan *agentPath
	for _, relayAddresses := range [][]string{n.listSiblingAddresses(), n.getInventory().ListControlAddresses(n.self.Site, n.otherSite)} {
		result := make(chan *agentPath, 1)
		relayedPaths = append(relayedPaths, result)
		go func() {
			var path *agentPath
			if wakeup.WaitForChange(ctx, relayProbeDelay, directFailed) {
				path = n.findRelayedPath(ctx, name, relayAddresses)
			}
			result <- path
		}()
	}
	address, err := n.probeAgent(ctx, name)
	if err != nil {
		close(directFailed)
		for _, result := range relayedPaths {
			if path := <-result; path != nil {
				return *path, nil
			}
		}
	}
	return agentPath{Address: address}, err
}

// findRelayedPath returns nil unless a control node at one of relayAddresses reaches the agent called name.
func (n *node) findRelayedPath(ctx context.Context, name string, relayAddresses []string) *agentPath {
	relays := client.NewAddressGroup(n.client, relayAddresses)
	path, err := client.CallFirst(ctx, relays, relayProbeProcedure, &probeRequest{Agent: name})
	if err != nil {
		return nil // The direct probe's error describes the failure.
	}
	// A relay reports its address within its own site.
	path.RelayAddress = relays.GetPreferredAddress()
	return path
}

func (n *node) callHandoff(ctx context.Context, path agentPath, request api.HandoffRequest) (*ownership.HandoffResult, error) {
	if path.RelayAddress == "" {
		return rpc.Handoff.Call(ctx, n.client, path.Address, &request)
	}
	return relayHandoffProcedure.Call(ctx, n.client, path.RelayAddress, &relayedHandoff{path.Address, request})
}

// relayHandoff serves relayHandoffProcedure.
func (n *node) relayHandoff(ctx context.Context, relayed *relayedHandoff) (*ownership.HandoffResult, error) {
	for _, agent := range n.getInventory().Agents {
		if slices.Contains(agent.API.GetAddresses(n.self.Site, agent.Site), relayed.Address) {
			return n.callHandoff(ctx, agentPath{Address: relayed.Address}, relayed.Request)
		}
	}
	return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("%.100q is not an address of an agent", relayed.Address))
}
