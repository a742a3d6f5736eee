package sentinel

import (
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	goredis "github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/testserver"
)

const testTimeout = 30 * time.Second

// startListener serves the name "shop" for servers. The proxy's listener for that resource has a wildcard address.
func startListener(t *testing.T, getAdoption func(string) (bool, bool), servers ...*testserver.Server) (address string) {
	inv := &inventory.Inventory{
		Proxies:   []inventory.Proxy{{Node: inventory.Node{Name: "own"}}, {Node: inventory.Node{Name: "peer"}, SentinelAddress: "127.0.0.2:26379"}},
		Resources: []inventory.Resource{{SentinelName: "shop", ProxyAddress: "0.0.0.0:6380", Settings: map[string]string{"requirepass": "pw"}}},
	}
	for _, server := range servers {
		inv.Resources[0].Replicas = append(inv.Resources[0].Replicas, inventory.Replica{Address: server.Address})
	}
	return serveInventory(t, inv, getAdoption)
}

func serveInventory(t *testing.T, inv *inventory.Inventory, getAdoption func(string) (bool, bool)) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	server.Go(func() {
		Serve(t.Context(), listener, Config{
			ProxyName: "own", GetInventory: func() *inventory.Inventory { return inv }, GetAdoption: getAdoption,
			Accept: func(client net.Conn) (net.Conn, error) { return client, nil },
		})
	})
	return listener.Addr().String()
}

func TestDiscoveryFollowsAFailoverAndThenTheAdoption(t *testing.T) {
	t.Parallel()
	for _, version := range []int{2, 3} {
		ctx, first := t.Context(), testserver.StartRedis(t, "--requirepass", "pw")
		second := testserver.StartRedis(t, "--requirepass", "pw", "--replicaof", first.Host, strconv.Itoa(first.Port))
		var isAdopted atomic.Bool
		address := startListener(t, func(string) (bool, bool) { return isAdopted.Load(), true }, second, first)
		client := goredis.NewSentinelClient(&goredis.Options{Addr: address, Protocol: version, Password: "any", ClientName: "shop", ReadTimeout: testTimeout})
		t.Cleanup(func() { _ = client.Close() })
		require.Equal(t, []string{first.Host, strconv.Itoa(first.Port)}, client.GetMasterAddrByName(ctx, "shop").Val())
		require.ErrorIs(t, client.GetMasterAddrByName(ctx, "other").Err(), goredis.Nil)
		require.Len(t, client.Masters(ctx).Val(), 1)
		require.Equal(t, "127.0.0.2", client.Sentinels(ctx, "shop").Val()[0]["ip"])
		subscribers := []*goredis.PubSub{client.Subscribe(ctx, switchChannel), client.PSubscribe(ctx, "*")}
		requireMessage := func(expected string) {
			for _, subscriber := range subscribers {
				message, err := subscriber.ReceiveTimeout(ctx, testTimeout)
				require.NoError(t, err)
				require.Contains(t, fmt.Sprint(message), expected)
			}
		}
		requireMessage("subscribe")

		for server, upstream := range map[*testserver.Server][]any{first: {second.Host, second.Port}, second: {"NO", "ONE"}} {
			admin := goredis.NewClient(&goredis.Options{Addr: server.Address, Password: "pw"})
			require.NoError(t, admin.Do(ctx, "REPLICAOF", upstream[0], upstream[1]).Err())
			require.NoError(t, admin.Close())
		}
		requireMessage(fmt.Sprintf("shop %s %d %s %d", first.Host, first.Port, second.Host, second.Port))
		isAdopted.Store(true)
		requireMessage(fmt.Sprintf("shop %s %d 127.0.0.1 6380", second.Host, second.Port))
		require.Subset(t, client.Master(ctx, "shop").Val(), map[string]string{"ip": "127.0.0.1", "port": "6380", "flags": "master", "num-other-sentinels": "1"})
	}
}

func TestUnknownPrimaryAndBadCommandsGetErrors(t *testing.T) {
	t.Parallel()
	address := startListener(t, func(string) (bool, bool) { return false, false }, testserver.StartRedis(t))
	for request, expected := range map[string]string{
		"sentinel get-master-addr-by-name shop\r\n":      `the primary of "shop" is not known`,
		"\r\n*0\r\nSENTINEL MASTERS\r\n":                 "*0\r\n+OK",
		"SET key 1\r\n":                                  "answers only Sentinel's discovery",
		"*1\r\n$x\r\n":                                   "protocol error",
		"SUBSCRIBE" + strings.Repeat(" a", 101) + "\r\n": "expected 1 to 100 subscriptions",
	} {
		client, err := net.Dial("tcp", address)
		require.NoError(t, err)
		_, err = io.WriteString(client, request+"QUIT\r\n")
		require.NoError(t, err)
		reply, err := io.ReadAll(client)
		require.NoError(t, err)
		require.Contains(t, string(reply), expected)
		require.NoError(t, client.Close())
	}
}

func TestAResourceWithAPasswordIsKnownOnlyToClientsThatSendIt(t *testing.T) {
	t.Parallel()
	address := serveInventory(t, &inventory.Inventory{
		Proxies: []inventory.Proxy{{Node: inventory.Node{Name: "own"}}},
		Resources: []inventory.Resource{
			{SentinelName: "shop", SentinelPassword: "first", ProxyAddress: "127.0.0.1:6380"}, {SentinelName: "locks", SentinelPassword: "second", ProxyAddress: "127.0.0.1:6381"},
		},
	}, func(string) (bool, bool) { return true, true })
	const query = "SENTINEL MASTERS\r\n"
	for login, expectedPrefix := range map[string]string{
		"": "-NOAUTH", "AUTH\r\n": "-WRONGPASS", "AUTH other\r\n": "-WRONGPASS", "HELLO 3\r\n": "-NOAUTH", "HELLO 3 AUTH default other\r\n": "-WRONGPASS",
		"SUBSCRIBE +switch-master\r\n": "-NOAUTH", "AUTH first\r\n": "+OK", "AUTH default first\r\n": "+OK", "HELLO 3 SETNAME AUTH AUTH default first\r\n": "%",
	} {
		client, err := net.Dial("tcp", address)
		require.NoError(t, err)
		_, err = io.WriteString(client, login+query+"QUIT\r\n")
		require.NoError(t, err)
		reply, err := io.ReadAll(client)
		require.NoError(t, err)
		require.NoError(t, client.Close())
		require.True(t, strings.HasPrefix(string(reply), expectedPrefix), "%q: %q", login, reply)
		require.Equal(t, expectedPrefix[0] != '-', strings.Contains(string(reply), "6380"), login)
		require.NotContains(t, string(reply), "6381", login)
	}
	for _, version := range []int{2, 3} {
		client := goredis.NewSentinelClient(&goredis.Options{Addr: address, Protocol: version, Password: "second", ReadTimeout: testTimeout})
		require.Equal(t, []string{"127.0.0.1", "6381"}, client.GetMasterAddrByName(t.Context(), "locks").Val())
		require.NoError(t, client.Close())
	}
}
