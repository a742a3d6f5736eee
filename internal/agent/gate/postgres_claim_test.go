package gate_test

import (
	"fmt"
	"io"
	"net/netip"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// The server trusts the gate here, so only the gate can notice that a state has no valid credential.
func TestAStateFromAProxyProvesNoLogin(t *testing.T) {
	f := startLoginFixture(t)
	f.server.WriteConfiguration(t, "pg_hba.conf", fmt.Sprintf(gateRule, "trust")+"host all alice all trust\nhost all all all scram-sha-256")
	type credential struct{ User string }
	type state struct {
		StartupPacket, CancelKey []byte
		Database                 string
		Credential               credential
		HasLoginDefaults         bool
	}
	query, _ := (&pgproto3.Query{String: "SELECT 1 AS admitted"}).Encode(nil)
	for _, test := range []struct{ startupUser, claimedUser, expected string }{
		{"alice", "alice", "admitted"}, {"bob", "bob", "57P03"}, {"bob", "alice", "57P03"},
	} {
		parameters := map[string]string{"user": test.startupUser, "database": "postgres"}
		startup, _ := (&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: parameters}).Encode(nil)
		encoded, err := gatewire.EncodeState(state{startup, []byte("12345678"), "postgres", credential{test.claimedUser}, true})
		require.NoError(t, err)
		proxy := redisFixture{fixture: f.fixture}.dialGate(1, proxyCredential)
		require.NoError(t, gatewire.WriteHello(proxy, gatewire.Hello{
			Purpose: gatewire.PurposeSession, Resource: resourceName, Route: getRoute(f.epoch),
			Client: gatewire.Client{Address: netip.MustParseAddr("127.0.0.2")}, Transfer: gatewire.Transfer{State: encoded},
		}, query))
		frame, err := gatewire.ReadFrame(proxy)
		require.NoError(t, err)
		reply, err := io.ReadAll(io.LimitReader(proxy, int64(frame.PayloadSize)))
		require.NoError(t, err)
		require.Contains(t, string(reply), test.expected, test)
	}
}
