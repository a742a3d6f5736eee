package session

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/test/knownbug"
)

func TestKnownBugALongPipelineOfTransactionsWaitsForItsReplies(t *testing.T) {
	const transactionCount = 600000
	s, err := new(Driver).createSession(t.Context(), driver.Endpoints{}, nil)
	require.NoError(t, err)
	commands := [][]byte{[]byte("MULTI\r\n"), []byte("EXEC\r\n")}
	for index := 0; index < len(commands)*transactionCount && err == nil; index++ {
		_, _, err = s.ScanRequest(commands[index%len(commands)])
	}
	knownbug.Expect(t, "H105", errors.Is(err, driver.ErrReplyPending), "the gate reads no more requests from a client that has not read a reply")
}
