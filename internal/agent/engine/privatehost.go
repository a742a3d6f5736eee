package engine

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/tcplistener"
)

const (
	privateHostCount = 16
	resolveTimeout   = 2 * time.Second
)

// DerivePrivateHost returns one of the addresses on which the private server of replica can listen.
func DerivePrivateHost(replica inventory.Replica, index int) string {
	hash := crc32.ChecksumIEEE(fmt.Append(nil, replica.Address, replica.DataDirectory, index))
	return fmt.Sprintf("127.255.%d.%d", hash>>24, 1+hash%254)
}

// SelectPrivateHost returns the first of those addresses that is free.
func SelectPrivateHost(replica inventory.Replica) (host string, err error) {
	_, port, _ := net.SplitHostPort(replica.Address)
	for index := range privateHostCount {
		host = DerivePrivateHost(replica, index)
		if err = tcplistener.ProbeAddress(net.JoinHostPort(host, port)); !errors.Is(err, syscall.EADDRINUSE) {
			break
		}
	}
	return host, err
}

// FindPrivateHost returns the address of the private server in the data directory, or nil. likelyPID can save a scan of all processes.
func (c *Config) FindPrivateHost(likelyPID int) *string {
	_, port, _ := net.SplitHostPort(c.Replica.Address)
	directory, _ := filepath.EvalSymlinks(c.Replica.DataDirectory)
	for index := 0; index < privateHostCount && directory != ""; index++ {
		host := DerivePrivateHost(c.Replica, index)
		address := net.JoinHostPort(host, port)
		// A socket that is bound to a wildcard accepts the connections to both addresses.
		isServer := func(pid int) bool {
			return readWorkingDirectory(pid) == directory && IsListening(pid, address) && !IsListening(pid, c.Replica.Address)
		}
		if findListener(address) != 0 && (isServer(likelyPID) || slices.ContainsFunc(listProcessesIn(directory), isServer)) {
			return &host
		}
	}
	return nil
}

// ResolveListenHost expands an element of listen_addresses. A wildcard becomes the interfaces' addresses, since it would include the server's private one.
func ResolveListenHost(host string) (addresses []netip.Addr, err error) {
	wildcard, _ := netip.ParseAddr(host)
	if host != "*" && !wildcard.IsUnspecified() {
		ctx, cancel := context.WithTimeout(context.Background(), resolveTimeout)
		defer cancel()
		return net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	}
	networks, err := net.InterfaceAddrs()
	for _, network := range networks {
		prefix, _ := netip.ParsePrefix(network.String())
		if address := prefix.Addr(); address.IsValid() && (address.Is4() || !address.IsLinkLocalUnicast()) && (host == "*" || address.Is4() == wildcard.Is4()) {
			addresses = append(addresses, address)
		}
	}
	return addresses, err
}
