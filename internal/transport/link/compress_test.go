package link

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachCompressedWriteArrivesWithoutALaterOne(t *testing.T) {
	near, far := net.Pipe()
	defer near.Close()
	sender, receiver := SendZstd(near), ReceiveZstd(far)
	random := make([]byte, 3*zstdWindowSize)
	_, _ = rand.Read(random)
	for _, message := range [][]byte{{1}, bytes.Repeat([]byte("row"), zstdWindowSize), random, {2}} {
		for source, destination := range map[net.Conn]net.Conn{sender: receiver, receiver: sender} {
			writeError := make(chan error, 1)
			go func() {
				_, err := source.Write(message)
				writeError <- err
			}()
			received := make([]byte, len(message)+1)
			count, err := io.ReadAtLeast(destination, received, len(message))
			require.NoError(t, err)
			require.True(t, bytes.Equal(message, received[:count]))
			require.NoError(t, <-writeError)
		}
	}
	require.NoError(t, near.Close())
	_, err := receiver.Read(make([]byte, 1))
	require.Error(t, err)
}
