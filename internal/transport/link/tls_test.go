package link_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/transport/link"
	"siteshift.example/siteshift/test/loopback"
)

// startEchoServer admits proxies as server, or every client in cleartext if server is nil.
func startEchoServer(t testing.TB, server *identity.Identity) (addresses []string) {
	listener, err := loopback.Listen()
	require.NoError(t, err)
	if server != nil {
		listener = link.AcceptPeers(listener, server, link.Policy{Roles: []identity.Role{identity.RoleProxy}, IsSiteLocal: true})
	}
	return serveEcho(t, listener)
}

func serveEcho(t testing.TB, listener net.Listener) (addresses []string) {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		link.ServeConnections(t.Context(), listener, func(_ context.Context, connection net.Conn) {
			_, _ = io.Copy(struct{ io.Writer }{connection}, struct{ io.Reader }{connection})
		})
	})
	return []string{listener.Addr().String()}
}

func exchangeEcho(connection net.Conn, message []byte) error {
	if _, err := connection.Write(message); err != nil {
		return err
	}
	_, err := io.ReadFull(connection, message)
	return err
}

func dialAndEcho(t testing.TB, client *identity.Identity, role identity.Role, addresses []string) (net.Conn, error) {
	connection, err := link.DialNode(t.Context(), client, role, addresses)
	if err != nil {
		return nil, err
	}
	t.Cleanup(func() { _ = connection.Close() })
	return connection, exchangeEcho(connection, []byte{1})
}

func TestBothEndsCheckTheClusterTheRoleAndTheName(t *testing.T) {
	addresses := startEchoServer(t, identitytest.NewNode(identity.RoleAgent, "data-1", "north"))
	proxy := identitytest.NewNode(identity.RoleProxy, "proxy-1", "north")
	connection, err := dialAndEcho(t, proxy, identity.RoleAgent, addresses)
	require.NoError(t, err)
	require.Equal(t, "data-1", link.GetPeer(connection).Name)

	for _, client := range []*identity.Identity{
		identitytest.NewUser(identity.RoleAdmin), identitytest.NewNode(identity.RoleProxy, "proxy-2", "ridge"), identitytest.InstallUntrustedNode(t, t.TempDir()),
	} {
		_, err = dialAndEcho(t, client, identity.RoleAgent, addresses)
		require.Error(t, err, client)
	}
	_, err = dialAndEcho(t, proxy, identity.RoleControl, addresses)
	require.ErrorContains(t, err, "expected role control")
	proxy.SetServerNames(map[string]string{addresses[0]: "data-2"})
	_, err = dialAndEcho(t, proxy, identity.RoleAgent, addresses)
	require.ErrorContains(t, err, `is served by agent "data-1", expected "data-2"`)
}

func TestRevocationClosesOnlyTheConnectionsOfItsCredential(t *testing.T) {
	server := identitytest.NewNode(identity.RoleAgent, "data-1", "north")
	addresses := startEchoServer(t, server)
	revoked := identitytest.NewNode(identity.RoleProxy, "proxy-1", "north")
	revokedConnection, err := dialAndEcho(t, revoked, identity.RoleAgent, addresses)
	require.NoError(t, err)
	otherConnection, err := dialAndEcho(t, identitytest.NewNode(identity.RoleProxy, "proxy-2", "north"), identity.RoleAgent, addresses)
	require.NoError(t, err)

	require.NoError(t, server.Apply(revoked.ShareWith(identity.RoleAgent)))
	require.NoError(t, server.RevokeCredentials("proxy-1", identity.NewChange("admin", "")))
	_, err = revokedConnection.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.False(t, link.IsIdle(revokedConnection))
	require.True(t, link.IsIdle(otherConnection))
	require.NoError(t, exchangeEcho(otherConnection, []byte{1}))
	_, err = dialAndEcho(t, revoked, identity.RoleAgent, addresses)
	require.Error(t, err)
}

func TestSilentConnectionsBeyondTheHandshakeLimitDoNotLockOutANode(t *testing.T) {
	addresses := startEchoServer(t, identitytest.NewNode(identity.RoleAgent, "data-1", "north"))
	for range link.MaxHandshakeCount + 1 {
		silent, err := link.Dial(t.Context(), addresses)
		require.NoError(t, err)
		defer silent.Close()
	}
	_, err := dialAndEcho(t, identitytest.NewNode(identity.RoleProxy, "proxy-1", "north"), identity.RoleAgent, addresses)
	require.NoError(t, err)
}

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x07{\"a\":1}rest"))
	f.Fuzz(func(t *testing.T, input []byte) {
		var decoded, repeated any
		if link.ReadFrame(bytes.NewReader(input), &decoded) != nil {
			return
		}
		var stream bytes.Buffer
		require.NoError(t, link.WriteFrame(&stream, decoded))
		require.NoError(t, link.ReadFrame(&stream, &repeated))
		require.Equal(t, decoded, repeated)
	})
}

// BenchmarkTransport compares TLS with cleartext on loopback: a new connection, a round trip of the
// size of a query and of a request, and bulk data.
func BenchmarkTransport(b *testing.B) {
	proxy := identitytest.NewNode(identity.RoleProxy, "proxy-1", "north")
	plainAddresses, secureAddresses := startEchoServer(b, nil), startEchoServer(b, identitytest.NewNode(identity.RoleAgent, "data-1", "north"))
	for name, dial := range map[string]func() (net.Conn, error){
		"cleartext": func() (net.Conn, error) { return link.Dial(b.Context(), plainAddresses) },
		"tls": func() (net.Conn, error) {
			return link.DialNode(b.Context(), proxy, identity.RoleAgent, secureAddresses)
		},
	} {
		b.Run("connect/"+name, func(b *testing.B) {
			for b.Loop() {
				connection, err := dial()
				require.NoError(b, err)
				require.NoError(b, errors.Join(exchangeEcho(connection, []byte{1}), connection.Close()))
			}
		})
		for _, size := range []int{100, 2 << 10, 64 << 10} {
			b.Run(fmt.Sprintf("echo-%d/%s", size, name), func(b *testing.B) {
				connection, err := dial()
				require.NoError(b, err)
				defer connection.Close()
				for message := make([]byte, size); b.Loop(); {
					err = errors.Join(err, exchangeEcho(connection, message))
				}
				require.NoError(b, err)
			})
		}
	}
}

func TestExpiryClosesTheConnectionsOfAPersonAndNotOfANode(t *testing.T) {
	server := identitytest.NewNode(identity.RoleControl, "control-1", "north")
	listener, err := loopback.Listen()
	require.NoError(t, err)
	addresses := serveEcho(t, link.AcceptPeers(listener, server, link.Policy{Roles: identity.Roles}))
	connections := map[identity.Role]net.Conn{}
	for _, subject := range []identity.Subject{{Role: identity.RoleProxy, Name: "proxy-1", Site: "north"}, {Role: identity.RoleOperator, Name: "alice"}} {
		bundle, err := server.IssueCredential(subject, 5*time.Second, identity.NewChange("admin", ""))
		require.NoError(t, err)
		client, err := identity.New(bundle)
		require.NoError(t, err)
		connections[subject.Role], err = dialAndEcho(t, client, identity.RoleControl, addresses)
		require.NoError(t, err)
	}
	require.NoError(t, connections[identity.RoleOperator].SetDeadline(time.Now().Add(30*time.Second)))
	_, err = connections[identity.RoleOperator].Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.NoError(t, exchangeEcho(connections[identity.RoleProxy], []byte{1}))
}
