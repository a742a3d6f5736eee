// Package loopback gives tests addresses that no other test uses. On 127.0.0.1 the kernel reuses a closed port
// within seconds, so a client that redials a stopped server would reach the listener of another test.
package loopback

import (
	"math/rand/v2"
	"net"
	"net/netip"

	"siteshift.example/siteshift/internal/platform/tcplistener"
)

// Listen listens on a random address from 127.0.2.1 to 127.0.255.254, which is outside the ranges of labs.
func Listen() (net.Listener, error) {
	host := netip.AddrFrom4([4]byte{127, 0, byte(2 + rand.IntN(254)), byte(1 + rand.IntN(254))})
	return tcplistener.Listen("tcp", netip.AddrPortFrom(host, 0).String())
}
