package session

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/protocol/resp"
)

// drawValue returns a RESP2 or RESP3 value whose strings look like protocol elements.
func drawValue(t *rapid.T, depth int) string {
	kinds := []string{"+OK\r\n", "-ERR " + strings.Repeat("long ", 20) + "\r\n", ":1\r\n", "_\r\n", "$-1\r\n", "*-1\r\n", "#t\r\n", "$", "=", "!"}
	if depth > 0 {
		kinds = append(kinds, "*", "~", "%", "|")
	}
	kind := rapid.SampledFrom(kinds).Draw(t, "kind")
	switch kind {
	case "$", "=", "!":
		text := rapid.StringMatching(`[*$1\r\n]{0,8}`).Draw(t, "text")
		return fmt.Sprintf("%s%d\r\n%s\r\n", kind, len(text), text)
	case "*", "~", "%", "|":
		length := rapid.IntRange(0, 3).Draw(t, "length")
		value := fmt.Sprintf("%s%d\r\n", kind, length)
		for range map[string]int{"*": length, "~": length, "%": 2 * length, "|": 2*length + 1}[kind] {
			value += drawValue(t, depth-1)
		}
		return value
	}
	return kind
}

func TestSessionIsIdleExactlyAtTheEndOfTheLastReply(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		session, err := new(Driver).createSession(t.Context(), driver.Endpoints{}, nil)
		require.NoError(t, err)
		var replies string
		for range rapid.IntRange(1, 4).Draw(t, "commandCount") {
			_, _, err := session.ScanRequest([]byte("GET key\r\n"))
			require.NoError(t, err)
			if rapid.Bool().Draw(t, "hasPush") {
				replies += ">1\r\n" + drawValue(t, 1)
			}
			replies += drawValue(t, 3)
		}
		for chunk := range slices.Chunk([]byte(replies), rapid.IntRange(1, 40).Draw(t, "chunkSize")) {
			require.False(t, session.IsIdle())
			_, err := session.ScanReplies(chunk)
			require.NoError(t, err)
		}
		require.True(t, session.IsIdle())
	})
}

func TestRenamedCommandKeepsItsEffect(t *testing.T) {
	var sessions Driver
	sessions.Renames.Store(NewRenames([][]string{{"shutdown", "stop"}, {"STOP", "halt"}}))
	session, err := sessions.createSession(t.Context(), driver.Endpoints{}, nil)
	require.NoError(t, err)
	_, output, err := session.ScanRequest([]byte("Halt\r\n"))
	require.NoError(t, err)
	require.Contains(t, string(output), "SHUTDOWN is rejected")
}

// scanRequests offers input to a new session in steps of chunkSize bytes.
func scanRequests(t *testing.T, input []byte, chunkSize int) (output []byte, session *Session, err error) {
	session, err = new(Driver).createSession(t.Context(), driver.Endpoints{}, nil)
	require.NoError(t, err)
	var buffered []byte
	for chunk := range slices.Chunk(input, chunkSize) {
		for buffered = append(buffered, chunk...); len(buffered) > 0; {
			consumedCount, part, err := session.ScanRequest(buffered)
			if err != nil {
				return nil, nil, err
			}
			if consumedCount == 0 {
				break
			}
			output, buffered = append(output, part...), buffered[consumedCount:]
		}
	}
	return output, session, nil
}

func FuzzRequestScanIsIndependentOfChunking(f *testing.F) {
	f.Add([]byte("*3\r\n$6\r\nCLIENT\r\n$5\r\npause\r\n$1\r\n1\r\n*0\r\n\r\nHELLO 3 AUTH 'u' \"\\x70\" SETNAME n\n*2\r\n$3\r\nGET\r\n$1\r\nk\r\n"),
		[]byte("-ERR\r\n%1\r\n+a\r\n$1\r\nb\r\n"))
	f.Fuzz(func(t *testing.T, requests, replies []byte) {
		requests = requests[:min(len(requests), resp.MaxInspectedSize/16)]
		expected, session, expectedErr := scanRequests(t, requests, len(requests)+1)
		actual, _, err := scanRequests(t, requests, 1)
		require.Equal(t, expectedErr == nil, err == nil)
		require.Equal(t, expected, actual)
		if session != nil {
			revealsData, _ := session.ScanReplies(replies)
			require.True(t, revealsData)
		}
	})
}

func TestAHoldAdmitsThePipelinedCommandsOfAnOpenMulti(t *testing.T) {
	for _, end := range []string{"EXEC", "DISCARD", "RESET"} {
		_, session, err := scanRequests(t, []byte("MULTI\r\nINCR a\r\nINCR b\r\n"), 100)
		require.NoError(t, err)
		require.False(t, session.NeedsRequest(), "the MULTI may fail")
		_, err = session.ScanReplies([]byte("+OK\r\n"))
		require.NoError(t, err)
		require.True(t, session.NeedsRequest())
		_, _, err = session.ScanRequest([]byte(end + "\r\n"))
		require.NoError(t, err)
		require.False(t, session.NeedsRequest(), end)
	}
}
