package gate_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	gatedriver "siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/agent/postgres/session"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// connectWithDefaults logs in as a new role after ALTER ROLE with atLogin, and then runs it with afterLogin.
func (f postgresFixture) connectWithDefaults(atLogin, afterLogin, parameters string) sessionPair {
	user := "u" + strings.ToLower(rand.Text())
	admin := f.connectDirectly("CREATE USER "+user+" PASSWORD 'pw' IN ROLE pg_monitor", "ALTER ROLE "+user+" "+atLogin)
	url := f.getURL(user, "pw") + parameters
	pair := sessionPair{f, f.connectTo(strings.Replace(url, f.getAddress(), f.server.Address, 1)), f.connectTo(url)}
	require.NoError(f, f.execute(admin, "ALTER ROLE "+user+" "+afterLogin))
	return pair
}

func TestAMovedSessionKeepsTheDefaultsOfItsLogin(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t, "lock_timeout=7s")
	for _, test := range []struct{ atLogin, afterLogin, parameters string }{
		{atLogin: `SET app.tenant = 'é \ a'`, afterLogin: "SET app.tenant = 'b'"},
		{atLogin: "SET app.tenant = 'a'", afterLogin: "RESET ALL"},
		{atLogin: "RESET ALL", afterLogin: "SET client_encoding = LATIN1"},
		{atLogin: "RESET ALL", afterLogin: "SET lock_timeout = '9s'"},
		{atLogin: "RESET ALL", afterLogin: "SET TimeZone = 'Asia/Tokyo'"},
		{atLogin: "RESET ALL", afterLogin: "SET role = pg_monitor"},
		{atLogin: "SET role = pg_monitor", afterLogin: "RESET role"},
		{atLogin: "SET lock_timeout = '1s'", afterLogin: "SET lock_timeout = '2s'", parameters: "&options=-c%20lock_timeout%3D3s"},
		{atLogin: "SET default_tablespace = missing", afterLogin: "RESET default_tablespace"},
		{atLogin: "SET log_min_duration_statement = 500", afterLogin: "SET log_min_duration_statement = 1000"},
	} {
		runWithAndWithoutPreparation(t, server, test.afterLogin, func(f postgresFixture, prepare func()) {
			pair := f.connectWithDefaults(test.atLogin, test.afterLogin, test.parameters)
			const query = "SELECT current_setting(name, true) FROM unnest('{app.tenant,client_encoding,lock_timeout,TimeZone,role}'::text[]) AS name"
			for range 2 {
				prepare()
				f.handOff()
				pair.runQuery(query)
				pair.runQuery("DISCARD ALL")
				pair.runQuery(query)
			}
		})
	}

	for name, value := range map[string]string{"app.tenant": "b", "session_replication_role": "replica"} {
		t.Run("a new default that no login can undo: "+name, func(t *testing.T) {
			f := startPostgresFixture(t, server)
			pair := f.connectWithDefaults("RESET ALL", "SET "+name+" = "+value, "")
			announced := f.getPrimary().InspectSessions(t.Context(), true)
			require.Len(t, announced, 1)
			require.Equal(t, domain.SessionWillClose, announced[0].Effect)
			f.handOff()
			requireClosedAtHandoff(t, pair.proxied, name)
		})
	}
}

func TestAMovedSessionHasTheSettingsOfTheLastReload(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	runWithAndWithoutPreparation(t, server, "after an aborted handoff", func(f postgresFixture, prepare func()) {
		const query = "SELECT current_setting('transaction_isolation') || current_setting('TimeZone')"
		observer := f.connectDirectly()
		reload := func(isolation, zone string) {
			server.WriteConfiguration(f, "postgresql.auto.conf", "default_transaction_isolation = '"+isolation+"'\nTimeZone = '"+zone+"'")
			require.Eventually(f, func() bool { return f.queryText(observer, query) == isolation+zone }, testTimeout, time.Millisecond)
		}
		reload("read committed", "UTC")
		used, idle := f.connectPair(), f.connect()
		used.runQuery(query)
		prepare()
		require.NoError(f, f.drain(testTimeout))
		f.getPrimary().Open(f.epoch)
		reload("repeatable read", "Asia/Tokyo")
		used.runQuery(query)
		f.handOff()
		used.runQuery(query)
		require.Equal(f, "repeatable readAsia/Tokyo", f.queryText(idle, query))
		require.Equal(f, "Asia/Tokyo", idle.PgConn().ParameterStatus("TimeZone"))
		reload("read committed", "Europe/Oslo")
		used.runQuery(query)
	})
}

type countingRows struct {
	pgx.Rows
	rowCount *atomic.Int64
}

func (r countingRows) Next() bool {
	r.rowCount.Add(1)
	return r.Rows.Next()
}

func TestLoginsAndCapturesReadNoDefaultsOfOtherRoles(t *testing.T) {
	t.Parallel()
	const roleCount = 1000
	server := testserver.StartPostgres(t)
	config := buildPostgresConfig(t, server)
	driver := config.Driver.(*session.Driver)
	queryAsAdmin := driver.QueryAsAdmin
	var rowCount atomic.Int64
	driver.QueryAsAdmin = func(ctx context.Context, query string, arguments ...any) (pgx.Rows, error) {
		rows, err := queryAsAdmin(ctx, query, arguments...)
		return countingRows{rows, &rowCount}, err
	}
	f := postgresFixture{server: server, fixture: startFixture(t, config)}
	f.connectDirectly(fmt.Sprintf(`DO $$ BEGIN FOR n IN 1..%d LOOP
		EXECUTE 'CREATE ROLE tenant' || n || '; ALTER ROLE tenant' || n || ' SET work_mem = 999'; END LOOP; END $$`, roleCount))
	connection := f.connect()
	f.handOff()
	require.NoError(t, f.execute(connection, "SELECT"))
	require.Less(t, rowCount.Load(), int64(roleCount))
}

func TestADryRunNamesASessionThatHasLostAPrivilegeOfItsRestore(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	admin := f.connectDirectly("CREATE USER shop PASSWORD 'pw'; REVOKE TEMPORARY ON DATABASE postgres FROM PUBLIC")
	for privilege, statement := range map[string]string{
		"pg_monitor": "SET ROLE pg_monitor", "SET ON PARAMETER session_replication_role": "SET session_replication_role = replica",
		"TEMPORARY ON DATABASE postgres": "CREATE TEMP TABLE staging (id int)",
	} {
		require.NoError(t, f.execute(admin, "GRANT "+privilege+" TO shop"))
		connection := f.connectTo(f.getURL("shop", "pw"), statement)
		expected := f.queryText(connection, "SELECT current_user::text")
		require.Empty(t, f.getPrimary().InspectSessions(t.Context(), false), statement)
		require.Equal(t, expected, f.queryText(connection, "SELECT current_user::text"))
		require.NoError(t, f.execute(admin, "REVOKE "+privilege+" FROM shop"))
		require.Len(t, f.getPrimary().InspectSessions(t.Context(), false), 1, statement)
		require.Equal(t, expected, f.queryText(connection, "SELECT current_user::text"))
		f.handOff()
		requireClosedAtHandoff(t, connection, "lost the privilege")
	}
	require.NoError(t, f.execute(admin, "GRANT pg_monitor TO shop; GRANT TEMPORARY ON DATABASE postgres TO shop; ALTER USER shop SET role = pg_monitor"))
	f.connectTo(f.getURL("shop", "pw"), "SET ROLE NONE", "CREATE TEMP TABLE staging (id int)")
	require.Empty(t, f.getPrimary().InspectSessions(t.Context(), false))
}

func TestADryRunNamesASettingThatOnlySetRolePermits(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	f.connectDirectly("CREATE ROLE administrator SUPERUSER; CREATE USER shop PASSWORD 'pw' IN ROLE administrator")
	f.connectTo(f.getURL("shop", "pw"), "SET ROLE administrator", "SET session_replication_role = replica")
	announced := f.getPrimary().InspectSessions(t.Context(), false)
	require.Len(t, announced, 1)
	require.Contains(t, announced[0].Reason, "only its SET ROLE permits")
}

// firstReleaseDriver removes the fields of a session's state that release d60c6e8 does not send.
type firstReleaseDriver struct{ *session.Driver }

func (d firstReleaseDriver) NewSession(ctx context.Context, endpoints gatedriver.Endpoints, encodedState []byte) (gatedriver.Session, error) {
	var state struct {
		StartupPacket, CancelKey []byte
		Credential               struct{ ScramClientKey []byte }
		Effects                  struct{ Names map[string]bool }
		Settings                 []struct {
			Name, Value string
			IsImplicit  bool
		}
	}
	err := gatewire.DecodeState(encodedState, &state)
	if err == nil && state.CancelKey != nil {
		encodedState, err = gatewire.EncodeState(state)
	}
	if err != nil {
		return nil, err
	}
	return d.Driver.NewSession(ctx, endpoints, encodedState)
}

func TestASessionWithoutARecordOfItsLoginDefaultsIsNotRestored(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	config := buildPostgresConfig(t, server)
	config.Driver = firstReleaseDriver{config.Driver.(*session.Driver)}
	f := postgresFixture{server: server, fixture: startFixture(t, config)}
	pair := f.connectWithDefaults("SET lock_timeout = '1s'", "SET lock_timeout = '2s'", "")
	f.handOff()
	requireClosedAtHandoff(t, pair.proxied, "no record of the defaults")
}
