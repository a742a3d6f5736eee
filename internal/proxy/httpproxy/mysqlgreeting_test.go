package httpproxy

import (
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/test/loopback"
)

func TestAHealthyInstanceThatGreetsAsMySQLGetsNoFurtherProbe(t *testing.T) {
	for greeting, isMySQL := range map[string]bool{"\x5a\x00\x00\x00\x0a5.5.5-10.11.6-MariaDB\x00": true, "220 mail.example ESMTP\r\n": false, "": false} {
		listener, err := loopback.Listen()
		require.NoError(t, err)
		var connectionCount atomic.Int64
		go func() {
			for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
				connectionCount.Add(1)
				_, _ = io.WriteString(connection, greeting)
				_ = connection.Close()
			}
		}()
		definition := inventory.Service{Name: "ledger"}
		definition.Protocol = inventory.ProtocolTCP
		instance := newService(definition, []string{listener.Addr().String()}).getInstances()[0][0]
		// A loaded host can miss a greeting, and then reads the next one.
		const probeCount = 200
		for range probeCount {
			require.NoError(t, instance.probeHealth())
		}
		if isMySQL {
			require.Less(t, connectionCount.Load(), int64(100), "the default of max_connect_errors")
		} else {
			require.Eventually(t, func() bool { return connectionCount.Load() == probeCount }, time.Minute, time.Millisecond)
		}
		require.NoError(t, listener.Close())
		_, err = instance.dialForCall(t.Context())
		require.Error(t, err)
		require.Error(t, instance.probeHealth(), "an ejected instance is probed")
	}
}
