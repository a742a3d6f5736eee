package instance

import (
	"net"
	"regexp"
	"strings"
	"sync/atomic"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/platform/tcplistener"
)

// RuleCopyName is the hba_file of a private server. Backup tools omit files with its prefix.
const RuleCopyName = "pgsql_tmp_siteshift_hba.conf"

// PrivateMarkerName is a file in each SocketDirectory. A detached server may listen there, and so pass it on to its next adoption.
const PrivateMarkerName = "siteshift-private"

var privateHostPattern = regexp.MustCompile(` listen_addresses=(127\.255\.\d+\.\d+) `)

// addressState tells where the server listens. One that an agent starts is private: it listens on the agent's Unix socket and on one
// address in 127.255.0.0/16, and the agent binds the addresses that its clients know. An adopted or a detached server has its own listeners.
type addressState struct {
	isPrivate   atomic.Bool
	privateHost atomic.Pointer[string]
	// IsAddressBound is set while the agent listens on the replica's address.
	IsAddressBound atomic.Bool
	// StandbyPID is a server that the agent has started or found as a standby, and has not told to promote.
	StandbyPID atomic.Int64
}

// IsPrivate reports whether only the agent connects to the server that was last started or found.
func (i *Instance) IsPrivate() bool { return i.isPrivate.Load() }

// GetPrivateHost returns the listen_addresses of a private server.
func (i *Instance) GetPrivateHost() string {
	if host := i.privateHost.Load(); host != nil {
		return *host
	}
	return engine.DerivePrivateHost(i.Replica, 0)
}

// GetServerAddress returns the TCP address on which the server itself listens.
func (i *Instance) GetServerAddress() string {
	if !i.IsPrivate() {
		return i.Replica.Address
	}
	return net.JoinHostPort(i.GetPrivateHost(), i.Port)
}

// SelectPrivateHost finds a free address for the private server that is about to start.
func (i *Instance) SelectPrivateHost() error {
	host, err := engine.SelectPrivateHost(i.Replica)
	if err == nil {
		i.privateHost.Store(&host)
		i.isPrivate.Store(true)
	}
	return err
}

// observeServerAddress reads from the command line of process pid whether it is a private server.
func (i *Instance) observeServerAddress(pid int) {
	commandLine := engine.ReadCommandLine(pid)
	if match := privateHostPattern.FindStringSubmatch(commandLine); match != nil && strings.Contains(commandLine, RuleCopyName) {
		i.privateHost.Store(&match[1])
		i.isPrivate.Store(true)
	} else if commandLine != "" {
		i.isPrivate.Store(false)
	}
}

// CheckAddressIsFree returns an error if neither the agent nor a server could bind the replica's address.
func (i *Instance) CheckAddressIsFree() error {
	if i.IsAddressBound.Load() {
		return nil
	}
	return tcplistener.ProbeAddress(i.Replica.Address)
}
