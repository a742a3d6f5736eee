package main

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/bench/internal/fleet"
)

func TestAHostCountsOnlyItsOwnSocketsInASharedListing(t *testing.T) {
	sampler := &usageSampler{
		hostRunner:  &hostRunner{host: &host{Host: fleet.Host{Address: netip.MustParseAddr("127.0.0.2")}}},
		remoteHosts: map[netip.Addr]bool{netip.MustParseAddr("127.0.0.5"): true},
	}
	var sample usageSample
	sampler.addSentBytes(&sample, fmt.Sprintf(`0 0 127.0.0.2:%[1]d 127.0.0.5:50000 cubic bytes_sent:100 bytes_acked:100
0 0 127.0.0.3:%[1]d 127.0.0.5:50001 cubic bytes_sent:20 bytes_acked:20
0 0 127.0.0.2:%[1]d 127.0.0.3:50002 cubic bytes_sent:3 bytes_acked:3
`, fleet.ReplicationPort))
	require.EqualValues(t, 100, sample.ReplicationBytes)
}
