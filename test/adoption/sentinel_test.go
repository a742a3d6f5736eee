package adoption

import (
	"context"
	"fmt"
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

func testSentinelClientsFollowAnAdoptionUnchanged(e *estate) {
	const sentinelPortOffset = 9
	const proxyIndex = 1 // which no other scenario uses, so it can be restarted
	ctx, proxy := e.Context(), e.inv.Proxies[proxyIndex]
	proxyAddress := netip.MustParseAddrPort(proxy.ResourceAddresses[e.resource.Name])
	address := netip.AddrPortFrom(proxyAddress.Addr(), proxyAddress.Port()+sentinelPortOffset)
	e.runScript(fmt.Sprintf(`mkdir data0; $REDIS_SERVER --dir data0 --bind $HOST0 --port $PORT0 --pidfile pid --daemonize yes --requirepass $PGPASSWORD
		printf "sentinel monitor shop $HOST0 $PORT0 1\nsentinel auth-pass shop $PGPASSWORD\n" >sentinel.conf
		$REDIS_SERVER ./sentinel.conf --sentinel --bind %s --port %d --pidfile sentinel.pid --daemonize yes`, address.Addr(), address.Port()))
	sentinel := goredis.NewSentinelClient(&goredis.Options{Addr: address.String()})
	defer sentinel.Close()
	waitForPrimary := func(expected string) {
		labtest.WaitUntil(e, func() error {
			if found, err := sentinel.GetMasterAddrByName(ctx, "shop").Result(); err != nil || found[0]+":"+found[1] != expected {
				return fmt.Errorf("the primary is %q, expected %s: %w", found, expected, err)
			}
			return nil
		})
	}
	labtest.WaitUntil(e, func() error {
		if fields, err := sentinel.Master(ctx, "shop").Result(); fields["runid"] == "" {
			return fmt.Errorf("the Sentinel has not reached the primary: %w", err)
		}
		return nil
	})
	client := goredis.NewFailoverClient(&goredis.FailoverOptions{MasterName: "shop", SentinelAddrs: []string{address.String()}, Password: password, ReadTimeout: labtest.Timeout})
	defer client.Close()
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

	e.runScript(fmt.Sprintf(`kill $(cat sentinel.pid); while (: </dev/tcp/%s/%d) 2>/dev/null; do sleep 0.05; done`, address.Addr(), address.Port()))
	next := *e.inv
	next.Proxies = slices.Clone(next.Proxies)
	next.Proxies[proxyIndex].SentinelAddress = address.String()
	content, err := yaml.Marshal(&next)
	require.NoError(e, err)
	// The other scenarios make the agents read this file. Its replacement keeps the mode, but not the group.
	require.NoError(e, os.Chmod(e.lab.GetInventoryPath(), 0o644))
	require.NoError(e, renameio.WriteFile(e.lab.GetInventoryPath(), content, 0o644))
	require.NoError(e, e.lab.StopProcess(ctx, proxy.Name))
	require.NoError(e, e.lab.StartProcess(ctx, proxy.Name))
	waitForPrimary(e.resource.Replicas[0].Address)

	e.runCommand(0, "adopt", "--wait-for-seeding")
	waitForPrimary(proxyAddress.String())
	e.onboardAfterDirectClients()
	e.runCommand(0, "resource handoff", "--to", "ridge")
	stopWriting()
	require.NoError(e, writer.Wait())
	require.Equal(e, writeCount, client.SCard(ctx, "orders").Val())
}
