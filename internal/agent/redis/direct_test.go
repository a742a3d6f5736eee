package redis

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"os"
	"strconv"
	"sync/atomic"
	"testing"

	goredis "github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/tcplistener"
)

// requireBarrier checks that a direct client with options gets a reply only while the barrier of e passes.
func requireBarrier(t *testing.T, e *Engine, options goredis.Options) {
	t.Helper()
	require.True(t, e.IsPrivate())
	options.MaxRetries, options.DialTimeout, options.ReadTimeout = -1, testTimeout, testTimeout
	client := goredis.NewClient(&options)
	defer client.Close()
	require.NoError(t, client.Set(t.Context(), "key", "saved", 0).Err())
	e.beginTerm()
	require.Error(t, client.Get(t.Context(), "key").Err(), "the connection has outlived its term")
	e.observeTerm().isPrimary.Store(true)
}

func createDirectHooks(barrierCount *atomic.Int64) *DirectHooks {
	return &DirectHooks{IsStreaming: func() bool { return false }, AwaitBarrier: func(context.Context) error { barrierCount.Add(1); return nil }}
}

func TestTLSClientsPassTheBarrier(t *testing.T) {
	t.Parallel()
	for name, isAdopted := range map[string]bool{"started": false, "adopted": true} {
		t.Run(name, func(t *testing.T) {
			ctx, host, authority := t.Context(), testserver.StartRedis(t).Host, testserver.NewAuthority(t)
			certificate, roots := authority.IssueCertificate("server", host), x509.NewCertPool()
			root, err := os.ReadFile(authority.CertificateFile)
			require.NoError(t, err)
			roots.AppendCertsFromPEM(root)
			settings := map[string]string{tlsPortName: "20004", "tls-cert-file": certificate.CertificateFile, "tls-key-file": certificate.KeyFile, "tls-auth-clients": "no"}
			var e *Engine
			var barrierCount atomic.Int64
			if isAdopted {
				var arguments []string
				for name, value := range settings {
					arguments = append(arguments, "--"+name, value)
				}
				e = startFromFile(t, host, "", arguments...)
				e.Direct = createDirectHooks(&barrierCount)
				e.Management, err = engine.OpenManagementFile(e.Resource.Kind, e.Replica)
				require.NoError(t, err)
				require.NoError(t, e.AttachPrimary(ctx))
				e.AssumeEpoch(ownership.FirstEpoch)
				require.NoError(t, e.CloseOwnListeners(ctx))
			} else {
				e = createEngine(t, true, inventory.Replica{Address: host + ":20002", DataDirectory: t.TempDir()})
				e.Direct, e.Resource.Settings = createDirectHooks(&barrierCount), settings
				require.NoError(t, e.Promote(ctx, ownership.Goal{Epoch: ownership.FirstEpoch}))
			}
			requireBarrier(t, e, goredis.Options{Addr: host + ":20004", TLSConfig: &tls.Config{RootCAs: roots}})
			require.Positive(t, barrierCount.Load())

			require.NoError(t, e.client.ConfigSet(ctx, tlsPortName, "20005").Err())
			require.NoError(t, e.EnforceSettings(ctx, false))
			requireBarrier(t, e, goredis.Options{Addr: host + ":20005", TLSConfig: &tls.Config{RootCAs: roots}})
			require.NoError(t, tcplistener.ProbeAddress(host+":20004"))
		})
	}
}

func TestClientsOfAnIPv6AddressPassTheBarrier(t *testing.T) {
	t.Parallel()
	// Ports below the ephemeral range are taken by no connection, and no other test listens on this address.
	address := net.JoinHostPort("::1", strconv.Itoa(21000+os.Getpid()%9000))
	if err := tcplistener.ProbeAddress(address); err != nil {
		t.Skipf("the host has no IPv6 loopback address: %v", err)
	}
	var barrierCount atomic.Int64
	e := createEngine(t, true, inventory.Replica{Address: address, DataDirectory: t.TempDir()})
	e.Direct = createDirectHooks(&barrierCount)
	require.NoError(t, e.Promote(t.Context(), ownership.Goal{Epoch: ownership.FirstEpoch}))
	requireBarrier(t, e, goredis.Options{Addr: address})
	require.Positive(t, barrierCount.Load())
}
