package eventloop

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"pgregory.net/rapid"

	"siteshift.example/siteshift/test/loopback"
)

const testTimeout = time.Minute

func connectSockets(t *testing.T) (dialed, accepted *Conn) {
	listener, err := loopback.Listen()
	require.NoError(t, err)
	defer listener.Close()
	attach := func(socket net.Conn, err error) *Conn {
		require.NoError(t, err)
		attached, err := SelectLoop().Attach(socket)
		require.NoError(t, err)
		t.Cleanup(func() { _ = attached.Close() })
		require.NoError(t, attached.SetDeadline(time.Now().Add(testTimeout)))
		return attached
	}
	return attach(net.Dial("tcp", listener.Addr().String())), attach(listener.Accept())
}

func serveStreams(socket *Conn, handle func(*Conn)) (*Multiplexer, <-chan error) {
	multiplexer, result := NewMultiplexer(socket), make(chan error, 1)
	go func() { result <- multiplexer.Serve(handle) }()
	return multiplexer, result
}

// echoInput forwards the way that the proxy and the gate do.
func echoInput(c *Conn) {
	reader := NewReader(c)
	handle := func() Action {
		_, _ = c.Write(reader.Bytes())
		reader.Discard(reader.Buffered())
		if c.IsCongested() {
			return Stop
		}
		return ReadMore
	}
	for err := error(nil); err == nil && c.Flush() == nil; {
		err = reader.Consume(handle)
	}
}

func startEchoServer(t *testing.T) (client *Multiplexer, serverSocket *Conn, serverResult <-chan error) {
	dialed, accepted := connectSockets(t)
	client, _ = serveStreams(dialed, nil)
	_, serverResult = serveStreams(accepted, echoInput)
	return client, accepted, serverResult
}

func openStream(t require.TestingT, multiplexer *Multiplexer) *Conn {
	opened, err := multiplexer.OpenStream()
	require.NoError(t, err)
	return opened
}

func requireEcho(t *testing.T, c *Conn) {
	t.Helper()
	_, err := c.Write([]byte("ping"))
	require.NoError(t, err)
	echo, err := NewReader(c).Peek(4)
	require.NoError(t, err)
	require.Equal(t, "ping", string(echo))
}

func TestConcurrentStreamsDeliverTheirOwnBytesInOrder(t *testing.T) {
	client, _, _ := startEchoServer(t)
	source := make([]byte, 2*bulkReadSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(source)
	rapid.Check(t, func(t *rapid.T) {
		var streams errgroup.Group
		writeSizes := rapid.SliceOfN(rapid.SliceOfN(rapid.IntRange(0, len(source)), 0, 8), 1, 8).Draw(t, "sizes")
		sent, received := make([][]byte, len(writeSizes)), make([][]byte, len(writeSizes))
		for index, sizes := range writeSizes {
			c := openStream(t, client)
			streams.Go(func() (err error) {
				for _, size := range sizes {
					data := append([]byte{byte(index)}, source[:size]...)
					sent[index] = append(sent[index], data...)
					_, _ = c.Write(data)
				}
				_ = c.CloseWrite()
				defer c.Close()
				received[index], err = io.ReadAll(c)
				return err
			})
		}
		require.NoError(t, streams.Wait())
		for index := range sent {
			require.True(t, bytes.Equal(sent[index], received[index]), "stream %d", index)
		}
	})
}

func TestAStreamThatIsNotReadBlocksOnlyItsOwnWriter(t *testing.T) {
	client, _, _ := startEchoServer(t)
	stalled := openStream(t, client)
	const size = 3 * windowSize
	_, err := stalled.Write(make([]byte, size))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		stalled.mutex.Lock()
		defer stalled.mutex.Unlock()
		return stalled.transport.(*stream).input.Len() == windowSize
	}, testTimeout, time.Millisecond)
	requireEcho(t, openStream(t, client))
	require.True(t, stalled.IsCongested())

	require.NoError(t, stalled.CloseWrite())
	echoedSize, err := io.Copy(io.Discard, stalled)
	require.NoError(t, err)
	require.EqualValues(t, size, echoedSize)
}

func TestSmallWritesOvertakeLargeOnesOnACongestedConnection(t *testing.T) {
	dialed, accepted := connectSockets(t)
	client, _ := serveStreams(dialed, nil)
	var large []*Conn
	for len(large) == 0 || !large[len(large)-1].IsCongested() {
		large = append(large, openStream(t, client))
		_, err := large[len(large)-1].Write(make([]byte, windowSize))
		require.NoError(t, err)
	}
	small := openStream(t, client)
	_, err := small.Write([]byte("ping"))
	require.NoError(t, err)
	require.False(t, small.IsCongested())
	require.Less(t, dialed.GetUnsentSize(), 4*maxBatchSize)

	serveStreams(accepted, echoInput)
	for _, c := range large {
		_, err := io.CopyN(io.Discard, c, windowSize)
		require.NoError(t, err)
	}
}

func TestStreamsEndWithTheirConnection(t *testing.T) {
	client, serverSocket, _ := startEchoServer(t)
	c := openStream(t, client)
	requireEcho(t, c)
	require.NoError(t, serverSocket.Close())
	_, err := c.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	_, err = c.Write([]byte("ping"))
	require.Error(t, err)
	_, err = client.OpenStream()
	require.ErrorContains(t, err, "has ended")
}

func TestARetiredConnectionClosesAfterItsLastStream(t *testing.T) {
	client, _, serverResult := startEchoServer(t)
	c := openStream(t, client)
	client.Retire()
	_, err := client.OpenStream()
	require.Error(t, err)
	requireEcho(t, c)
	require.NoError(t, c.Close())
	require.NotErrorIs(t, <-serverResult, os.ErrDeadlineExceeded)
}

func TestMalformedFramesEndTheConnection(t *testing.T) {
	open := []byte{byte(frameOpen), 0, 0, 0, 1, 0, 0, 0, 0}
	fullFrame := append([]byte{byte(frameData), 0, 0, 0, 1, 0, 0, maxPayloadSize >> 8, 0}, make([]byte, maxPayloadSize)...)
	for message, input := range map[string][]byte{
		"kind 9":                  {9, 0, 0, 0, 1, 0, 0, 0, 0},
		"size 16777216":           {byte(frameData), 0, 0, 0, 1, 1, 0, 0, 0},
		"is open already":         open,
		"has exceeded its window": bytes.Repeat(fullFrame, windowSize/maxPayloadSize+1),
	} {
		dialed, accepted := connectSockets(t)
		hasEnded := make(chan struct{})
		_, result := serveStreams(accepted, func(*Conn) { <-hasEnded })
		_, err := dialed.Write(append(open, input...))
		require.NoError(t, err)
		_, _ = io.Copy(io.Discard, dialed)
		close(hasEnded)
		require.ErrorContains(t, <-result, message)
	}
}

func TestDeadlinesInterruptAndLeaveTheConnectionUsable(t *testing.T) {
	dialed, accepted := connectSockets(t)
	for _, wait := range []func() error{
		func() error { _, err := dialed.Read(make([]byte, 1)); return err },
		func() error { return NewReader(dialed).Consume(func() Action { return ReadMore }) },
		func() error { return NewReader(dialed).Consume(func() Action { return Suspend }) },
	} {
		// The loop parks meanwhile.
		require.NoError(t, dialed.SetReadDeadline(time.Now().Add(2*parkTimeout)))
		require.ErrorIs(t, wait(), os.ErrDeadlineExceeded)
	}
	require.NoError(t, dialed.SetReadDeadline(time.Now().Add(testTimeout)))
	go echoInput(accepted)
	requireEcho(t, dialed)
}

func TestAPeerThatNeverReadsCannotGrowTheOutputWithoutBound(t *testing.T) {
	dialed, _ := connectSockets(t)
	chunk, err := make([]byte, maxUnsentSize/4), error(nil)
	for writeCount := 0; err == nil && writeCount < 10; writeCount++ {
		_, err = dialed.Write(chunk)
	}
	require.ErrorContains(t, err, "bytes unread")
	require.ErrorIs(t, dialed.Flush(), net.ErrClosed)
}

func TestQueueBehavesLikeABuffer(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var actual Queue
		var expected bytes.Buffer
		random := rand.NewChaCha8([32]byte{})
		for _, change := range rapid.SliceOf(rapid.IntRange(-4*smallSize, 4*smallSize)).Draw(t, "changes") {
			data := make([]byte, max(change, 0))
			_, _ = random.Read(data)
			actual.Append(data)
			expected.Write(data)
			actual.Discard(len(expected.Next(max(-change, 0))))
			require.Equal(t, expected.String(), string(actual.Bytes()))
			require.False(t, actual.large != nil && actual.Len() == 0, "an empty Queue holds a large buffer")
		}
	})
}
