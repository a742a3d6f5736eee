package relay

import (
	"errors"
	"hash/crc32"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/transport/eventloop"
	"siteshift.example/siteshift/internal/transport/rawsocket"
	"siteshift.example/siteshift/test/loopback"
)

// createConnectionPair returns the proxy's end of a TCP connection, and its peer.
func createConnectionPair(t *testing.T) (*eventloop.Conn, net.Conn) {
	listener, err := loopback.Listen()
	require.NoError(t, err)
	defer listener.Close()
	peer, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = peer.Close() })
	accepted, err := eventloop.SelectLoop().AttachListener(listener).Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = accepted.Close() })
	return eventloop.Unwrap(accepted), peer
}

// sendInput returns once the proxy's socket has input.
func sendInput(t *testing.T, client *eventloop.Conn, sender net.Conn, input []byte) {
	_, err := sender.Write(input)
	require.NoError(t, err)
	require.Eventually(t, (&inputSpool{Conn: client}).hasBacklog, time.Minute, time.Millisecond)
}

func createSpool(t *testing.T) (*inputSpool, net.Conn) {
	client, sender := createConnectionPair(t)
	spool := &inputSpool{Conn: client}
	t.Cleanup(spool.discardContent)
	return spool, sender
}

func isNeverCanceled() bool { return false }

// Like the kernel of a client that has closed, the sender continues only once the proxy has read the last window.
func TestACloseBehindALargeSendBufferOnASlowNetworkArrives(t *testing.T) {
	const windowCount = 80 << 20 / minBacklogSize
	spool, sender := createSpool(t)
	random, expected, sentCount := rand.NewChaCha8([32]byte{}), crc32.NewIEEE(), 0
	sendWindow := func(time.Duration) {
		if sentCount++; sentCount > windowCount {
			_ = sender.Close()
			require.Eventually(t, spool.hasInputEnded, time.Minute, time.Millisecond)
			return
		}
		_, err := io.CopyN(io.MultiWriter(sender, expected), random, minBacklogSize)
		require.NoError(t, err)
	}
	require.NoError(t, spool.readAhead(time.Hour, maxClientBufferSize, isNeverCanceled, func(duration time.Duration) {
		if spool.writeOffset == int64(sentCount)*minBacklogSize {
			sendWindow(duration)
		}
		awaitEvent(t, spool)
	}))
	require.True(t, spool.hasInputEnded(), "the proxy has stopped reading after %d windows", sentCount)
	actual := crc32.NewIEEE()
	_, err := io.Copy(actual, spool)
	require.NoError(t, err)
	require.Equal(t, expected.Sum32(), actual.Sum32())
	require.Nil(t, spool.file)
}

func TestACloseBehindASendBufferOfOver256MiBArrives(t *testing.T) {
	spool, sender := createSpool(t)
	sent := make(chan error, 1)
	go func() {
		var err error
		for index, chunk := 0, make([]byte, 1<<20); index < 300 && err == nil; index++ {
			_, err = sender.Write(chunk)
		}
		sent <- errors.Join(err, sender.Close())
	}()
	// Like a kernel, the sender never pauses.
	require.NoError(t, spool.readAhead(time.Hour, maxClientBufferSize, isNeverCanceled, func(time.Duration) { awaitEvent(t, spool) }))
	require.True(t, spool.hasInputEnded(), "the proxy has stopped reading after %d bytes", spool.writeOffset)
	require.NoError(t, <-sent)
}

// awaitEvent returns once the event loop has seen the input that was sent last, of which it spools one byte.
func awaitEvent(t *testing.T, spool *inputSpool) {
	for deadline := time.Now().Add(time.Minute); !spool.hasInputEnded(); runtime.Gosched() {
		size, err := spool.spoolChunk(make([]byte, 1))
		require.NoError(t, err)
		require.True(t, time.Now().Before(deadline))
		if size > 0 {
			return
		}
	}
}

func TestACheckOfAClientThatKeepsSendingEndsAfterTheDelay(t *testing.T) {
	const delay = time.Second
	spool, sender := createSpool(t)
	pollCount := 0
	require.NoError(t, spool.readAhead(delay, maxClientBufferSize, isNeverCanceled, func(time.Duration) {
		pollCount++
		_, err := sender.Write([]byte("PING\r\n"))
		require.NoError(t, err)
		awaitEvent(t, spool)
	}))
	require.False(t, spool.hasInputEnded())
	require.LessOrEqual(t, pollCount, int(delay/backlogPollInterval))
	require.GreaterOrEqual(t, pollCount, int(delay/maxBacklogStep))
}

func TestACheckOutlastsTheBackoffOfAClientWhoseSegmentWasDropped(t *testing.T) {
	spool, sender := createSpool(t)
	client := eventloop.Unwrap(spool.Conn)
	sendInput(t, client, sender, make([]byte, minBacklogSize))
	// The socket drops each segment whose TTL is below minTTL.
	setMinTTL := func(minTTL int) {
		require.NoError(t, rawsocket.Control(client, func(descriptor int) {
			require.NoError(t, unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_MINTTL, minTTL))
		}))
	}
	setMinTTL(math.MaxUint8)
	_, err := sender.Write([]byte("rest"))
	require.NoError(t, errors.Join(err, sender.Close()))
	require.Eventually(t, func() bool { return new(rawsocket.LossMonitor).AwaitsRetransmission(client) }, time.Minute, time.Millisecond)
	pollCount := 0
	require.NoError(t, spool.readAhead(time.Hour, maxClientBufferSize, isNeverCanceled, func(time.Duration) {
		const lossPollCount = int(2 * quietTimeout / backlogPollInterval)
		if pollCount++; pollCount == lossPollCount {
			setMinTTL(0)
		} else if pollCount > lossPollCount {
			awaitEvent(t, spool)
		}
	}))
	require.True(t, spool.hasInputEnded())
}

func TestACheckOfAClientThatHasSentEverythingEndsEarly(t *testing.T) {
	spool, _ := createSpool(t)
	pollCount := 0
	require.NoError(t, spool.readAhead(time.Hour, maxClientBufferSize, isNeverCanceled, func(time.Duration) { pollCount++ }))
	require.LessOrEqual(t, pollCount, int(quietTimeout/backlogPollInterval))
}

func TestACheckWithoutRoomFailsRatherThanConfirmsTheClient(t *testing.T) {
	spool, sender := createSpool(t)
	sendInput(t, eventloop.Unwrap(spool), sender, make([]byte, minBacklogSize))
	require.True(t, spoolCapacity.TryAcquire(maxSpooledSize))
	defer spoolCapacity.Release(maxSpooledSize)
	require.ErrorIs(t, spool.readAhead(time.Second, maxClientBufferSize, isNeverCanceled, time.Sleep), errSpoolFull)
	hasRead, err := spool.readDuringDelay(time.Second)
	require.NoError(t, err, "a session that only waits loses nothing")
	require.False(t, hasRead)
}

func TestOnlyAGateWithoutChecksLosesTheStalledUploadOfAHalfClosedClient(t *testing.T) {
	for gateHasChecks, expected := range map[bool]error{true: nil, false: errAbandoned} {
		spool, sender := createSpool(t)
		gate, _ := createConnectionPair(t)
		require.NoError(t, sender.(*net.TCPConn).CloseWrite())
		require.Eventually(t, spool.hasInputEnded, time.Minute, time.Millisecond)
		_, err := newUploadMonitor(t.Context(), spool, gate, gateHasChecks, nil).serveStalledUpload(time.Hour)
		require.Equal(t, expected, err)
	}
}
