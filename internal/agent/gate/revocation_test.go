package gate_test

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/gate"
	redissession "siteshift.example/siteshift/internal/agent/redis/session"
	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestARevocationEndsOnlyThatClientsOpenSessions(t *testing.T) {
	t.Parallel()
	authority, server := testserver.NewAuthority(t), testserver.StartRedis(t)
	f := redisFixture{startTLSFixture(t, gate.Config{Driver: new(redissession.Driver), BackendAddress: server.Address}, createClientTLS(t, authority)), server}
	connect := func(issued testserver.Certificate) *redis.Conn {
		certificate, err := tls.LoadX509KeyPair(issued.CertificateFile, issued.KeyFile)
		require.NoError(t, err)
		return f.connect(redis.Options{TLSConfig: &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{certificate}}})
	}
	issued := authority.IssueCertificate("former")
	revoked, valid := connect(issued), connect(authority.IssueCertificate("current"))
	require.NoError(t, revoked.Ping(t.Context()).Err())
	clientID, err := valid.ClientID(t.Context()).Result()
	require.NoError(t, err)

	authority.RevokeCertificate(issued)
	require.Eventually(t, func() bool { return revoked.Ping(t.Context()).Err() != nil }, testTimeout, 50*time.Millisecond)
	require.Equal(t, clientID, valid.ClientID(t.Context()).Val())
}
