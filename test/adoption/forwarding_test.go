package adoption

import (
	"errors"
	"fmt"
	"net"
	"time"

	goredis "github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/labtest"
)

func testProxiesFollowAnUnmanagedPostgresThroughItsAdoption(e *estate) {
	const functions = setupFunctions + `
		start_standby() { local -n host=HOST$2 port=PORT$2; rm -rf data$1; pg_basebackup -d "host=$host port=$port" -D data$1 -c fast -R -N
			configure_address $1 data$1/postgresql.conf; pg_ctl -D data$1 -l log$1 start; }
		fail_over() { pg_ctl -D data$1 stop; pg_ctl -D data$2 promote; start_standby $1 $2; }
	`
	const addressQuery = "SELECT host(inet_server_addr()) || ':' || inet_server_port()"
	e.runCommand(exitDeclined, "adopt", "--dry-run") // The agents read the resource from their inventory file.
	e.runScript(functions + `create_primary; configure_address 0 data0/postgresql.conf; pg_ctl -D data0 -l log0 start; create_schema $PORT0; start_standby 1 0`)
	ctx, proxied := e.Context(), formatURL("app", e.getProxyAddress())
	e.waitForValue(proxied, addressQuery, e.resource.Replicas[0].Address)

	e.Log("the proxy follows a promotion, although the former primary still runs")
	e.runScript(functions + "pg_ctl -D data1 promote")
	e.waitForValue(proxied, addressQuery, e.resource.Replicas[1].Address)
	e.runScript(functions + "pg_ctl -D data0 stop; start_standby 0 1")

	e.Log("the sessions and their open transactions outlast the adoption")
	session := labtest.ConnectPostgres(e, proxied)
	_, err := session.Exec(ctx, "CREATE TEMPORARY TABLE cart (item int); BEGIN; INSERT INTO cart VALUES (7)")
	require.NoError(e, err)
	e.runWhileWriting(proxied, func() { e.runCommand(0, "adopt", "--wait-for-seeding") })
	_, err = session.Exec(ctx, "COMMIT")
	require.NoError(e, err)
	var item int
	require.NoError(e, session.QueryRow(ctx, "SELECT item FROM cart").Scan(&item))
	require.Equal(e, 7, item)
	require.NoError(e, session.Close(ctx))

	e.Log("the proxy follows the next manager, and another adoption")
	e.runWhileWriting(proxied, func() { e.runCommand(0, "detach") })
	e.runScript(functions + "pg_ctl -D data0 stop; start_standby 0 1; fail_over 1 0; rm -r data[2-5]")
	e.waitForValue(proxied, addressQuery, e.resource.Replicas[0].Address)
	e.runWhileWriting(proxied, func() {
		e.runCommand(0, "adopt", "--wait-for-seeding")
		e.onboardAfterDirectClients()
		e.runCommand(0, "resource handoff", "--to", "ridge")
	})
}

func testProxiesFollowAnUnmanagedRedisThroughItsAdoption(e *estate) {
	e.runScript(`mkdir data0 data1; options="--daemonize yes --requirepass $PGPASSWORD --masterauth $PGPASSWORD --repl-diskless-sync-delay 1"
		$REDIS_SERVER --dir data0 --bind $HOST0 --port $PORT0 --pidfile pid $options
		$REDIS_SERVER --dir data1 --bind $HOST1 --port $PORT1 --pidfile pid $options --replicaof $HOST0 $PORT0
		mkdir data2 data3
		$REDIS_SERVER --dir data2 --bind $HOST2 --port $PORT2 --pidfile pid $options
		$REDIS_SERVER --dir data3 --bind $HOST3 --port $PORT3 --pidfile pid $options`)
	ctx := e.Context()
	first, second := e.connectRedis(e.resource.Replicas[0].Address), e.connectRedis(e.resource.Replicas[1].Address)
	unused, remote := e.connectRedis(e.resource.Replicas[2].Address), e.connectRedis(e.resource.Replicas[3].Address)
	require.NoError(e, remote.Set(ctx, "cart", "outdated", 0).Err())
	labtest.WaitUntil(e, func() error { return errors.Join(first.Set(ctx, "probe", 1, 0).Err(), second.Get(ctx, "probe").Err()) })
	e.runCommand(exitDeclined, "adopt", "--dry-run")
	require.NoError(e, e.connectRedis(e.getProxyAddress()).Set(ctx, "cart", "two books", 0).Err())
	labtest.WaitUntil(e, func() error { return second.Get(ctx, "cart").Err() })

	host, port, _ := net.SplitHostPort(e.resource.Replicas[1].Address)
	e.Log("without a primary, neither an unused server nor one of the other site gets a session")
	require.NoError(e, first.Do(ctx, "REPLICAOF", host, port).Err())
	labtest.WaitUntil(e, func() error {
		client := goredis.NewClient(&goredis.Options{Addr: e.getProxyAddress(), Password: password, MaxRetries: -1, ReadTimeout: labtest.Timeout})
		defer client.Close()
		value, err := client.Get(ctx, "cart").Result()
		require.False(e, errors.Is(err, goredis.Nil) || value == "outdated", "another server has answered")
		if err == nil {
			return errors.New("the former primary still answers")
		}
		return nil
	})
	require.NoError(e, second.Do(ctx, "REPLICAOF", "NO", "ONE").Err())
	var proxied *goredis.Conn
	labtest.WaitUntil(e, func() error {
		proxied = e.connectRedis(e.getProxyAddress())
		return proxied.Incr(ctx, "visits").Err()
	})
	require.Equal(e, "1", second.Get(ctx, "visits").Val())

	_, _ = unused.ShutdownNoSave(ctx).Result()
	_, _ = remote.ShutdownNoSave(ctx).Result()
	e.runScript("while [ -e data2/pid -o -e data3/pid ]; do sleep 0.1; done")

	adopted := make(chan error, 1)
	go func() {
		if output, err := e.lab.BuildCommand(ctx, "adopt", e.resource.Name, "--wait-for-seeding").CombinedOutput(); err != nil {
			adopted <- fmt.Errorf("%w: %s", err, output)
		}
		close(adopted)
	}()
	for expected, isLast := int64(2), false; !isLast; expected++ {
		select {
		case err := <-adopted:
			require.NoError(e, err)
			isLast = true
		case <-time.After(5 * time.Millisecond):
		}
		count, err := proxied.Incr(ctx, "visits").Result()
		require.NoError(e, err)
		require.Equal(e, expected, count)
	}
}
