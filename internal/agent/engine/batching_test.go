package engine

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/loopback"
)

func TestSlowStreamIsReadInBatchesUnlessItIsUrgent(t *testing.T) {
	listener, err := loopback.Listen()
	require.NoError(t, err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer sender.Close()
	receiver, err := listener.Accept()
	require.NoError(t, err)
	defer receiver.Close()
	isUrgent := false
	batches := ReadInBatches(receiver, func() bool { return isUrgent }).(*batchingConnection)
	measureFastestRead := func() time.Duration {
		fastest := time.Hour
		for range 8 {
			previousStart := batches.startedAt
			_, err := sender.Write([]byte{1})
			require.NoError(t, err)
			size, err := batches.Read(make([]byte, 2))
			require.NoError(t, err)
			require.Equal(t, 1, size)
			fastest = min(fastest, batches.startedAt.Sub(previousStart))
		}
		return fastest
	}
	measureFastestRead()
	require.GreaterOrEqual(t, measureFastestRead(), maxBatchInterval)
	isUrgent = true
	require.Less(t, measureFastestRead(), maxBatchInterval)
}

func TestBacklogShortensTheIntervalBetweenBatches(t *testing.T) {
	for size, expected := range map[int]time.Duration{0: maxBatchInterval, targetBatchSize: maxBatchInterval, 10 * targetBatchSize: maxBatchInterval / 10} {
		require.Equal(t, expected, (&batchingConnection{period: maxBatchInterval, size: size}).computeInterval())
	}
}
