package mysql

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/lab/toolchain"
)

func (r *testReplica) release(isPrimary bool) string {
	r.stopFollowing()
	r.Downstreams.Reset()
	r.Process.Forget()
	order := engine.ReleaseOrder{IsPrimary: isPrimary}
	order.Step = api.DetachRelease
	outcome, err := r.Release(r.getContext(), order)
	require.NoError(r.t, err)
	return outcome
}

// attach returns once the commits of r wait for standby.
func (r *testReplica) attach(standby *testReplica) {
	r.LocalPeers = []string{"standby"}
	require.NoError(r.t, r.AttachPrimary(r.getContext()))
	r.Downstreams.Admit(true, false)
	standby.follow(r)
	require.NoError(r.t, r.EnableQuorum(r.getContext()))
}

// startAdoption returns a plain server that has been detached, and has passed DescribeOriginal, and an empty replica.
func startAdoption(t *testing.T) (plain, empty *testReplica) {
	return startPreparedAdoption(t, func(*testReplica) {}, "DO 0")
}

// startPreparedAdoption calls prepare before the detach, and runs lastStatement before the adoption.
func startPreparedAdoption(t *testing.T, prepare func(plain *testReplica), lastStatement string) (plain, empty *testReplica) {
	plain, empty = startPair(t)
	prepare(plain)
	require.Contains(t, plain.release(true), "restarts as a plain server")
	require.Equal(t, "is stopped, with its data", empty.release(false))
	require.Contains(t, empty.Inspect(empty.getContext(), nil).Problems[0], "empty the data directory")
	require.NoError(t, os.RemoveAll(empty.Replica.DataDirectory))
	require.NoError(t, empty.RefreshListener())
	plain.runStatements(plain.connect(toolchain.MySQLSuperuser), "SET GLOBAL sync_binlog = 100; SET PERSIST time_zone = '+02:00', character_set_server = latin1; "+lastStatement)
	require.Contains(t, plain.Inspect(plain.getContext(), nil).Problems[0], `character_set_server is "latin1", and a copy cannot have "utf8mb4"`)
	for _, r := range []*testReplica{plain, empty} {
		delete(r.Resource.Settings, "character_set_server")
		delete(r.Resource.Settings, "collation_server")
	}
	inspection := plain.Inspect(plain.getContext(), nil)
	require.Empty(t, inspection.Problems)
	require.Contains(t, inspection.Changes, api.SettingChange{Name: "sync_binlog", Current: "100", Required: "1", Effect: api.EffectReload})
	original, err := plain.DescribeOriginal(plain.getContext(), nil)
	require.NoError(t, err)
	require.NoError(t, plain.Management.Update(func(m *engine.Management) { m.Original = original }))
	return plain, empty
}

func TestAnAdoptionSurvivesARestartOfTheAgentAndADetachUndoesIt(t *testing.T) {
	first, second := startAdoption(t)
	client := first.connect("shop")
	const settingsQuery = `SELECT CONCAT_WS(' ', @@server_uuid, @@sync_binlog, @@global.sql_require_primary_key, @@global.session_track_transaction_info)`
	expected := first.readValue(settingsQuery)
	require.NoError(t, first.AttachPrimary(first.getContext()))
	first.runStatements(client, "INSERT INTO items (id) VALUES (2)")
	first = first.restartAgent()
	first.runStatements(client, "INSERT INTO items (id) VALUES (3)")
	first.attach(second)
	first.runStatements(client, "INSERT INTO items (id) VALUES (4)")
	second.awaitReplay(first)
	require.Equal(t, "1,2,3,4", second.readValue(listItems))
	require.Equal(t, "+02:00 latin1", second.readValue("SELECT CONCAT_WS(' ', @@global.time_zone, @@global.character_set_server)"))
	require.NoError(t, first.CheckFindings(first.getContext()))
	connections, err := first.ListConnections(first.getContext())
	require.NoError(t, err)
	require.Len(t, connections, 2)

	first.AssumeEpoch(3)
	first.lead(3, second)
	result := startUnsavedInsertOf(first, second, 5)
	require.Equal(t, "keeps running, with its original settings", first.release(true))
	require.NoError(t, <-result)
	first.runStatements(client, "INSERT INTO items (id) VALUES (6)")
	require.Equal(t, expected, first.readValue(settingsQuery))
	identity, err := os.ReadFile(first.getPath(identityFileName))
	require.NoError(t, err)
	require.Contains(t, string(identity), strings.Fields(expected)[0])
}

func TestAnAdoptedPrimaryThatIsDeposedRollsBackItsUnsavedCommit(t *testing.T) {
	first, second := startAdoption(t)
	first.attach(second)
	first.AssumeEpoch(3)
	first.lead(3, second)
	result := startUnsavedInsert(first, second)
	second.lead(4, first)
	require.Error(t, <-result)
	first.awaitReplay(second)
	require.Equal(t, "1", first.readValue(listItems))
	require.False(t, first.HasOwnListeners())
	require.Zero(t, first.getCopyCount())
}

func TestOnlyTheSettingsThatDifferAndNameNoHostAreCopied(t *testing.T) {
	globals := map[string]string{
		"long_query_time": "10.000000", "max_connections": "77", "port": "3307", "slow_query_log_file": "/var/log/slow", "init_connect": `DO "a\b"`, "time_zone": "UTC",
		"performance_schema_digests_size": "10000", "validate_password.length": "12", "connection_control_min_connection_delay": "5", "version": "8.4.2",
	}
	defaults := map[string]string{"long-query-time": "10", "max-connections": "151", "port": "3306", "slow-query-log-file": "", "init-connect": "", "performance-schema-digests-size": "-1"}
	require.Equal(t, []string{
		`loose-connection_control_min_connection_delay = "5"`, `init-connect = "DO \"a\\b\""`, `max-connections = "77"`, `default-time-zone = "UTC"`, `loose-validate_password.length = "12"`,
	}, formatChangedOptions(globals, defaults, []string{"connection_control"}))
}

func TestATableOfAnotherEngineOnAnAdoptedPrimaryKeepsItsRowsInAFailover(t *testing.T) {
	first, second := startAdoption(t)
	first.attach(second)
	first.AssumeEpoch(3)
	first.lead(3, second)
	first.runStatements(first.connect("shop"), `CREATE TABLE logs (id int PRIMARY KEY) ENGINE=MyISAM; CREATE TABLE carts (id int PRIMARY KEY) engine memory;
		INSERT INTO logs VALUES (1); INSERT INTO carts VALUES (2)`)
	second.awaitReplay(first)
	require.ErrorContains(t, probeDonor(first.getContext(), testUpstream{source: first, receiver: second}, 0), "shop.carts, shop.logs")
	require.ErrorContains(t, first.CheckFindings(first.getContext()), "shop.carts, shop.logs")
	first.Downstreams.Reset()
	first.Reset()
	_, defect := first.freeze()
	require.ErrorIs(t, defect, errDiverged)
	require.Equal(t, "1 2", second.readValue("SELECT CONCAT_WS(' ', logs.id, carts.id) FROM shop.logs, shop.carts"))
}

func TestAnAdoptionNamesASessionThatLogsStatementsAndADetachLiftsAnUnansweredWait(t *testing.T) {
	first, second := startAdoption(t)
	admin := first.connect(toolchain.MySQLSuperuser)
	first.runStatements(admin, "SET binlog_format = STATEMENT")
	require.Regexp(t, `connection \d+ of \w+ has binlog_format = STATEMENT`, first.Inspect(first.getContext(), nil).Problems)
	require.NoError(t, first.Management.Update(func(m *engine.Management) {
		m.Original.Replaced[waitSettingName], m.Original.Replaced["rpl_semi_sync_source_wait_for_replica_count"] = "ON", "1"
	}))
	first.attach(second)
	first.AssumeEpoch(3)
	first.lead(3, second)
	copyCount := second.getCopyCount()
	first.runComparisons(second)
	first.requireEqualValue(second, listItems)
	require.Equal(t, copyCount, second.getCopyCount(), "a copy has the accounts of an adopted server")
	require.Error(t, admin.PingContext(first.getContext()), "a session that has outlasted the inspection is closed")

	require.Contains(t, first.release(true), waitSettingName+" is OFF")
	require.Equal(t, "0", first.readValue("SELECT @@"+waitSettingName))
}
