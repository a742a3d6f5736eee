package adoption

import (
	"fmt"
	"net"
	"net/http"
	"slices"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/labtest"
)

// The scripts use the same ports.
const patroniPort, balancerPort = 24901, 24904

// patroniStartScript fails until the file start.env exists.
const patroniStartScript = `cd "$SITESHIFT_DATA_DIRECTORY/.."; . ./start.env; name=patroni${SITESHIFT_DATA_DIRECTORY: -1}
patroni $name.yaml > $name.log 2>&1 & echo $! > $name.pid`

// patroniFunctions take the index of a replica. start_member also takes the name of its cluster.
const patroniFunctions = setupFunctions + `
wait_until() { until "$@"; do ((SECONDS < 280)) || { tail -n 20 patroni*.log; exit 1; }; sleep 0.1; done; }
start_etcd() {
  etcd --data-dir etcd --enable-v2 --{listen,advertise}-client-urls=http://$HOST0:24902 --listen-peer-urls http://$HOST0:24903 > etcd.log 2>&1 &
  wait_until grep 'serving insecure client\|serving client traffic' etcd.log
}
start_member() {
  local -n host=HOST$1 port=PORT$1
  cat > patroni$1.yaml <<END
{scope: $2, name: member$1, restapi: {listen: "$host:24901", connect_address: "$host:24901"},
 etcd: {host: "$HOST0:24902"},
 bootstrap: {dcs: {loop_wait: 1, synchronous_mode: true}, initdb: [no-sync, locale: C]},
 postgresql: {listen: "$host:$port", connect_address: "$host:$port", data_dir: $PWD/data$1, bin_dir: $BIN, pgpass: $PWD/pgpass$1, use_unix_socket: true,
   parameters: {unix_socket_directories: $PWD, shared_buffers: 16MB}, basebackup: [no-sync, checkpoint: fast],
   authentication: {superuser: {username: postgres}, replication: {username: replicator, password: $PGPASSWORD}},
   pg_hba: [local all all trust, local replication all trust, host all all 127.0.0.0/8 scram-sha-256, host replication all 127.0.0.0/8 scram-sha-256]}}
END
  patroni patroni$1.yaml > patroni$1.log 2>&1 & echo $! > patroni$1.pid
}
has_exited() { [[ ! -e /proc/$(cat patroni$1.pid)/cwd ]]; }
stop_member() { wait_until grep -q '"pause": true' data$1/patroni.dynamic.json; kill $(cat patroni$1.pid); wait_until has_exited $1; }
stop_cluster() { patronictl -c patroni0.yaml pause --wait; stop_member 0 & stop_member 1; wait $!; rm data[01]/patroni.dynamic.json; }
start_haproxy() {
  cat > haproxy.cfg <<END
global
  maxconn 100
listen primary
  bind $HOST0:24904
  timeout connect 1m
  timeout check 1m
  timeout client 10m
  timeout server 10m
  option log-health-checks
  option httpchk OPTIONS /primary
  default-server check port 24901 inter 500ms fastinter 3s downinter 500ms fall 10 rise 1 on-marked-down shutdown-sessions
  server member0 $HOST0:$PORT0
  server member1 $HOST1:$PORT1
  server member2 $HOST2:$PORT2
END
  PATH=$PATH:/usr/sbin haproxy -db -f haproxy.cfg > haproxy.log 2>&1 &
}
has_check_result() { grep "Health check for server primary/member$1 " haproxy.log | tail -n 1 | grep "$2"; }
is_only_server() { local index; for index in 0 1 2; do has_check_result $index $( ((index == $1)) && echo succeeded || echo DOWN) || return; done; }
has_role() { patronictl -c patroni$1.yaml list | grep "member$2 .* $3 "; }
trap 'tail -n 20 patroni*.log' ERR
`

// startPatroniCluster starts etcd and the members 0 and 1, and creates the schema.
func (e *estate) startPatroniCluster() (leader int) {
	labtest.RequireTool(e, "patroni")
	labtest.RequireTool(e, "haproxy")
	if e.getMajorVersion() > 15 {
		e.Skip("Debian 12's Patroni supports PostgreSQL only up to 15")
	}
	e.runScript(patroniFunctions + "start_etcd; start_member 0 north; start_member 1 north; wait_until has_role 0 . 'Sync Standby'")
	if e.runScript("ls data*/standby.signal") == "data0/standby.signal" {
		leader = 1
	}
	e.runScriptOn(leader, setupFunctions+"create_schema $PORT")
	return leader
}

func testARoundTripFromPatroniToPatroni(e *estate) {
	leader := e.startPatroniCluster()
	pid, proxied := e.readPID(leader), formatURL("app", e.getProxyAddress())
	plan := e.runCommand(exitDeclined, "adopt")
	require.Contains(e, plan, "run `patronictl pause --wait`")
	require.NotContains(e, plan, "patroni_api: {")
	north := fmt.Sprintf("LEADER=%d STANDBY=%d", leader, 1-leader) + patroniFunctions
	e.runScript(north + "start_haproxy; wait_until is_only_server $LEADER")

	waitForHealthChecks := func() {
		e.waitForHealthyMembers("/primary", leader)
		e.runScript(north + "wait_until has_check_result $LEADER succeeded")
	}
	e.runWhileWriting(formatURL("app", replacePort(e.resource.Replicas[0].Address, balancerPort)), func() {
		e.runCommand(0, "adopt", "--stop-patroni", "--dry-run")
		require.NotContains(e, e.runScript("cat data[01]/patroni.dynamic.json"), "pause")
		e.runCommand(0, "adopt", "--stop-patroni")
		e.runScript(north + "has_exited 0; has_exited 1")
		waitForHealthChecks()

		require.Contains(e, e.runCommand(exitIncomplete, "detach", "--start-patroni"), "start.env: No such file")
		waitForHealthChecks()
		e.runScript("declare -p PATH > start.env")
		e.Log(e.runCommand(0, "detach", "--start-patroni"))
		require.NotContains(e, e.runScript("cat data[01]/patroni.dynamic.json"), "pause")
		e.runScript(north + "has_role 0 $LEADER Leader; wait_until has_role 0 $STANDBY 'Sync Standby'")
		waitForHealthChecks()

		e.Log("the manual steps work too")
		e.runScript(north + "stop_cluster")
		waitForHealthChecks()
		e.waitForHealthyMembers("/replica?lag=16MB", 1-leader)
		e.runCommand(0, "adopt", "--wait-for-seeding")
		waitForHealthChecks()
	})
	e.Log(e.runScript("grep 'Health check' haproxy.log"))
	e.waitForHealthyMembers("/sync", 1-leader, 2)
	e.waitForHealthyMembers("/replica?lag=16MB", 1-leader, 2, 3, 4, 5)
	require.Equal(e, pid, e.readPID(leader))
	e.onboardAfterDirectClients()

	var members string
	var standby int
	e.runWhileWriting(proxied, func() {
		e.runCommand(0, "resource handoff", "--to", "ridge")
		leader = e.waitUntilHealthy()
		e.waitForHealthyMembers("/primary", leader)
		standby = 3 + (leader+1)%3
		members = fmt.Sprintf("LEADER=%d STANDBY=%d", leader, standby) + patroniFunctions
		host, port, _ := net.SplitHostPort(e.resource.Replicas[leader].Address)
		e.runCommand(0, "detach", "--standby-upstream", fmt.Sprintf("host=%s port=%s user=replicator password=%s", host, port, password))
		pid = e.readPID(leader)
		e.runScript(members + `start_member $LEADER ridge; wait_until has_role $LEADER $LEADER Leader
			start_member $STANDBY ridge; wait_until has_role $LEADER $STANDBY 'Sync Standby'`)
	})
	require.Equal(e, pid, e.readPID(leader))
	e.waitForValue(e.getURL("postgres", leader), "SELECT application_name FROM pg_stat_replication WHERE sync_state = 'sync'", fmt.Sprint("member", standby))

	e.Log("Patroni can move the primary")
	rowCount := e.mustQuery(proxied, "SELECT count(*) FROM entries")
	e.runScript(members + `patronictl -c patroni$LEADER.yaml switchover --force; wait_until has_role $STANDBY $STANDBY Leader
		port=PORT$STANDBY; test "$(psql -h $PWD -p ${!port} -Atc 'SELECT count(*) FROM entries')" = ` + rowCount)
	e.waitForValue(proxied, "SELECT host(inet_server_addr()) || ':' || inet_server_port()", e.resource.Replicas[standby].Address)
	e.mustQuery(proxied, "INSERT INTO entries VALUES (-1)")

	e.Log("a primary without Patroni fails its health check once another server is promoted")
	e.runScript(members + `wait_until has_role $STANDBY $LEADER 'Sync Standby'; patronictl -c patroni$STANDBY.yaml pause --wait
		stop_member $LEADER & stop_member $STANDBY; wait $!`)
	e.waitForHealthyMembers("/primary", standby)
	e.runScript(members + "pg_ctl promote -D data$LEADER")
	e.waitForHealthyMembers("/primary")
}

// waitForHealthyMembers waits until exactly the replicas with expectedIndexes answer path with status 200.
func (e *estate) waitForHealthyMembers(path string, expectedIndexes ...int) {
	e.Helper()
	client := http.Client{Timeout: labtest.Timeout, Transport: &http.Transport{DisableKeepAlives: true}}
	labtest.WaitUntil(e, func() error {
		var healthyIndexes []int
		for index, replica := range e.resource.Replicas {
			if response, err := client.Get("http://" + replacePort(replica.Address, patroniPort) + path); err == nil {
				response.Body.Close()
				if response.StatusCode == http.StatusOK {
					healthyIndexes = append(healthyIndexes, index)
				}
			}
		}
		if !slices.Equal(healthyIndexes, expectedIndexes) {
			return fmt.Errorf("the replicas %v pass %s, expected %v", healthyIndexes, path, expectedIndexes)
		}
		return nil
	})
}
