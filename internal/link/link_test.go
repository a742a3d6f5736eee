package link_test

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"siteshift.example/siteshift/internal/link"
)

const testSecret link.Secret = "0123456789abcdef"

func TestAnyChangeToASignedMessageIsDetected(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		message := rapid.String().Draw(t, "message")
		signed, err := testSecret.SignMessage(message)
		require.NoError(t, err)
		var decoded string
		require.NoError(t, testSecret.VerifyMessage(signed, &decoded))
		require.Equal(t, message, decoded)
		require.ErrorIs(t, link.Secret("another cluster's secret").VerifyMessage(signed, &decoded), link.ErrBadSignature)

		index := rapid.IntRange(0, len(signed)-1).Draw(t, "index")
		require.ErrorIs(t, testSecret.VerifyMessage(signed[:index], &decoded), link.ErrBadSignature)
		signed[index] ^= 1
		require.ErrorIs(t, testSecret.VerifyMessage(signed, &decoded), link.ErrBadSignature)
	})
}

func TestASecretFileMayHaveAByteOrderMarkAndCRLFButMustNotBeShort(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(path, []byte("\uFEFF"+string(testSecret)+"\r\n"), 0o600))
	secret, err := link.ReadSecret(path)
	require.NoError(t, err)
	require.True(t, testSecret.MatchesToken(secret.DeriveToken()))
	require.NotContains(t, fmt.Sprint(secret), string(testSecret))

	require.NoError(t, os.WriteFile(path, []byte("short\n"), 0o600))
	_, err = link.ReadSecret(path)
	require.ErrorContains(t, err, "secret has 5 bytes, expected at least 16")
}

func TestAFrameLeavesTheFollowingBytesUnreadAndHasASizeLimit(t *testing.T) {
	var stream bytes.Buffer
	require.NoError(t, link.WriteFrame(&stream, "hello"))
	stream.WriteString("GET / HTTP/1.1")
	var decoded string
	require.NoError(t, link.ReadFrame(&stream, &decoded))
	require.Equal(t, "hello", decoded)
	require.Equal(t, "GET / HTTP/1.1", stream.String())
	require.ErrorContains(t, link.ReadFrame(&stream, &decoded), "exceeds the limit")
}

func TestACompressedConnectionDeliversEachWriteWithoutWaitingForMore(t *testing.T) {
	left, right := net.Pipe()
	defer left.Close()
	sender, receiver := link.CompressConnection(left), link.CompressConnection(right)
	for _, size := range []int{1, 1000, 1 << 20} {
		sent, written := bytes.Repeat([]byte{byte(size)}, size), make(chan error)
		go func() {
			_, err := sender.Write(sent)
			written <- err
		}()
		received := make([]byte, size)
		_, err := io.ReadFull(receiver, received)
		require.NoError(t, err)
		require.NoError(t, <-written)
		require.True(t, bytes.Equal(sent, received))
	}
}
