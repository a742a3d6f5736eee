package transcript

import (
	"bytes"
	"io"
	"math"
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAReplayAnswersOnlyTheRecordedRequests(t *testing.T) {
	directory := t.TempDir()
	recorded, err := Create(directory)
	require.NoError(t, err)
	defer recorded.Close()
	var requests, replies bytes.Buffer
	for _, name := range []string{"first", "second"} {
		_, err = io.WriteString(recorded.RecordRequests(&requests), name+"?")
		require.NoError(t, err)
		_, err = io.WriteString(recorded.RecordReplies(&replies), name+"!")
		require.NoError(t, err)
	}
	require.NoError(t, recorded.FinishRecording())
	require.Equal(t, "first?second? first!second!", requests.String()+" "+replies.String())
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)

	for secondRequest, expectedReply := range map[string]string{"second?": "second!", "sec!": ""} {
		client, server := net.Pipe()
		result := make(chan error, 1)
		go func() {
			defer server.Close()
			result <- recorded.Replay(server)
		}()
		exchange := func(request string) string {
			_, err := io.WriteString(client, request)
			require.NoError(t, err)
			reply := make([]byte, 100)
			size, _ := client.Read(reply)
			return string(reply[:size])
		}
		require.Equal(t, "first!", exchange("first?"))
		require.Equal(t, expectedReply, exchange(secondRequest))
		require.NoError(t, client.Close())
		require.Equal(t, expectedReply == "", <-result != nil)
	}
}

func TestARecordingEndsBeforeItFillsTheDisk(t *testing.T) {
	recorded, err := Create(t.TempDir())
	require.NoError(t, err)
	defer recorded.Close()
	recorded.size = math.MaxInt64 / 2
	var replies bytes.Buffer
	_, err = io.WriteString(recorded.RecordReplies(&replies), "reply")
	require.ErrorIs(t, err, ErrNoSpace)
	require.ErrorIs(t, recorded.FinishRecording(), ErrNoSpace)
	require.Empty(t, replies.String())
}
