package adoption

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/google/renameio/v2"
	goredis "github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/test/labtest"
)

const startRedisScript = "mkdir data0; $REDIS_SERVER --dir data0 --bind $HOST0 --port $PORT0 --pidfile pid --daemonize yes --requirepass $PGPASSWORD"

// getSentinelAddress returns a free address on the host of a proxy.
func (e *estate) getSentinelAddress(proxyIndex int) string {
	const sentinelPortOffset = 9
	proxyAddress := netip.MustParseAddrPort(e.inv.Proxies[proxyIndex].ResourceAddresses[e.resource.Name])
	return netip.AddrPortFrom(proxyAddress.Addr(), proxyAddress.Port()+sentinelPortOffset).String()
}

// startSentinel returns once a Sentinel at address has reached the replica primaryIndex. Its quorum is too large for a failover.
func (e *estate) startSentinel(address string, primaryIndex int) {
	host, port, _ := net.SplitHostPort(address)
	e.runScript(fmt.Sprintf(`printf "sentinel monitor shop $HOST%[1]d $PORT%[1]d 3\nsentinel auth-pass shop $PGPASSWORD\n" >sentinel-%[2]s.conf
		$REDIS_SERVER ./sentinel-%[2]s.conf --sentinel --bind %[2]s --port %[3]s --pidfile sentinel-%[2]s.pid --daemonize yes`, primaryIndex, host, port))
	sentinel := goredis.NewSentinelClient(&goredis.Options{Addr: address})
	defer sentinel.Close()
	labtest.WaitUntil(e, func() error {
		if fields, err := sentinel.Master(e.Context(), "shop").Result(); fields["runid"] == "" {
			return fmt.Errorf("the Sentinel has not reached the primary: %w", err)
		}
		return nil
	})
}

func (e *estate) stopSentinel(address string) {
	host, port, _ := net.SplitHostPort(address)
	e.runScript(fmt.Sprintf(`kill $(cat sentinel-%[1]s.pid); while (: </dev/tcp/%[1]s/%[2]s) 2>/dev/null; do sleep 0.05; done`, host, port))
}

func (e *estate) waitForSentinelAnswer(address, expectedPrimary string) {
	e.Helper()
	sentinel := goredis.NewSentinelClient(&goredis.Options{Addr: address})
	defer sentinel.Close()
	labtest.WaitUntil(e, func() error {
		if found, err := sentinel.GetMasterAddrByName(e.Context(), "shop").Result(); err != nil || found[0]+":"+found[1] != expectedPrimary {
			return fmt.Errorf("the primary is %q, expected %s: %w", found, expectedPrimary, err)
		}
		return nil
	})
}

func (e *estate) newFailoverClient(sentinelAddresses ...string) *goredis.Client {
	client := goredis.NewFailoverClient(&goredis.FailoverOptions{MasterName: "shop", SentinelAddrs: sentinelAddresses, Password: password, ReadTimeout: labtest.Timeout})
	e.Cleanup(func() { _ = client.Close() })
	return client
}

func testSentinelClientsFollowAnAdoptionUnchanged(e *estate) {
	const proxyIndex = 1 // which no other scenario uses, so it can be restarted
	ctx, proxy := e.Context(), e.inv.Proxies[proxyIndex]
	address := e.getSentinelAddress(proxyIndex)
	e.runScript(startRedisScript)
	e.startSentinel(address, 0)
	client := e.newFailoverClient(address)
	require.NoError(e, client.Ping(ctx).Err())
	writing, stopWriting := context.WithCancel(ctx)
	defer stopWriting()
	var writer errgroup.Group
	var writeCount int64
	writer.Go(func() (err error) {
		for ; err == nil && clock.Sleep(writing, 5*time.Millisecond) == nil; writeCount++ {
			err = client.SAdd(ctx, "orders", writeCount).Err()
		}
		return err
	})
	require.Contains(e, e.runCommand(exitDeclined, "adopt"), "sentinel_address")

	e.stopSentinel(address)
	next := *e.inv
	next.Proxies = slices.Clone(next.Proxies)
	next.Proxies[proxyIndex].SentinelAddress = address
	content, err := yaml.Marshal(&next)
	require.NoError(e, err)
	// The other scenarios make the agents read this file. Its replacement keeps the mode, but not the group.
	require.NoError(e, os.Chmod(e.lab.GetInventoryPath(), 0o644))
	require.NoError(e, renameio.WriteFile(e.lab.GetInventoryPath(), content, 0o644))
	require.NoError(e, e.lab.StopProcess(ctx, proxy.Name))
	require.NoError(e, e.lab.StartProcess(ctx, proxy.Name))
	e.waitForSentinelAnswer(address, e.resource.Replicas[0].Address)

	e.runCommand(0, "adopt", "--wait-for-seeding")
	e.waitForSentinelAnswer(address, proxy.ResourceAddresses[e.resource.Name])
	e.onboardAfterDirectClients()
	e.runCommand(0, "resource handoff", "--to", "ridge")
	stopWriting()
	require.NoError(e, writer.Wait())
	require.Equal(e, writeCount, client.SCard(ctx, "orders").Val())
}
