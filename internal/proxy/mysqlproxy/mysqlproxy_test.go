package mysqlproxy

import (
	"bytes"
	"crypto/tls"
	"net"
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

func TestAListenerWithoutACertificateAcceptsTLS(t *testing.T) {
	clientEnd, proxyEnd := net.Pipe()
	defer proxyEnd.Close()
	defer clientEnd.Close()
	go func() { _, _ = acceptTLS(nil, proxyEnd) }()
	client := tls.Client(clientEnd, &tls.Config{InsecureSkipVerify: true})
	require.NoError(t, client.Handshake())
	require.Equal(t, "siteshift", client.ConnectionState().PeerCertificates[0].Subject.CommonName)
}
