package linkemulator

import (
	"context"
	"net"
	"slices"
	"sync/atomic"

	"siteshift.example/siteshift/internal/platform/tcplistener"
)

// relay serves one route.
type relay struct {
	route             Route
	path              *pathState
	forward, backward *direction
	listener          net.Listener
	packetSocket      net.PacketConn
	// sentBytes is indexed by the sending site.
	sentBytes [2]atomic.Uint64
}

// openRelay opens the route's sockets, which are closed when ctx ends.
func (e *emulator) openRelay(ctx context.Context, route Route) (*relay, error) {
	listener, err := tcplistener.Listen("tcp", route.ListenAddress)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	packetSocket, err := net.ListenPacket("udp", route.ListenAddress)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = packetSocket.Close() })
	if e.paths[route.Path] == nil {
		e.paths[route.Path] = &pathState{}
	}
	clientIndex := slices.Index(e.sites[:], route.ClientSite)
	r := &relay{
		route: route, path: e.paths[route.Path], forward: e.directions[clientIndex], backward: e.directions[1-clientIndex],
		listener: listener, packetSocket: packetSocket,
	}
	e.relays = append(e.relays, r)
	return r, nil
}
