package adoption

import (
	"fmt"
	"net"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/labtest"
)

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
stop_member() { kill $(cat patroni$1.pid); wait_until has_exited $1; rm data$1/patroni.dynamic.json; }
has_role() { patronictl -c patroni$1.yaml list | grep "member$2 .* $3 "; }
trap 'tail -n 20 patroni*.log' ERR
`

func testARoundTripFromPatroniToPatroni(e *estate) {
	labtest.RequireTool(e, "patroni")
	if e.getMajorVersion() > 15 {
		e.Skip("Debian 12's Patroni supports PostgreSQL only up to 15")
	}
	e.runScript(patroniFunctions + "start_etcd; start_member 0 north; start_member 1 north; wait_until has_role 0 . 'Sync Standby'")
	leader := 0
	if e.runScript("ls data*/standby.signal") == "data0/standby.signal" {
		leader = 1
	}
	e.runScriptOn(leader, setupFunctions+"create_schema $PORT")
	pid, proxied := e.readPID(leader), formatURL("app", e.getProxyAddress())
	require.Contains(e, e.runCommand(exitDeclined, "adopt"), "run `patronictl pause --wait`")

	e.runWhileWriting(e.getURL("app", leader), func() {
		e.runScript(patroniFunctions + "patronictl -c patroni0.yaml pause --wait; stop_member 0 & stop_member 1; wait $!")
		e.runCommand(0, "adopt", "--wait-for-seeding")
	})
	require.Equal(e, pid, e.readPID(leader))
	e.onboardAfterDirectClients()

	var members string
	var standby int
	e.runWhileWriting(proxied, func() {
		e.runCommand(0, "resource handoff", "--to", "ridge")
		leader = e.waitUntilHealthy()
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
}
