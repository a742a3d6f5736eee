package adoption

import (
	"errors"
	"fmt"

	goredis "github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/labtest"
)

func (e *estate) connectRedis(address string) *goredis.Conn {
	client := goredis.NewClient(&goredis.Options{Addr: address, Password: password, ClientName: "storefront", MaxRetries: -1, Protocol: 2})
	e.Cleanup(func() { _ = client.Close() })
	connection := client.Conn()
	labtest.WaitUntil(e, func() error {
		if connection.Ping(e.Context()).Err() != nil {
			connection = client.Conn()
		}
		return connection.DBSize(e.Context()).Err()
	})
	return connection
}

func testRedisKeepsItsContents(e *estate) {
	e.runScript(`mkdir data0 data1; options="--daemonize yes --requirepass $PGPASSWORD --masterauth $PGPASSWORD --maxmemory 64mb --repl-diskless-sync-delay 1"
		printf 'rename-command FLUSHALL ""\nmaxmemory-policy allkeys-lru\n' >redis.conf
		$REDIS_SERVER ./redis.conf --dir data0 --bind $HOST0 --port $PORT0 --pidfile pid $options
		$REDIS_SERVER ./redis.conf --dir data1 --bind $HOST1 --port $PORT1 --pidfile pid $options --replicaof $HOST0 $PORT0`)
	ctx, direct, replica := e.Context(), e.connectRedis(e.resource.Replicas[0].Address), e.connectRedis(e.resource.Replicas[1].Address)
	require.NoError(e, direct.Set(ctx, "cart", "two books", 0).Err())
	primaryConfig, replicaConfig := direct.ConfigGet(ctx, "*").Val(), replica.ConfigGet(ctx, "*").Val()

	require.NotContains(e, e.runCommand(0, "adopt", "--wait-for-seeding"), password)
	require.Equal(e, "two books", direct.Get(ctx, "cart").Val())
	firstEpoch := e.getStatus().Epoch
	e.runCommand(0, "detach")
	forwarded := e.connectRedis(e.getProxyAddress())
	require.NoError(e, forwarded.Set(ctx, "cart", "two books", 0).Err())
	require.Equal(e, primaryConfig, direct.ConfigGet(ctx, "*").Val())
	require.Empty(e, direct.FunctionList(ctx, goredis.FunctionListQuery{}).Val())
	require.Equal(e, replicaConfig, replica.ConfigGet(ctx, "*").Val())

	clientID := forwarded.ClientID(ctx).Val()
	e.runCommand(0, "adopt", "--wait-for-seeding")
	require.NoError(e, forwarded.Set(ctx, "cart", "two books", 0).Err())
	require.Equal(e, clientID, forwarded.ClientID(ctx).Val())
	require.Greater(e, e.getStatus().Epoch, firstEpoch)
	require.Contains(e, e.runCommand(exitDeclined, "resource handoff", "--to", "ridge"), `user "default", application "storefront"`)
	require.NoError(e, errors.Join(direct.Do(ctx, "QUIT").Err(), replica.Do(ctx, "QUIT").Err()))
	e.runCommand(0, "onboard")
	direct = e.connectRedis(e.resource.Replicas[0].Address)
	labtest.WaitUntil(e, func() error {
		if direct.DBSize(ctx).Err() == nil {
			return fmt.Errorf("the direct connection is still open")
		}
		return nil
	})

	proxied := e.connectRedis(e.getProxyAddress())
	require.NoError(e, proxied.ConfigSet(ctx, "timeout", "300").Err())
	e.runCommand(0, "resource handoff", "--to", "ridge")
	require.ErrorContains(e, proxied.FlushAll(ctx).Err(), "unknown command")
	require.Subset(e, proxied.ConfigGet(ctx, "*").Val(), map[string]string{"timeout": "300", "maxmemory-policy": "allkeys-lru"})
	require.Equal(e, "two books", proxied.Get(ctx, "cart").Val())
	primary := e.waitUntilHealthy()
	e.runCommand(0, "detach")
	direct = e.connectRedis(e.resource.Replicas[primary].Address)
	require.EqualValues(e, len("two books, a pen"), direct.Append(ctx, "cart", ", a pen").Val())
}

func testAMissedDetachElectsNoOutdatedRedis(e *estate) {
	const start = `mkdir -p data0; $REDIS_SERVER --dir data0 --bind $HOST0 --port $PORT0 --pidfile pid --daemonize yes --requirepass $PGPASSWORD --appendonly yes`
	e.runScript(start)
	ctx, direct, agent := e.Context(), e.connectRedis(e.resource.Replicas[0].Address), e.resource.Replicas[2].Agent
	e.runCommand(0, "adopt", "--wait-for-seeding")
	require.NoError(e, e.lab.StopProcess(ctx, agent))
	e.runCommand(exitIncomplete, "detach")
	require.NoError(e, direct.Set(ctx, "cart", "two books", 0).Err())
	const stop = "kill $(cat data0/pid); while test -e data0/pid; do sleep 0.1; done"
	e.runScript(stop)
	startAgent := func() {
		require.NoError(e, e.lab.StartProcess(ctx, agent))
		labtest.WaitUntil(e, func() error {
			if count := len(e.getStatus().Replicas); count < len(e.resource.Replicas) {
				return fmt.Errorf("only %d agents answer", count)
			}
			return nil
		})
	}
	startAgent()
	require.Contains(e, e.runCommand(exitDeclined, "adopt", "--dry-run"), agent+" still manage replicas that may be outdated")
	e.runCommand(0, "detach")
	require.Contains(e, e.runCommand(exitDeclined, "adopt"), "no replica has a running primary")
	e.runScript(start)
	e.connectRedis(e.resource.Replicas[0].Address)
	e.runCommand(0, "adopt", "--wait-for-seeding")
	require.Equal(e, "two books", e.connectRedis(e.getProxyAddress()).Get(ctx, "cart").Val())

	// An agent of the other site cannot store its state.
	e.runScript("chmod a-w data5")
	require.Contains(e, e.runCommand(exitIncomplete, "detach"), "an agent of site ridge has failed")

	// The repeat follows the loss of the detached primary's disk.
	e.runScript("chmod u+w data5; " + stop)
	agent = e.resource.Replicas[0].Agent
	require.NoError(e, e.lab.StopProcess(ctx, agent))
	e.runScript("rm -r data0")
	startAgent()
	require.Regexp(e, `ridge-agent-3: .* is stopped`, e.runCommand(0, "detach"))

	// The empty replica has joined again, as under auto_adopt.
	require.NoError(e, e.lab.StopProcess(ctx, agent))
	e.runScript(`mkdir -p data0; echo '{"format_version": 1, "adopted": true}' > data0/siteshift.json`)
	startAgent()
	labtest.WaitUntil(e, func() error {
		if e.getStatus().Replicas[0].PID == 0 {
			return errors.New("the empty server has not started")
		}
		return nil
	})
	e.connectRedis(e.resource.Replicas[0].Address)
	require.Regexp(e, agent+`: .* is stopped`, e.runCommand(0, "detach"))
}
