package main

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAHostCountsOnlyItsOwnSocketsInASharedListing(t *testing.T) {
	const (
		ownSocket   = "0 0 127.0.0.2:2000 127.0.0.20:50000 cubic bytes_sent:100\n"
		otherSocket = "0 0 127.0.0.20:50000 127.0.0.2:2000 cubic bytes_sent:20\n"
	)
	require.Equal(t, ownSocket, filterSockets(ownSocket+otherSocket, netip.MustParseAddr("127.0.0.2")))
}
