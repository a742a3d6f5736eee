package mysqlproxy

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

func TestAnErrorContinuesTheSequenceOfALoginOrACommand(t *testing.T) {
	for expected, request := range map[byte][]byte{
		1: mysqlwire.AppendCommand(nil, mysqlwire.CommandPing, ""),
		2: mysqlwire.Startup{Sequence: 1}.Encode(),
		3: mysqlwire.Startup{Sequence: 2}.Encode(),
	} {
		reply := mysqlwire.NewRetryableError("no primary").Encode(1)
		continueSequence(reply, request)
		_, sequence, err := mysqlwire.ReadMessage(bytes.NewReader(reply), mysqlwire.MaxLoginMessageSize)
		require.NoError(t, err)
		require.Equal(t, expected, sequence)
	}
}
