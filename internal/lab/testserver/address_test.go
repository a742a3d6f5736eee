package testserver

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/internal/platform/tcplistener"
)

func TestARangeWithALeftoverServerIsPassedOver(t *testing.T) {
	occupiedAddress := claimServerAddress(t, toolchain.ClaimLoopbackRange)
	leftover, err := tcplistener.Listen("tcp", occupiedAddress)
	require.NoError(t, err)
	defer leftover.Close()
	isFirst := true
	address := claimServerAddress(t, func() (toolchain.LoopbackRange, *net.TCPListener, error) {
		loopback, claim, err := toolchain.ClaimLoopbackRange()
		if isFirst {
			isFirst, loopback = false, toolchain.LoopbackRange(occupiedAddress[:len(occupiedAddress)-len(".2:20001")])
		}
		return loopback, claim, err
	})
	require.NotEqual(t, occupiedAddress, address)
}
