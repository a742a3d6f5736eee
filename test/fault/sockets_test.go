package fault_test

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/fault/history"
)

// socketScanInterval bounds the time for which a socket that is opened during a fault has no filter.
const socketScanInterval = 2 * time.Millisecond

// socketSelector selects IPv4 sockets by their peer, which is invalid for a listener and for an
// unconnected UDP socket.
type socketSelector func(peer netip.Addr) bool

// buildInboundDropFault makes agent receive nothing from other hosts. It still sends, and still reaches
// its own servers.
func (e *experiment) buildInboundDropFault(agent lab.Process) fault {
	host := netip.MustParseAddrPort(agent.Address).Addr()
	return e.buildSocketFilterFault("drop the inbound traffic of "+agent.Name, agent, func(peer netip.Addr) bool { return peer != host })
}

// buildRemoteConnectionFault blocks the connections that agent opens to the other site. Its statuses
// still cross the link.
func (e *experiment) buildRemoteConnectionFault(agent lab.Process) fault {
	deployment, err := inventory.Load(e.GetInventoryPath())
	require.NoError(e.t, err)
	linkHost := netip.MustParseAddrPort(deployment.Agents[0].Replication.RemoteAddresses[0]).Addr()
	return e.buildSocketFilterFault("block the connections of "+agent.Name+" to the other site", agent, func(peer netip.Addr) bool { return peer == linkHost })
}

func listSocketFaultKinds() []faultKind {
	return []faultKind{
		{"drop_inbound_agent", groupData, func(e *experiment, site domain.Site) fault { return e.buildInboundDropFault(selectAgent(e, site)[0]) }},
		{"block_remote_connections_agent", groupData, func(e *experiment, site domain.Site) fault {
			return e.buildRemoteConnectionFault(selectAgent(e, site)[0])
		}},
	}
}

// buildSocketFilterFault attaches a filter that drops every packet to the selected sockets of process,
// so that TCP retransmits as it does in a partition. It needs permission to trace the process and to
// attach a filter, and skips the scenario without either, except in CI.
func (e *experiment) buildSocketFilterFault(description string, process lab.Process, selects socketSelector) fault {
	processDescriptor, err := unix.PidfdOpen(process.PID, 0)
	require.NoError(e.t, err)
	e.t.Cleanup(func() { _ = unix.Close(processDescriptor) })
	probe, err := unix.PidfdGetfd(processDescriptor, unix.Stdin, 0)
	if errors.Is(err, unix.EPERM) || errors.Is(err, unix.ENOSYS) {
		e.skipOutsideCI("pidfd_getfd on "+process.Name, err)
	}
	require.NoError(e.t, errors.Join(err, unix.Close(probe)))

	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	ownSocket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(e.t, err)
	err = errors.Join(unix.SetsockoptSockFprog(ownSocket, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll), unix.Close(ownSocket))
	if errors.Is(err, unix.EPERM) {
		e.skipOutsideCI("SO_ATTACH_FILTER", err)
	}
	require.NoError(e.t, err)
	filtered := map[string]bool{}
	attachFilters := func() error {
		return visitSockets(process.PID, processDescriptor, filtered, func(socket int, name string) error {
			local, _ := unix.Getsockname(socket)
			peer, _ := unix.Getpeername(socket)
			// A TCP socket that has not connected yet is left for the next scan.
			if peer == nil && isConnecting(socket) {
				return nil
			}
			filtered[name] = true
			if !getIPv4(local).IsValid() || !selects(getIPv4(peer)) {
				return nil
			}
			return unix.SetsockoptSockFprog(socket, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
		})
	}
	stop, scanErrors := make(chan struct{}), make(chan error, 1)
	return fault{
		Fault: history.Fault{Description: description},
		inject: func(context.Context) error {
			err := attachFilters()
			go func(err error) {
				for err == nil {
					select {
					case <-stop:
						scanErrors <- nil
						return
					case <-time.After(socketScanInterval):
						err = attachFilters()
					}
				}
				scanErrors <- err
			}(err)
			return err
		},
		heal: func(context.Context) error {
			close(stop)
			return errors.Join(<-scanErrors, visitSockets(process.PID, processDescriptor, nil, func(socket int, _ string) error {
				if err := unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0); !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ENOTSOCK) {
					return err
				}
				return nil
			}))
		},
	}
}

func (e *experiment) skipOutsideCI(operation string, err error) {
	require.Empty(e.t, os.Getenv("CI"), "%s: %v", operation, err)
	e.t.Skipf("%s: %v", operation, err)
}

// visitSockets calls visit with a duplicate of each socket of a process, and with its name in /proc,
// unless that is in skipped.
func visitSockets(pid, processDescriptor int, skipped map[string]bool, visit func(socket int, name string) error) error {
	directory := fmt.Sprintf("/proc/%d/fd/", pid)
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		name, _ := os.Readlink(directory + entry.Name())
		if !strings.HasPrefix(name, "socket:") || skipped[name] {
			continue
		}
		// The process may have closed or reused the descriptor since.
		number, _ := strconv.Atoi(entry.Name())
		if socket, duplicateError := unix.PidfdGetfd(processDescriptor, number, 0); duplicateError == nil {
			name, _ = os.Readlink(fmt.Sprintf("/proc/self/fd/%d", socket))
			err = errors.Join(err, visit(socket, name), unix.Close(socket))
		}
	}
	return err
}

// isConnecting reports whether a socket without a peer is a stream socket that does not listen.
func isConnecting(socket int) bool {
	kind, _ := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_TYPE)
	isListening, _ := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_ACCEPTCONN)
	return kind == unix.SOCK_STREAM && isListening == 0
}

func getIPv4(address unix.Sockaddr) netip.Addr {
	if ipv4, isIPv4 := address.(*unix.SockaddrInet4); isIPv4 {
		return netip.AddrFrom4(ipv4.Addr)
	}
	return netip.Addr{}
}
